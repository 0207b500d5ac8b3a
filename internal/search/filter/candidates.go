package filter

import (
	"math/bits"
	"slices"
	"time"

	"github.com/segue-db/segue/internal/base/simd"
)

const (
	chunkRows = MaxMaskCount * maskRows
	// EstimateCandidateCount samples one mask for each rowsPerSampleMask rows of the table, within these bounds.
	rowsPerSampleMask              = 1 << 15
	minSampleMasks, maxSampleMasks = 4, 32
)

// EstimateCandidateCount approximates the number of rows that AppendCandidates appends. It returns
// -1 if no index narrows the filter.
func (s *Selection) EstimateCandidateCount() int {
	leader := s.getLeader()
	if leader == nil || leader.indexedRowCount == 0 {
		return -1
	}
	if s.candidateCount < 0 {
		s.candidateCount = min(s.sampleCandidates(leader)*s.rowCount/leader.indexedRowCount, s.rowCount)
	}
	return s.candidateCount
}

// sampleCandidates approximates how many rows of the leader's spans pass maskRanks.
func (s *Selection) sampleCandidates(leader *condition) int {
	if len(s.conditions) == 1 || leader.spanRowCount == 0 {
		return leader.spanRowCount
	}
	maskCount := min(max(s.rowCount/rowsPerSampleMask, minSampleMasks), maxSampleMasks)
	stride := max(leader.spanRowCount/maskCount, maskRows)
	samples, offset := make([]span, 0, 2*maxSampleMasks), 0
	for _, ranks := range leader.spans {
		for ; offset < ranks.end-ranks.first; offset += stride {
			samples = append(
				samples,
				span{ranks.index, ranks.first + offset, min(ranks.first+offset+maskRows, ranks.end)},
			)
			s.prefetchRanks(samples[len(samples)-1])
		}
		offset -= ranks.end - ranks.first
	}
	var sampledCount, passedCount int
	for _, sample := range samples {
		sampledCount += sample.end - sample.first
		passedCount += bits.OnesCount64(s.maskRanks(sample)[0])
	}
	// A sample without a candidate bounds their count only from above.
	return max(2*passedCount, 1) * leader.spanRowCount / (2 * sampledCount)
}

// EstimateListedRows returns the number of index entries that AppendCandidates reads.
func (s *Selection) EstimateListedRows() int {
	if leader := s.getLeader(); leader != nil {
		return leader.spanRowCount
	}
	return s.rowCount
}

// maskRanks returns a bit for each of at most chunkRows ranks of the leader. It is set if the row passes the
// bucket tests of the other conditions.
func (s *Selection) maskRanks(ranks span) []uint64 {
	masks := fillMasks(s.scratch.masks[:], ranks.end-ranks.first)
	for index := 1; index < len(s.conditions); index++ {
		test := &s.conditions[index].bucketTest
		if test.index == nil || test.index.rowCount < s.conditions[0].indexedRowCount {
			continue
		}
		buckets := ranks.index.findCover(test.index)
		if buckets != nil {
			buckets = buckets[ranks.first:]
		} else {
			buckets = test.index.gatherBuckets(ranks.getRows(), s.scratch.buckets[:], nil)
		}
		if !test.narrowMasks(buckets, masks, &s.scratch.maskScratch) {
			break
		}
	}
	return masks
}

// prefetchRanks starts loading what maskRanks reads first.
func (s *Selection) prefetchRanks(ranks span) {
	for index := 1; index < len(s.conditions); index++ {
		if buckets := ranks.index.findCover(s.conditions[index].index); buckets != nil {
			simd.Prefetch(buckets[ranks.first:ranks.end])
		} else {
			simd.PrefetchValues(ranks.getRows())
		}
	}
}

