package filter

import (
	"math/bits"
	"slices"
	"time"

	"github.com/segue-db/segue/internal/base/preempt"
)

const (
	// sampleCount is the number of rows that an estimate evaluates where no index gives the count.
	sampleCount = 64
	// scanRatio is the cost of a row reached through an index, in rows of a sequential scan.
	scanRatio = 8
)

// Selection is a Program bound to a Table. Binding does no work; the first call that needs the
// scalar indexes searches them. A Selection can be bound again, and is not safe for concurrent use.
type Selection struct {
	evaluator
	root     predicate
	indexes  *Indexes
	verifier Verifier
	rowCount int
	// literalTest is that of the Program.
	literalTest *literalTest

	isPlanned bool
	// Each conjunct of root is in conditions or in residuals. The first condition, the leader, has the fewest rows.
	conditions []condition
	residuals  []predicate
	// unsortedConditions are those of conditions that a result of FindSortedCandidates can fail.
	unsortedConditions []condition
	// rowTests has the bucket tests of conditions that apply to every row.
	rowTests []bucketTest
	// undecidedColumns are those that Matches reads for most matching rows.
	undecidedColumns ColumnSet
	// spans and ranges hold the elements of the conditions' slices.
	spans  []span
	ranges []bucketRange
	// candidateCount caches EstimateCandidateCount, or is -1.
	candidateCount int
	scratch        *selectionScratch
}

type selectionScratch struct {
	maskScratch
	masks   [MaxMaskCount]uint64
	buckets [chunkRows]byte
}

// Bind selects the rows of table that match program. A nil program matches every row. The columns
// that program reads have rowCount rows. Once checkpoint has stopped, every result is arbitrary.
func (s *Selection) Bind(program *Program, table *Table, rowCount int, checkpoint *preempt.Checkpoint) {
	s.Reset()
	s.evaluator = evaluator{columns: table.Columns, checkpoint: checkpoint}
	s.indexes, s.verifier, s.rowCount = table.Indexes, table.Verifier, rowCount
	if program != nil {
		s.root, s.undecidedColumns, s.literalTest = program.root, program.columns, program.literalTest
	}
	if s.scratch == nil {
		s.scratch = new(selectionScratch)
	}
}

// Reset drops the references to the program and the table.
func (s *Selection) Reset() {
	clear(s.conditions)
	clear(s.residuals)
	clear(s.rowTests)
	clear(s.spans)
	*s = Selection{
		conditions: s.conditions[:0], residuals: s.residuals[:0], rowTests: s.rowTests[:0], spans: s.spans[:0],
		ranges: s.ranges[:0], candidateCount: -1, scratch: s.scratch,
	}
}

// getLeader returns nil if no index narrows the filter.
func (s *Selection) getLeader() *condition {
	s.ensurePlan()
	if len(s.conditions) == 0 {
		return nil
	}
	return &s.conditions[0]
}

// Matches reports whether the filter is true for row, which must be in the table.
func (s *Selection) Matches(row uint32) bool {
	if !s.isPlanned {
		return s.root == nil || s.root.matchesRow(&s.evaluator, int(row))
	}
	return s.matchesConditions(s.conditions, row)
}

// matchesConditions reports whether row matches conditions and the residuals.
func (s *Selection) matchesConditions(conditions []condition, row uint32) bool {
	s.checkpoint.ShouldStop(leafTime * time.Duration(len(conditions)+len(s.residuals)))
	for index := range conditions {
		passes, isInside := conditions[index].testRow(row)
		if !passes || !isInside && !conditions[index].matchesRow(&s.evaluator, int(row)) {
			return false
		}
	}
	for _, residual := range s.residuals {
		if !residual.matchesRow(&s.evaluator, int(row)) {
			return false
		}
	}
	return true
}

// getSampleOffset returns the offset of one of sampleCount samples in [0, count). The offsets step by
// the golden ratio, so that they are evenly spread but do not follow a period of the data.
func getSampleOffset(sample, count int) int {
	if count <= sampleCount {
		return sample
	}
	offset, _ := bits.Mul64(uint64(sample+1)*0x9e3779b97f4a7c15, uint64(count))
	return int(offset)
}

// EstimateCount approximates the number of matching rows. It is exact for one indexed condition.
func (s *Selection) EstimateCount() int {
	if s.root == nil {
		return s.rowCount
	}
	leader := s.getLeader()
	if leader != nil && leader.indexedRowCount >= max(s.rowCount/2, 1) {
		if count, isKnown := s.estimateFromBuckets(); isKnown {
			return count
		}
		// Wide spans can overlap, and a sample of the table is accurate for so many rows.
		if leader.spanRowCount <= s.rowCount/4 {
			count := s.estimateMatches(leader.spanRowCount, leader.findRow)
			return min(count*s.rowCount/leader.indexedRowCount, s.rowCount)
		}
	}
	return s.estimateMatches(s.rowCount, func(offset int) uint32 { return uint32(offset) })
}

// estimateFromBuckets evaluates no row. It needs exact conditions, and a bucket test for each but the leader.
func (s *Selection) estimateFromBuckets() (count int, isKnown bool) {
	if len(s.residuals) > 0 || !s.conditions[0].isExact {
		return 0, false
	}
	share := 1.0
	for index := 1; index < len(s.conditions); index++ {
		planned := &s.conditions[index]
		if !planned.isExact || planned.index == nil || planned.index.rowCount < s.conditions[0].indexedRowCount {
			return 0, false
		}
		share *= float64(planned.spanRowCount) / float64(max(planned.passingRowCount, 1))
	}
	return int(share * float64(s.EstimateCandidateCount())), true
}

