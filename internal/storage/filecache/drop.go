package filecache

import (
	"context"
	"slices"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
)

// byteSpan is the bytes [offset, end) of a mapping.
type byteSpan struct{ offset, end int }

// dropResultPages removes each range of ResultPriority from the page cache once, because the kernel would choose among
// the pages of the indexes too. Frequent values then return to it. Under a limit that the kernel does not enforce, it
// drops ranges again, the least recently dropped first, while the process exceeds that limit.
func (s *Residency) dropResultPages(ctx context.Context) {
	s.mutex.Lock()
	results := s.listRangesLocked(func(r rankedRange) bool { return r.priority == ResultPriority })
	slices.SortStableFunc(results, func(left, right rankedRange) int { return left.dropTime.Compare(right.dropTime) })
	droppedIndex := slices.IndexFunc(results, func(r rankedRange) bool { return !r.dropTime.IsZero() })
	s.mutex.Unlock()
	// The usage is from before the first drops of this call.
	excessBytes := int64(s.cache.GetMemoryUsage().ExcessBytes)
	for index, r := range results {
		if ctx.Err() != nil || droppedIndex >= 0 && index >= droppedIndex && excessBytes <= 0 {
			return
		}
		startTime := time.Now()
		excessBytes -= s.dropRange(r.Range)
		syncutil.Sleep(ctx, min(copyPauseFactor*time.Since(startTime), maxCopyPause))
	}
}

// dropRange returns the bytes that were in the page cache. The narrow columns of the same file can share a large page
// with r, or have left the page cache with the whole file, so it preloads them.
func (s *Residency) dropRange(r *Range) (droppedBytes int64) {
	if !r.entry.tryAcquire() {
		return 0
	}
	defer r.entry.release()
	s.mutex.Lock()
	span, neighbors := r.span, slices.Clone(r.mapped.ranges)
	r.dropTime = time.Now()
	s.mutex.Unlock()
	droppedBytes = r.mapped.dropPages(span)
	for _, neighbor := range neighbors {
		s.preloadRange(neighbor)
	}
	return droppedBytes
}

// preloadEvictedRanges covers the ranges in use that have lost their resident copy, which may have been the only one
// in memory.
func (s *Residency) preloadEvictedRanges(ctx context.Context) {
	s.mutex.Lock()
	evicted := s.listRangesLocked(func(r rankedRange) bool { return r.needsPreload && r.rank >= 0 })
	s.mutex.Unlock()
	for _, r := range evicted {
		if ctx.Err() == nil {
			s.preloadRange(r.Range)
		}
	}
}

// preloadRange loads a range of IndexPriority into the page cache, unless it is resident. A search reads such a range by
// page faults, which block its worker.
func (s *Residency) preloadRange(r *Range) {
	s.mutex.Lock()
	span := r.span
	r.needsPreload = false
	s.mutex.Unlock()
	if r.priority == IndexPriority && !r.IsResident() && r.entry.tryAcquire() {
		defer r.entry.release()
		r.mapped.preloadPages(span)
	}
}
