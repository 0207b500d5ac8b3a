package query

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/query/shard"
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
	// urgencyDelay is the wait for capacity after which a replica would soon be stale.
	urgencyDelay = wal.MaxStaleness / 4
)

// errNoCapacity ends the Follow of a replica that cannot apply a batch, which releases its waiting records.
var errNoCapacity = errors.New("no memory for unflushed rows")

// unflushedLimiter bounds the rows of all replicas of a node. At a limit it has writes refused, and the replicas go on
// applying those that were accepted. They stop only if the heap is full.
type unflushedLimiter struct {
	replicas        *atomic.Pointer[map[replicaKey]*replica]
	budget          *memory.Budget
	views           *shard.ViewCache
	getLimitBytes   func() int64
	flushCollection func(collectionID uint64)
	// refuseWrites is wal.Client.RequestBackpressure.
	refuseWrites func(log uint32)
	// dropIndexes releases the node indexes in the background.
	dropIndexes func(cause error)
	// isUrgent is set from a wait of urgencyDelay until the node is within its limit.
	isUrgent atomic.Bool
	// changes wakes run.
	changes chan struct{}
	// unmeasuredBytes is the size of the records since the last measurement that found the node within its limit.
	unmeasuredBytes atomic.Int64
	// reservedBytes is the demand of the batches that are being applied. reservationMutex serializes its increases.
	reservedBytes    atomic.Int64
	reservationMutex sync.Mutex
	// reservedGrowthBytes is the sum of EstimateGrowthBytes of those batches.
	reservedGrowthBytes atomic.Int64
	// flushingIDs has the ID of each collection with a running request, as a key.
	flushingIDs sync.Map
}

