package filter

import (
	"math/bits"
	"slices"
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
	root           predicate
	firstReference *reference
	table          *Table
	rowCount       int

	isPlanned bool
	// Every matching row below indexedRowCount is in one of spans. If isExact, each row in them matches.
	spans           [][]uint32
	indexedRowCount int
	isExact         bool
	// mayOverlap is set if a row can be in several spans.
	mayOverlap bool

	// hull is the smallest range among the indexed intervals that the filter requires.
	hull          rankRange
	isHullPlanned bool
	search        intervalSearch
	sketch        sketchTest
	nextConjunct  int
}

// Bind selects the rows of table that match program. A nil program matches every row. The columns
// that program reads have rowCount rows.
func (s *Selection) Bind(program *Program, table *Table, rowCount int) {
	s.Reset()
	s.table, s.rowCount = table, rowCount
	if program != nil {
		s.root, s.firstReference = program.root, program.firstReference
	}
}

// Reset drops the references to the program and the table.
func (s *Selection) Reset() {
	clear(s.spans)
	*s = Selection{spans: s.spans[:0]}
}

// Matches reports whether the filter is true for row, which must be in the table.
func (s *Selection) Matches(row uint32) bool {
	if sketch := &s.sketch; int(row) < len(sketch.values) {
		if value := int(sketch.values[row]); value < sketch.low || value > sketch.high {
			return false
		} else if value >= sketch.innerLow && value < sketch.innerEnd {
			return true
		}
	}
	return s.root == nil || s.root.matchesRow(s.table.Columns, int(row))
}

func (s *Selection) ensurePlan() {
	if s.isPlanned {
		return
	}
	s.isPlanned, s.indexedRowCount = true, s.rowCount
	if s.isInterval() && !s.hull.isWide {
		s.spans, s.isExact = append(s.spans, s.hull.index.rows[s.hull.first:s.hull.end]), true
		s.indexedRowCount = min(s.rowCount, s.hull.index.rowCount)
		return
	}
	var found bool
	if found, s.isExact = s.appendSpans(s.root); !found {
		s.indexedRowCount = 0
	}
}

func (s *Selection) truncateSpans(length int) {
	clear(s.spans[length:])
	s.spans = s.spans[:length]
}

// appendSpans appends index ranges that contain the matches of root. It appends nothing if the
// indexes cannot narrow root.
func (s *Selection) appendSpans(root predicate) (found, isExact bool) {
	start := len(s.spans)
	switch children := root.(type) {
	case conjunction:
		bestCount := 0
		for _, child := range children {
			end := len(s.spans)
			if childFound, _ := s.appendSpans(child); !childFound {
				continue
			}
			if count := countRows(s.spans[end:]); !found || count < bestCount {
				found, bestCount = true, count
				s.spans = slices.Delete(s.spans, start, end)
			} else {
				s.truncateSpans(end)
			}
		}
		return found, false
	case disjunction:
		s.mayOverlap = true
		for _, child := range children {
			// Overlapping children are abandoned early, so that the spans stay bounded.
			if childFound, _ := s.appendSpans(child); !childFound || len(s.spans)-start > s.rowCount {
				s.truncateSpans(start)
				return false, false
			}
		}
		return true, false
	}
	return s.appendLeafSpans(root)
}

func (s *Selection) appendLeafSpans(leaf predicate) (found, isExact bool) {
	source := findIndexedReference(leaf)
	if source == nil {
		return false, false
	}
	index := s.table.Indexes.find(source.key)
	if index == nil {
		return false, false
	}
	isExact = true
	switch typed := leaf.(type) {
	case *interval:
		s.spans = append(s.spans, index.findRows(typed))
	case *integerInterval:
		s.spans = append(s.spans, index.findRows(typed.interval))
	case *nullTest:
		if nullCount := index.countNulls(); typed.negated {
			s.spans = append(s.spans, index.rows[nullCount:])
		} else {
			s.spans = append(s.spans, index.rows[:nullCount])
		}
	case *membership:
		// Each value costs two binary searches, so a scan is faster for a large set.
		if len(typed.set.scalars) > maxLinearSetSize+s.rowCount/(4*scanRatio) {
			return false, false
		}
		s.appendMembershipSpans(index, typed)
	case *containment:
		s.appendContainmentSpans(index, typed)
		isExact = len(typed.set.scalars) == 1
	case *patternMatch:
		prefix := makeString(getPatternPrefix(typed.pattern))
		first, end := index.findPrefixRanks(prefix)
		s.spans = append(s.spans, index.rows[first:end])
		isExact = typed.pattern[len(prefix.text):] == "%"
	}
	s.indexedRowCount = min(s.indexedRowCount, index.rowCount)
	return true, isExact
}

