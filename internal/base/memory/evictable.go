package memory

import (
	"math"
	"runtime"
	"runtime/metrics"
	"sync/atomic"
	"syscall"
)

const (
	// Evictable memory takes at most maxEvictablePercent of the usable memory, and at most maxCombinedPercent together
	// with the heap's goal.
	maxEvictablePercent, maxCombinedPercent = 50, 75
	// It is given up while the machine or a control group has less than minFreePercent free.
	minFreePercent = 12
	// The other processes of such a pool can also double their memory, by up to maxOtherGrowthBytes. A worker among them
	// starts no task without available memory, so it would never cause an eviction.
	maxOtherGrowthBytes = 4 << 30
	// It grows only up to growthMarginPercent below those limits, so that it is not evicted and copied in turn.
	growthMarginPercent = 8
)

// evictableBytes is the anonymous memory outside the heap that this process gives up on demand.
var evictableBytes atomic.Int64

// AddEvictableBytes accounts for read-only anonymous memory whose owner follows the EvictableLimits of a Budget. Such
// memory reduces neither Usage.AvailableBytes nor what a Budget admits.
func AddEvictableBytes(byteCount int64) { evictableBytes.Add(byteCount) }

// EvictableLimits bounds the evictable memory. A limit may be negative.
type EvictableLimits struct {
	// Memory above MaxBytes must be given up, and none may be added above GrowthBytes.
	MaxBytes, GrowthBytes int64
}

func (l *EvictableLimits) applyLimit(maxBytes, totalBytes int64) {
	l.MaxBytes = min(l.MaxBytes, maxBytes)
	l.GrowthBytes = min(l.GrowthBytes, maxBytes-totalBytes/100*growthMarginPercent)
}

// pool is memory that this process shares with others: that of the machine, or of a control group.
type pool struct {
	// usedBytes is what the kernel cannot reclaim, which includes the files of a tmpfs.
	limitBytes, usedBytes int64
}

// ReadEvictableLimits measures the memory now, which takes about 0.3 ms.
func (b *Budget) ReadEvictableLimits() EvictableLimits {
	limits := b.computeHeapShare(0)
	pools, ownBytes := readPools()
	for _, shared := range pools {
		limits.applyPool(shared, ownBytes, evictableBytes.Load())
	}
	// RLIMIT_DATA counts a copy until it is read-only.
	if b.checkMapping(2*largeAllocationBytes, 0) != nil {
		limits.GrowthBytes = 0
	}
	return limits
}

// HasMappingLimit reports whether RLIMIT_DATA bounds the writable mappings of the process.
func HasMappingLimit() bool {
	var limit syscall.Rlimit
	return syscall.Getrlimit(syscall.RLIMIT_DATA, &limit) != nil || limit.Cur < math.MaxInt64
}

// applyPool gets the anonymous memory of this process as ownBytes, and the evictable part of that as heldBytes.
func (l *EvictableLimits) applyPool(shared pool, ownBytes, heldBytes int64) {
	freeBytes := shared.limitBytes - shared.usedBytes - min(max(shared.usedBytes-ownBytes, 0), maxOtherGrowthBytes)
	l.applyLimit(heldBytes+freeBytes-shared.limitBytes/100*minFreePercent, shared.limitBytes)
}

// computeHeapShare returns the limits that leave room for the heap, the running allocations and demandBytes.
func (b *Budget) computeHeapShare(demandBytes int64) EvictableLimits {
	b.mutex.Lock()
	demandBytes += b.reservedBytes
	b.mutex.Unlock()
	return b.computeLimitsBesideHeap(demandBytes)
}

func (b *Budget) computeLimitsBesideHeap(demandBytes int64) EvictableLimits {
	usableBytes := int64(GetUsableBytes(uint64(b.GetLimitBytes())))
	maxBytes := usableBytes / 100 * maxEvictablePercent
	limits := EvictableLimits{maxBytes, maxBytes}
	heapBytes := max(b.ReadHeapBytes(), readHeapGoalBytes()) + demandBytes
	limits.applyLimit(usableBytes/100*maxCombinedPercent-heapBytes, usableBytes)
	return limits
}

func readHeapGoalBytes() int64 {
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	return int64(min(samples[0].Value.Uint64(), math.MaxInt64/4))
}

// evictFor makes room for demandBytes more in the heap.
func (b *Budget) evictFor(demandBytes int64) {
	if b.EvictDownTo != nil && evictableBytes.Load() > 0 {
		b.EvictDownTo(b.computeHeapShare(demandBytes).MaxBytes)
	}
}

// WatchCollections calls EvictDownTo after each garbage collection, until stop is called. A collection sets the size
// up to which the heap grows without a Budget, so the memory is free before the heap takes it.
func (b *Budget) WatchCollections() (stop func()) {
	var isStopped atomic.Bool
	var watchNext func()
	watchNext = func() {
		runtime.AddCleanup(new(*byte), func(struct{}) {
			if isStopped.Load() {
				return
			}
			watchNext()
			// The holder of b.mutex may be waiting for a collection.
			if evictableBytes.Load() > 0 {
				b.EvictDownTo(b.computeLimitsBesideHeap(0).MaxBytes)
			}
		}, struct{}{})
	}
	watchNext()
	return func() { isStopped.Store(true) }
}
