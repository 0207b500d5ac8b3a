package filter

import (
	"math"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
)

// predicate reports whether a condition is true for a row. Compile pushes every negation down to
// the leaves, where an unknown result is false under either sign. So three-valued logic needs no
// third result here.
type predicate interface {
	matchesRow(e *evaluator, row int) bool
}

// conjunction without operands is true.
type conjunction []predicate

func (c conjunction) matchesRow(e *evaluator, row int) bool {
	e.checkpoint.ShouldStop(time.Duration(len(c)) * leafTime)
	for _, child := range c {
		if !child.matchesRow(e, row) {
			return false
		}
	}
	return true
}

// disjunction without operands is false.
type disjunction []predicate

func (d disjunction) matchesRow(e *evaluator, row int) bool {
	e.checkpoint.ShouldStop(time.Duration(len(d)) * leafTime)
	for _, child := range d {
		if child.matchesRow(e, row) {
			return true
		}
	}
	return false
}

// comparison compares two terms that both depend on the row.
type comparison struct {
	operator    seguepb.FilterOperator
	left, right term
	negated     bool
}

func (c *comparison) matchesRow(e *evaluator, row int) bool {
	left, right := c.left.evaluate(e, row), c.right.evaluate(e, row)
	if c.operator == operatorEqual {
		return left.kind != kindNull && right.kind != kindNull && equalValues(left, right, 0) != c.negated
	}
	if left.kind != right.kind || left.kind != kindNumber && left.kind != kindString {
		return false
	}
	order := compareValues(left, right)
	return (order < 0 || order == 0 && c.operator == operatorLessEqual) != c.negated
}

// bound is one end of an interval. It is absent if its value is null.
type bound struct {
	value     value
	inclusive bool
}

// interval matches the values of one kind between two constants.
type interval struct {
	subject      term
	kind         kind
	lower, upper bound
}

func (i *interval) isBelow(v value) bool {
	if v.kind != i.kind || i.lower.value.kind == kindNull {
		return v.kind < i.kind
	}
	order := compareValues(v, i.lower.value)
	return order < 0 || order == 0 && !i.lower.inclusive
}

func (i *interval) isAbove(v value) bool {
	if v.kind != i.kind || i.upper.value.kind == kindNull {
		return v.kind > i.kind
	}
	order := compareValues(v, i.upper.value)
	return order > 0 || order == 0 && !i.upper.inclusive
}

func (i *interval) matchesRow(e *evaluator, row int) bool {
	v := i.subject.evaluate(e, row)
	return !i.isBelow(v) && !i.isAbove(v)
}

// intersect narrows i to the bounds of other, which has the same kind.
func (i *interval) intersect(other *interval) {
	if lower := other.lower; lower.value.kind != kindNull && !i.isBelow(lower.value) {
		i.lower = lower
	}
	if upper := other.upper; upper.value.kind != kindNull && !i.isAbove(upper.value) {
		i.upper = upper
	}
}

// integerInterval is an interval on an integer column, evaluated without the generic values.
type integerInterval struct {
	*interval
	columnIndex      int
	minimum, maximum int64
}

// specialize returns the fastest equivalent of i.
func (i *interval) specialize() predicate {
	source, isReference := i.subject.(*reference)
	hasSignedBounds := i.kind == kindNumber && i.lower.value.form == formSigned && i.upper.value.form == formSigned
	if !isReference || !source.isInteger() || !hasSignedBounds {
		return i
	}
	minimum, maximum := int64(math.MinInt64), int64(math.MaxInt64)
	if i.lower.value.kind != kindNull {
		if minimum = i.lower.value.bits; !i.lower.inclusive {
			if minimum++; minimum == math.MinInt64 {
				return i
			}
		}
	}
	if i.upper.value.kind != kindNull {
		if maximum = i.upper.value.bits; !i.upper.inclusive {
			if maximum--; maximum == math.MaxInt64 {
				return i
			}
		}
	}
	if minimum > maximum {
		return disjunction{}
	}
	return &integerInterval{i, source.columnIndex, minimum, maximum}
}

func (i *integerInterval) matchesRow(e *evaluator, row int) bool {
	values := &e.columns[i.columnIndex]
	e.reads.addRow(i.columnIndex, row)
	return uint64(values.Int64(row)-i.minimum) <= uint64(i.maximum-i.minimum) && !values.IsNull(row)
}

// appendRows appends the matching rows of [first, end).
func (i *integerInterval) appendRows(rows []uint32, columns column.Batch, first, end int) []uint32 {
	values := &columns[i.columnIndex]
	minimum, width := i.minimum, uint64(i.maximum-i.minimum)
	if repeatedEnd := min(values.RepeatCount, end); first < repeatedEnd {
		if uint64(values.Int64(0)-minimum) <= width && !values.IsNull(0) {
			for row := first; row < repeatedEnd; row++ {
				rows = append(rows, uint32(row))
			}
		}
		first = repeatedEnd
	}
	for offset, integer := range column.Cast[int64](values.Data)[values.GetStoredRow(first):values.GetStoredRow(end)] {
		if uint64(integer-minimum) <= width && !values.IsNull(first+offset) {
			rows = append(rows, uint32(first+offset))
		}
	}
	return rows
}

type membership struct {
	subject term
	// The scalars of set are in ascending order if negated is set.
	set     *valueSet
	negated bool
	// requiredKind, unless it is kindNull, restricts a negated membership to the kind of the set's values.
	requiredKind kind
}

func (m *membership) matchesRow(e *evaluator, row int) bool {
	v := m.subject.evaluate(e, row)
	return v.kind != kindNull && (m.requiredKind == kindNull || v.kind == m.requiredKind) &&
		(m.set.find(v, e.checkpoint) >= 0) != m.negated
}

type patternMatch struct {
	subject term
	pattern string
	negated bool
}

func (p *patternMatch) matchesRow(e *evaluator, row int) bool {
	v := p.subject.evaluate(e, row)
	return v.kind == kindString && matchPattern(p.pattern, v.text, e.checkpoint) != p.negated
}

type nullTest struct {
	subject term
	negated bool
}

func (n *nullTest) matchesRow(e *evaluator, row int) bool {
	return (n.subject.evaluate(e, row).kind == kindNull) != n.negated
}

type containment struct {
	subject     term
	set         *valueSet
	requiresAll bool
	negated     bool
	// elements is the target of the element index, or nil if that index cannot narrow the condition.
	elements *reference
}

func (c *containment) matchesRow(e *evaluator, row int) bool {
	array := c.subject.evaluate(e, row)
	return array.kind == kindArray && c.matchesArray(e, array) != c.negated
}

func (c *containment) matchesArray(e *evaluator, array value) bool {
	var buffer [16]int
	found := buffer[:0]
	array.forEachElement(func(element value) bool {
		if index := c.set.find(element, e.checkpoint); index >= 0 {
			found = append(found, index)
		}
		return c.requiresAll || len(found) == 0
	})
	if !c.requiresAll {
		return len(found) > 0
	}
	slices.Sort(found)
	found = slices.Compact(found)
	if scalarCount, _ := slices.BinarySearch(found, len(c.set.scalars)); scalarCount < len(c.set.scalars) {
		return false
	}
	// The set's arrays may repeat, so they cannot be counted.
	for _, expected := range c.set.arrays {
		missing := true
		array.forEachElement(func(element value) bool {
			missing = !equalValues(element, expected, 0)
			return !e.checkpoint.ShouldStop(estimateEqualityTime(element, expected)) && missing
		})
		if missing || e.checkpoint.Err() != nil {
			return false
		}
	}
	return true
}
