package filecache

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/base/syncutil"
)

const (
	updateInterval = time.Second
	// A range that was used within maxActiveIdleTime displaces every other. One that is idle for maxIdleTime is evicted.
	maxActiveIdleTime, maxIdleTime = time.Minute, 10 * time.Minute
	// maxExtentCount keeps the mappings of extents, and of the file parts between them, to half of the default
	// vm.max_map_count.
	maxExtentCount = 16 << 10
	// After each extent, a background copy pauses for copyPauseFactor times the duration of that extent. That
	// includes its waits for a processor, so maxCopyPause bounds the pause.
	copyPauseFactor, maxCopyPause = 3, 100 * time.Millisecond
)

var errNoCapacity = errors.New("the memory limit allows no more resident bytes")

// Residency decides which ranges of a cache are resident. None is before Enable. It is safe for concurrent use.
// journal/search/resident-ranges.md has the design.
type Residency struct {
	cache   *Cache
	limiter atomic.Pointer[residencyLimiter]

	// mutex guards the fields below, and every change of a mapping's extents. Its holder does not block.
	mutex         sync.Mutex
	ranges        []*Range
	residentBytes int64
	extentCount   int
	// copyingBytes is the size of the extents that are being copied.
	copyingBytes int64
}

type residencyLimiter struct {
	readLimits func() memory.EvictableLimits
	// copySlot serializes the copies of extents whose goroutines no preempt.Pool bounds.
	copySlot chan struct{}
}

// GetResidency returns the residency of the cache's ranges.
func (c *Cache) GetResidency() *Residency { return &c.residency }

// Enable allows resident ranges within the results of readLimits, on systems that can replace a mapping atomically.
func (s *Residency) Enable(readLimits func() memory.EvictableLimits) {
	if canMovePages {
		s.limiter.Store(&residencyLimiter{readLimits, make(chan struct{}, 1)})
	}
}

// GetResidentBytes returns the size of the anonymous copies.
func (s *Residency) GetResidentBytes() int64 {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return s.residentBytes
}

// addRange returns an equal range if there is one, and otherwise added.
func (s *Residency) addRange(added *Range) *Range {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, known := range added.mapped.ranges {
		if known.firstChunk == added.firstChunk && known.endChunk == added.endChunk &&
			known.priority == added.priority {
			known.extendSpanLocked(added.span)
			return known
		}
	}
	// A file that is held in anonymous memory has nothing to return to.
	if added.mapped.file != nil {
		added.extendSpanLocked(added.span)
		s.ranges, added.mapped.ranges = append(s.ranges, added), append(added.mapped.ranges, added)
	}
	return added
}

// removeMapping precedes the unmapping of mapped.
func (s *Residency) removeMapping(mapped *mapping) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if len(mapped.ranges) == 0 {
		return
	}
	s.ranges = slices.DeleteFunc(s.ranges, func(r *Range) bool { return r.mapped == mapped })
	for _, r := range mapped.ranges {
		s.releaseExtentsLocked(r)
	}
}

// releaseExtentsLocked returns the extents of r that no other range holds, and subtracts their size.
func (s *Residency) releaseExtentsLocked(r *Range) (unused []*extent) {
	for _, held := range r.extents {
		if held.rangeCount--; held.rangeCount == 0 {
			r.mapped.setExtent(held, nil)
			s.addExtentSizeLocked(r.mapped, held, -1)
			unused = append(unused, held)
		}
	}
	r.extents, r.nextChunk = nil, r.firstChunk
	return unused
}

func (s *Residency) addExtentSizeLocked(mapped *mapping, target *extent, sign int) {
	byteCount := int64(sign * len(mapped.getPages(target.firstChunk, target.endChunk)))
	s.residentBytes, s.extentCount = s.residentBytes+byteCount, s.extentCount+sign
	memory.AddEvictableBytes(byteCount)
	s.cache.resources.mappingCount.Add(int64(sign * mappingsPerExtent))
}

func (s *Residency) evictLocked(r *Range) {
	if r.isResident.Swap(false) {
		// A reader that sees the new count must not use an older result of IsResident.
		residencyVersion.Add(1)
		evictionCount.Add(1)
		r.needsPreload = true
	}
	for _, unused := range s.releaseExtentsLocked(r) {
		if err := r.mapped.restoreFile(unused); err != nil {
			// Ending the entry's context takes other locks.
			go func() { _ = r.entry.markDamaged(err) }()
		}
	}
}