// findRow returns the row at an offset in the concatenated spans.
func (c *condition) findRow(offset int) uint32 {
	spans := c.spans
	for ; offset >= spans[0].end-spans[0].first; spans = spans[1:] {
		offset -= spans[0].end - spans[0].first
	}
	return spans[0].getRows()[offset]
}

func (s *Selection) estimateMatches(count int, getRow func(offset int) uint32) int {
	matchCount := 0
	for sample := range min(count, sampleCount) {
		if row := getRow(getSampleOffset(sample, count)); int(row) < s.rowCount && s.Matches(row) {
			matchCount++
		}
	}
	if matchCount == 0 && count > sampleCount {
		// The sample bounds the count only from above.
		return count / (4 * sampleCount)
	}
	return matchCount * max(count, sampleCount) / sampleCount
}

// EstimateScannedRows returns the number of rows that AppendRows evaluates the filter on.
func (s *Selection) EstimateScannedRows() int {
	switch leader := s.getLeader(); {
	case s.root == nil:
		return 0
	case !s.isIndexFaster():
		count := s.rowCount
		if len(s.rowTests) > 0 {
			count = s.EstimateMaskedCount() + s.rowCount/maskRows
		}
		if s.literalTest != nil {
			count = min(count, s.rowCount/literalScanRatio+s.EstimateCount())
		}
		return count
	case s.isLeaderSufficient():
		return s.rowCount - leader.indexedRowCount
	default:
		return s.rowCount - leader.indexedRowCount + max(s.EstimateCandidateCount(), 0)
	}
}

// isLeaderSufficient reports whether every row of the leader's spans matches the filter.
func (s *Selection) isLeaderSufficient() bool {
	return len(s.conditions) == 1 && len(s.residuals) == 0 && s.conditions[0].isExact
}

func (s *Selection) isIndexFaster() bool {
	leader := s.getLeader()
	return leader != nil && (s.isLeaderSufficient() || leader.spanRowCount <= leader.indexedRowCount/scanRatio)
}

// AppendRows appends every matching row once, in no particular order.
func (s *Selection) AppendRows(rows []uint32) []uint32 {
	if !s.isIndexFaster() {
		return s.appendScannedRows(rows, 0)
	}
	leader, start, undecided := s.getLeader(), len(rows), s.conditions
	rows = s.appendIndexedCandidates(rows, leader)
	if leader.isExact {
		undecided = undecided[1:]
	}
	if !s.isLeaderSufficient() {
		isRejected := func(row uint32) bool { return s.checkpoint.Err() != nil || !s.matchesConditions(undecided, row) }
		rows = rows[:start+len(slices.DeleteFunc(rows[start:], isRejected))]
	}
	return s.appendScannedRows(rows, leader.indexedRowCount)
}

// appendScannedRows evaluates the filter on each row from firstScanned on.
func (s *Selection) appendScannedRows(rows []uint32, firstScanned int) []uint32 {
	for first := firstScanned; first < s.rowCount && !s.checkpoint.ShouldStop(chunkRows); first += chunkRows {
		end := min(first+chunkRows, s.rowCount)
		if integers, isInteger := s.root.(*integerInterval); isInteger {
			rows = integers.appendRows(rows, s.columns, first, end)
			s.reads.addRows(integers.columnIndex, first, end)
			continue
		}
		masks := s.MaskRows(uint32(first), uint32(end))
		if s.literalTest != nil && literalScanRatio*countBits(masks) > end-first {
			s.literalTest.narrowMasks(&s.evaluator, first, end, masks, &s.scratch.maskScratch)
		}
		for word, mask := range masks {
			for ; mask != 0; mask &= mask - 1 {
				if row := uint32(first + maskRows*word + bits.TrailingZeros64(mask)); s.Matches(row) {
					rows = append(rows, row)
				}
			}
		}
	}
	return rows
}

// FindSortedCandidates returns a superset of the matching rows below indexedRowCount, in ascending
// order of target. Without an index, indexedRowCount is 0.
func (s *Selection) FindSortedCandidates(target IndexTarget) (rows []uint32, indexedRowCount int) {
	index := s.indexes.find(target.source.key)
	if index == nil {
		return nil, 0
	}
	s.ensurePlan()
	rows, s.unsortedConditions = index.rows, s.conditions
	for position := range s.conditions {
		if spans := s.conditions[position].spans; len(spans) == 1 && spans[0].index == index {
			if rows = spans[0].getRows(); s.conditions[position].isExact {
				s.unsortedConditions = slices.Concat(s.conditions[:position], s.conditions[position+1:])
			}
			break
		}
	}
	if index.rowCount > s.rowCount {
		rows = slices.DeleteFunc(slices.Clone(rows), func(row uint32) bool { return int(row) >= s.rowCount })
	}
	return rows, min(index.rowCount, s.rowCount)
}

// MatchesSortedCandidate is Matches for a row from the last call of FindSortedCandidates. It does not test again the
// condition that has selected those rows, and so reads no value for it.
func (s *Selection) MatchesSortedCandidate(row uint32) bool {
	return s.matchesConditions(s.unsortedConditions, row)
}
