package filter

import "slices"

// minWideRanks is the size from which a range of ranks may include the rows up to its next fences.
const minWideRanks = 8 * fenceStride

// rankRange is the ranks [first, end) of an index. Its rows include every indexed row that matches.
type rankRange struct {
	index      *scalarIndex
	first, end int
	// isWide is set if the range extends to fences.
	isWide bool
}

func getInterval(leaf predicate) *interval {
	if integers, isInteger := leaf.(*integerInterval); isInteger {
		return integers.interval
	}
	bounds, _ := leaf.(*interval)
	return bounds
}

// findHull returns the smallest range among the indexed intervals that root requires.
func (s *Selection) findHull(root predicate) (best rankRange) {
	if children, isConjunction := root.(conjunction); isConjunction {
		for _, child := range children {
			if hull := s.findHull(child); hull.index != nil && (best.index == nil || hull.end-hull.first < best.end-best.first) {
				best = hull
			}
		}
		return best
	}
	bounds, source := getInterval(root), findIndexedReference(root)
	if bounds == nil || source == nil {
		return best
	}
	index := s.table.Indexes.find(source.key)
	if index == nil {
		return best
	}
	firstFence, endFence := index.findFence(bounds.lower.value, bounds.isReached), index.findFence(bounds.upper.value, bounds.isAbove)
	if first, end := max(firstFence-1, 0)*fenceStride, min(endFence*fenceStride, len(index.rows)); end-first >= minWideRanks {
		return rankRange{index, first, end, true}
	}
	first := index.findRank(firstFence, bounds.isReached)
	return rankRange{index, first, max(first, index.findRank(endFence, bounds.isAbove)), false}
}

// isInterval reports whether the filter is one interval, whose hull is then about its matches.
func (s *Selection) isInterval() bool {
	if !s.isHullPlanned {
		s.hull, s.isHullPlanned = s.findHull(s.root), true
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
	return s.hull.index.sketch, s.hull.index.getSketchValue(s.hull.first), s.hull.index.getSketchValue(s.hull.end - 1)
}