// rankedRange is a range with its rank at one time.
type rankedRange struct {
	*Range
	rank int
}

// listRangesLocked returns the ranges that pass isListed, by descending rank, and the oldest first.
func (s *Residency) listRangesLocked(isListed func(rankedRange) bool) (ranked []rankedRange) {
	now := time.Now()
	for _, r := range s.ranges {
		if entry := (rankedRange{r, r.getRank(now)}); isListed(entry) {
			ranked = append(ranked, entry)
		}
	}
	slices.SortStableFunc(ranked, func(left, right rankedRange) int { return cmp.Compare(right.rank, left.rank) })
	return ranked
}

func hasExtents(r rankedRange) bool { return len(r.extents) > 0 }

// EvictDownTo evicts the least useful ranges until at most limitBytes are resident.
func (s *Residency) EvictDownTo(limitBytes int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.evictDownToLocked(limitBytes)
}

func (s *Residency) evictDownToLocked(limitBytes int64) {
	if s.residentBytes <= max(limitBytes, 0) {
		return
	}
	for _, r := range slices.Backward(s.listRangesLocked(hasExtents)) {
		if s.residentBytes > limitBytes {
			s.evictLocked(r.Range)
		}
	}
}

// freeCapacityLocked reports whether the rest of r fits into limitBytes. It evicts ranges of a lower rank if that
// suffices.
func (s *Residency) freeCapacityLocked(r *Range, limitBytes int64) bool {
	limitBytes -= r.countMissingBytes() + s.copyingBytes
	if s.residentBytes > limitBytes {
		rank, retained, retainedBytes := r.getRank(time.Now()), map[*extent]bool{}, int64(0)
		for _, other := range s.listRangesLocked(func(other rankedRange) bool { return other.rank >= rank }) {
			for _, held := range other.extents {
				if !retained[held] {
					retained[held] = true
					retainedBytes += int64(len(other.mapped.getPages(held.firstChunk, held.endChunk)))
				}
			}
		}
		if retainedBytes > limitBytes {
			return false
		}
		s.evictDownToLocked(limitBytes)
	}
	return s.extentCount < maxExtentCount && s.cache.resources.hasCapacityForExtent()
}

// Run calls Update until ctx ends, and then evicts every range.
func (s *Residency) Run(ctx context.Context) {
	for syncutil.Sleep(ctx, syncutil.GetTickDelay(updateInterval)) {
		s.Update(ctx)
	}
	s.limiter.Store(nil)
	s.EvictDownTo(0)
}

// Update evicts what is idle or exceeds the limits, and then copies the used ranges that fit, the most useful first.
func (s *Residency) Update(ctx context.Context) {
	limiter := s.limiter.Load()
	if limiter == nil {
		return
	}
	residencyVersion.Add(1)
	mode := s.cache.updateReadMode()
	if memory.SetPageCacheScarce(mode != faultMode); mode == directMode {
		// These follow the evictions below, in reverse order.
		defer s.dropResultPages(ctx)
		defer s.preloadEvictedRanges(ctx)
	}
	// This threshold is above that of copyRange, so that a compaction's files do not cause an eviction and a copy.
	exceedsMemory := s.GetResidentBytes() > 0 && uint64(s.cache.openBytes.Load()) > s.cache.GetMemoryUsage().LimitBytes
	s.mutex.Lock()
	for _, r := range s.listRangesLocked(hasExtents) {
		if r.rank < 0 || exceedsMemory && r.priority < IndexPriority {
			s.evictLocked(r.Range)
		}
	}
	missing := s.listRangesLocked(func(r rankedRange) bool { return r.rank >= 0 && !r.IsResident() })
	isEmpty := s.residentBytes == 0
	s.mutex.Unlock()
	if isEmpty && len(missing) == 0 {
		return
	}
	s.EvictDownTo(limiter.readLimits().MaxBytes)
	for _, r := range missing {
		// Trying each of the remaining ranges would cost more than the few that fit could gain.
		if err := s.copyRange(ctx, r.Range, copyPauseFactor); errors.Is(err, errNoCapacity) || ctx.Err() != nil {
			return
		}
	}
}

// MakeResident copies the range now, if it is in use and fits. It returns the new result of IsResident.
func (r *Range) MakeResident(ctx context.Context) bool {
	_ = r.entry.cache.residency.copyRange(ctx, r, 0)
	return r.IsResident()
}

