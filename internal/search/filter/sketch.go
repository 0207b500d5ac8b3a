package filter

import (
	"math/bits"
	"slices"
	"sort"
	"sync/atomic"

	"github.com/segue-db/segue/internal/base/paging"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/base/simd"
)

const (
	bucketCount = 256
	// maskRows is the number of rows in one mask. A slice of buckets has that much spare capacity.
	maskRows = 64
	// MaxMaskCount bounds the masks of one call of MaskRows.
	MaxMaskCount = 32
	// maxBucketRanges bounds the passes of a bucketTest over its input.
	maxBucketRanges = 16
	// maxCoveredTargets bounds the memory of CoverIndexes to 30 bytes per row.
	maxCoveredTargets = 6
)

// sketch divides the ranks of an index into at most 256 buckets. Equal values share a bucket, and a value with
// 1/128 of the rows has it to itself. So one byte decides a condition for most rows, whatever their type.
type sketch struct {
	// Bucket i holds the ranks [bucketStarts[i], bucketStarts[i+1]).
	bucketStarts []int
	// buckets has the bucket of each row. It is nil in an element index.
	buckets    []byte
	covers     atomic.Pointer[[]cover]
	attachment atomic.Value
}

// cover has the buckets of another index, in the order of the ranks of the index that holds it.
type cover struct {
	other   *scalarIndex
	buckets []byte
}

func allocateBuckets(rowCount int) []byte {
	return paging.Allocate[byte](rowCount + maskRows)[:rowCount]
}

func (b *indexBuilder) buildSketch() {
	b.bucketStarts = []int{0}
	for quantile := 1; quantile < bucketCount && len(b.rows) > 0; quantile++ {
		rank, lastStart := quantile*len(b.rows)/bucketCount, b.bucketStarts[len(b.bucketStarts)-1]
		if rank < lastStart {
			continue
		}
		v := getSortValue(b.load(rank))
		start := b.search(v, func(other value) bool { return compareValues(getSortValue(other), v) >= 0 })
		if start == lastStart {
			start = b.search(v, func(other value) bool { return compareValues(getSortValue(other), v) > 0 })
		}
		b.bucketStarts = append(b.bucketStarts, start)
	}
	b.bucketStarts = slices.Compact(append(b.bucketStarts, len(b.rows)))
	b.buckets = allocateBuckets(len(b.rows))
	b.checkpoint.RunRanges(len(b.bucketStarts)-1, func(firstBucket, endBucket int, checkpoint *preempt.Checkpoint) {
		buckets := b.buckets
		for bucket := firstBucket; bucket < endBucket; bucket++ {
			for rows := range slices.Chunk(b.rows[b.bucketStarts[bucket]:b.bucketStarts[bucket+1]], chunkRows) {
				checkpoint.ShouldStop(chunkRows * radixRowTime)
				for _, row := range rows {
					buckets[row] = byte(bucket)
				}
			}
		}
	})
}

// CoverIndexes lets the indexes of the last targets evaluate a conjunction of them from consecutive bytes. That
// takes a byte per row and ordered pair of targets, and changes the cost of a Selection, but none of its results.
func (t *Table) CoverIndexes(targets []IndexTarget, checkpoint *preempt.Checkpoint) {
	indexes := t.listCoveredIndexes(targets)
	checkpoint.RunRanges(len(indexes), func(start, end int, checkpoint *preempt.Checkpoint) {
		for _, index := range indexes[start:end] {
			var covers []cover
			for _, other := range indexes {
				if other == index || other.rowCount != index.rowCount {
					continue
				}
				buckets := index.findCover(other)
				if buckets == nil {
					buckets = allocateBuckets(index.rowCount)
					checkpoint.RunRanges(len(buckets), func(start, end int, checkpoint *preempt.Checkpoint) {
						other.gatherBuckets(index.rows[start:end], buckets[start:end], checkpoint)
					})
				}
				covers = append(covers, cover{other, buckets})
			}
			if checkpoint.Err() != nil {
				return
			}
			index.covers.Store(&covers)
		}
	})
}

func (t *Table) listCoveredIndexes(targets []IndexTarget) (indexes []*scalarIndex) {
	for _, target := range slices.Backward(targets) {
		index := t.Indexes.find(target.source.key)
		if index != nil && index.buckets != nil && len(indexes) < maxCoveredTargets {
			indexes = append(indexes, index)
		}
	}
	return indexes
}

