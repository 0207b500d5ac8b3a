package filter

import (
	"cmp"
	"slices"
	"time"
)

// searchTime is the work of finding one span, for a Checkpoint.
const searchTime = time.Microsecond

// condition is a conjunct of the filter that the scalar indexes narrow.
type condition struct {
	predicate
	// Every matching row below indexedRowCount is in one of spans, which have spanRowCount rows.
	spans                         []span
	spanRowCount, indexedRowCount int
	// If isExact, each row of spans matches. If mayOverlap, a row can be in several.
	isExact, mayOverlap bool
	// bucketTest has no index unless the spans are few, and of one index with a sketch.
	bucketTest
	// passingRowCount rows pass bucketTest, and it proves that insideRowCount of them match.
	passingRowCount, insideRowCount int
}

func getConjuncts(root predicate) []predicate {
	switch typed := root.(type) {
	case nil:
		return nil
	case conjunction:
		return typed
	}
	return []predicate{root}
}

// ensurePlan divides the conjuncts into conditions and residuals.
func (s *Selection) ensurePlan() {
	if s.isPlanned {
		return
	}
	s.isPlanned = true
	for _, conjunct := range getConjuncts(s.root) {
		planned, start := condition{predicate: conjunct, indexedRowCount: s.rowCount}, len(s.spans)
		found, isExact := s.appendSpans(conjunct, &planned)
		if !found {
			s.residuals = append(s.residuals, conjunct)
			continue
		}
		planned.spans, planned.spanRowCount, planned.isExact = s.spans[start:], countRows(s.spans[start:]), isExact
		s.planBucketTest(&planned)
		s.conditions = append(s.conditions, planned)
	}
	slices.SortStableFunc(s.conditions, func(left, right condition) int {
		return cmp.Compare(left.spanRowCount, right.spanRowCount)
	})
	for index := range s.conditions {
		planned := &s.conditions[index]
		if planned.index == nil {
			continue
		}
		if planned.index.rowCount >= s.rowCount {
			s.rowTests = append(s.rowTests, planned.bucketTest)
		}
		if planned.insideRowCount >= planned.spanRowCount/2 {
			s.undecidedColumns &^= GetColumnSet(planned.index.source.columnIndex)
		}
	}
}

func (s *Selection) planBucketTest(planned *condition) {
	if len(planned.spans) == 0 || len(planned.spans) > maxBucketRanges {
		return
	}
	index, start := planned.spans[0].index, len(s.ranges)
	if index.buckets == nil ||
		slices.ContainsFunc(planned.spans, func(other span) bool { return other.index != index }) {
		return
	}
	for _, ranks := range planned.spans {
		if ranks.first == ranks.end {
			continue
		}
		buckets := index.findBuckets(ranks.first, ranks.end)
		if !planned.isExact || buckets.innerEnd < buckets.innerLow {
			buckets.innerEnd = buckets.innerLow
		}
		planned.passingRowCount += index.bucketStarts[int(buckets.high)+1] - index.bucketStarts[buckets.low]
		planned.insideRowCount += index.bucketStarts[buckets.innerEnd] - index.bucketStarts[buckets.innerLow]
		s.ranges = append(s.ranges, buckets)
	}
	planned.bucketTest = bucketTest{index, s.ranges[start:]}
	planned.passingRowCount = min(planned.passingRowCount, index.rowCount)
}

func (s *Selection) truncateSpans(length int) {
	clear(s.spans[length:])
	s.spans = s.spans[:length]
}