// appendIndexedCandidates appends, once each, the leader's indexed rows that pass maskRanks.
func (s *Selection) appendIndexedCandidates(rows []uint32, leader *condition) []uint32 {
	start, hasUnindexedRows := len(rows), false
	for _, ranks := range leader.spans {
		// An index can cover more rows than the table, or than another index.
		hasUnindexedRows = hasUnindexedRows || ranks.index.rowCount > leader.indexedRowCount
		for first := ranks.first; first < ranks.end; first += chunkRows {
			chunk := span{ranks.index, first, min(first+chunkRows, ranks.end)}
			if s.checkpoint.ShouldStop(time.Duration((chunk.end - first) * len(s.conditions))) {
				return rows[:start]
			}
			listed := chunk.getRows()
			if len(s.conditions) == 1 {
				rows = append(rows, listed...)
				continue
			}
			s.prefetchRanks(chunk)
			for word, mask := range s.maskRanks(chunk) {
				for ; mask != 0; mask &= mask - 1 {
					rows = append(rows, listed[maskRows*word+bits.TrailingZeros64(mask)])
				}
			}
		}
	}
	if hasUnindexedRows {
		isUnindexed := func(row uint32) bool { return int(row) >= leader.indexedRowCount }
		rows = rows[:start+len(slices.DeleteFunc(rows[start:], isUnindexed))]
	}
	if leader.mayOverlap {
		rows = rows[:start+len(s.removeDuplicates(rows[start:]))]
	}
	return rows
}

func (s *Selection) removeDuplicates(rows []uint32) []uint32 {
	// Sorting a few rows costs less than clearing a bitmap of all.
	if len(rows) <= chunkRows {
		slices.Sort(rows)
		return slices.Compact(rows)
	}
	seen := make([]uint64, s.rowCount/64+1)
	return slices.DeleteFunc(rows, func(row uint32) bool {
		isSeen := seen[row/64]>>(row%64)&1 != 0
		seen[row/64] |= 1 << (row % 64)
		return isSeen || s.checkpoint.ShouldStop(time.Nanosecond)
	})
}

// AppendCandidates appends a superset of the matching rows, each once, in no particular order. It
// evaluates the filter only on the rows that no index covers.
func (s *Selection) AppendCandidates(rows []uint32) []uint32 {
	leader := s.getLeader()
	if leader == nil {
		return s.appendScannedRows(rows, 0)
	}
	return s.appendScannedRows(s.appendIndexedCandidates(rows, leader), leader.indexedRowCount)
}

// AreCandidatesExact reports whether every row that AppendCandidates appends matches.
func (s *Selection) AreCandidatesExact() bool { return s.getLeader() == nil || s.isLeaderSufficient() }

// EstimateMaskedCount approximates the number of rows that MaskRows passes. It returns -1 if that is every row.
func (s *Selection) EstimateMaskedCount() int {
	leader := s.getLeader()
	if len(s.rowTests) == 0 {
		return -1
	}
	if leader.index != nil && leader.spanRowCount > 0 {
		return min(s.EstimateCandidateCount()*leader.passingRowCount/leader.spanRowCount, s.rowCount)
	}
	count := s.rowCount
	for index := range s.conditions {
		if planned := &s.conditions[index]; planned.index != nil {
			count = count * planned.passingRowCount / max(planned.index.rowCount, 1)
		}
	}
	return count
}

// MaskRows returns a bit for each of the rows [first, end), which is set if the row can match. Those are 1 to
// 64 * MaxMaskCount rows of the table. The result is valid until the next call of any method but Matches.
func (s *Selection) MaskRows(first, end uint32) []uint64 {
	s.ensurePlan()
	masks := fillMasks(s.scratch.masks[:], int(end-first))
	for index := range s.rowTests {
		if test := &s.rowTests[index]; !test.narrowMasks(test.index.buckets[first:], masks, &s.scratch.maskScratch) {
			break
		}
	}
	return masks
}

// PrefetchMasks starts loading what MaskRows reads.
func (s *Selection) PrefetchMasks(first, end uint32) {
	for index := range s.rowTests {
		simd.Prefetch(s.rowTests[index].index.buckets[first:end])
	}
}

// PrefetchRow starts loading what Matches reads first.
func (s *Selection) PrefetchRow(row uint32) {
	for index := range s.conditions {
		if test := &s.conditions[index].bucketTest; test.index != nil && int(row) < len(test.index.buckets) {
			simd.PrefetchValue(&test.index.buckets[row])
		}
	}
	// The last bit of a ColumnSet names no single column.
	for set := uint64(s.undecidedColumns) << 1 >> 1; set != 0; set &= set - 1 {
		s.PrefetchValue(bits.TrailingZeros64(set), row)
	}
}

// PrefetchValue starts loading a value of a column that the program reads.
func (s *Selection) PrefetchValue(columnIndex int, row uint32) {
	values := &s.columns[columnIndex]
	if storedRow := values.GetStoredRow(int(row)); values.Width > 0 {
		simd.PrefetchValue(&values.Data[storedRow*values.Width])
	} else {
		simd.PrefetchValue(&values.Offsets[storedRow])
	}
}
