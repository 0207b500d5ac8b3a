package milvusapi

import (
	"cmp"
	"context"
	"math"
	"strconv"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
)

const userAgentHeader = "user-agent"

func isNodeSDK(userAgent string) bool { return strings.Contains(userAgent, "grpc-node") }

func isPythonSDK(userAgent string) bool { return strings.Contains(userAgent, "grpc-python") }

func isJavaSDK(userAgent string) bool { return strings.Contains(userAgent, "grpc-java") }

// checkEscapedKeys refuses a list of keys if a row has one of them as it is spelled, backslashes included. The SDKs
// put the keys of a get or a delete between quotes without escaping them, so that row may be the intended one.
func (s *Server) checkEscapedKeys(
	ctx context.Context, collection *Collection, text string, expression *seguepb.Expression,
) error {
	if !strings.Contains(text, `\`) {
		return nil
	}
	verbatim, _ := filter.Parse(getSchema(collection), strings.ReplaceAll(text, `\`, `\\`), nil)
	if _, remainder, hasKeys := filter.SplitKeys(getSchema(collection), verbatim); !hasKeys || remainder != nil {
		return nil
	}
	omitted := subtractFilter(verbatim, expression)
	rows, err := s.backend.Query(ctx, collection, ReadOptions{Strong: true, Filter: omitted, Limit: 1})
	if err != nil || rows.Len() == 0 {
		return err
	}
	return newInvalidError("the filter has the existing key %.255q with unescaped backslashes, so it would not match "+
		"that row; pass the keys as a template value", rows.Keys().Bytes(0))
}

// checkNodeTemplates refuses a delete whose numbers the Node SDK may have truncated or clamped. That SDK sends a list as
// integers if its first element is whole.
func checkNodeTemplates(
	ctx context.Context, collection *Collection, request *milvuspb.DeleteRequest, expression *seguepb.Expression,
) error {
	if !isNodeSDK(getHeader(ctx, userAgentHeader)) {
		return nil
	}
	reservation := findReservation(ctx)
	defer reservation.restoreDemand(reservation.getDemand())
	if err := checkClampedTemplates(ctx, collection, request); err != nil {
		return err
	}
	// The constants that grow with the templates' lists of integers are those that come from them.
	extended := proto.CloneOf(request).GetExprTemplateValues()
	for _, template := range extended {
		extendIntegerLists(template.GetArrayVal())
	}
	extendedExpression, err := parseFilter(reservation, collection, request.GetExpr(), extended)
	if err != nil ||
		countFractionalBytes(collection, extendedExpression) == countFractionalBytes(collection, expression) {
		return err
	}
	return newInvalidError("the Node SDK truncates every number of a template list that starts with a whole one, and " +
		"the filter compares such a list with values that can have a fraction; write the list in the text of the filter")
}

// extendIntegerLists repeats an element of each list of several integers.
func extendIntegerLists(array *schemapb.TemplateArrayValue) {
	if list := array.GetLongData(); len(list.GetData()) > 1 {
		list.Data = append(list.Data, list.Data[0])
	}
	for _, element := range array.GetArrayData().GetData() {
		extendIntegerLists(element)
	}
}

// countFractionalBytes returns the size of the constants that expression compares with anything but integers.
func countFractionalBytes(collection *Collection, expression *seguepb.Expression) (byteCount int) {
	for _, operand := range expression.GetOperands() {
		if !isIntegerTerm(collection, operand) {
			byteCount += proto.Size(expression.GetValues())
		}
		byteCount += countFractionalBytes(collection, operand)
	}
	return byteCount
}

// isIntegerTerm reports whether every non-null value or element of term is an integer.
func isIntegerTerm(collection *Collection, term *seguepb.Expression) bool {
	switch term.GetOperator() {
	case seguepb.FilterOperator_FILTER_OPERATOR_ARRAY_LENGTH:
		return true
	case seguepb.FilterOperator_FILTER_OPERATOR_LITERAL:
		return len(term.GetValues().GetIntegers())+len(term.GetValues().GetUnsignedIntegers()) > 0
	case seguepb.FilterOperator_FILTER_OPERATOR_ADD, seguepb.FilterOperator_FILTER_OPERATOR_SUBTRACT,
		seguepb.FilterOperator_FILTER_OPERATOR_MULTIPLY, seguepb.FilterOperator_FILTER_OPERATOR_DIVIDE,
		seguepb.FilterOperator_FILTER_OPERATOR_MODULO:
		return isIntegerTerm(collection, term.GetOperands()[0]) && isIntegerTerm(collection, term.GetOperands()[1])
	}
	field := schema.FindField(getSchema(collection), term.GetFieldId())
	dataType := cmp.Or(field.GetElementType(), field.GetType())
	return schema.TypeInt8 <= dataType && dataType <= schema.TypeInt64
}

// resolveSearchedName keeps a search iterator of the Node SDK on its collection after its name or alias has moved.
// That SDK takes the error that the others get for the end of the rows.
func (s *Server) resolveSearchedName(ctx context.Context, request *milvuspb.SearchRequest) string {
	if !isNodeSDK(getHeader(ctx, userAgentHeader)) {
		return request.GetCollectionName()
	}
	var parameters searchParameters
	for _, pair := range request.GetSearchParams() {
		// parseSettings reports the errors.
		_ = parameters.setValue(pair.GetKey(), pair.GetValue())
	}
	if parameters.iterator.lastBound != nil {
		for _, collection := range s.backend.GetRouting().GetCollections() {
			if strconv.FormatInt(getCollectionID(collection), 10) == parameters.iterator.collectionID {
				return collection.GetName()
			}
		}
	}
	return request.GetCollectionName()
}

// adjustNodeScores moves each rounded score that is nearer to zero than its decimal to the next float32. The Node SDK
// truncates a score to roundDecimal digits, so it would report 0.6 for the float32 that is nearest to 0.7.
func adjustNodeScores(scores []float32, roundDecimal int) {
	scale := math.Pow10(roundDecimal)
	for index, score := range scores {
		scaled, next := float64(score)*scale, math.Nextafter32(score, 2*score)
		if digits := math.Round(scaled); math.Trunc(scaled) != digits && math.Trunc(float64(next)*scale) == digits {
			scores[index] = next
		}
	}
}
