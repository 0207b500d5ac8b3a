package milvusapi

import (
	"context"
	"errors"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/metadata"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
)

// keyBackend has one row with a string key, and records the options of its last read.
type keyBackend struct {
	*memoryBackend
	key      string
	aliases  map[string]uint64
	lastRead ReadOptions
}

func newKeyBackend(t *testing.T) *keyBackend {
	collectionSchema := makeSchema()
	collectionSchema.Fields[1].DataType = schemapb.DataType_VarChar
	collectionSchema.Fields[1].TypeParams = makePairs("max_length", "64")
	_, backend := newTestServer(t, collectionSchema)
	return &keyBackend{memoryBackend: backend}
}

func (b *keyBackend) GetRouting() *seguepb.Routing {
	return &seguepb.Routing{Collections: []*Collection{b.collection}, Aliases: b.aliases}
}

func (b *keyBackend) Search(ctx context.Context, collection *Collection, request *SearchRequest) (SearchResult, error) {
	rows, err := b.Query(ctx, collection, request.ReadOptions)
	return SearchResult{
		Rows:      rows,
		Distances: make([]float32, rows.Len()),
		HitCounts: []uint32{uint32(rows.Len())},
	}, err
}

func (b *keyBackend) Query(_ context.Context, collection *Collection, options ReadOptions) (column.Batch, error) {
	b.lastRead = options
	table := filter.Table{Columns: schema.NewBatch(getSchema(collection)), Indexes: &filter.Indexes{}}
	table.Columns[0].Append([]byte(b.key))
	for index := 1; index < len(table.Columns); index++ {
		table.Columns[index].AppendNull()
	}
	program, err := filter.Compile(getSchema(collection), options.Filter)
	var selection filter.Selection
	selection.Bind(program, &table, 1, nil)
	return table.Columns.Select(selection.AppendRows(nil)), err
}

func newNodeContext(t *testing.T) context.Context {
	return metadata.NewIncomingContext(t.Context(), metadata.Pairs(userAgentHeader, "grpc-node-js/1.14.0"))
}

func makeIntegerTemplate(values ...int64) map[string]*schemapb.TemplateValue {
	data := &schemapb.TemplateArrayValue_LongData{LongData: &schemapb.LongArray{Data: values}}
	array := &schemapb.TemplateValue_ArrayVal{ArrayVal: &schemapb.TemplateArrayValue{Data: data}}
	return map[string]*schemapb.TemplateValue{"list": {Val: array}}
}

func TestUnescapedKeyOfAnExistingRowIsRefused(t *testing.T) {
	backend, text := newKeyBackend(t), `id in ['plain', 'reports\new']`
	for key, isRefused := range map[string]bool{`reports\new`: true, "reports\new": false, "plain": false} {
		backend.key = key
		name := backend.collection.GetName()
		_, deleteError := NewServer(
			backend,
		).Delete(t.Context(), &milvuspb.DeleteRequest{CollectionName: name, Expr: text})
		_, queryError := NewServer(backend).Query(t.Context(), &milvuspb.QueryRequest{CollectionName: name, Expr: text})
		for _, err := range []error{deleteError, queryError} {
			if isRefused {
				require.ErrorContains(t, err, "unescaped backslashes")
			} else {
				require.NoError(t, err)
			}
		}
	}
}

func TestNodeDeleteWithAListThatMayBeTruncatedIsRefused(t *testing.T) {
	server, backend := newTestServer(t, makeSchema())
	request := &milvuspb.DeleteRequest{
		CollectionName:     backend.collection.GetName(),
		Expr:               "id in {list}",
		ExprTemplateValues: makeIntegerTemplate(5, 19),
	}
	_, err := server.Delete(newNodeContext(t), request)
	require.NoError(t, err)
	server = NewServer(newKeyBackend(t))
	for _, request.Expr = range []string{
		"stock in {list} and cost in [9.99, 5]", "array_length(sizes) in {list}",
		"stock % 1000 in {list}", "(stock * 3 - array_length(sizes)) / 2 + 1 not in {list}",
	} {
		_, err = server.Delete(newNodeContext(t), request)
		require.NoError(t, err)
	}
	for _, request.Expr = range []string{
		"cost in {list}", "cost not in {list}", "costs == {list}",
		"cost % 1000 in {list}", "stock / 2.0 in {list}", "stock * 0.5 in {list}", "stock ** -1 in {list}",
		"(stock + costs[0]) % 7 in {list}",
	} {
		_, err = server.Delete(newNodeContext(t), request)
		require.ErrorContains(t, err, "the Node SDK truncates")
		_, err = server.Delete(t.Context(), request)
		require.NoError(t, err)
	}
}

func TestKnownBugNodeQueryWithATruncatedListIsRefused(t *testing.T) {
	backend := newKeyBackend(t)
	_, err := NewServer(backend).Query(newNodeContext(t), &milvuspb.QueryRequest{
		CollectionName:     backend.collection.GetName(),
		Expr:               "cost in {list}",
		ExprTemplateValues: makeIntegerTemplate(5, 19),
	})
	var violation error
	if err == nil {
		violation = errors.New("the request that the Node SDK sends for [5, 19.99] was answered for [5, 19]")
	}
	knownbug.ExpectFailure(t, "BUG-122", violation)
}

