package filter

import (
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/model/schema"
)

// GetRequiredFeatures returns the features that a node needs to evaluate expression. A node without
// feature.ExactNumbers rounds a stored number only onto a constant that is at least as large.
func GetRequiredFeatures(collection *seguepb.Schema, expression *seguepb.Expression) (required feature.Set) {
	if operator := expression.GetOperator(); operator == operatorAnd || operator == operatorOr || operator == operatorNot {
		for _, condition := range expression.GetOperands() {
			required |= GetRequiredFeatures(collection, condition)
		}
		return required
	}
	readsDoubleArray := containsExpression(expression, func(term *seguepb.Expression) bool {
		return term.GetOperator() == operatorField &&
			schema.FindField(collection, term.GetFieldId()).GetElementType() == schema.TypeDouble
	})
	hasLargeConstant := containsExpression(expression, func(term *seguepb.Expression) bool {
		for constant := range listValues(term.GetValues()) {
			if isLargeNumber(constant, readsDoubleArray) {
				return true
			}
		}
		return false
	})
	if hasLargeConstant {
		return feature.ExactNumbers
	}
	return 0
}

func containsExpression(root *seguepb.Expression, matches func(*seguepb.Expression) bool) bool {
	return matches(root) || slices.ContainsFunc(root.GetOperands(), func(child *seguepb.Expression) bool {
		return containsExpression(child, matches)
	})
}

// isLargeNumber reports whether constant, or one of its elements, is in [2^63, 2^64]. The text of a whole Double
// element can differ from its value in [2^53, 2^63], so that range and its negative count if readsDoubleArray is set.
func isLargeNumber(constant value, readsDoubleArray bool) (isLarge bool) {
	if constant.kind == kindArray {
		constant.forEachElement(func(element value) bool {
			isLarge = isLargeNumber(element, readsDoubleArray)
			return !isLarge
		})
		return isLarge
	}
	float := constant.toFloat()
	if readsDoubleArray {
		return max(float, -float) >= 1<<53 && max(float, -float) <= 1<<64
	}
	return constant.form != formSigned && float >= 1<<63 && float <= 1<<64
}
