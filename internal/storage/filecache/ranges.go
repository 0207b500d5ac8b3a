package filecache

import (
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/internal/base/paging"
)

// A chunk is the unit of a mapping that is resident or not.
const chunkBytes = paging.HugePageBytes

// Priority orders ranges by the reads that each of their bytes gets.
type Priority uint8

// The priorities, in ascending order.
const (
	// ResultPriority is for wide values that a search reads only for its results.
	ResultPriority Priority = iota
	// RerankPriority is for wide values that a search reads for each candidate.
	RerankPriority
	// IndexPriority is for index files and narrow columns.
	IndexPriority
)

// The counters are shared by the caches of a process.
var evictionCount, residencyVersion atomic.Uint64

// GetEvictionCount increases after a range has ceased to be resident, and before its bytes come from the file again.
// A reader that gets the same count before its call of Range.IsResident and after its reads has read verified bytes.
func GetEvictionCount() uint64 { return evictionCount.Load() }

// GetResidencyVersion increases after each change of Range.IsResident, and when Range.MarkUsed is due again.
func GetResidencyVersion() uint64 { return residencyVersion.Load() }

// Range is a part of an open file that is resident as a whole or not at all. Resident bytes are served, at their usual
// address, from anonymous memory that was verified once, so no damage of the file reaches them. A Range is valid until
// its file is closed, and is safe for concurrent use.
type Range struct {
	entry                *entry
	mapped               *mapping
	firstChunk, endChunk int
	priority             Priority
	isResident           atomic.Bool
	// isSparse is set if span is less than half of the chunks.
	isSparse atomic.Bool
	// useTime is in Unix nanoseconds, and 0 before the first use.
	useTime atomic.Int64

	// Residency.mutex guards the fields below. extents covers the chunks [firstChunk, nextChunk).
	extents   []*extent
	nextChunk int
	// span has the bytes that the range was requested for. Its chunks also have other bytes.
	span byteSpan
	// dropTime is that of the last dropRange, or zero.
	dropTime time.Time
	// needsPreload is set from an eviction until preloadRange.
	needsPreload bool
}

// FindRanges returns, for each mapping of files that parts alias, the range from the first to the last of those bytes.
func FindRanges(files []*File, priority Priority, parts ...[]byte) (ranges []*Range) {
	for _, file := range files {
		for _, mapped := range file.entry.listMappings() {
			first, end := len(mapped.data), 0
			for _, part := range parts {
				if len(part) > 0 && mapped.containsAddress(getAddress(part)) {
					offset := int(getAddress(part) - getAddress(mapped.data))
					first, end = min(first, offset), max(end, offset+len(part))
				}
			}
			if first < end {
				ranges = append(ranges, file.entry.cache.residency.addRange(&Range{
					entry: file.entry, mapped: mapped, priority: priority, span: byteSpan{first, end},
					firstChunk: first / chunkBytes, nextChunk: first / chunkBytes, endChunk: countChunks(end),
				}))
			}
		}
	}
	return ranges
}

// extendSpanLocked adds bytes within the chunks of r.
func (r *Range) extendSpanLocked(added byteSpan) {
	r.span = byteSpan{min(r.span.offset, added.offset), max(r.span.end, added.end)}
	r.isSparse.Store(2*(r.span.end-r.span.offset) < len(r.mapped.getPages(r.firstChunk, r.endChunk)))
}

func countChunks(sizeBytes int) int { return (sizeBytes + chunkBytes - 1) / chunkBytes }

// IsResident reports whether the range's bytes need no verification. Bytes that were read before a true result were
// intact too, since the file is verified when the range becomes resident.
func (r *Range) IsResident() bool { return r.isResident.Load() }

// MarkUsed asks for the range to be resident for the next maxIdleTime.
func (r *Range) MarkUsed(useTime time.Time) {
	if useTime.After(r.GetUseTime()) {
		r.useTime.Store(useTime.UnixNano())
	}
}

// GetUseTime returns the latest argument of MarkUsed, or the Unix epoch.
func (r *Range) GetUseTime() time.Time { return time.Unix(0, r.useTime.Load()) }

// getRank orders the ranges that compete for memory. It is negative for a range that should not be resident.
// If the files exceed the memory, a sparse range comes last in its priority, since the page cache holds it in less space.
func (r *Range) getRank(now time.Time) int {
	rank := 2 * int(r.priority)
	if !r.isSparse.Load() || readMode(r.entry.cache.cold.mode.Load()) == faultMode {
		rank++
	}
	switch idleTime := now.Sub(r.GetUseTime()); {
	case idleTime > maxIdleTime:
		return -1
	case idleTime > maxActiveIdleTime:
		return rank
	default:
		return rank + 2*int(IndexPriority+1)
	}
}

// countMissingBytes returns the size of the chunks that are not resident.
func (r *Range) countMissingBytes() (byteCount int64) {
	for chunk := r.nextChunk; chunk < r.endChunk; chunk++ {
		if r.mapped.extents[chunk].Load() == nil {
			byteCount += int64(len(r.mapped.getPages(chunk, chunk+1)))
		}
	}
	return byteCount
}
