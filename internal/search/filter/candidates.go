package filter

import (
	"slices"

	"github.com/segue-db/segue/internal/base/simd"
)

// minWideRanks is the size from which a range of ranks may include the rows up to its next fences.
const minWideRanks = 8 * fenceStride

// rankRange is the ranks [first, end) of an index. Its rows include every indexed row that matches.
type rankRange struct {
	index      *scalarIndex
	first, end int
	// isWide is set if the range extends to fences.
	isWide bool
	// The ranks [innerFirst, innerEnd) are certain to be in the interval.
	innerFirst, innerEnd int
}

// intervalSearch finds the rankRange of one interval in steps.
type intervalSearch struct {
	bounds       *interval
	index        *scalarIndex
	isStarted    bool
	lower, upper rankSearch
}

// advanceSearch returns a range with an index after its last step.
func (i *intervalSearch) advanceSearch() rankRange {
	if !i.isStarted {
		i.isStarted, i.lower.key, i.upper.key = true, i.index.getSortKey(i.bounds.lower.value), i.index.getSortKey(i.bounds.upper.value)
		i.index.prefetchTopKeys()
		return rankRange{}
	}
	i.lower.advanceSearch(i.index, i.bounds.isReached)
	i.upper.advanceSearch(i.index, i.bounds.isAbove)
	isWide := i.lower.step == loadValues && i.upper.end-i.lower.first >= minWideRanks
	if !isWide && i.lower.step != searchDone {
		return rankRange{}
	}
	return rankRange{i.index, i.lower.first, max(i.lower.first, i.upper.end), isWide, i.lower.end, i.upper.first}
}

func getInterval(leaf predicate) *interval {
	if integers, isInteger := leaf.(*integerInterval); isInteger {
		return integers.interval
	}
	bounds, _ := leaf.(*interval)
	return bounds
}

// startNextSearch starts on the next indexed interval that the filter requires, if there is one.
func (s *Selection) startNextSearch() bool {
	conjuncts, isConjunction := s.root.(conjunction)
	if !isConjunction {
		conjuncts = conjunction{s.root}
	}
	for s.nextConjunct < len(conjuncts) {
		conjunct := conjuncts[s.nextConjunct]
		s.nextConjunct++
		if bounds, source := getInterval(conjunct), findIndexedReference(conjunct); bounds != nil && source != nil {
			if index := s.table.Indexes.find(source.key); index != nil {
				s.search = intervalSearch{bounds: bounds, index: index}
				simd.PrefetchValue(index)
				return true
			}
		}
	}
	return false
}

// AdvancePlan does one step of the search of the scalar indexes, and reports whether more remain.
// Calling it is optional. Advancing several selections in turns overlaps their cache misses.
func (s *Selection) AdvancePlan() bool {
	if s.search.index == nil {
		return s.startNextSearch()
	}
	if hull := s.search.advanceSearch(); hull.index != nil {
		if s.search.index = nil; s.hull.index == nil || hull.end-hull.first < s.hull.end-s.hull.first {
			s.hull = hull
			s.prepareSketch()
		}
	}
	return true
}

// sketchTest decides most rows of a broad interval from one byte each.
type sketchTest struct {
	values []byte
	// A row outside [low, high] does not match, and one inside [innerLow, innerEnd) does.
	low, high, innerLow, innerEnd int
}

// minSketchValues is the width of an interval below which its sketch decides too few of the matches.
const minSketchValues = 5

func (s *Selection) prepareSketch() {
	hull := &s.hull
	if s.sketch = (sketchTest{}); hull.first == hull.end {
		return
	}
	s.sketch.low, s.sketch.high = hull.index.getSketchValue(hull.first), hull.index.getSketchValue(hull.end-1)
	if s.sketch.high-s.sketch.low+1 < minSketchValues {
		return
	}
	if s.sketch.values = hull.index.sketch; getInterval(s.root) != nil {
		s.sketch.innerLow, s.sketch.innerEnd = hull.index.getSketchValue(hull.innerFirst)+1, hull.index.getSketchValue(hull.innerEnd)
	}
}

// PrefetchRow starts loading what Matches reads first.
func (s *Selection) PrefetchRow(row uint32) {
	if int(row) < len(s.sketch.values) {
		simd.PrefetchValue(&s.sketch.values[row])
		return
	}
	if s.firstReference == nil {
		return
	}
	if values := &s.table.Columns[s.firstReference.columnIndex]; values.Width > 0 {
		simd.PrefetchValue(&values.Data[int(row)*values.Width])
	} else {
		simd.PrefetchValue(&values.Offsets[row])
	}
}

// isInterval completes the hull. It reports whether the filter is one interval, whose hull is then
// about its matches.
func (s *Selection) isInterval() bool {
	for !s.isHullPlanned {
		s.isHullPlanned = !s.AdvancePlan()
	}
	return s.hull.index != nil && getInterval(s.root) != nil
}

func (s *Selection) isWideInterval() bool { return s.isInterval() && s.hull.isWide }

// EstimateCandidateCount approximates the number of rows that AppendCandidates appends. It returns
// -1 if no index narrows the filter.
func (s *Selection) EstimateCandidateCount() int {
	if s.root == nil {
		return -1
	}
	if s.isWideInterval() {
		// On average, half of the rows up to each of the two fences match.
		return (s.hull.end - s.hull.first - fenceStride) * s.rowCount / s.hull.index.rowCount
	}
	if s.ensurePlan(); s.indexedRowCount == 0 {
		return -1
	}
	return min(countRows(s.spans)*s.rowCount/s.indexedRowCount, s.rowCount)
}

// AppendCandidates appends a superset of the matching rows, each once, in no particular order. It
// evaluates the filter only on the rows that no index covers.
func (s *Selection) AppendCandidates(rows []uint32) []uint32 {
	start, indexedRowCount := len(rows), 0
	if s.isWideInterval() {
		rows, indexedRowCount = append(rows, s.hull.index.rows[s.hull.first:s.hull.end]...), s.hull.index.rowCount
	} else {
		s.ensurePlan()
		for _, span := range s.spans {
			rows = append(rows, span...)
		}
		indexedRowCount = s.indexedRowCount
	}
	if !s.isInterval() || s.hull.index.rowCount > s.rowCount {
		// An index can cover more rows than the table, or than another index.
		indexedRowCount = min(indexedRowCount, s.rowCount)
		rows = rows[:start+len(slices.DeleteFunc(rows[start:], func(row uint32) bool { return int(row) >= indexedRowCount }))]
	}
	if s.mayOverlap {
		slices.Sort(rows[start:])
		rows = rows[:start+len(slices.Compact(rows[start:]))]
	}
	return s.appendScannedRows(rows, indexedRowCount)
}

// GetSketch returns a byte for each of the first rows, or nil. A row whose byte is outside
// [low, high] does not match.
func (s *Selection) GetSketch() (values []byte, low, high byte) {
	if s.isInterval(); s.hull.first == s.hull.end {
		return nil, 0, 0
	}
	return s.hull.index.sketch, byte(s.sketch.low), byte(s.sketch.high)
}
