package verify

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"strconv"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/dev/history"
	"github.com/segue-db/segue/internal/dev/milvusrequest"
	"github.com/segue-db/segue/internal/model/column"
)

// This file has the fields and the reads of a table with hasFeatures. Only its own slot has the first term of a row's
// text, so a search for some terms has a complete answer without a filter.

const textField, termsField, sparseField, halfField = "text", "terms", "sparse", "half"

func formatSlotTerms(rows []history.Row) string {
	terms := make([]string, len(rows))
	for index, row := range rows {
		terms[index] = "s" + strconv.FormatInt(row.Slot, 10)
	}
	return strings.Join(terms, " ")
}

// formatText gives the rows of a slot different lengths, and so different BM25 scores.
func formatText(row history.Row) string {
	return formatSlotTerms([]history.Row{row}) + strings.Repeat(" common", int(row.Version%5))
}

// getSparseValue is 1 for a row without a version, as in a query.
func getSparseValue(row history.Row) float32 { return float32(1 + row.Version%1000) }

// encodeSparseVector has an element for the slot of each row.
func encodeSparseVector(rows []history.Row) (vector []byte) {
	for _, row := range rows {
		vector = append(vector, column.Cast[byte]([]uint32{uint32(row.Slot), math.Float32bits(getSparseValue(row))})...)
	}
	return vector
}

func getHalfVector(version int64) []float32 {
	return column.Float16.AppendDecoded(nil, column.Float16.Encode(getVector(version)))
}

func addFeatureFields(collection *schemapb.CollectionSchema) {
	collection.Fields = append(
		collection.Fields,
		&schemapb.FieldSchema{
			Name:     textField,
			DataType: schemapb.DataType_VarChar,
			TypeParams: []*commonpb.KeyValuePair{
				{
					Key:   "max_length",
					Value: "128",
				},
				{Key: "enable_analyzer", Value: "true"},
				{Key: "enable_match", Value: "true"},
			},
		},
		&schemapb.FieldSchema{Name: termsField, DataType: schemapb.DataType_SparseFloatVector},
		&schemapb.FieldSchema{Name: sparseField, DataType: schemapb.DataType_SparseFloatVector},
		&schemapb.FieldSchema{Name: halfField, DataType: schemapb.DataType_Float16Vector,
			TypeParams: []*commonpb.KeyValuePair{{Key: "dim", Value: strconv.Itoa(dimension)}}},
	)
	collection.Functions = []*schemapb.FunctionSchema{{
		Name: "bm25", Type: schemapb.FunctionType_BM25,
		InputFieldNames: []string{textField}, OutputFieldNames: []string{termsField},
	}}
}

func encodeFeatureColumns(rows []history.Row) []*schemapb.FieldData {
	var texts []string
	var halves []byte
	sparse := &schemapb.SparseFloatArray{}
	for _, row := range rows {
		texts, halves = append(texts, formatText(row)), append(halves, column.Float16.Encode(getVector(row.Version))...)
		sparse.Contents = append(sparse.Contents, encodeSparseVector([]history.Row{row}))
	}
	return []*schemapb.FieldData{
		milvusrequest.NewStringColumn(textField, texts),
		{FieldName: sparseField, Field: &schemapb.FieldData_Vectors{Vectors: &schemapb.VectorField{
			Data: &schemapb.VectorField_SparseFloatVector{SparseFloatVector: sparse},
		}}},
		{FieldName: halfField, Field: &schemapb.FieldData_Vectors{Vectors: &schemapb.VectorField{
			Dim: dimension, Data: &schemapb.VectorField_Float16Vector{Float16Vector: halves},
		}}},
	}
}

// addFeatureMembers completes the REST form of row.
func addFeatureMembers(object map[string]any, row history.Row) {
	object[textField], object[halfField] = formatText(row), getVector(row.Version)
	object[sparseField] = map[int64]float32{row.Slot: getSparseValue(row)}
}

// featureSearch is a search of one of the fields of this file.
type featureSearch struct {
	field, filter string
	placeholder   *commonpb.PlaceholderValue
	checkScores   func(rows []history.Row, scores []float32) error
}

