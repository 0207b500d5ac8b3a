package filter

import (
	"slices"

	"github.com/segue-db/segue/api/seguepb"
)

// SelectsOneValue reports whether expression, a result of Parse, is the constant false or has a conjunct
// that permits at most one value of the scalar field fieldID.
func SelectsOneValue(expression *seguepb.Expression, fieldID uint32) bool {
	operands, values := expression.GetOperands(), expression.GetValues()
	switch expression.GetOperator() {
	case operatorAnd:
		return slices.ContainsFunc(operands, func(operand *seguepb.Expression) bool {
			return SelectsOneValue(operand, fieldID)
		})
	case operatorLiteral:
		return slices.Equal(values.GetBooleans(), []bool{false})
	case operatorIn:
		valueCount := len(values.GetIntegers()) + len(values.GetUnsignedIntegers()) +
			len(values.GetFloats()) + len(values.GetStrings())
		return valueCount <= 1 && operands[0].GetOperator() == operatorField && operands[0].GetFieldId() == fieldID
	}
	return false
}
