package milvusapi

import (
	"context"
	"math"
	"slices"
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/dev/fuzztest"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
)

func findFieldData(fieldsData []*schemapb.FieldData, name string) *schemapb.FieldData {
	return fieldsData[slices.IndexFunc(fieldsData, func(data *schemapb.FieldData) bool { return data.FieldName == name })]
}

func TestWrittenRowsReadBackWithNullsAndDefaults(t *testing.T) {
	server, _ := newTestServer(t, makeSchema())
	client := milvuspb.NewMilvusServiceClient(connectClient(t, server))
	inserted, err := client.Insert(t.Context(), makeInsert())
	require.NoError(t, err)
	require.Equal(t, []int64{1, 2}, inserted.GetIDs().GetIntId().GetData(), inserted.GetStatus().GetReason())

	result, err := client.Query(
		t.Context(),
		&milvuspb.QueryRequest{CollectionName: testCollectionName, Expr: "id > 0", OutputFields: []string{"*"}},
	)
	require.NoError(t, err)
	getScalars := func(name string) *schemapb.ScalarField { return findFieldData(result.FieldsData, name).GetScalars() }
	assert.Equal(
		t,
		[]string{"vector", "id", "stock", "price", "label", "details", "sizes", "active", "$meta"},
		result.OutputFields,
	)
	assert.Equal(
		t,
		[]float32{1, 2, 3, 4},
		findFieldData(result.FieldsData, "vector").GetVectors().GetFloatVector().GetData(),
	)
	assert.Equal(t, []int32{0, -5}, getScalars("stock").GetIntData().GetData())
	assert.Equal(t, []bool{false, true}, findFieldData(result.FieldsData, "stock").ValidData)
	assert.Equal(t, []float32{0.1, 2}, getScalars("price").GetFloatData().GetData())
	assert.Equal(t, []string{"né", ""}, getScalars("label").GetStringData().GetData())
	assert.Equal(t, []bool{false, false}, findFieldData(result.FieldsData, "details").ValidData)
	assert.Equal(t, []float32{0.1, 3e38}, getScalars("sizes").GetArrayData().GetData()[0].GetFloatData().GetData())
	assert.Empty(t, getScalars("sizes").GetArrayData().GetData()[1].GetFloatData().GetData())
	assert.Equal(t, []bool{true, false}, getScalars("active").GetBoolData().GetData())

	result, err = client.Query(
		t.Context(),
		&milvuspb.QueryRequest{CollectionName: testCollectionName, Expr: "id > 0", OutputFields: []string{"weight"}},
	)
	require.NoError(t, err)
	assert.ElementsMatch(t, []string{"id", "weight"}, result.OutputFields)
	assert.Equal(
		t,
		[][]byte{[]byte(`{"weight":9007199254740993}`), []byte(`{}`)},
		getScalars("$meta").GetJsonData().GetData(),
	)
}

