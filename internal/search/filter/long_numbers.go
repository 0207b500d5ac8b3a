package filter

import (
	"cmp"
	"slices"
	"strconv"
	"strings"
	"time"

	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

// A float constant and a JSON number that compare as equal are compared again by their texts if both are long. Values and
// indexes stay rounded. Expression.path of the condition has the texts, which a release before 0.8.0 ignores.
// See journal/bugs/bug-2818-long-json-numbers.md.

// maxDoubleDigitCount is the most significant digits that a float64 needs.
const maxDoubleDigitCount = 17

// decimal is sign * 0.digits * 10^exponent. digits neither starts nor ends with 0, and is empty for zero.
type decimal struct {
	sign     int
	digits   string
	exponent int64
}

// parseLongNumber returns false unless a valid number has more than maxDoubleDigitCount significant digits. Trailing zeros
// count only with a fraction, since JavaScript and Go append them to the digits of a large float64.
func parseLongNumber(text string) (_ decimal, isLong bool) {
	if len(text) <= maxDoubleDigitCount {
		return decimal{}, false
	}
	mantissa, exponentText, _ := strings.Cut(strings.ToLower(text), "e")
	// An exponent that overflows saturates.
	exponent, _ := strconv.ParseInt(exponentText, 10, 48)
	integer, fraction, _ := strings.Cut(strings.TrimPrefix(mantissa, "-"), ".")
	digits := strings.TrimLeft(integer+fraction, "0")
	parsed := decimal{1, strings.TrimRight(digits, "0"), exponent + int64(len(digits)-len(fraction))}
	if strings.HasPrefix(mantissa, "-") {
		parsed.sign = -1
	}
	return parsed, len(parsed.digits) > maxDoubleDigitCount || fraction != "" && len(digits) > maxDoubleDigitCount
}

func compareDecimals(left, right decimal) int {
	return cmp.Or(
		cmp.Compare(left.sign, right.sign),
		left.sign*cmp.Or(cmp.Compare(left.exponent, right.exponent), strings.Compare(left.digits, right.digits)),
	)
}

// addLongNumbers returns condition, which compares subject with constants, with the texts of the long ones.
func (p *parser) addLongNumbers(condition, subject operand, constants ...value) operand {
	if subject.field.GetType() != schema.TypeJSON {
		return condition
	}
	floatCount := uint32(0)
	for _, constant := range constants {
		if constant.kind != kindNumber || constant.form != formFloat {
			continue
		}
		if _, isLong := parseLongNumber(constant.text); isLong {
			p.addMemory(symbolBytes + len(constant.text))
			step := &seguepb.PathStep{Key: []byte(constant.text), Index: floatCount}
			condition.expression.Path = append(condition.expression.Path, step)
		}
		floatCount++
	}
	return condition
}

func hasLongNumbers(expression *seguepb.Expression) bool {
	return expression.GetOperator() != operatorField && len(expression.GetPath()) > 0 ||
		slices.ContainsFunc(expression.GetOperands(), hasLongNumbers)
}

// RoundLongNumbers returns expression as a release before 0.8.0 parses it. It does not modify expression.
func RoundLongNumbers(expression *seguepb.Expression) *seguepb.Expression {
	if !hasLongNumbers(expression) {
		return expression
	}
	rounded := proto.CloneOf(expression)
	removeLongNumbers(rounded)
	return rounded
}

func removeLongNumbers(expression *seguepb.Expression) {
	if expression.GetOperator() != operatorField {
		expression.Path = nil
	}
	for _, operand := range expression.GetOperands() {
		removeLongNumbers(operand)
	}
}

// tieTest matches if a JSON number, or elements of a JSON array, tie with requiredCount of its constants and have an
// accepted order. The order of a number that is not long is 0.
type tieTest struct {
	subject *reference
	// constants has the long constants by their normalized rounded value.
	constants     map[value][]decimal
	acceptsOrder  func(order int) bool
	requiredCount int
	readsElements bool
	negated       bool
}

func (t *tieTest) matchesRow(e *evaluator, row int) bool {
	rounded := t.subject.evaluate(e, row)
	if rounded.kind == kindNull || t.readsElements && rounded.kind != kindArray {
		return false
	}
	if !t.readsElements && (rounded.kind != kindNumber || t.constants[rounded.normalize()] == nil) {
		return t.negated
	}
	stored := findJSON(viewString(e.columns[t.subject.columnIndex].Bytes(row)), t.subject.path)
	accepted := map[*decimal]bool{}
	testElement := func(_, element gjson.Result) bool {
		if element.Type != gjson.Number {
			return true
		}
		number := convertJSON(&element, formSigned)
		ties := t.constants[number.normalize()]
		if len(ties) == 0 {
			return true
		}
		exact, isLong := parseLongNumber(element.Raw)
		// A 64-bit integer can be the value of a float64 that Java prints with 18 other digits.
		isLong = isLong && number.form == formFloat
		for index := 0; index < len(ties) && len(accepted) < t.requiredCount; index++ {
			if isLong && t.acceptsOrder(compareDecimals(exact, ties[index])) || !isLong && t.acceptsOrder(0) {
				accepted[&ties[index]] = true
			}
		}
		return !e.checkpoint.ShouldStop(leafTime * time.Duration(len(ties)))
	}
	if t.readsElements {
		stored.ForEach(testElement)
	} else {
		testElement(gjson.Result{}, stored)
	}
	return (len(accepted) == t.requiredCount) != t.negated
}

// compileLongNumbers is compilePredicate for a condition with long constants. A conjunct with their rounded values lets
// an index narrow the result.
func (c *compiler) compileLongNumbers(expression *seguepb.Expression, negated bool, depth int) predicate {
	operator, operands, values := expression.GetOperator(), expression.GetOperands(), expression.GetValues()
	isOrdering, subjectIndex := (operator == operatorLess || operator == operatorLessEqual) && len(operands) == 2, 0
	if isOrdering {
		if operands[0].GetOperator() == operatorLiteral {
			subjectIndex = 1
		}
		values = operands[1-subjectIndex].GetValues()
	}
	test := &tieTest{constants: map[value][]decimal{}, requiredCount: 1, negated: negated}
	if len(operands) > 0 {
		test.subject, _ = c.compileTerm(operands[subjectIndex], depth+1).(*reference)
	}
	isLong := make([]bool, len(values.GetFloats()))
	for _, step := range expression.GetPath() {
		exact, isValid := parseLongNumber(viewString(step.GetKey()))
		index := int(step.GetIndex())
		if !isValid || index >= len(isLong) || test.subject == nil || test.subject.dataType != schema.TypeJSON {
			c.fail("%v compares no JSON value with the long number %.40q", operator, step.GetKey())
			return disjunction{}
		}
		rounded := makeFloat(values.GetFloats()[index]).normalize()
		test.constants[rounded], isLong[index] = append(test.constants[rounded], exact), true
	}
	compileRounded := func(operator seguepb.FilterOperator, values *seguepb.ValueSet) predicate {
		return c.compilePredicate(
			&seguepb.Expression{Operator: operator, Operands: operands, Values: values}, negated, depth)
	}
	if isOrdering {
		// The result has each row within the inclusive bound, except the ties that fail the condition.
		test.negated, test.acceptsOrder = true, func(order int) bool {
			if subjectIndex == 1 {
				order = -order
			}
			return (order < 0 || order == 0 && operator == operatorLessEqual) == negated
		}
		if negated {
			return conjunction{compileRounded(operatorLess, nil), test}
		}
		return conjunction{compileRounded(operatorLessEqual, nil), test}
	}
	test.readsElements, test.acceptsOrder = operator != operatorIn, func(order int) bool { return order == 0 }
	if operator == operatorContainsAll {
		test.requiredCount = len(expression.GetPath())
	}
	others := proto.CloneOf(values)
	others.Floats = nil
	for index, float := range values.GetFloats() {
		if !isLong[index] {
			others.Floats = append(others.Floats, float)
		}
	}
	var exact predicate = disjunction{compileRounded(operator, others), test}
	if (operator == operatorContainsAll) != negated {
		exact = conjunction{compileRounded(operator, others), test}
	}
	if negated {
		return exact
	}
	return mergeConjunction([]predicate{compileRounded(operator, values), exact})
}