// appendSpans appends spans that contain the matches of root, and updates indexedRowCount and mayOverlap of
// planned. It appends nothing if the indexes cannot narrow root.
func (s *Selection) appendSpans(root predicate, planned *condition) (found, isExact bool) {
	start := len(s.spans)
	switch children := root.(type) {
	case conjunction:
		bestCount := 0
		for _, child := range children {
			end := len(s.spans)
			if childFound, _ := s.appendSpans(child, planned); !childFound {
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
		planned.mayOverlap = true
		for _, child := range children {
			// Overlapping children are abandoned early, so that the spans stay bounded.
			if childFound, _ := s.appendSpans(child, planned); !childFound || len(s.spans)-start > s.rowCount {
				s.truncateSpans(start)
				return false, false
			}
		}
		return true, false
	}
	return s.appendLeafSpans(root, planned)
}

func (s *Selection) appendLeafSpans(leaf predicate, planned *condition) (found, isExact bool) {
	source := findIndexedReference(leaf)
	if source == nil {
		return false, false
	}
	index := s.indexes.find(source.key)
	if index == nil || s.checkpoint.ShouldStop(searchTime) {
		return false, false
	}
	reader := indexReader{index, &s.reads}
	isExact = true
	switch typed := leaf.(type) {
	case *interval, *integerInterval:
		s.spans = append(s.spans, reader.findSpan(getInterval(typed)))
	case *nullTest:
		if nullCount := reader.countNulls(); typed.negated {
			s.spans = append(s.spans, span{index, nullCount, len(index.rows)})
		} else {
			s.spans = append(s.spans, span{index, 0, nullCount})
		}
	case *membership:
		// Each value costs two binary searches, so a scan is faster for a large set.
		if len(typed.set.scalars) > maxLinearSetSize+s.rowCount/(4*scanRatio) {
			return false, false
		}
		s.appendMembershipSpans(index, typed)
	case *containment:
		start := len(s.spans)
		s.appendContainmentSpans(index, typed)
		isExact, planned.mayOverlap = len(typed.set.scalars) == 1, planned.mayOverlap || len(s.spans)-start > 1
	case *textMatch:
		s.appendTermSpans(index, typed)
		isExact, planned.mayOverlap = typed.minCount == 1, planned.mayOverlap ||
			len(typed.terms.scalars) > typed.minCount
	case *patternMatch:
		prefix := makeString(getPatternPrefix(typed.pattern))
		s.spans = append(s.spans, reader.findPrefixSpan(prefix))
		isExact = typed.pattern[len(prefix.text):] == "%"
	}
	planned.indexedRowCount = min(planned.indexedRowCount, index.rowCount)
	return true, isExact
}

func getInterval(leaf predicate) *interval {
	if integers, isInteger := leaf.(*integerInterval); isInteger {
		return integers.interval
	}
	bounds, _ := leaf.(*interval)
	return bounds
}

func (s *Selection) appendMembershipSpans(index *scalarIndex, leaf *membership) {
	reader := indexReader{index, &s.reads}
	// gap is the ranks after the previous value that a negated membership matches.
	gap := span{index, 0, len(index.rows)}
	if leaf.requiredKind != kindNull {
		gap = reader.findSpan(&interval{kind: leaf.requiredKind})
	} else if leaf.negated {
		gap.first = reader.countNulls()
	}
	for _, scalar := range leaf.set.scalars {
		if s.checkpoint.ShouldStop(searchTime) {
			return
		}
		point := bound{scalar, true}
		ranks := reader.findSpan(&interval{kind: scalar.kind, lower: point, upper: point})
		if leaf.negated {
			ranks.first, ranks.end, gap.first = gap.first, ranks.first, ranks.end
		}
		s.spans = append(s.spans, ranks)
	}
	if leaf.negated {
		s.spans = append(s.spans, gap)
	}
}

// appendContainmentSpans appends the rows of every element, or of the rarest if all are required.
func (s *Selection) appendContainmentSpans(index *scalarIndex, leaf *containment) {
	start := len(s.spans)
	for _, scalar := range leaf.set.scalars {
		if s.checkpoint.ShouldStop(searchTime) {
			return
		}
		if ranks := index.findElementSpan(scalar); !leaf.requiresAll || len(s.spans) == start {
			s.spans = append(s.spans, ranks)
		} else if len(ranks.getRows()) < len(s.spans[start].getRows()) {
			s.spans[start] = ranks
		}
	}
}

func countRows(spans []span) int {
	count := 0
	for _, ranks := range spans {
		count += ranks.end - ranks.first
	}
	return count
}