func TestInvalidRowNamesItsFieldAndNothingIsWritten(t *testing.T) {
	infinity := float32(math.Inf(1))
	for expected, replacement := range map[string]*schemapb.FieldData{
		"the dimension is 4, expected 2":    makeVectors(4, 1, 2, 3, 4),
		"the data has 3 components":         makeVectors(2, 1, 2, 3),
		"row 1: component 0 is NaN":         makeVectors(2, 1, 2, float32(math.NaN()), 4),
		"row 0: component 1 is +Inf":        makeVectors(2, 1, infinity, 3, 4),
		"no FloatVector data":               makeScalars("vector", wrapFloat32s([]float32{1, 2})),
		"0 values of type Int64":            makeScalars("id", wrapStrings([]string{"1", "2"})),
		"has type Double, expected Float":   {FieldName: "price", Type: schemapb.DataType_Double},
		"the value is +Inf":                 makeScalars("price", wrapFloat32s([]float32{1, infinity})),
		"row 1 has no value":                makeScalars("price", wrapFloat32s([]float32{1}), true, false),
		"128 is outside the range of Int8":  makeScalars("stock", wrapInt32s([]int32{1, 128})),
		"valid_data has 1 flags for 2 rows": makeScalars("stock", wrapInt32s([]int32{1}), true),
		"5 bytes, and max_length is 4":      makeScalars("label", wrapStrings([]string{"a", "abcde"})),
		"string is not valid UTF-8":         makeScalars("label", wrapStrings([]string{"a", "\xff"})),
		"not valid JSON":                    makeJSON("details", `{}`, `{"a":}`),
		"JSON value is not valid UTF-8":     makeJSON("details", `{}`, "\"\xff\""),
		"the limit is 65536":                makeJSON("details", `{}`, `"`+strings.Repeat("a", schema.MaxJSONBytes)+`"`),
		"row 1: the value is not a JSON":    makeJSON("$meta", `{}`, `null`),
		`key "price" is the name of a`:      makeJSON("$meta", `{}`, `{"price":1}`),
		"max_capacity is 2":                 makeArrays(wrapFloat32s(nil), wrapFloat32s([]float32{1, 2, 3})),
		"elements must have type Float":     makeArrays(wrapFloat32s(nil), wrapInt64s([]int64{1})),
		"is not in the schema":              makeScalars("missing", wrapInt64s([]int64{1, 2})),
	} {
		server, backend := newTestServer(t, makeSchema())
		request := makeInsert()
		request.FieldsData = append(slices.DeleteFunc(request.FieldsData, func(data *schemapb.FieldData) bool {
			return data.FieldName == replacement.FieldName
		}), replacement)
		_, err := server.Insert(t.Context(), request)
		require.ErrorIs(t, err, ErrInvalid, expected)
		assert.ErrorContains(t, err, expected)
		assert.ErrorContains(t, err, `"`+replacement.FieldName+`"`)
		assert.Empty(t, backend.mutations)
	}
}

func TestAutomaticKeysAreAssignedOnInsertAndKeptOnUpsert(t *testing.T) {
	collectionSchema := makeSchema()
	collectionSchema.Fields[1].AutoID = true
	server, _ := newTestServer(t, collectionSchema)
	request := makeInsert()
	_, err := server.Insert(t.Context(), request)
	assert.ErrorContains(t, err, "allow_insert_auto_id")
	upserted, err := server.Upsert(
		t.Context(),
		&milvuspb.UpsertRequest{CollectionName: testCollectionName, NumRows: 2, FieldsData: request.FieldsData},
	)
	require.NoError(t, err)
	assert.Equal(t, []int64{1, 2}, upserted.GetIDs().GetIntId().GetData())

	request.FieldsData = request.FieldsData[1:]
	inserted, err := server.Insert(t.Context(), request)
	require.NoError(t, err)
	assert.Equal(t, []int64{500, 501}, inserted.GetIDs().GetIntId().GetData())
	_, err = server.Upsert(
		t.Context(),
		&milvuspb.UpsertRequest{CollectionName: testCollectionName, NumRows: 2, FieldsData: request.FieldsData},
	)
	assert.ErrorContains(t, err, "needs the primary key")
}

func TestWriteForAnotherCollectionIsASchemaMismatch(t *testing.T) {
	server, backend := newTestServer(t, makeSchema())
	request := makeInsert()
	request.SchemaTimestamp = getSchemaTimestamp(backend.collection)
	backend.collection.Collection.Id++
	_, err := server.Insert(t.Context(), request)
	assert.ErrorIs(t, err, ErrSchemaMismatch)
}

func TestDeleteByKeysNeedsNoRead(t *testing.T) {
	server, backend := newTestServer(t, makeSchema())
	result, err := server.Delete(t.Context(), &milvuspb.DeleteRequest{
		CollectionName: testCollectionName,
		Expr:           "id in {keys}",
		ExprTemplateValues: map[string]*schemapb.TemplateValue{
			"keys": {Val: &schemapb.TemplateValue_ArrayVal{ArrayVal: &schemapb.TemplateArrayValue{
				Data: &schemapb.TemplateArrayValue_LongData{LongData: &schemapb.LongArray{Data: []int64{9, 4, 9}}},
			}}},
		},
	})
	require.NoError(t, err)
	assert.EqualValues(t, 2, result.DeleteCnt)
	assert.Empty(t, backend.queries)
	assert.Equal(t, record.Delete, backend.mutations[0].Operation)
	assert.Equal(t, []int64{4, 9}, column.Cast[int64](backend.mutations[0].Rows.Keys().Data))
	for _, text := range []string{"", "1 == 1"} {
		_, err = server.Delete(t.Context(), &milvuspb.DeleteRequest{CollectionName: testCollectionName, Expr: text})
		assert.ErrorIs(t, err, ErrInvalid)
	}
}

