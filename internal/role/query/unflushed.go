package query

import (
	"context"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/wal"
)

const (
	// Unflushed rows may take 1/unflushedMemoryDivisor of the memory limit above baseMemoryBytes. Their indexes, the
	// copy that a load makes of them, and garbage take the rest.
	baseMemoryBytes        = 384 << 20
	unflushedMemoryDivisor = 4
	minUnflushedLimitBytes = 32 << 20
	// The replicas are measured again after each measurementStepBytes of log records.
	measurementStepBytes  = 1 << 20
	unflushedPollInterval = 50 * time.Millisecond
	// flushPause lets the replicas load the result of one flush before the next is requested.
	flushPause   = 500 * time.Millisecond
	flushTimeout = time.Minute
)

// unflushedLimiter bounds the unflushed rows of all replicas of a node.
type unflushedLimiter struct {
	replicas        *atomic.Pointer[map[replicaKey]*replica]
	getLimitBytes   func() int64
	flushCollection func(collectionID uint64)
	// unmeasuredBytes is the size of the records since the last measurement that found room.
	unmeasuredBytes atomic.Int64
	isFlushing      atomic.Bool
}

func (c *component) newUnflushedLimiter() *unflushedLimiter {
	monitor := &memory.Monitor{}
	return &unflushedLimiter{replicas: &c.replicas, flushCollection: c.requestFlush, getLimitBytes: func() int64 {
		usableBytes := max(monitor.GetUsage().LimitBytes, baseMemoryBytes) - baseMemoryBytes
		return int64(max(usableBytes/unflushedMemoryDivisor, minUnflushedLimitBytes))
	}}
}

func (c *component) requestFlush(collectionID uint64) {
	ctx, cancel := context.WithTimeout(c.ctx, flushTimeout)
	defer cancel()
	connection, err := c.env.GetLeaderConnection()
	if err == nil {
		request := &seguepb.CollectionRequest{CollectionId: collectionID}
		_, err = seguepb.NewCoordinatorClient(connection).FlushCollection(ctx, request)
	}
	if err != nil {
		c.env.Logger.Warn("unflushed rows are near their memory limit, and a flush failed",
			"collection", collectionID, "error", err)
	}
}

// waitForRoom returns when held may apply batch. While it waits, held reports that it lags, which
// makes its log refuse writes unless another replica keeps up.
func (l *unflushedLimiter) waitForRoom(ctx context.Context, held *replica, batch wal.Batch) error {
	var byteCount int64
	for _, entry := range batch.Entries {
		byteCount += int64(len(entry.Data))
	}
	if byteCount == 0 || l.unmeasuredBytes.Add(byteCount) < measurementStepBytes {
		return nil
	}
	defer held.isWaitingForMemory.Store(false)
	for !l.checkRoom(held, byteCount) {
		if !held.isWaitingForMemory.Swap(true) {
			held.env.NotifyChange()
		}
		if !syncutil.Sleep(ctx, unflushedPollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// checkRoom starts a flush at three quarters of the limit. Above the limit, it admits only a replica that is within
// an equal share of it, so a bulk write does not stop the replicas of small collections.
func (l *unflushedLimiter) checkRoom(held *replica, byteCount int64) (hasRoom bool) {
	replicas, largest := *l.replicas.Load(), held
	var totalBytes, largestBytes int64
	for _, other := range replicas {
		otherBytes := other.shard.CountUnflushedBytes()
		totalBytes += otherBytes
		if otherBytes > largestBytes {
			largest, largestBytes = other, otherBytes
		}
	}
	limitBytes := l.getLimitBytes()
	if totalBytes+byteCount > limitBytes/4*3 && !l.isFlushing.Swap(true) {
		go func() {
			defer l.isFlushing.Store(false)
			l.flushCollection(largest.selector.CollectionID)
			time.Sleep(flushPause)
		}()
	}
	if totalBytes+byteCount <= limitBytes {
		l.unmeasuredBytes.Store(0)
		return true
	}
	return held.shard.CountUnflushedBytes()*int64(len(replicas)) <= limitBytes
}
