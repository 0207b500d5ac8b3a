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
	// A small node has only 1/smallHeapDivisor of the heap for Required allocations instead. With their spare capacity, the
	// rows take twice their size, and a load copies them.
	smallHeapDivisor = 5
	// The replicas are measured again after each measurementStepBytes of log records.
	measurementStepBytes  = 1 << 20
	unflushedPollInterval = 50 * time.Millisecond
	// flushPause lets the replicas load the result of a collection's flush before its next is requested.
	flushPause   = 500 * time.Millisecond
	flushTimeout = time.Minute
	// urgencyDelay is the wait for capacity after which a replica would soon be stale.
	urgencyDelay = wal.MaxStaleness / 4
	// spillRetryDelay separates the attempts to write unflushed rows to a full cache disk.
	spillRetryDelay = 2 * time.Second
	// A batch that keeps at most 1/minSpilledRatio of its size on the heap may take the memory of loads. The heap then
	// grows little, because the log's owner soon refuses writes.
	minSpilledRatio = 4
	// The rest of maxLoadPercent is for the tombstones and the log of a load, and for writes that precede a refusal.
	maxLoadPercent = 80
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
	// isAtRowLimit is set while the node could not load much more than its rows after a restart.
	isAtRowLimit atomic.Bool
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
		dropIndexes:   func(cause error) { c.observeRefusal(memory.Required, cause) },
		getLimitBytes: func() int64 { return computeUnflushedLimitBytes(c.budget) },
	}
}

func computeUnflushedLimitBytes(budget *memory.Budget) int64 {
	return max(
		(budget.GetLimitBytes()-baseMemoryBytes)/unflushedMemoryDivisor,
		min(minUnflushedLimitBytes, budget.GetHeapLimitBytes(memory.Required)/smallHeapDivisor),
	)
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
	size := held.shard.EstimateBatchSize(batch)
	awaitCapacity := func() error {
		held.awaitedSize = size
		held.awaitedBytes.Store(size.TotalBytes)
		syncutil.Notify(l.changes)
		return errNoCapacity
	}
	if size.TotalBytes > 0 &&
		max(l.unmeasuredBytes.Add(size.TotalBytes), held.shard.EstimateGrowthBytes(size)) >= measurementStepBytes {
		defer syncutil.Notify(l.changes)
		release := l.reserveCapacity(held, size)
		if release == nil {
			return awaitCapacity()
		}
		defer release()
	}
	err := held.shard.Apply(batch)
	if errors.Is(err, shard.ErrSpillFailed) {
		held.recordSpillFailure(err)
		return awaitCapacity()
	}
	return err
}

// reserveCapacity returns nil if checkCapacity fails, and otherwise adds the batch to reservedBytes and
// reservedGrowthBytes until release.
func (l *unflushedLimiter) reserveCapacity(held *replica, size shard.BatchSize) (release func()) {
	l.reservationMutex.Lock()
	defer l.reservationMutex.Unlock()
	if !l.checkCapacity(held, size) {
		return nil
	}
	growthBytes := held.shard.EstimateGrowthBytes(size)
	l.reservedBytes.Add(size.TotalBytes)
	l.reservedGrowthBytes.Add(growthBytes)
	return func() {
		l.reservedBytes.Add(-size.TotalBytes)
		l.reservedGrowthBytes.Add(-growthBytes)
	}
}

// waitForCapacity returns when the batch that held could not apply fits, or a manifest has supplied it. It spills the
// replica at once if RLIMIT_DATA keeps its columns from growing, and otherwise before it would be stale.
func (l *unflushedLimiter) waitForCapacity(ctx context.Context, held *replica) error {
	defer held.awaitedBytes.Store(0)
	endSequence := held.shard.GetEndSequence()
	// A batch can fit while it is awaited, and be refused again with the copies of its read.
	if held.awaitedSequence != endSequence {
		held.awaitedSequence, held.waitStartTime = endSequence, time.Now()
	}
	for held.shard.GetEndSequence() == endSequence {
		if time.Since(held.waitStartTime) >= urgencyDelay {
			l.views.ReportShortage()
			if l.isUrgent.Swap(true) {
				held.trySpill()
			}
		} else if !l.canGrowColumns(held, held.awaitedSize) {
			held.trySpill()
		}
		l.tryRestoreSpilledRows(ctx, held)
		if l.checkCapacity(held, held.awaitedSize) {
			break
		}
		if !syncutil.Sleep(ctx, unflushedPollInterval) {
			return ctx.Err()
		}
	}
	return nil
}