func TestDeleteByFilterIsRefusedOnlyBeforeItsFirstPage(t *testing.T) {
	server, backend := newTestServer(t, makeSchema())
	fullPage := column.Batch{{FieldID: 101, Width: 8, Data: make([]byte, 8*deletePageRows)}}
	backend.mutations = []record.Mutation{{Rows: fullPage}}
	request := &milvuspb.DeleteRequest{CollectionName: testCollectionName, Expr: "price > 1"}
	backend.writeErrors = []error{ErrUnavailable, nil, ErrUnavailable}
	_, err := server.Delete(t.Context(), request)
	assert.ErrorIs(t, err, ErrUnavailable)
	_, err = server.Delete(t.Context(), request)
	assert.ErrorIs(t, err, ErrOutcomeUnknown)
	assert.NotErrorIs(t, err, ErrUnavailable)
	assert.True(t, backend.queries[0].Strong)
}

func FuzzInsert(f *testing.F) {
	f.Add(encodeMessage(f, makeInsert()))
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzztest.LimitAllocation(t, len(data))
		request := &milvuspb.InsertRequest{}
		if proto.Unmarshal(data, request) != nil {
			return
		}
		server, backend := newTestServer(t, makeSchema())
		if _, err := server.Insert(t.Context(), request); err != nil {
			require.Empty(t, backend.mutations)
			return
		}
		for _, values := range backend.mutations[0].Rows {
			require.NoError(t, values.Validate(int(request.NumRows)))
		}
		_, err := server.Query(
			t.Context(),
			&milvuspb.QueryRequest{CollectionName: testCollectionName, Expr: "id > 0", OutputFields: []string{"*"}},
		)
		require.NoError(t, err)
	})
}

// rereadingBackend has a conflict in its first write, and returns full pages until its third write.
type rereadingBackend struct {
	*memoryBackend
	writeCount int
}

func (b *rereadingBackend) Write(ctx context.Context, request *WriteRequest) (WriteResult, error) {
	b.writeCount++
	switch b.writeCount {
	case 1:
		_, _ = request.ReadRows(ctx)
	case 3:
		b.mutations = nil
	}
	return b.memoryBackend.Write(ctx, request)
}

func TestDeleteByFilterReadsOnlyTheKeysOfItsPageAfterAConflict(t *testing.T) {
	_, backend := newTestServer(t, makeSchema())
	keys := make([]int64, deletePageRows)
	for row := range keys {
		keys[row] = int64(row)
	}
	page := column.Batch{{FieldID: 101, Width: 8, Data: column.Cast[byte](keys)}}
	backend.mutations = []record.Mutation{{Rows: page}}
	request := &milvuspb.DeleteRequest{CollectionName: testCollectionName, Expr: "price > 1"}
	_, err := NewServer(&rereadingBackend{memoryBackend: backend}).Delete(t.Context(), request)
	require.NoError(t, err)
	require.Len(t, backend.queries, 4)

	collectionSchema, expression := getSchema(backend.collection), backend.queries[0].Filter
	rereadKeys, remainder, _ := filter.SplitKeys(collectionSchema, backend.queries[1].Filter)
	assert.Equal(t, page.Keys().Data, rereadKeys.Data)
	assert.True(t, proto.Equal(expression, remainder))
	assert.True(t, backend.queries[1].Strong)
	afterPage := filter.MatchGreater(schema.FindPrimaryKey(collectionSchema), page.Keys().Bytes(deletePageRows-1))
	assert.True(t, proto.Equal(filter.And(expression, afterPage), backend.queries[2].Filter))
}

func TestPartialDeleteDoesNotClaimThatNoRowWasWritten(t *testing.T) {
	server, backend := newTestServer(t, makeSchema())
	backend.mutations = []record.Mutation{
		{Rows: column.Batch{{FieldID: 101, Width: 8, Data: make([]byte, 8*deletePageRows)}}},
	}
	backend.writeErrors = []error{nil, NewError(ErrUnavailable, "this attempt wrote no row: backpressure")}
	_, err := server.Delete(t.Context(), &milvuspb.DeleteRequest{CollectionName: testCollectionName, Expr: "price > 1"})
	require.EqualError(
		t,
		err,
		"outcome unknown: the delete failed after 100000 rows, in its next page: unavailable: backpressure",
	)
}