func (c *component) newUnflushedLimiter() *unflushedLimiter {
	return &unflushedLimiter{
		replicas: &c.replicas, budget: c.budget, views: c.views, flushCollection: c.requestFlush,
		refuseWrites: c.env.Log.RequestBackpressure, changes: make(chan struct{}, 1),
		dropIndexes: func(cause error) { c.observeRefusal(memory.Required, cause) },
		getLimitBytes: func() int64 {
			return max((c.budget.GetLimitBytes()-baseMemoryBytes)/unflushedMemoryDivisor, minUnflushedLimitBytes)
		},
	}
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

// applyBatch returns errNoCapacity, and applies nothing, if held must first call waitForCapacity.
func (l *unflushedLimiter) applyBatch(held *replica, batch wal.Batch) error {
	byteCount := shard.EstimateBatchBytes(batch)
	growthBytes := held.shard.EstimateGrowthBytes(byteCount)
	byteCount += held.shard.EstimateTermBytes(batch)
	if byteCount > 0 && max(l.unmeasuredBytes.Add(byteCount), growthBytes) >= measurementStepBytes {
		defer syncutil.Notify(l.changes)
		if !l.reserveCapacity(held, byteCount, growthBytes) {
			held.awaitedBytes.Store(byteCount)
			return errNoCapacity
		}
		defer l.reservedBytes.Add(-byteCount)
		defer l.reservedGrowthBytes.Add(-growthBytes)
	}
	return held.shard.Apply(batch)
}

// reserveCapacity is checkCapacity, and on success adds byteCount to reservedBytes and growthBytes to
// reservedGrowthBytes.
func (l *unflushedLimiter) reserveCapacity(held *replica, byteCount, growthBytes int64) (hasCapacity bool) {
	l.reservationMutex.Lock()
	defer l.reservationMutex.Unlock()
	if hasCapacity = l.checkCapacity(held, byteCount); hasCapacity {
		l.reservedBytes.Add(byteCount)
		l.reservedGrowthBytes.Add(growthBytes)
	}
	return hasCapacity
}

// waitForCapacity returns when the batch that held could not apply fits, or a manifest has supplied it.
func (l *unflushedLimiter) waitForCapacity(ctx context.Context, held *replica) error {
	defer held.awaitedBytes.Store(0)
	endSequence, startTime := held.shard.GetEndSequence(), time.Now()
	for held.shard.GetEndSequence() == endSequence && !l.checkCapacity(held, held.awaitedBytes.Load()) {
		if !syncutil.Sleep(ctx, unflushedPollInterval) {
			return ctx.Err()
		}
		if time.Since(startTime) >= urgencyDelay {
			l.isUrgent.Store(true)
			l.views.ReportShortage()
		}
	}
	return nil
}

// checkCapacity admits byteCount above the limit if held stays within an equal share of it, or if the heap also has
// capacity for the load that will replace the unflushed rows. In an urgent case, the batch may take the memory of the
// node indexes and of that load, which then waits for a flush of more rows. The growth of the columns must fit even
// below the limit.
func (l *unflushedLimiter) checkCapacity(held *replica, byteCount int64) (hasCapacity bool) {
	growthBytes := held.shard.EstimateGrowthBytes(byteCount)
	if growthBytes >= measurementStepBytes &&
		l.budget.CheckContiguousCapacity(l.reservedGrowthBytes.Load()+growthBytes) != nil {
		return false
	}
	replicas, limitBytes := *l.replicas.Load(), l.getLimitBytes()
	// The terms of a batch can take many times its size.
	if byteCount > limitBytes && l.budget.CheckCapacity(memory.Essential, byteCount) != nil {
		return false
	}
	reservedBytes := l.reservedBytes.Load()
	totalBytes := reservedBytes
	for _, other := range replicas {
		totalBytes += other.shard.CountUnflushedBytes()
	}
	if totalBytes <= limitBytes {
		l.unmeasuredBytes.Store(0)
		l.isUrgent.Store(false)
		return true
	}
	if (held.shard.CountUnflushedBytes()+byteCount)*int64(len(replicas)) <= limitBytes {
		return true
	}
	if !l.isUrgent.Load() {
		return l.budget.CheckCapacity(memory.Optional, totalBytes+byteCount) == nil
	}
	// An awaited batch is not in the heap, and must be read again.
	demandBytes := reservedBytes + held.shard.CountContiguousBytes() + byteCount + held.awaitedBytes.Load()
	err := l.budget.CheckCapacity(memory.Required, demandBytes)
	if err != nil {
		l.dropIndexes(err)
	}
	return err == nil
}

// run applies the limits after each change, and repeatedly while the node is near one, until ctx ends.
func (l *unflushedLimiter) run(ctx context.Context) {
	for syncutil.Sleep(ctx, unflushedPollInterval) {
		if isNearLimit := l.applyLimits(); !isNearLimit {
			select {
			case <-l.changes:
			case <-ctx.Done():
			}
		}
	}
}

// applyLimits starts flushes at three quarters of the limit, enough to return to half of it. Above the limit, it marks
// only the replicas that exceed an equal share of it as full, so a bulk write does not stop small collections.
func (l *unflushedLimiter) applyLimits() (isNearLimit bool) {
	replicas, bytesByCollection := *l.replicas.Load(), map[uint64]int64{}
	var totalBytes int64
	for key, held := range replicas {
		if byteCount := held.shard.CountUnflushedBytes(); byteCount > 0 {
			totalBytes += byteCount
			bytesByCollection[key.collectionID] += byteCount
		}
	}
	limitBytes := l.getLimitBytes()
	if isNearLimit = totalBytes > limitBytes/4*3; isNearLimit {
		l.flushLargestCollections(bytesByCollection, totalBytes-limitBytes/2)
	}
	for key, held := range replicas {
		isFull := held.awaitedBytes.Load() > 0 ||
			totalBytes > limitBytes && held.shard.CountUnflushedBytes()*int64(len(replicas)) > limitBytes
		if isFull {
			// The flushes of the largest collections may fail.
			l.startFlush(key.collectionID)
			l.refuseWrites(held.selector.Log)
		}
		if held.isFull.Swap(isFull) != isFull {
			held.env.NotifyChange()
		}
		isNearLimit = isNearLimit || isFull
	}
	return isNearLimit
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
		l.startFlush(collectionID)
	}
}

func (l *unflushedLimiter) startFlush(collectionID uint64) {
	if _, isFlushing := l.flushingIDs.LoadOrStore(collectionID, true); !isFlushing {
		go func() {
			defer l.flushingIDs.Delete(collectionID)
			l.flushCollection(collectionID)
			time.Sleep(flushPause)
		}()
	}
}
