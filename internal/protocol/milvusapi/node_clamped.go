package milvusapi

import (
	"context"
	"math"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
)

// checkClampedTemplates refuses a delete that uses a limit of int64 from a template, except as a bound of integers. The
// Node SDK sends each whole number as an int64, and every float64 from 2^53 on is whole.
func checkClampedTemplates(
	ctx context.Context, collection *Collection, request *milvuspb.DeleteRequest, expression *seguepb.Expression,
) error {
	// The constants that change with the limits are those that come from them. Each limit gets a divisor of its own, so
	// that the difference of two changes too.
	reduced, divisor := proto.CloneOf(request).GetExprTemplateValues(), int64(1)
	reduceLimit := func(number *int64) {
		if isInt64Limit(*number) {
			divisor++
			*number /= divisor
		}
	}
	for _, template := range reduced {
		if scalar, isInteger := template.GetVal().(*schemapb.TemplateValue_Int64Val); isInteger {
			reduceLimit(&scalar.Int64Val)
		}
		visitIntegers(template.GetArrayVal(), reduceLimit)
	}
	if divisor == 1 {
		return nil
	}
	reducedExpression, err := parseFilter(findReservation(ctx), collection, request.GetExpr(), reduced)
	if err != nil ||
		!hasDerivedConstant(expression, reducedExpression) && !comparesInt64LimitWithFloats(collection, expression) {
		return err
	}
	return newInvalidError("the Node SDK sends a template number beyond the range of Int64 as the limit of that " +
		"range, and the filter calculates with it, or compares it with values that can exceed it; write the number in " +
		"the text of the filter, with an exponent")
}

func visitIntegers(array *schemapb.TemplateArrayValue, visit func(*int64)) {
	integers := array.GetLongData().GetData()
	for index := range integers {
		visit(&integers[index])
	}
	for _, element := range array.GetArrayData().GetData() {
		visitIntegers(element, visit)
	}
}

// isInt64Limit also holds for a limit that was rounded to a float.
func isInt64Limit[Number int64 | float64](number Number) bool {
	return math.Abs(float64(number)) == 1<<63
}

func hasInt64Limit(term *seguepb.Expression) bool {
	return slices.ContainsFunc(term.GetValues().GetIntegers(), isInt64Limit) ||
		slices.ContainsFunc(term.GetValues().GetFloats(), isInt64Limit)
}

// hasDerivedConstant reports whether expression differs from reduced in anything but a limit of int64.
func hasDerivedConstant(expression, reduced *seguepb.Expression) bool {
	return expression.GetOperator() != reduced.GetOperator() ||
		!hasInt64Limit(expression) && !proto.Equal(expression.GetValues(), reduced.GetValues()) ||
		!slices.EqualFunc(expression.GetOperands(), reduced.GetOperands(), func(left, right *seguepb.Expression) bool {
			return !hasDerivedConstant(left, right)
		})
}

// comparesInt64LimitWithFloats reports whether a limit of int64 is beside an operand that is no integer term.
func comparesInt64LimitWithFloats(collection *Collection, expression *seguepb.Expression) bool {
	operands := expression.GetOperands()
	isBesideLimit := hasInt64Limit(expression) || slices.ContainsFunc(operands, func(operand *seguepb.Expression) bool {
		return len(operand.GetOperands()) == 0 && hasInt64Limit(operand)
	})
	return slices.ContainsFunc(operands, func(operand *seguepb.Expression) bool {
		return isBesideLimit && !isIntegerTerm(collection, operand) || comparesInt64LimitWithFloats(collection, operand)
	})
}
