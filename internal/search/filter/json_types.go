package filter

import (
	"math"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

// typeRewriter expresses two rules for JSON values with the operators that every query node has
// (journal/protocol/values.md):
//
//   - Equality with a value of another type is unknown. For IN and EQUAL, such values are unequal.
//   - In a comparison that has a float, arithmetic reads JSON numbers as floats.
type typeRewriter struct{ schema *seguepb.Schema }

func makeExpression(operator seguepb.FilterOperator, operands ...*seguepb.Expression) *seguepb.Expression {
	return &seguepb.Expression{Operator: operator, Operands: operands}
}

func makeLiteral(constant value) *seguepb.Expression {
	return &seguepb.Expression{Operator: operatorLiteral, Values: encodeValues(constant)}
}

func makeIn(subject *seguepb.Expression, values *seguepb.ValueSet) *seguepb.Expression {
	return &seguepb.Expression{Operator: operatorIn, Operands: []*seguepb.Expression{subject}, Values: values}
}

func isArithmetic(term *seguepb.Expression) bool {
	return operatorAdd <= term.GetOperator() && term.GetOperator() <= operatorPower
}

// findField returns nil unless term is a field or a path.
func (r typeRewriter) findField(term *seguepb.Expression) *seguepb.Field {
	return schema.FindField(r.schema, term.GetFieldId())
}

func (r typeRewriter) isJSON(term *seguepb.Expression) bool {
	return r.findField(term).GetType() == schema.TypeJSON
}

// rewriteCondition modifies the conditions, but no term, which a chained range shares. If negated is set, the result
// is false exactly where condition is false; otherwise it is true exactly where condition is true.
func (r typeRewriter) rewriteCondition(condition *seguepb.Expression, negated bool) *seguepb.Expression {
	operands := condition.GetOperands()
	switch operator := condition.GetOperator(); operator {
	case operatorNot, operatorAnd, operatorOr:
		for index, child := range operands {
			operands[index] = r.rewriteCondition(child, negated != (operator == operatorNot))
		}
	case operatorIn:
		if isArithmetic(operands[0]) {
			return r.rewriteArithmeticIn(operands[0], condition.GetValues())
		}
		if negated && r.isJSON(operands[0]) {
			return restrictInToType(condition)
		}
	case operatorEqual, operatorLess, operatorLessEqual:
		hasFloat := r.hasFloat(condition)
		operands[0], operands[1] = r.rewriteTerm(operands[0], hasFloat), r.rewriteTerm(operands[1], hasFloat)
		if negated && operator == operatorEqual && slices.ContainsFunc(operands, r.isJSON) {
			return restrictEqualToType(condition)
		}
	}
	return condition
}

// hasFloat reports whether expression has a float constant, or reads a Float or Double field or element.
func (r typeRewriter) hasFloat(expression *seguepb.Expression) bool {
	field := r.findField(expression)
	dataType := field.GetType()
	if dataType == schema.TypeArray && len(expression.GetPath()) > 0 {
		dataType = field.GetElementType()
	}
	if dataType == schema.TypeFloat || dataType == schema.TypeDouble || len(expression.GetValues().GetFloats()) > 0 {
		return true
	}
	return expression.GetOperator() != operatorArrayLength && slices.ContainsFunc(expression.GetOperands(), r.hasFloat)
}

// rewriteTerm converts the JSON operands of arithmetic to floats if hasFloat is set. It always converts the elements
// of a Double array, whose stored text can have the form of an integer.
func (r typeRewriter) rewriteTerm(term *seguepb.Expression, hasFloat bool) *seguepb.Expression {
	if !isArithmetic(term) {
		return term
	}
	result := makeExpression(term.GetOperator())
	for _, operand := range term.GetOperands() {
		if hasFloat && r.isJSON(operand) || r.findField(operand).GetElementType() == schema.TypeDouble {
			operand = makeExpression(operatorMultiply, operand, makeLiteral(makeFloat(1)))
		} else {
			operand = r.rewriteTerm(operand, hasFloat)
		}
		result.Operands = append(result.Operands, operand)
	}
	return result
}

// rewriteArithmeticIn separates the integers from the floats, since "in" is the "or" of its equalities.
func (r typeRewriter) rewriteArithmeticIn(subject *seguepb.Expression, values *seguepb.ValueSet) *seguepb.Expression {
	result := makeExpression(operatorOr)
	if len(values.GetIntegers())+len(values.GetUnsignedIntegers()) > 0 {
		integers := &seguepb.ValueSet{Integers: values.GetIntegers(), UnsignedIntegers: values.GetUnsignedIntegers()}
		result.Operands = append(result.Operands, makeIn(r.rewriteTerm(subject, r.hasFloat(subject)), integers))
	}
	if len(values.GetFloats()) > 0 {
		floats := &seguepb.ValueSet{Floats: values.GetFloats()}
		result.Operands = append(result.Operands, makeIn(r.rewriteTerm(subject, true), floats))
	}
	return result
}

// makeTypeTest returns a condition that is false for a number, a string or an array of the given kind, and
// otherwise unknown.
func makeTypeTest(subject *seguepb.Expression, expected kind) *seguepb.Expression {
	if expected == kindArray {
		return makeExpression(operatorContainsAny, subject)
	}
	return makeExpression(operatorLess, subject, makeLiteral(getLowestValue(expected)))
}

// getLowestValue returns the lowest string or number.
func getLowestValue(valueKind kind) value {
	if valueKind == kindString {
		return makeString("")
	}
	return makeFloat(math.Inf(-1))
}

// restrictInToType returns a condition that is false if the subject has the type of every value, and equals none.
func restrictInToType(condition *seguepb.Expression) *seguepb.Expression {
	subject, values := condition.GetOperands()[0], decodeValues(condition.GetValues())
	switch expected := values[0].kind; {
	case slices.ContainsFunc(values, func(other value) bool { return other.kind != expected }):
		return makeLiteral(makeBoolean(true))
	case expected != kindBoolean:
		return makeExpression(operatorOr, condition, makeTypeTest(subject, expected))
	}
	others := slices.DeleteFunc([]value{makeBoolean(false), makeBoolean(true)}, func(boolean value) bool {
		return slices.Contains(values, boolean)
	})
	return makeExpression(operatorNot, makeIn(subject, encodeValues(others...)))
}

// restrictEqualToType returns a condition that is false if the operands have one type and differ.
func restrictEqualToType(condition *seguepb.Expression) *seguepb.Expression {
	left, right := condition.GetOperands()[0], condition.GetOperands()[1]
	trueSet, falseSet := encodeValues(makeBoolean(true)), encodeValues(makeBoolean(false))
	areEqualArrays := makeExpression(
		operatorOr,
		makeTypeTest(left, kindArray),
		makeTypeTest(right, kindArray),
		condition,
	)
	return makeExpression(operatorNot, makeExpression(operatorOr,
		makeExpression(operatorLess, left, right),
		makeExpression(operatorLess, right, left),
		makeExpression(operatorAnd, makeIn(left, trueSet), makeIn(right, falseSet)),
		makeExpression(operatorAnd, makeIn(left, falseSet), makeIn(right, trueSet)),
		makeExpression(operatorNot, areEqualArrays),
	))
}

// fuseTypeTest returns one leaf for the two conjuncts that a negated restrictInToType compiles to, so that a row is
// parsed once and a scalar index gives the exact rows. It returns nil for any other conjuncts.
func fuseTypeTest(conjuncts []predicate) predicate {
	if len(conjuncts) != 2 {
		return nil
	}
	exclusion, isMembership := conjuncts[0].(*membership)
	typeTest, isInterval := conjuncts[1].(*interval)
	if !isMembership || !isInterval {
		return nil
	}
	source, other := findIndexedReference(exclusion), findIndexedReference(typeTest)
	hasOneSubject := source != nil && other != nil && source.key == other.key
	isUnbounded := typeTest.lower == bound{getLowestValue(typeTest.kind), true} && typeTest.upper == bound{}
	hasOtherKind := slices.ContainsFunc(
		exclusion.set.scalars,
		func(scalar value) bool { return scalar.kind != typeTest.kind },
	)
	if !exclusion.negated || exclusion.requiredKind != kindNull || !hasOneSubject || !isUnbounded || hasOtherKind {
		return nil
	}
	exclusion.requiredKind = typeTest.kind
	return exclusion
}
