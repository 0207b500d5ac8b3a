package filter

import (
	"errors"
	"fmt"
	"math"
	"slices"
	"strconv"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

// ErrInvalidExpression marks an Expression that Parse cannot have produced for the schema.
var ErrInvalidExpression = errors.New("invalid filter expression")

// Program is a compiled filter. It is immutable, and aliases its Expression.
type Program struct {
	root    predicate
	columns ColumnSet
	// literalTest may be nil.
	literalTest *literalTest
}

// ColumnSet has a bit for each column index. The last bit stands for every index from it on.
type ColumnSet uint64

// GetColumnSet returns the set of one column.
func GetColumnSet(columnIndex int) ColumnSet { return 1 << min(max(columnIndex, 0), 63) }

// GetColumns returns the columns that the program reads. The program may be nil.
func (p *Program) GetColumns() ColumnSet {
	if p == nil {
		return 0
	}
	return p.columns
}

// Compile prepares expression for evaluation. It returns nil if expression is always true.
func Compile(collection *seguepb.Schema, expression *seguepb.Expression) (*Program, error) {
	if IsAlwaysTrue(expression) {
		return nil, nil
	}
	c := compiler{schema: collection}
	root := specializePredicate(c.compilePredicate(expression, false, 0))
	if c.err != nil {
		return nil, c.err
	}
	return &Program{root: root, columns: c.columns, literalTest: findLiteralTest(root)}, nil
}

type compiler struct {
	schema  *seguepb.Schema
	err     error
	columns ColumnSet
}

func (c *compiler) fail(format string, arguments ...any) {
	if c.err == nil {
		c.err = fmt.Errorf("%w: %s", ErrInvalidExpression, fmt.Sprintf(format, arguments...))
	}
}

// checkDepth allows for the conjunctions that a proxy adds to a parsed filter.
func (c *compiler) checkDepth(depth int) bool {
	if depth > 2*MaxDepth {
		c.fail("the nesting exceeds %d levels", 2*MaxDepth)
	}
	return c.err == nil
}

func (c *compiler) compileOperand(expression *seguepb.Expression, index, count, depth int) term {
	if len(expression.GetOperands()) != count {
		c.fail("%v has %d operands, expected %d", expression.GetOperator(), len(expression.GetOperands()), count)
		return value{}
	}
	return c.compileTerm(expression.GetOperands()[index], depth+1)
}

func (c *compiler) decodeLiteral(expression *seguepb.Expression) value {
	values := decodeValues(expression.GetValues())
	if len(values) != 1 {
		c.fail("%v has %d values, expected 1", expression.GetOperator(), len(values))
		return value{}
	}
	return values[0]
}

func (c *compiler) compileTerm(expression *seguepb.Expression, depth int) term {
	if !c.checkDepth(depth) {
		return value{}
	}
	switch operator := expression.GetOperator(); operator {
	case operatorLiteral:
		return c.decodeLiteral(expression)
	case operatorField:
		source := c.compileReference(expression.GetFieldId(), expression.GetPath())
		c.columns |= GetColumnSet(source.columnIndex)
		return source
	case operatorArrayLength:
		return &arrayLength{c.compileOperand(expression, 0, 1, depth)}
	case operatorAdd, operatorSubtract, operatorMultiply, operatorDivide, operatorModulo, operatorPower:
		return &arithmetic{
			operator,
			c.compileOperand(expression, 0, 2, depth),
			c.compileOperand(expression, 1, 2, depth),
		}
	}
	c.fail("operator %v is not a known value operator", expression.GetOperator())
	return value{}
}

func (c *compiler) compileReference(fieldID uint32, path []*seguepb.PathStep) *reference {
	field := schema.FindField(c.schema, fieldID)
	if fieldKind := getKind(field.GetType()); fieldKind == kindNull || fieldKind < kindArray && len(path) > 0 {
		c.fail("field %d with a path of %d steps is not a readable scalar field", fieldID, len(path))
	}
	var pathKey []byte
	for _, step := range path {
		if step.GetKey() != nil {
			pathKey = strconv.AppendQuote(pathKey, viewString(step.GetKey()))
		} else {
			pathKey = append(strconv.AppendUint(pathKey, uint64(step.GetIndex()), 10), ',')
		}
	}
	return &reference{
		key: referenceKey{fieldID: fieldID, path: viewString(pathKey)}, columnIndex: GetColumnIndex(c.schema, fieldID),
		dataType: field.GetType(), path: path, form: getElementForm(field), analyzer: field.GetAnalyzer(),
	}
}

func getElementForm(field *seguepb.Field) numberForm {
	switch field.GetElementType() {
	case schema.TypeFloat:
		return formFloat32
	case schema.TypeDouble:
		return formFloat
	}
	return formSigned
}

// GetColumnIndex returns the index of a field in schema.NewBatch, or -1.
func GetColumnIndex(collection *seguepb.Schema, fieldID uint32) int {
	index := 0
	for _, field := range collection.GetFields() {
		switch {
		case field.GetId() == fieldID && field.GetPrimaryKey():
			return 0
		case field.GetId() == fieldID:
			return index + 1
		case !field.GetPrimaryKey():
			index++
		}
	}
	return -1
}

func (c *compiler) compilePredicate(expression *seguepb.Expression, negated bool, depth int) predicate {
	if !c.checkDepth(depth) {
		return disjunction{}
	}
	if len(expression.GetPath()) > 0 {
		return c.compileLongNumbers(expression, negated, depth)
	}
	switch operator := expression.GetOperator(); operator {
	case operatorLiteral:
		if (c.decodeLiteral(expression) == makeBoolean(true)) != negated {
			return conjunction{}
		}
		return disjunction{}
	case operatorNot:
		if len(expression.GetOperands()) == 1 {
			return c.compilePredicate(expression.GetOperands()[0], !negated, depth+1)
		}
	case operatorAnd, operatorOr:
		children := make([]predicate, len(expression.GetOperands()))
		for index, child := range expression.GetOperands() {
			children[index] = c.compilePredicate(child, negated, depth+1)
		}
		if len(children) == 1 {
			return children[0]
		}
		if (operator == operatorAnd) != negated {
			return mergeConjunction(children)
		}
		return disjunction(children)
	case operatorEqual, operatorLess, operatorLessEqual:
		return makeComparison(
			operator,
			c.compileOperand(expression, 0, 2, depth),
			c.compileOperand(expression, 1, 2, depth),
			negated,
		)
	case operatorIn:
		return makeMembership(c.compileOperand(expression, 0, 1, depth), decodeValues(expression.GetValues()), negated)
	case operatorLike:
		return makePatternMatch(c.compileOperand(expression, 0, 1, depth), c.decodeLiteral(expression).text, negated)
	case operatorTextMatch:
		return c.compileTextMatch(expression, negated, depth)
	case operatorIsNull:
		return &nullTest{c.compileOperand(expression, 0, 1, depth), negated}
	case operatorContainsAny, operatorContainsAll:
		set := newValueSet(decodeValues(expression.GetValues()))
		result := &containment{
			subject:     c.compileOperand(expression, 0, 1, depth),
			set:         set,
			requiresAll: operator == operatorContainsAll,
			negated:     negated,
		}
		if source, isReference := result.subject.(*reference); isReference && !negated && len(set.arrays) == 0 &&
			len(set.scalars) > 0 {
			elements := *source
			elements.key.isElements = true
			result.elements = &elements
		}
		return result
	}
	c.fail(
		"operator %v with %d operands is not a known condition",
		expression.GetOperator(),
		len(expression.GetOperands()),
	)
	return disjunction{}
}

// makePatternMatch returns an interval for "prefix%".
func makePatternMatch(subject term, pattern string, negated bool) predicate {
	prefix := getPatternPrefix(pattern)
	if negated || prefix == "" || pattern[len(prefix):] != "%" || prefix[len(prefix)-1] == math.MaxUint8 {
		return &patternMatch{subject, pattern, negated}
	}
	successor := []byte(prefix)
	successor[len(successor)-1]++
	return &interval{
		subject,
		kindString,
		bound{makeString(prefix), true},
		bound{makeString(viewString(successor)), false},
	}
}

func makeMembership(subject term, values []value, negated bool) predicate {
	if len(values) == 1 && !negated && values[0].kind <= kindString {
		point := bound{values[0].normalize(), true}
		return &interval{subject, values[0].kind, point, point}
	}
	if negated {
		slices.SortFunc(values, compareValues)
	}
	return &membership{subject: subject, set: newValueSet(values), negated: negated}
}

func makeComparison(operator seguepb.FilterOperator, left, right term, negated bool) predicate {
	subject, isUpper := left, !negated
	constant, isConstant := right.(value)
	if !isConstant {
		subject, isUpper = right, negated
		constant, isConstant = left.(value)
	}
	if !isConstant || operator == operatorEqual || constant.kind != kindNumber && constant.kind != kindString {
		return &comparison{operator, left, right, negated}
	}
	limit := bound{constant.normalize(), (operator == operatorLessEqual) != negated}
	if isUpper {
		return &interval{subject: subject, kind: constant.kind, upper: limit}
	}
	return &interval{subject: subject, kind: constant.kind, lower: limit}
}

// mergeConjunction flattens nested conjunctions and intersects the intervals on one reference, so
// that "a >= 5 and a < 7" is one range of a scalar index.
func mergeConjunction(children []predicate) predicate {
	if fused := fuseTypeTest(children); fused != nil {
		return fused
	}
	type intervalKey struct {
		reference referenceKey
		kind      kind
	}
	intervals := map[intervalKey]*interval{}
	merged := make(conjunction, 0, len(children))
	for len(children) > 0 {
		child := children[0]
		children = children[1:]
		switch typed := child.(type) {
		case conjunction:
			children = append(children, typed...)
			continue
		case *interval:
			if source, isReference := typed.subject.(*reference); isReference {
				key := intervalKey{source.key, typed.kind}
				if existing := intervals[key]; existing != nil {
					existing.intersect(typed)
					continue
				}
				intervals[key] = typed
			}
		}
		merged = append(merged, child)
	}
	if len(merged) == 1 {
		return merged[0]
	}
	return merged
}

func specializePredicate(root predicate) predicate {
	for index, child := range getChildren(root) {
		getChildren(root)[index] = specializePredicate(child)
	}
	if typed, isInterval := root.(*interval); isInterval {
		return typed.specialize()
	}
	return root
}

func getChildren(parent predicate) []predicate {
	switch typed := parent.(type) {
	case conjunction:
		return typed
	case disjunction:
		return typed
	}
	return nil
}
