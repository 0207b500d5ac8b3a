package milvusapi

import (
	"cmp"
	"context"
	"errors"
	"maps"
	"math"
	"regexp"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

// The Node SDK sends each whole number as an int64, and every float64 from 2^53 on is whole. So a limit of int64 in a
// template stands for an unknown number at or beyond it. These placeholder fields represent such numbers, since the
// parser folds no operation on a field. No declared field can have their names.
var limitFields = map[int64]*seguepb.Field{
	math.MinInt64: {Id: math.MaxUint32 - 1, Name: "$lower", Type: schema.TypeInt64},
	math.MaxInt64: {Id: math.MaxUint32, Name: "$upper", Type: schema.TypeInt64},
}

var literalOrTemplatePattern = regexp.MustCompile(stringLiteralPattern.String() + `|\{[^{}]*\}`)

// checkClampedTemplates refuses a delete that uses a limit of int64 from a template, unless isSafeBound holds for
// each use.
func checkClampedTemplates(ctx context.Context, collection *Collection, request *milvuspb.DeleteRequest) error {
	// A filter that still uses one of the removed templates does not parse.
	templates := maps.Clone(request.GetExprTemplateValues())
	maps.DeleteFunc(templates, func(_ string, template *schemapb.TemplateValue) bool {
		return isInt64Limit(template.GetInt64Val()) || hasInt64Limit(template.GetArrayVal())
	})
	if len(templates) == len(request.GetExprTemplateValues()) {
		return nil
	}
	text := literalOrTemplatePattern.ReplaceAllStringFunc(request.GetExpr(), func(match string) string {
		template := request.GetExprTemplateValues()[strings.TrimSpace(match[1:len(match)-1])]
		if field := limitFields[template.GetInt64Val()]; field != nil && match[0] == '{' {
			return " " + field.GetName() + " "
		}
		return match
	})
	extendedSchema := proto.CloneOf(getSchema(collection))
	extendedSchema.Fields = slices.AppendSeq(extendedSchema.Fields, maps.Values(limitFields))
	expression, err := parseFilterForSchema(
		findReservation(ctx), extendedSchema, collection.GetCollection().GetAttributes(), text, templates,
	)
	if errors.Is(err, ErrUnavailable) || err == nil && !dependsOnLimit(getSchema(collection), expression) {
		return err
	}
	return newInvalidError("the Node SDK sends a template number beyond the range of Int64 as the limit of that " +
		"range, and the rows of this filter can depend on the difference; write the number in the text of the " +
		"filter, with an exponent")
}

func isInt64Limit(number int64) bool { return limitFields[number] != nil }

func hasInt64Limit(array *schemapb.TemplateArrayValue) bool {
	return slices.ContainsFunc(array.GetLongData().GetData(), isInt64Limit) ||
		slices.ContainsFunc(array.GetArrayData().GetData(), hasInt64Limit)
}

func isLimitField(term *seguepb.Expression, limit int64) bool {
	return term.GetFieldId() == limitFields[limit].GetId()
}

// dependsOnLimit reports whether expression has one of limitFields outside of a safe bound.
func dependsOnLimit(collectionSchema *seguepb.Schema, expression *seguepb.Expression) bool {
	return isLimitField(expression, math.MinInt64) || isLimitField(expression, math.MaxInt64) ||
		!isSafeBound(collectionSchema, expression) &&
			slices.ContainsFunc(expression.GetOperands(), func(operand *seguepb.Expression) bool {
				return dependsOnLimit(collectionSchema, operand)
			})
}

// isSafeBound reports whether condition compares an integer field directly with a bound, and has one result for a limit
// of int64 and for every number beyond it. An Int64 can equal the limit, so the comparison must not separate that
// value from the other integers.
func isSafeBound(collectionSchema *seguepb.Schema, condition *seguepb.Expression) bool {
	operands := condition.GetOperands()
	isBounded := func(subjectIndex int, safeLimit int64) bool {
		field, bound := schema.FindField(
			collectionSchema,
			operands[subjectIndex].GetFieldId(),
		), operands[1-subjectIndex]
		dataType := cmp.Or(field.GetElementType(), field.GetType())
		return dataType == schema.TypeInt64 && safeLimit != 0 && isLimitField(bound, safeLimit) ||
			schema.TypeInt8 <= dataType && dataType < schema.TypeInt64 && len(bound.GetOperands()) == 0
	}
	switch condition.GetOperator() {
	case seguepb.FilterOperator_FILTER_OPERATOR_LESS_EQUAL:
		return isBounded(0, math.MaxInt64) || isBounded(1, math.MinInt64)
	case seguepb.FilterOperator_FILTER_OPERATOR_LESS:
		return isBounded(0, math.MinInt64) || isBounded(1, math.MaxInt64)
	case seguepb.FilterOperator_FILTER_OPERATOR_EQUAL:
		return isBounded(0, 0) || isBounded(1, 0)
	}
	return false
}
