package query

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"sync"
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
	// flushPause lets the replicas load the result of a collection's flush before its next is requested.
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
	// flushingIDs has the ID of each collection with a running request, as a key.
	flushingIDs sync.Map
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

// checkRoom starts flushes at three quarters of the limit, enough to return to half of it. Above the limit, it admits
// only a replica that is within an equal share of it, so a bulk write does not stop the replicas of small collections.
func (l *unflushedLimiter) checkRoom(held *replica, byteCount int64) (hasRoom bool) {
	replicas, bytesByCollection := *l.replicas.Load(), map[uint64]int64{held.selector.CollectionID: byteCount}
	totalBytes := byteCount
	for key, other := range replicas {
		if otherBytes := other.shard.CountUnflushedBytes(); otherBytes > 0 {
			totalBytes += otherBytes
			bytesByCollection[key.collectionID] += otherBytes
		}
	}
	limitBytes := l.getLimitBytes()
	if totalBytes > limitBytes/4*3 {
		l.flushLargestCollections(bytesByCollection, totalBytes-limitBytes/2)
	}
	if totalBytes <= limitBytes {
		l.unmeasuredBytes.Store(0)
		return true
	}
	return held.shard.CountUnflushedBytes()*int64(len(replicas)) <= limitBytes
}

// flushLargestCollections ensures that collections with at least excessBytes in total are being flushed.
func (l *unflushedLimiter) flushLargestCollections(bytesByCollection map[uint64]int64, excessBytes int64) {
	collectionIDs := slices.SortedFunc(maps.Keys(bytesByCollection), func(left, right uint64) int {
		return cmp.Or(cmp.Compare(bytesByCollection[right], bytesByCollection[left]), cmp.Compare(left, right))
	})
	for _, collectionID := range collectionIDs {
		if excessBytes <= 0 {
			return
		}
		excessBytes -= bytesByCollection[collectionID]
		if _, isFlushing := l.flushingIDs.LoadOrStore(collectionID, true); !isFlushing {
			go func() {
				defer l.flushingIDs.Delete(collectionID)
				l.flushCollection(collectionID)
				time.Sleep(flushPause)
			}()
		}
	}
}
