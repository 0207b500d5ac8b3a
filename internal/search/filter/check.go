package filter

import (
	"fmt"
	"slices"
	"strings"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

// operand is a parsed subexpression with its static type. The build functions of this file check
// types and fold constants. After an error their result is unspecified.
type operand struct {
	offset int
	kind   kind
	// expression is nil for a constant, which is in elements if it is a list and otherwise in constant.
	expression *seguepb.Expression
	constant   value
	elements   []value
	// byteText is that of the token of a string constant.
	byteText string
	// field and name are set for a field reference.
	field *seguepb.Field
	name  string
	depth int
}

func makeConstant(offset int, constant value) operand {
	return operand{offset: offset, kind: constant.kind, constant: constant}
}

func (o operand) toValue() value {
	if o.kind == kindArray {
		return makeArray(o.elements)
	}
	return o.constant
}

// getByteConstant returns the constant for an ordering or a pattern, in which any bytes have a meaning.
func (o operand) getByteConstant() value {
	if o.byteText != "" {
		return makeString(o.byteText)
	}
	return o.constant
}

func (o operand) toExpression() *seguepb.Expression {
	if o.expression != nil {
		return o.expression
	}
	return makeLiteral(o.toValue())
}

func (o operand) describe() string {
	switch {
	case o.field != nil:
		return fmt.Sprintf("field %.255q of type %s", o.name, o.kind)
	case o.expression != nil:
		return "an expression of type " + o.kind.String()
	}
	return "a constant of type " + o.kind.String()
}

func isFloat32(field *seguepb.Field) bool {
	return field.GetType() == seguepb.DataType_DATA_TYPE_FLOAT ||
		field.GetType() == seguepb.DataType_DATA_TYPE_ARRAY &&
			field.GetElementType() == seguepb.DataType_DATA_TYPE_FLOAT
}

// getKind returns the static type of a data type, or kindNull if a filter cannot read it.
func getKind(dataType seguepb.DataType) kind {
	switch dataType {
	case seguepb.DataType_DATA_TYPE_BOOL:
		return kindBoolean
	case seguepb.DataType_DATA_TYPE_INT8, seguepb.DataType_DATA_TYPE_INT16, seguepb.DataType_DATA_TYPE_INT32,
		seguepb.DataType_DATA_TYPE_INT64, seguepb.DataType_DATA_TYPE_FLOAT, seguepb.DataType_DATA_TYPE_DOUBLE:
		return kindNumber
	case seguepb.DataType_DATA_TYPE_STRING:
		return kindString
	case seguepb.DataType_DATA_TYPE_ARRAY:
		return kindArray
	case seguepb.DataType_DATA_TYPE_JSON:
		return kindAny
	}
	return kindNull
}

func areCompatible(left, right kind) bool {
	return left == right || left == kindAny || right == kindAny
}

func (p *parser) checkKind(operator string, subject operand, expected kind) {
	if !areCompatible(subject.kind, expected) {
		p.fail(subject.offset, "%q needs an operand of type %s, found %s", operator, expected, subject.describe())
	}
}

func (p *parser) checkComparable(operator token, left, right operand) {
	if !areCompatible(left.kind, right.kind) {
		p.fail(operator.offset, "%q cannot compare %s with %s", operator.text, left.describe(), right.describe())
	}
}

func (p *parser) buildNode(
	operator seguepb.FilterOperator,
	resultKind kind,
	values *seguepb.ValueSet,
	operands ...operand,
) operand {
	result := operand{offset: operands[0].offset, kind: resultKind}
	result.expression = &seguepb.Expression{
		Operator: operator,
		Values:   values,
		Operands: make([]*seguepb.Expression, len(operands)),
	}
	for index, child := range operands {
		result.expression.Operands[index] = child.toExpression()
		result.depth = max(result.depth, child.depth+1)
	}
	p.checkDepth(result.offset, result.depth)
	return result
}

// buildValueTest returns a condition that compares subject, or its elements, with constants.
func (p *parser) buildValueTest(operator seguepb.FilterOperator, subject operand, constants []value) operand {
	return p.addLongNumbers(
		p.buildNode(operator, kindBoolean, encodeValues(constants...), subject),
		subject,
		constants...)
}

func (p *parser) buildField(name token) operand {
	p.countTerm(name.offset)
	reference := &seguepb.Expression{Operator: operatorField}
	field := schema.FindFieldByName(p.schema, name.text)
	if field == nil {
		if field = schema.FindDynamicField(p.schema); field == nil {
			p.fail(name.offset, "field %.255q does not exist", name.text)
		}
		reference.Path = []*seguepb.PathStep{{Key: []byte(name.text)}}
	}
	reference.FieldId = field.GetId()
	result := operand{
		offset:     name.offset,
		kind:       getKind(field.GetType()),
		expression: reference,
		field:      field,
		name:       name.text,
	}
	if result.kind == kindNull {
		p.fail(name.offset, "field %.255q is a vector field, which a filter cannot read", name.text)
	}
	return result
}

func (p *parser) buildPathStep(subject operand, offset int, step *seguepb.PathStep) operand {
	p.countTerm(offset)
	if subject.kind == kindArray && step.Key == nil {
		subject.kind = getKind(subject.field.GetElementType())
	} else if subject.kind != kindAny {
		p.fail(offset, "%s does not accept this subscript", subject.describe())
	}
	subject.expression.Path = append(subject.expression.Path, step)
	return subject
}

// buildCondition returns subject as a predicate. A field stands for "field == true".
func (p *parser) buildCondition(subject operand) operand {
	if subject.kind != kindBoolean && subject.kind != kindAny {
		p.fail(
			subject.offset,
			`expected a condition, found %s ("not" binds more tightly than a comparison)`,
			subject.describe(),
		)
	}
	if subject.field != nil {
		return p.buildNode(operatorIn, kindBoolean, encodeValues(makeBoolean(true)), subject)
	}
	return subject
}

func (p *parser) buildNot(subject operand) operand {
	if subject = p.buildCondition(subject); subject.expression == nil {
		return makeConstant(subject.offset, makeBoolean(subject.constant.bits == 0))
	}
	return p.buildNode(operatorNot, kindBoolean, nil, subject)
}

func (p *parser) buildLogical(operator seguepb.FilterOperator, left, right operand) operand {
	left, right = p.buildCondition(left), p.buildCondition(right)
	if left.expression == nil {
		left, right = right, left
	}
	switch {
	case right.expression == nil && (right.constant.bits != 0) == (operator == operatorOr):
		return right
	case right.expression == nil:
		return left
	case left.expression.GetOperator() != operator:
		return p.buildNode(operator, kindBoolean, nil, left, right)
	}
	left.expression.Operands = append(left.expression.Operands, right.expression)
	left.depth = max(left.depth, right.depth+1)
	p.checkDepth(right.offset, left.depth)
	return left
}

// checkValue refuses a condition where a value is expected, as in "a < b == c".
func (p *parser) checkValue(operator token, subject operand) {
	if subject.kind == kindBoolean && subject.expression != nil && subject.field == nil {
		p.fail(operator.offset, "%q cannot take a condition as an operand", operator.text)
	}
}

func (p *parser) buildEquality(operator token, left, right operand) operand {
	p.checkValue(operator, left)
	p.checkValue(operator, right)
	p.checkComparable(operator, left, right)
	if left.expression == nil {
		left, right = right, left
	}
	var result operand
	switch {
	case left.expression == nil:
		result = makeConstant(right.offset, makeBoolean(equalValues(left.toValue(), right.toValue(), 0)))
	case right.expression == nil:
		result = p.buildValueTest(operatorIn, left, p.appendAlternatives(nil, left, right.toValue()))
	default:
		result = p.buildNode(operatorEqual, kindBoolean, nil, left, right)
	}
	if operator.text == "!=" {
		return p.buildNot(result)
	}
	return result
}

func (p *parser) buildOrdering(operator token, left, right operand) operand {
	p.checkComparable(operator, left, right)
	for _, side := range [...]operand{left, right} {
		if side.kind == kindBoolean || side.kind == kindArray {
			p.fail(operator.offset, "%q needs numbers or strings, found %s", operator.text, side.describe())
		}
	}
	if operator.text[0] == '>' {
		left, right = right, left
	}
	isInclusive := len(operator.text) == 2
	leftLower, leftUpper := right.getBounds(left.getByteConstant())
	rightLower, rightUpper := left.getBounds(right.getByteConstant())
	if left.constant, right.constant = leftUpper, rightLower; isInclusive {
		left.constant, right.constant = leftLower, rightUpper
	}
	if left.expression == nil && right.expression == nil {
		order := compareValues(left.constant, right.constant)
		return makeConstant(left.offset, makeBoolean(order < 0 || order == 0 && isInclusive))
	}
	result := p.buildNode(operatorLess, kindBoolean, nil, left, right)
	if isInclusive {
		result.expression.Operator = operatorLessEqual
	}
	if left.expression == nil {
		left, right = right, left
	}
	return p.addLongNumbers(result, left, right.constant)
}

// checkElements checks that list is a constant list whose elements have elementKind, and returns their alternatives.
func (p *parser) checkElements(operator string, subject operand, elementKind kind, list operand) []value {
	if list.expression != nil || list.kind != kindArray {
		p.fail(list.offset, "%q needs a list of constants, found %s", operator, list.describe())
	}
	values := make([]value, 0, len(list.elements))
	for index, element := range list.elements {
		if !areCompatible(elementKind, element.kind) {
			p.fail(
				list.offset,
				"element %d has type %s, but %q on %s needs type %s",
				index,
				element.kind,
				operator,
				subject.describe(),
				elementKind,
			)
			return nil
		}
		values = p.appendAlternatives(values, subject, element)
	}
	return values
}

func (p *parser) buildMembership(operator token, subject, list operand) operand {
	p.checkValue(operator, subject)
	values := p.checkElements("in", subject, subject.kind, list)
	var result operand
	switch {
	case subject.expression == nil:
		constant := subject.toValue()
		canFold := subject.kind != kindArray ||
			p.countFoldingSteps(subject.offset, len(constant.text)*len(list.elements))
		result = makeConstant(
			subject.offset,
			makeBoolean(canFold && newValueSet(list.elements).find(constant, nil) >= 0),
		)
	case len(list.elements) == 0:
		result = makeConstant(subject.offset, makeBoolean(false))
	default:
		result = p.buildValueTest(operatorIn, subject, values)
	}
	if operator.text == "not" {
		return p.buildNot(result)
	}
	return result
}

func (p *parser) buildContainment(operator seguepb.FilterOperator, function string, subject, argument operand) operand {
	if strings.HasSuffix(function, "_contains") {
		if argument.expression != nil {
			p.fail(argument.offset, "%q needs a constant, found %s", function, argument.describe())
		}
		argument = operand{offset: argument.offset, kind: kindArray, elements: []value{argument.toValue()}}
	}
	elementKind := kindAny
	if subject.kind == kindArray {
		elementKind = getKind(subject.field.GetElementType())
	}
	// Each constant with two values needs only one of them.
	var ambiguous []value
	if operator == operatorContainsAll {
		argument.elements = slices.DeleteFunc(argument.elements, func(element value) bool {
			lower, upper := subject.getBounds(element)
			if lower != upper {
				ambiguous = append(ambiguous, element)
			}
			return lower != upper
		})
	}
	result := p.buildValueTest(operator, subject, p.checkElements(function, subject, elementKind, argument))
	for _, element := range ambiguous {
		p.countTerm(argument.offset)
		values := encodeValues(p.appendAlternatives(nil, subject, element)...)
		result = p.buildLogical(operatorAnd, result, p.buildNode(operatorContainsAny, kindBoolean, values, subject))
	}
	return result
}

// backslashEscaper doubles each backslash of a like pattern that escapes nothing, since matchPattern would drop it.
var backslashEscaper = strings.NewReplacer(`\\`, `\\`, `\%`, `\%`, `\_`, `\_`, `\`, `\\`)

// maxFoldingSteps bounds the operations on constants whose time is not linear in their size. Parse has no deadline.
const maxFoldingSteps = 1 << 20

// countFoldingSteps reports whether an operation on constants may take stepCount more steps.
func (p *parser) countFoldingSteps(offset, stepCount int) bool {
	if p.foldingStepCount += stepCount; p.foldingStepCount > maxFoldingSteps {
		p.fail(offset, `"like" and "in" between constants exceed the limit of %d steps`, maxFoldingSteps)
	}
	return p.err == nil
}

func (p *parser) buildLike(subject, pattern operand) operand {
	p.checkKind("like", subject, kindString)
	if pattern.expression != nil || pattern.kind != kindString {
		p.fail(pattern.offset, `"like" needs a string constant as its pattern, found %s`, pattern.describe())
	}
	if len(pattern.constant.text) > maxPatternLength {
		p.fail(
			pattern.offset,
			"the pattern of %d bytes exceeds the limit of %d",
			len(pattern.constant.text),
			maxPatternLength,
		)
	}
	pattern.constant.text = backslashEscaper.Replace(pattern.getByteConstant().text)
	if text := subject.getByteConstant().text; subject.expression == nil {
		canFold := p.countFoldingSteps(subject.offset, (len(pattern.constant.text)+1)*len(text))
		return makeConstant(subject.offset, makeBoolean(canFold && matchPattern(pattern.constant.text, text, nil)))
	}
	return p.buildNode(operatorLike, kindBoolean, encodeValues(pattern.constant), subject)
}

func (p *parser) buildNullTest(operator string, subject operand) operand {
	if subject.field == nil {
		p.fail(subject.offset, "%q needs a field, found %s", operator, subject.describe())
	}
	if subject.kind != kindAny && !subject.field.GetNullable() && len(subject.expression.GetPath()) == 0 {
		return makeConstant(subject.offset, makeBoolean(false))
	}
	return p.buildNode(operatorIsNull, kindBoolean, nil, subject)
}

func (p *parser) buildArithmetic(symbol token, left, right operand) operand {
	p.checkKind(symbol.text, left, kindNumber)
	p.checkKind(symbol.text, right, kindNumber)
	operator := operatorPower
	switch symbol.text {
	case "+":
		operator = operatorAdd
	case "-":
		operator = operatorSubtract
	case "*":
		operator = operatorMultiply
	case "/":
		operator = operatorDivide
	case "%":
		operator = operatorModulo
	}
	if (operator == operatorDivide || operator == operatorModulo) && right.expression == nil &&
		right.constant.toFloat() == 0 {
		p.fail(right.offset, "the divisor of %q is zero", symbol.text)
	}
	if left.expression != nil || right.expression != nil {
		return p.buildNode(operator, kindNumber, nil, left, right)
	}
	result := calculate(operator, left.constant, right.constant)
	if result.kind == kindNull {
		p.fail(symbol.offset, "the result of %q is not a 64-bit number", symbol.text)
	}
	return makeConstant(left.offset, result)
}