func TestNodeSearchIsStrongWithAnyCachedLevel(t *testing.T) {
	backend, request := newKeyBackend(t), makeSearch(t, []float32{1, 0}, "topk", "1", "metric_type", "L2")
	isStrongSearch := func(ctx context.Context, level commonpb.ConsistencyLevel) bool {
		request.ConsistencyLevel, request.UseDefaultConsistency = level, false
		_, err := NewServer(backend).Search(ctx, request)
		require.NoError(t, err)
		return backend.lastRead.Strong
	}
	require.True(t, isStrongSearch(newNodeContext(t), commonpb.ConsistencyLevel_Bounded))
	require.True(t, isStrongSearch(newNodeContext(t), commonpb.ConsistencyLevel_Eventually))
	require.False(t, isStrongSearch(t.Context(), commonpb.ConsistencyLevel_Bounded))
}

func TestReadWithoutALevelIsStrongIfTheCollectionHasAnAlias(t *testing.T) {
	backend, search := newKeyBackend(t), makeSearch(t, []float32{1, 0}, "topk", "1", "metric_type", "L2")
	search.UseDefaultConsistency, search.GuaranteeTimestamp = true, eventualTimestamp
	query := &milvuspb.QueryRequest{
		CollectionName: search.CollectionName, Expr: "id == 'a'",
		UseDefaultConsistency: true, GuaranteeTimestamp: eventualTimestamp,
	}
	ownID := backend.collection.GetCollection().GetId()
	for _, aliasedID := range []uint64{ownID, ownID + 1} {
		backend.aliases = map[string]uint64{"current": aliasedID}
		_, err := NewServer(backend).Search(t.Context(), search)
		require.NoError(t, err)
		require.Equal(t, aliasedID == ownID, backend.lastRead.Strong)
		_, err = NewServer(backend).Query(t.Context(), query)
		require.NoError(t, err)
		require.Equal(t, aliasedID == ownID, backend.lastRead.Strong)
	}
}

func TestNodeSearchIteratorStaysOnItsCollection(t *testing.T) {
	server, request := NewServer(newKeyBackend(t)), makePageRequest(t, "L2", 5, "-1")
	request.CollectionName = "former_alias"
	_, err := server.Search(t.Context(), request)
	require.ErrorIs(t, err, ErrCollectionNotFound)
	response, err := server.Search(newNodeContext(t), request)
	require.NoError(t, err)
	require.Len(t, response.GetResults().GetScores(), 1)
}

func TestUnsetParameterOfAnSDKReplacesNoValue(t *testing.T) {
	collection := newKeyBackend(t).collection
	request := makeSearch(t, []float32{1, 0}, "topk", "1", "offset", "10", "round_decimal", "2", "metric_type", "L2",
		"offset", "0", "round_decimal", "-1", "metric_type", "INVALID", "params", `{"offset": 0}`)
	var plan searchPlan
	require.NoError(t, plan.parseRequest(nil, collection, request))
	plan.parameters.collectionSchema = nil
	require.Equal(t, searchParameters{limit: 1, offset: 10, roundDecimal: 2, metricName: "L2"}, plan.parameters)
	request.SearchParams = append(request.SearchParams, makePairs("offset", "20")...)
	require.ErrorContains(t, plan.parseRequest(nil, collection, request), "offset is given twice, as 10 and 20")
}

func TestProjectionKeepsEveryRequestedDynamicKey(t *testing.T) {
	backend, request := newKeyBackend(t), makeSearch(t, []float32{1, 0}, "topk", "1", "metric_type", "L2")
	request.OutputFields = []string{"$meta", "color"}
	for userAgent, expected := range map[string][]string{"grpc-python/1.70": {"$meta"}, "grpc-node": {"$meta", "color"}} {
		ctx := metadata.NewIncomingContext(t.Context(), metadata.Pairs(userAgentHeader, userAgent))
		response, err := NewServer(backend).Search(ctx, request)
		require.NoError(t, err)
		require.Equal(t, expected, response.GetResults().GetOutputFields())
	}
	collectionSchema := getSchema(backend.collection)
	output, err := resolveProjection(
		collectionSchema,
		[]string{"cost ", `$meta["men's (EU)"]`, `$meta['\ud83d\ude00']`},
	)
	require.NoError(t, err)
	require.Equal(t, []string{"cost ", "cost", "men's (EU)", "\U0001F600"}, output.listNames())
}

func TestParamsWithinParamsAreApplied(t *testing.T) {
	var parameters searchParameters
	require.NoError(t, parameters.setValue("params", `{"params": {"radius": 2}}`))
	require.Equal(t, new(float32(2)), parameters.radius)
}

func TestJSONDefaultMayBeSentAsAString(t *testing.T) {
	text := &schemapb.ValueField{Data: &schemapb.ValueField_StringData{StringData: `{"a":1}`}}
	decoded, err := decodeDefaultValue(&seguepb.Field{Type: schema.TypeJSON}, text)
	require.NoError(t, err)
	require.Equal(t, `{"a":1}`, string(decoded))
}

func TestEmptyDefaultOfARequiredJSONFieldIsAccepted(t *testing.T) {
	source := makeSchema()
	source.Fields[5].Nullable, source.Fields[5].DefaultValue = false, &schemapb.ValueField{}
	_, err := decodeSchema(source)
	require.NoError(t, err)
}
