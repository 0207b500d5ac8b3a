package milvusapi

import (
	"cmp"
	"encoding/binary"
	"slices"
	"strconv"
	"unicode/utf8"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/text"
)

const (
	// maxSparseTermCount bounds the terms of all queries of one search.
	maxSparseTermCount = 1 << 18
	maxBM25K1          = 3
	// sparseQueryBytes and sparseTermBytes cover a query and a term until the search ends: the decoded ones, their copies
	// with BM25 weights, and the term's entry in the read of the statistics.
	sparseQueryBytes, sparseTermBytes = 256, 160
)

// sparseIndexTypes all select Segue's one inverted index.
var sparseIndexTypes = []string{"AUTOINDEX", "SPARSE_INVERTED_INDEX", "SPARSE_WAND"}

// getSparseMetric returns the only metric of a sparse vector field.
func getSparseMetric(field *seguepb.Field) seguepb.Metric {
	if schema.IsFunctionOutput(field) {
		return seguepb.Metric_METRIC_BM25
	}
	return seguepb.Metric_METRIC_INNER_PRODUCT
}

// decodeFieldMetric returns the metric of an index or a search of field. An empty name selects the default.
func decodeFieldMetric(field *seguepb.Field, name string) (seguepb.Metric, error) {
	if !schema.IsSparse(field) {
		metric, err := decodeMetric(cmp.Or(name, "COSINE"))
		if metric == seguepb.Metric_METRIC_BM25 {
			return 0, newInvalidError(
				"metric_type BM25 needs the output field of a BM25 function, not %q",
				field.GetName(),
			)
		}
		return metric, err
	}
	expected := getSparseMetric(field)
	if metric, _ := decodeMetric(name); name != "" && metric != expected {
		return 0, newInvalidError(
			"metric_type is %.64q, but field %q needs %s",
			name,
			field.GetName(),
			metricNames[expected],
		)
	}
	return expected, nil
}

// decodeBM25Parameters reads the flattened parameters of an index.
func decodeBM25Parameters(parameters map[string]string) (*seguepb.Bm25Parameters, error) {
	parseParameter := func(name string, defaultValue, maximum float64) (float32, error) {
		if isUnset(parameters[name]) {
			return float32(defaultValue), nil
		}
		value, err := strconv.ParseFloat(parameters[name], 64)
		if err != nil || !(value >= 0 && value <= maximum) {
			return 0, newInvalidError("%s is %.64q, expected a number in [0, %v]", name, parameters[name], maximum)
		}
		return float32(value), nil
	}
	k1, k1Error := parseParameter("bm25_k1", text.DefaultK1, maxBM25K1)
	b, err := parseParameter("bm25_b", text.DefaultB, 1)
	return &seguepb.Bm25Parameters{K1: k1, B: b}, cmp.Or(k1Error, err)
}

// findBM25Parameters returns those of the index of field, or nil if field is no output of a BM25 function.
func findBM25Parameters(collection *Collection, field *seguepb.Field) (_ *seguepb.Bm25Parameters, err error) {
	if !schema.IsFunctionOutput(field) {
		return nil, nil
	}
	var parameters map[string]string
	for _, index := range selectIndexes(collection, field.GetName(), "") {
		if parameters, err = flattenIndexParameters(index.Parameters); err != nil {
			return nil, err
		}
	}
	return decodeBM25Parameters(parameters)
}

// decodeSparseVectors is decodeColumn for a sparse vector field.
func decodeSparseVectors(field *seguepb.Field, data *schemapb.FieldData, rowCount int) (column.Column, error) {
	decoded, vectors := schema.NewColumn(field), data.GetVectors().GetSparseFloatVector().GetContents()
	switch nullRow := slices.Index(data.GetValidData(), false); {
	case schema.IsFunctionOutput(field) && len(vectors) > 0:
		return decoded, newInvalidError("the field is the output of function %q, so a write must omit it",
			field.GetBm25Function().GetName())
	case schema.IsFunctionOutput(field):
		decoded.Offsets = make([]uint32, rowCount+1)
		return decoded, nil
	case nullRow >= 0:
		return decoded, newInvalidError("row %d has no value, and the field is not nullable", nullRow)
	case len(vectors) != rowCount:
		return decoded, newInvalidError(
			"the data has %d values of type SparseFloatVector, expected %d",
			len(vectors),
			rowCount,
		)
	}
	for row, vector := range vectors {
		decoded.Append(vector)
		schema.SortSparseElements(decoded.Bytes(row))
	}
	return decoded, nil
}

// encodeSparseVectors aliases values.
func encodeSparseVectors(values *column.Column) *schemapb.VectorField {
	vectors := &schemapb.SparseFloatArray{Contents: mapRows(values, values.Bytes)}
	for _, vector := range vectors.Contents {
		if len(vector) > 0 {
			lastIndex := binary.LittleEndian.Uint32(vector[len(vector)-schema.SparseElementBytes:])
			vectors.Dim = max(vectors.Dim, int64(lastIndex)+1)
		}
	}
	return &schemapb.VectorField{
		Dim:  vectors.Dim,
		Data: &schemapb.VectorField_SparseFloatVector{SparseFloatVector: vectors},
	}
}

// decodeSparseQueries returns SearchRequest.SparseQueries.
func decodeSparseQueries(
	reservation *Reservation, collection *Collection, field *seguepb.Field, encodedGroup []byte,
) ([]*seguepb.SparseQuery, error) {
	input := schema.FindField(getSchema(collection), field.GetBm25Function().GetInputFieldId())
	analyzer := text.NewAnalyzer(text.GetAnalyzer(input, collection.GetCollection().GetAttributes()))
	expectedType := commonpb.PlaceholderType_SparseFloatVector
	if input != nil {
		expectedType = commonpb.PlaceholderType_VarChar
	}
	placeholder, err := decodePlaceholder(field, encodedGroup, expectedType)
	if err != nil {
		return nil, err
	}
	// The estimate is reserved in one step, so that concurrent batches do not refuse each other midway. A term of a text
	// and its delimiter have at least two bytes, unless it is a fragment of another.
	memory, queryBytes := expansion{reservation: reservation}, len(placeholder.GetValues())*sparseQueryBytes
	estimatedTermCount := len(encodedGroup) / schema.SparseElementBytes
	if input != nil {
		estimatedTermCount = len(encodedGroup) / 2
	}
	if err := memory.setSize(queryBytes + min(estimatedTermCount, maxSparseTermCount)*sparseTermBytes); err != nil {
		return nil, err
	}
	defer reservation.releaseExcess()
	queries, termCount := make([]*seguepb.SparseQuery, len(placeholder.GetValues())), 0
	for index, value := range placeholder.GetValues() {
		if input != nil {
			if len(value) > maxStringBytes || !utf8.Valid(value) {
				return nil, newInvalidError(
					"query text %d must be valid UTF-8 of at most %d bytes",
					index,
					maxStringBytes,
				)
			}
			queries[index] = analyzer.BuildQuery(value)
		} else if len(value) <= maxSparseTermCount*schema.SparseElementBytes {
			schema.SortSparseElements(value)
			if err := schema.CheckSparseVector(value); err != nil {
				return nil, newInvalidError("query vector %d: %v", index, err)
			}
			queries[index] = text.ConvertSparseVector(value)
		}
		if termCount += len(queries[index].GetTerms()); queries[index] == nil || termCount > maxSparseTermCount {
			return nil, newInvalidError("the queries exceed the limit of %d terms or elements", maxSparseTermCount)
		}
	}
	return queries, memory.setSize(queryBytes + termCount*sparseTermBytes)
}
