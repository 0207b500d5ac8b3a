package milvusapi

import (
	"math"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/dev/fuzztest"
)

// newIndexedServer returns a server with the rows of makeInsert and an index on their vectors.
func newIndexedServer(t testing.TB, indexParameters ...string) (*Server, *memoryBackend) {
	server, backend := newTestServer(t, makeSchema())
	_, err := server.Insert(t.Context(), makeInsert())
	require.NoError(t, err)
	_, err = server.CreateIndex(
		t.Context(),
		&milvuspb.CreateIndexRequest{
			CollectionName: testCollectionName,
			FieldName:      "vector",
			ExtraParams:    makePairs(indexParameters...),
		},
	)
	require.NoError(t, err)
	return server, backend
}

func TestSearchConvertsSimilaritiesToDistancesAndBack(t *testing.T) {
	server, backend := newIndexedServer(t, "metric_type", "IP")
	response, err := server.Search(t.Context(), makeSearch(
		t,
		[]float32{1, 0},
		"offset",
		"3",
		"round_decimal",
		"2",
		"ignore_growing",
		"False",
		"params",
		`{"nprobe":9,"probe_count":7,"ef":null,"radius":0.5,"range_filter":0.75,"exact":true}`,
	))
	require.NoError(t, err)
	search := backend.lastSearch
	assert.Equal(t, []any{3, 2, 7, true}, []any{search.Offset, search.Limit, search.ProbeCount, search.Exact})
	assert.Equal(t, 9, search.MinProbeCount)
	assert.Equal(t, []float32{-0.75, -0.5}, []float32{*search.MinDistance, *search.MaxDistance})
	assert.Equal(t, []float32{0.76, -0.25}, response.Results.Scores)
	assert.Equal(t, []int64{2}, response.Results.Topks)
	assert.Equal(t, "id", response.Results.PrimaryFieldName)
}

func TestFlatIndexMakesSearchesExactUntilItIsDropped(t *testing.T) {
	server, backend := newIndexedServer(t, "params", `{"index_type":"FLAT","metric_type":"L2"}`)
	response, err := server.Search(t.Context(), makeSearch(t, []float32{1, 0}))
	require.NoError(t, err)
	assert.True(t, backend.lastSearch.Exact)
	assert.Equal(t, []float32{-0.756, 0.25}, response.Results.Scores)
	_, err = server.DropIndex(
		t.Context(),
		&milvuspb.DropIndexRequest{CollectionName: testCollectionName, IndexName: "vector"},
	)
	require.NoError(t, err)
	_, err = server.Search(t.Context(), makeSearch(t, []float32{1, 0}))
	require.NoError(t, err)
	assert.False(t, backend.lastSearch.Exact)
}

func TestInvalidSearchNamesItsParameter(t *testing.T) {
	server, backend := newIndexedServer(t, "metric_type", "L2")
	vector := []float32{1, 0}
	for expected, request := range map[string]*milvuspb.SearchRequest{
		"has dimension 3, but field": makeSearch(t, []float32{1, 2, 3}),
		"component 1 is NaN":         makeSearch(t, []float32{1, float32(math.NaN())}),
		"limit (topk)":               makeSearch(t, vector, "topk", "16385"),
		"their sum at most 16384":    makeSearch(t, vector, "offset", "16383"),
		"metric_type is IP":          makeSearch(t, vector, "metric_type", "IP"),
		`metric type "HAMMING"`:      makeSearch(t, vector, "metric_type", "HAMMING"),
		`anns_field "price"`:         makeSearch(t, vector, "anns_field", "price"),
		"group_by_field":             makeSearch(t, vector, "group_by_field", "absent"),
		"order_by_fields":            makeSearch(t, vector, "order_by_fields", "price:asc"),
		"ignore_growing":             makeSearch(t, vector, "params", `{"ignore_growing":true}`),
		"probe_count":                makeSearch(t, vector, "params", `{"probe_count":0}`),
		"nprobe":                     makeSearch(t, vector, "params", `{"nprobe":0}`),
		"must be nearer than radius": makeSearch(t, vector, "params", `{"radius":1,"range_filter":2}`),
		"search by primary key":      {SearchInput: &milvuspb.SearchRequest_Ids{Ids: encodeKeys(backend.mutations[0].Rows.Keys())}},
	} {
		_, err := server.Search(t.Context(), request)
		assert.ErrorContains(t, err, expected)
	}
	assert.Nil(t, backend.lastSearch)
}