// trySpill moves the unflushed rows to the cache disk, unless that has just failed.
func (r *replica) trySpill() {
	if r.shard.IsSpilled() || time.Since(r.spillFailureTime) < spillRetryDelay {
		return
	}
	if err := r.shard.SpillUnflushedRows(); err != nil {
		r.recordSpillFailure(err)
		return
	}
	r.logger.Info("the unflushed rows are on the cache disk until the next flush, for lack of memory")
}

// tryRestoreSpilledRows returns the unflushed rows of held to the heap, if the cache disk has just refused more of them.
func (l *unflushedLimiter) tryRestoreSpilledRows(ctx context.Context, held *replica) {
	if !held.shard.IsSpilled() || time.Since(held.spillFailureTime) >= spillRetryDelay {
		return
	}
	// The awaited batch must be read again, and is then copied.
	if held.shard.RestoreSpilledRows(ctx, l.reservedBytes.Load()+2*held.awaitedSize.TotalBytes) == nil {
		held.logger.Info("the unflushed rows are in memory again, because the cache disk cannot hold more")
	}
}

func (r *replica) recordSpillFailure(err error) {
	r.spillFailureTime = time.Now()
	r.logger.Warn("unflushed rows fit neither into memory nor on the cache disk", "error", err)
}

func (l *unflushedLimiter) canGrowColumns(held *replica, size shard.BatchSize) bool {
	growthBytes := held.shard.EstimateGrowthBytes(size)
	return growthBytes < measurementStepBytes ||
		l.budget.CheckContiguousCapacity(l.reservedGrowthBytes.Load()+growthBytes) == nil
}

// checkCapacity admits a batch above the limit if held stays within an equal share of it, or if the heap also has
// capacity for the load that will replace the unflushed rows. In an urgent case, the batch may take the memory of the
// node indexes and of that load, which then waits for a flush of more rows. The growth of the columns must fit even
// below the limit. A spilled replica needs only the part of the batch that stays on the heap.
func (l *unflushedLimiter) checkCapacity(held *replica, size shard.BatchSize) (hasCapacity bool) {
	byteCount, isSpilled := size.TotalBytes, held.shard.IsSpilled()
	if isSpilled {
		byteCount = size.UnspilledBytes
	}
	if !l.canGrowColumns(held, size) || isSpilled && time.Since(held.spillFailureTime) < spillRetryDelay {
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
	if !l.isUrgent.Load() && !isSpilled {
		return l.budget.CheckCapacity(memory.Optional, totalBytes+byteCount) == nil
	}
	priority := memory.Required
	if isSpilled && byteCount*minSpilledRatio <= size.TotalBytes {
		priority = memory.Essential
	}
	// An awaited batch is not in the heap, and must be read again.
	demandBytes := reservedBytes + held.shard.CountContiguousBytes() + byteCount + held.awaitedBytes.Load()
	err := l.budget.CheckCapacity(priority, demandBytes)
	if err != nil && l.isUrgent.Load() {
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
	isAtRowLimit := l.exceedsRowLimit(replicas)
	hasRowLimitChanged := l.isAtRowLimit.Swap(isAtRowLimit) != isAtRowLimit
	for key, held := range replicas {
		isFull := held.awaitedBytes.Load() > 0 ||
			totalBytes > limitBytes && held.shard.CountUnflushedBytes()*int64(len(replicas)) > limitBytes
		if isFull {
			// The flushes of the largest collections may fail.
			l.startFlush(key.collectionID)
			l.refuseWrites(held.selector.Log)
		}
		if held.isFull.Swap(isFull) != isFull || hasRowLimitChanged {
			held.env.NotifyChange()
		}
		isNearLimit = isNearLimit || isFull
	}
	return isNearLimit || isAtRowLimit
}

// exceedsRowLimit reports whether the first loads of replicas would take more than maxLoadPercent of their heap. A
// running node loads only each flush, so without this limit it would accept rows that it cannot load again.
func (l *unflushedLimiter) exceedsRowLimit(replicas map[replicaKey]*replica) bool {
	var totalBytes int64
	for _, held := range replicas {
		totalBytes += held.shard.EstimateLoadBytes()
	}
	return totalBytes > l.budget.GetHeapLimitBytes(memory.Essential)*maxLoadPercent/100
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