// drawFeatureSearch returns a search whose hits are the rows of slots.
func (w *workload) drawFeatureSearch(random *rand.Rand, slots []history.Row) featureSearch {
	newPlaceholder := func(placeholderType commonpb.PlaceholderType, value []byte) *commonpb.PlaceholderValue {
		return &commonpb.PlaceholderValue{Tag: "$0", Type: placeholderType, Values: [][]byte{value}}
	}
	query := w.drawQuery(random)
	return drawElement(random,
		featureSearch{
			termsField,
			"",
			newPlaceholder(commonpb.PlaceholderType_VarChar, []byte(formatSlotTerms(slots))),
			checkTermScores,
		},
		featureSearch{
			sparseField, "", newPlaceholder(commonpb.PlaceholderType_SparseFloatVector, encodeSparseVector(slots)),
			checkSparseScores,
		},
		featureSearch{
			halfField,
			formatMatchFilter(slots),
			newPlaceholder(commonpb.PlaceholderType_FloatVector, column.Cast[byte](query)),
			func(rows []history.Row, scores []float32) error {
				return checkScores(query, rows, scores, getHalfVector)
			},
		})
}

func formatMatchFilter(slots []history.Row) string {
	return fmt.Sprintf("TEXT_MATCH(%s, '%s')", textField, formatSlotTerms(slots))
}

// checkTermScores requires positive scores in descending order. Their values depend on statistics that concurrent
// writes change.
func checkTermScores(rows []history.Row, scores []float32) error {
	isDescending := slices.IsSortedFunc(scores, func(left, right float32) int { return cmp.Compare(right, left) })
	if len(scores) != len(rows) || !isDescending || len(scores) > 0 && !(scores[len(scores)-1] > 0) {
		return fmt.Errorf("%w: %d rows have the BM25 scores %v", errWrongContent, len(rows), scores)
	}
	return nil
}

// checkSparseScores requires the products with a query whose values are 1.
func checkSparseScores(rows []history.Row, scores []float32) error {
	hasScore := func(row history.Row, score float32) bool { return score == getSparseValue(row) }
	if !slices.EqualFunc(rows, scores, hasScore) {
		return fmt.Errorf("%w: the rows %v have the inner products %v", errWrongContent, rows, scores)
	}
	return checkTermScores(rows, scores)
}

// readRangeByFeature is readRange through TEXT_MATCH, BM25, a sparse vector or a float16 vector.
func (w *workload) readRangeByFeature(ctx context.Context, random *rand.Rand, t table, operation *history.Operation) {
	slots := listSlots(operation.FirstSlot, operation.EndSlot)
	if random.IntN(4) == 0 {
		operation.Kind, operation.Detail = drawElement(random, history.KindScan, history.KindCount), "by TEXT_MATCH"
		_ = w.sendRead(ctx, w.drawClient(random), t, operation, formatMatchFilter(slots), nil)
		return
	}
	search := w.drawFeatureSearch(random, slots)
	// The limit leaves room for a duplicate.
	operation.Kind, operation.Limit, operation.Detail = history.KindSearch, int64(
		len(slots),
	)+1, "Search of "+search.field
	_ = w.recordRequest(operation, func() error { return w.client.searchFeature(ctx, t, operation, search) })
}

func (c *client) searchFeature(ctx context.Context, t table, operation *history.Operation, search featureSearch) error {
	group, err := proto.Marshal(
		&commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{search.placeholder}},
	)
	if err != nil {
		return err
	}
	request := newSearchRequest(t, operation.Strong, search.filter, nil, operation.Limit)
	request.SearchInput = &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: group}
	request.SearchParams = []*commonpb.KeyValuePair{
		{Key: "anns_field", Value: search.field}, {Key: "topk", Value: strconv.FormatInt(operation.Limit, 10)},
	}
	response, err := callMethod(ctx, c, operation, milvuspb.MilvusServiceClient.Search, request)
	if err != nil {
		return err
	}
	results := response.GetResults()
	keys := results.GetIds()
	operation.Rows, err = t.decodeRows(keys.GetIntId().GetData(), keys.GetStrId().GetData(), results.GetFieldsData())
	return cmp.Or(err, search.checkScores(operation.Rows, results.GetScores()))
}