func (s *Selection) appendMembershipSpans(index *scalarIndex, leaf *membership) {
	gapStart, lastGapEnd := 0, len(index.rows)
	if leaf.requiredKind != kindNull {
		gapStart, lastGapEnd = index.findRanks(&interval{kind: leaf.requiredKind})
	} else if leaf.negated {
		gapStart = index.countNulls()
	}
	for _, scalar := range leaf.set.scalars {
		point := bound{scalar, true}
		first, end := index.findRanks(&interval{kind: scalar.kind, lower: point, upper: point})
		if leaf.negated {
			first, end, gapStart = gapStart, first, end
		}
		s.spans = append(s.spans, index.rows[first:end])
	}
	if leaf.negated {
		s.spans = append(s.spans, index.rows[gapStart:lastGapEnd])
	}
}

// appendContainmentSpans appends the rows of every element, or of the rarest if all are required.
func (s *Selection) appendContainmentSpans(index *scalarIndex, leaf *containment) {
	start := len(s.spans)
	for _, scalar := range leaf.set.scalars {
		if rows := index.findElementRows(scalar); !leaf.requiresAll || len(s.spans) == start {
			s.spans = append(s.spans, rows)
		} else if len(rows) < len(s.spans[start]) {
			s.spans[start] = rows
		}
	}
	s.mayOverlap = s.mayOverlap || len(s.spans)-start > 1
}

func countRows(spans [][]uint32) int {
	count := 0
	for _, span := range spans {
		count += len(span)
	}
	return count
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

// EstimateCount approximates the number of matching rows. It is exact for one selective indexed condition.
func (s *Selection) EstimateCount() int {
	if s.root == nil {
		return s.rowCount
	}
	if s.isWideInterval() {
		return s.EstimateCandidateCount()
	}
	s.ensurePlan()
	count := countRows(s.spans)
	if !s.isExact && count > s.rowCount/4 {
		// Wide spans can overlap, and a sample of the table is accurate for so many rows.
		return s.estimateMatches(s.rowCount, func(offset int) uint32 { return uint32(offset) })
	}
	if !s.isExact && count > 0 {
		count = s.estimateMatches(count, func(offset int) uint32 {
			span := 0
			for ; offset >= len(s.spans[span]); span++ {
				offset -= len(s.spans[span])
			}
			return s.spans[span][offset]
		})
	}
	if s.indexedRowCount > 0 && s.indexedRowCount >= s.rowCount/2 {
		return min(count*s.rowCount/s.indexedRowCount, s.rowCount)
	}
	count += s.estimateMatches(s.rowCount-s.indexedRowCount, func(offset int) uint32 { return uint32(s.indexedRowCount + offset) })
	return min(count, s.rowCount)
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
	if s.isWideInterval() {
		return max(s.rowCount-s.hull.index.rowCount, 0)
	}
	switch s.ensurePlan(); {
	case s.root == nil:
		return 0
	case !s.isIndexFaster():
		return s.rowCount
	case s.isExact:
		return s.rowCount - s.indexedRowCount
	}
	return s.rowCount - s.indexedRowCount + countRows(s.spans)
}

func (s *Selection) isIndexFaster() bool {
	// Exact spans need no evaluation.
	return s.isExact || countRows(s.spans) <= s.indexedRowCount/scanRatio
}

// AppendRows appends every matching row once, in no particular order.
func (s *Selection) AppendRows(rows []uint32) []uint32 {
	s.ensurePlan()
	firstScanned := 0
	if s.isIndexFaster() {
		start := len(rows)
		for _, span := range s.spans {
			for _, row := range span {
				if int(row) < s.indexedRowCount && (s.isExact || s.Matches(row)) {
					rows = append(rows, row)
				}
			}
		}
		if s.mayOverlap {
			slices.Sort(rows[start:])
			rows = rows[:start+len(slices.Compact(rows[start:]))]
		}
		firstScanned = s.indexedRowCount
	}
	return s.appendScannedRows(rows, firstScanned)
}

// appendScannedRows evaluates the filter on each row from firstScanned on.
func (s *Selection) appendScannedRows(rows []uint32, firstScanned int) []uint32 {
	if integers, isInteger := s.root.(*integerInterval); isInteger {
		return integers.appendRows(rows, s.table.Columns, firstScanned, s.rowCount)
	}
	for row := uint32(firstScanned); int(row) < s.rowCount; row++ {
		if s.Matches(row) {
			rows = append(rows, row)
		}
	}
	return rows
}

// FindSortedCandidates returns a superset of the matching rows below indexedRowCount, in ascending
// order of target. It may include rows beyond the table. Without an index, indexedRowCount is 0.
func (s *Selection) FindSortedCandidates(target IndexTarget) (rows []uint32, indexedRowCount int) {
	index := s.table.Indexes.find(target.source.key)
	if index == nil {
		return nil, 0
	}
	conjuncts, isConjunction := s.root.(conjunction)
	if !isConjunction {
		conjuncts = conjunction{s.root}
	}
	for _, conjunct := range conjuncts {
		if bounds := getInterval(conjunct); bounds != nil {
			if source := findIndexedReference(bounds); source != nil && source.key == target.source.key {
				return index.findRows(bounds), len(index.rows)
			}
		}
	}
	return index.rows, len(index.rows)
}