// EstimateCoverBytes returns the memory that CoverIndexes adds.
func (t *Table) EstimateCoverBytes(targets []IndexTarget) (byteCount int) {
	indexes := t.listCoveredIndexes(targets)
	for _, index := range indexes {
		for _, other := range indexes {
			if other != index && other.rowCount == index.rowCount && index.findCover(other) == nil {
				byteCount += index.rowCount
			}
		}
	}
	return byteCount
}

func (k *sketch) findCover(other *scalarIndex) []byte {
	if covers := k.covers.Load(); covers != nil {
		for _, entry := range *covers {
			if entry.other == other {
				return entry.buckets
			}
		}
	}
	return nil
}

// gatherBuckets fills and returns buckets[:len(rows)]. The bucket of a row that k does not have is arbitrary.
func (k *sketch) gatherBuckets(rows []uint32, buckets []byte, checkpoint *preempt.Checkpoint) []byte {
	source := k.buckets[:len(k.buckets)+1]
	for start := 0; start < len(rows) && !checkpoint.ShouldStop(chunkRows); start += chunkRows {
		for offset, row := range rows[start:min(start+chunkRows, len(rows))] {
			buckets[start+offset] = source[min(int(row), len(source)-1)]
		}
	}
	return buckets[:len(rows)]
}

// bucketRange is the buckets [low, high] that a span overlaps. It contains those of [innerLow, innerEnd) whole.
type bucketRange struct {
	low, high          byte
	innerLow, innerEnd int
}

// findBuckets returns the buckets of the ranks [first, end), which are not empty.
func (x *scalarIndex) findBuckets(first, end int) bucketRange {
	low, high := x.findBucket(first), x.findBucket(end-1)
	result := bucketRange{byte(low), byte(high), low, high + 1}
	if x.bucketStarts[low] < first {
		result.innerLow++
	}
	if x.bucketStarts[high+1] > end {
		result.innerEnd--
	}
	return result
}

// findBucket returns the bucket of rank.
func (x *scalarIndex) findBucket(rank int) int {
	// Without repeated values the buckets have equal sizes, so this guess saves the cache misses of a search.
	guess := rank * (len(x.bucketStarts) - 1) / len(x.rows)
	if x.bucketStarts[guess] <= rank && rank < x.bucketStarts[guess+1] {
		return guess
	}
	return sort.SearchInts(x.bucketStarts, rank+1) - 1
}

// bucketTest passes the rows of index whose bucket is in one of ranges.
type bucketTest struct {
	index  *scalarIndex
	ranges []bucketRange
}

// testRow reports whether row passes, and whether its bucket lies inside a span.
func (t *bucketTest) testRow(row uint32) (passes, isInside bool) {
	if t.index == nil || int(row) >= len(t.index.buckets) {
		return true, false
	}
	bucket := t.index.buckets[row]
	for _, candidate := range t.ranges {
		if candidate.innerLow <= int(bucket) && int(bucket) < candidate.innerEnd {
			return true, true
		}
		passes = passes || candidate.low <= bucket && bucket <= candidate.high
	}
	return passes, false
}

// maskScratch is the scratch memory of narrowMasks.
type maskScratch struct{ union, single [MaxMaskCount]uint64 }

// narrowMasks clears the bits of the buckets that do not pass, and reports whether any bit remains.
func (t *bucketTest) narrowMasks(buckets []byte, masks []uint64, scratch *maskScratch) bool {
	buckets = buckets[:maskRows*len(masks)]
	union, single := scratch.union[:len(masks)], scratch.single[:len(masks)]
	if len(t.ranges) == 0 {
		clear(masks)
		return false
	}
	simd.MaskRange(buckets, union, t.ranges[0].low, t.ranges[0].high)
	for _, candidate := range t.ranges[1:] {
		simd.MaskRange(buckets, single, candidate.low, candidate.high)
		for word, mask := range single {
			union[word] |= mask
		}
	}
	var remaining uint64
	for word, mask := range union {
		masks[word] &= mask
		remaining |= masks[word]
	}
	return remaining != 0
}

// fillMasks returns the prefix of masks that has one set bit for each of rowCount rows, at least one.
func fillMasks(masks []uint64, rowCount int) []uint64 {
	masks = masks[:(rowCount+maskRows-1)/maskRows]
	for word := range masks {
		masks[word] = ^uint64(0)
	}
	masks[len(masks)-1] >>= maskRows*len(masks) - rowCount
	return masks
}

func countBits(masks []uint64) (count int) {
	for _, mask := range masks {
		count += bits.OnesCount64(mask)
	}
	return count
}