func TestQueryReturnsTypedColumnsForZeroRowsAndChecksItsParameters(t *testing.T) {
	server, _ := newTestServer(t, makeSchema())
	result, err := server.Query(
		t.Context(),
		&milvuspb.QueryRequest{CollectionName: testCollectionName, Expr: "id == 1", OutputFields: []string{"label"}},
	)
	require.NoError(t, err)
	assert.NotNil(t, findFieldData(result.FieldsData, "label").GetScalars().GetStringData())
	assert.NotNil(t, findFieldData(result.FieldsData, "id").GetScalars().GetLongData())
	for expected, request := range map[string]*milvuspb.QueryRequest{
		"needs a limit":        {},
		"cannot be combined":   {OutputFields: []string{"count(*)"}, QueryParams: makePairs("limit", "1")},
		`"sum(price)"`:         {Expr: "id > 0", OutputFields: []string{"sum(price)"}},
		"order_by_fields":      {Expr: "id > 0", QueryParams: makePairs("order_by_fields", "id")},
		`no partition "other"`: {Expr: "id > 0", PartitionNames: []string{"other"}},
	} {
		request.CollectionName = testCollectionName
		_, err := server.Query(t.Context(), request)
		assert.ErrorContains(t, err, expected)
	}
}

func TestConsistencyLevelsMapToStrongOrBounded(t *testing.T) {
	_, backend := newTestServer(t, makeSchema())
	recent, old := getCurrentTimestamp(), makeTimestamp(time.Now().Add(-time.Minute).UnixMilli())
	for _, test := range []struct {
		level          commonpb.ConsistencyLevel
		useDefault     bool
		timestamp      uint64
		expectedStrong bool
	}{
		{commonpb.ConsistencyLevel_Strong, false, 0, true},
		{commonpb.ConsistencyLevel_Strong, false, old, true},
		{commonpb.ConsistencyLevel_Strong, false, boundedTimestamp, false},
		{commonpb.ConsistencyLevel_Session, false, 0, true},
		{commonpb.ConsistencyLevel_Session, false, old, true},
		{commonpb.ConsistencyLevel_Session, false, eventualTimestamp, true},
		{commonpb.ConsistencyLevel_Bounded, false, 0, false},
		{commonpb.ConsistencyLevel_Eventually, false, recent, false},
		{commonpb.ConsistencyLevel_Strong, true, old, false},
		{commonpb.ConsistencyLevel_Strong, true, recent, true},
	} {
		request := &milvuspb.QueryRequest{
			ConsistencyLevel:      test.level,
			UseDefaultConsistency: test.useDefault,
			GuaranteeTimestamp:    test.timestamp,
		}
		assert.Equal(t, test.expectedStrong, isStrong(backend.collection, request), "%+v", test)
	}
	backend.collection.Collection.Attributes[consistencyKey] = []byte("Strong")
	assert.True(
		t,
		isStrong(
			backend.collection,
			&milvuspb.QueryRequest{UseDefaultConsistency: true, GuaranteeTimestamp: eventualTimestamp},
		),
	)
}

func FuzzSearch(f *testing.F) {
	seed := makeSearch(f, []float32{1, 0}, "params", `{"nprobe":7,"radius":0.5}`)
	seed.Dsl, seed.OutputFields = `price > 1 and color == "red"`, []string{"label", `$meta["color"]`}
	f.Add(encodeMessage(f, seed))
	f.Fuzz(func(t *testing.T, data []byte) {
		fuzztest.LimitAllocation(t, len(data))
		request := &milvuspb.SearchRequest{}
		if proto.Unmarshal(data, request) != nil {
			return
		}
		server, backend := newIndexedServer(t)
		if _, err := server.Search(t.Context(), request); err == nil {
			search := backend.lastSearch
			require.Len(t, search.Vectors, 2*search.GetQueryCount())
			require.Positive(t, search.Limit)
			require.LessOrEqual(t, search.Offset+search.Limit, maxWindowRows)
		}
	})
}