// copyRange leaves the extents of an incomplete copy to a later call.
func (s *Residency) copyRange(ctx context.Context, r *Range, pauseFactor time.Duration) error {
	limiter := s.limiter.Load()
	if limiter == nil || r.mapped.file == nil || r.getRank(time.Now()) < 0 || !r.entry.tryAcquire() {
		return nil
	}
	defer r.entry.release()
	// If the files exceed the memory, the page cache has fewer misses: it keeps the busiest pages of wide values.
	if r.priority < IndexPriority && s.cache.hasMoreFilesThanMemory() {
		return nil
	}
	// RLIMIT_DATA counts each running copy.
	isConcurrent := preempt.GetPool(ctx) != nil && !memory.HasMappingLimit()
	for !r.IsResident() && r.entry.intact.Err() == nil {
		// A pause within the slot would delay the loads of all replicas, once for each of their small ranges.
		if err := preempt.Yield(ctx); err != nil {
			return err
		}
		slot := limiter.copySlot
		if isConcurrent {
			slot = make(chan struct{}, 1)
		}
		select {
		case slot <- struct{}{}:
		case <-ctx.Done():
			return ctx.Err()
		}
		startTime := time.Now()
		err := s.copyNextExtent(ctx, r, limiter.readLimits(), isConcurrent)
		<-slot
		if err != nil {
			return err
		}
		syncutil.Sleep(ctx, min(pauseFactor*time.Since(startTime), maxCopyPause))
	}
	return nil
}

func (s *Residency) copyNextExtent(
	ctx context.Context,
	r *Range,
	limits memory.EvictableLimits,
	isConcurrent bool,
) error {
	maxChunkCount := maxExtentChunks
	if isConcurrent {
		maxChunkCount = maxConcurrentExtentChunks
	}
	next, err := s.planExtent(r, limits, maxChunkCount)
	if next == nil {
		return err
	}
	pages, err := r.entry.copyExtent(ctx, r.mapped, next, isConcurrent)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.copyingBytes -= int64(len(r.mapped.getPages(next.firstChunk, next.endChunk)))
	if err != nil {
		return err
	}
	for chunk := next.firstChunk; chunk < next.endChunk; chunk++ {
		if r.mapped.extents[chunk].Load() != nil {
			// A concurrent copy, of this range or of one that shares the chunk, has ended first.
			unmapPages(pages)
			return nil
		}
	}
	if r.nextChunk != next.firstChunk {
		// The range was evicted during the copy.
		unmapPages(pages)
		return errNoCapacity
	}
	if err := movePages(pages, r.mapped.getPages(next.firstChunk, next.endChunk)); err != nil {
		unmapPages(pages)
		// The kernel may have unmapped the destination. If it stays so, a read of it fails its group.
		return errors.Join(err, r.mapped.restoreFile(next))
	}
	r.mapped.setExtent(next, next)
	s.addExtentSizeLocked(r.mapped, next, 1)
	addProgress(ctx, len(pages))
	r.acquireExtentsLocked()
	return nil
}

// planExtent returns the next chunks of r that are in no extent, or nil if r is resident or does not fit.
func (s *Residency) planExtent(r *Range, limits memory.EvictableLimits, maxChunkCount int) (*extent, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.evictDownToLocked(limits.MaxBytes)
	if r.acquireExtentsLocked(); r.IsResident() {
		return nil, nil
	}
	if !s.freeCapacityLocked(r, limits.GrowthBytes) {
		return nil, errNoCapacity
	}
	next := &extent{firstChunk: r.nextChunk, endChunk: r.nextChunk + 1}
	for next.endChunk < min(r.endChunk, r.nextChunk+maxChunkCount) && r.mapped.extents[next.endChunk].Load() == nil {
		next.endChunk++
	}
	s.copyingBytes += int64(len(r.mapped.getPages(next.firstChunk, next.endChunk)))
	return next, nil
}

// acquireExtentsLocked advances nextChunk over existing extents, and marks the range as resident at its end.
func (r *Range) acquireExtentsLocked() {
	for r.nextChunk < r.endChunk {
		found := r.mapped.extents[r.nextChunk].Load()
		if found == nil {
			return
		}
		found.rangeCount++
		r.extents, r.nextChunk = append(r.extents, found), found.endChunk
	}
	if !r.isResident.Swap(true) {
		residencyVersion.Add(1)
	}
}
