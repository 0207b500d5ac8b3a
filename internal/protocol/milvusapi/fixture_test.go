package milvusapi

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/transport/rawsocket"
	"github.com/segue-db/segue/internal/transport/unary"
)

const testCollectionName = "products"

// memoryBackend holds one collection. It records writes, and answers reads with the rows of the first.
type memoryBackend struct {
	Backend
	collection *Collection
	// rowsMutex orders the writes and reads of different connections. The race detector sees no order in raw sockets.
	rowsMutex sync.Mutex
	mutations []record.Mutation
	// results is by ResendID.
	results          map[chunk.RequestID]WriteResult
	allocatedIDCount int64
	// rowCounts has the arguments of RecordRowCount.
	rowCounts sync.Map
	// writeErrors are the results of the next writes.
	writeErrors []error
	lastSearch  *SearchRequest
	queries     []ReadOptions

	missingProxyFeatures feature.Set
}

func (b *memoryBackend) FindCachedCollection(ctx context.Context, name string) (*Collection, error) {
	return b.FindCollection(ctx, name)
}

func (b *memoryBackend) RefreshNames(context.Context, string) error { return nil }

func (b *memoryBackend) FindCollection(_ context.Context, name string) (*Collection, error) {
	if b.collection.GetName() != name {
		return nil, NewError(ErrCollectionNotFound, "%q", name)
	}
	return b.collection, nil
}

func (b *memoryBackend) GetNameAge() time.Duration { return 0 }

func (b *memoryBackend) GetRouting() *seguepb.Routing {
	return &seguepb.Routing{
		Collections: []*Collection{
			b.collection,
		},
		ProxyFeatures: uint64(feature.GetSupported() &^ b.missingProxyFeatures),
	}
}

func (b *memoryBackend) CreateCollection(_ context.Context, request *seguepb.CreateCollectionRequest) error {
	if b.collection != nil {
		return ErrAlreadyExists
	}
	b.collection = &Collection{
		Name:       request.Name,
		Collection: &seguepb.CollectionRecord{Id: 7, Schema: request.Schema, Attributes: request.Attributes},
	}
	return nil
}

func (b *memoryBackend) AlterCollection(_ context.Context, request *seguepb.AlterCollectionRequest) error {
	for key, value := range request.Attributes {
		if b.collection.Collection.Attributes[key] = value; len(value) == 0 {
			delete(b.collection.Collection.Attributes, key)
		}
	}
	for fieldID, metric := range request.Metrics {
		schema.FindField(getSchema(b.collection), fieldID).Metric = metric
	}
	return nil
}

func (b *memoryBackend) GetCollectionState(context.Context, uint64) (*seguepb.CollectionState, error) {
	return &seguepb.CollectionState{}, nil
}

func (b *memoryBackend) AllocateIDs(_ context.Context, count int) (int64, error) {
	b.allocatedIDCount += int64(count)
	return 500 + b.allocatedIDCount - int64(count), nil
}

func (b *memoryBackend) Write(ctx context.Context, request *WriteRequest) (result WriteResult, err error) {
	if len(b.writeErrors) > 0 {
		err, b.writeErrors = b.writeErrors[0], b.writeErrors[1:]
	}
	if err == nil && request.ReadRows != nil {
		request.Rows, err = request.ReadRows(ctx)
	}
	if err != nil {
		return result, err
	}
	b.rowsMutex.Lock()
	defer b.rowsMutex.Unlock()
	if earlier, isResend := b.results[request.ResendID]; isResend && request.ResendID != (chunk.RequestID{}) {
		return earlier, nil
	}
	b.mutations = append(b.mutations, request.Mutation)
	result = WriteResult{RowCount: request.Rows.Len(), FirstAutomaticID: request.FirstAutomaticID}
	if b.results == nil {
		b.results = map[chunk.RequestID]WriteResult{}
	}
	b.results[request.ResendID] = result
	return result, nil
}

func (b *memoryBackend) Query(_ context.Context, _ *Collection, options ReadOptions) (column.Batch, error) {
	b.rowsMutex.Lock()
	defer b.rowsMutex.Unlock()
	if b.queries = append(b.queries, options); len(b.mutations) == 0 {
		return schema.NewBatch(getSchema(b.collection)), nil
	}
	return b.mutations[0].Rows, nil
}

func (b *memoryBackend) Search(_ context.Context, _ *Collection, request *SearchRequest) (SearchResult, error) {
	b.rowsMutex.Lock()
	defer b.rowsMutex.Unlock()
	b.lastSearch = request
	return SearchResult{Rows: b.mutations[0].Rows, Distances: []float32{-0.756, 0.25}, HitCounts: []uint32{2}}, nil
}

func makePairs(keysAndValues ...string) (pairs []*commonpb.KeyValuePair) {
	for index := 0; index < len(keysAndValues); index += 2 {
		pairs = append(pairs, &commonpb.KeyValuePair{Key: keysAndValues[index], Value: keysAndValues[index+1]})
	}
	return pairs
}

func makeSchema() *schemapb.CollectionSchema {
	return &schemapb.CollectionSchema{EnableDynamicField: true, Fields: []*schemapb.FieldSchema{
		{Name: "vector", DataType: schemapb.DataType_FloatVector, TypeParams: makePairs("dim", "2")},
		{Name: "id", DataType: schemapb.DataType_Int64, IsPrimaryKey: true},
		{Name: "stock", DataType: schemapb.DataType_Int8, Nullable: true},
		{Name: "price", DataType: schemapb.DataType_Float},
		{
			Name:         "label",
			DataType:     schemapb.DataType_VarChar,
			TypeParams:   makePairs("max_length", "4"),
			DefaultValue: &schemapb.ValueField{Data: &schemapb.ValueField_StringData{}},
		},
		{Name: "details", DataType: schemapb.DataType_JSON, Nullable: true},
		{
			Name:        "sizes",
			DataType:    schemapb.DataType_Array,
			ElementType: schemapb.DataType_Float,
			TypeParams:  makePairs("max_capacity", "2"),
		},
		{Name: "active", DataType: schemapb.DataType_Bool},
	}}
}

func makeScalars(name string, scalars *schemapb.ScalarField, validFlags ...bool) *schemapb.FieldData {
	return &schemapb.FieldData{
		FieldName: name,
		Field:     &schemapb.FieldData_Scalars{Scalars: scalars},
		ValidData: validFlags,
	}
}

func makeVectors(dimension int64, values ...float32) *schemapb.FieldData {
	return &schemapb.FieldData{FieldName: "vector", Field: &schemapb.FieldData_Vectors{Vectors: &schemapb.VectorField{
		Dim: dimension, Data: &schemapb.VectorField_FloatVector{FloatVector: &schemapb.FloatArray{Data: values}},
	}}}
}

func makeArrays(rows ...*schemapb.ScalarField) *schemapb.FieldData {
	return makeScalars(
		"sizes",
		&schemapb.ScalarField{Data: &schemapb.ScalarField_ArrayData{ArrayData: &schemapb.ArrayArray{Data: rows}}},
	)
}

func makeJSON(name, first, second string) *schemapb.FieldData {
	return makeScalars(name, wrapJSON([][]byte{[]byte(first), []byte(second)}))
}

// makeInsert returns two valid rows of makeSchema.
func makeInsert() *milvuspb.InsertRequest {
	return &milvuspb.InsertRequest{CollectionName: testCollectionName, NumRows: 2, FieldsData: []*schemapb.FieldData{
		makeScalars("id", wrapInt64s([]int64{1, 2})),
		makeVectors(2, 1, 2, 3, 4),
		makeScalars("stock", wrapInt32s([]int32{-5}), false, true),
		makeScalars("price", wrapFloat32s([]float32{0.1, 2})),
		makeScalars("label", wrapStrings([]string{"né"}), true, false),
		makeArrays(wrapFloat32s([]float32{0.1, 3e38}), wrapFloat32s(nil)),
		makeScalars("active", wrapBools([]bool{true, false})),
		makeJSON("$meta", `{"color":"<red>","weight":9007199254740993}`, `{}`),
	}}
}

func encodeMessage(t testing.TB, message proto.Message) []byte {
	encoded, err := proto.Marshal(message)
	require.NoError(t, err)
	return encoded
}

func makeCreation(t testing.TB, collectionSchema *schemapb.CollectionSchema) *milvuspb.CreateCollectionRequest {
	return &milvuspb.CreateCollectionRequest{
		CollectionName:   testCollectionName,
		Schema:           encodeMessage(t, collectionSchema),
		ConsistencyLevel: commonpb.ConsistencyLevel_Bounded,
	}
}

func makeSearch(t testing.TB, vector []float32, keysAndValues ...string) *milvuspb.SearchRequest {
	group := &commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{
		{Tag: "$0", Type: commonpb.PlaceholderType_FloatVector, Values: [][]byte{column.Cast[byte](vector)}},
	}}
	return &milvuspb.SearchRequest{
		CollectionName: testCollectionName, SearchParams: makePairs(append([]string{"topk", "2"}, keysAndValues...)...),
		SearchInput: &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: encodeMessage(t, group)},
	}
}

// newTestServer returns a server with one collection.
func newTestServer(t testing.TB, collectionSchema *schemapb.CollectionSchema) (*Server, *memoryBackend) {
	backend := &memoryBackend{}
	server := NewServer(backend)
	_, err := server.CreateCollection(t.Context(), makeCreation(t, collectionSchema))
	require.NoError(t, err)
	return server, backend
}

// connectClient serves server on a loopback port.
func connectClient(t *testing.T, server *Server) *grpc.ClientConn {
	return connectWithBudget(t, server, NewMemoryBudget(1<<30))
}

func connectWithBudget(t *testing.T, server *Server, budget *MemoryBudget) *grpc.ClientConn {
	_, connection := startTransport(t, server, budget, "")
	return connection
}

func startTransport(
	t *testing.T,
	server *Server,
	budget *MemoryBudget,
	userAgent string,
) (*unary.Server, *grpc.ClientConn) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	inlineBackend, _ := server.backend.(InlineBackend)
	grpcServer := unary.NewServer(NewTransportConfig(budget, inlineBackend, nil), &rawsocket.Poller{})
	milvuspb.RegisterMilvusServiceServer(grpcServer, server)
	go rawsocket.AcceptConnections(rawsocket.WrapListener(listener), slog.Default(), func(connection net.Conn) {
		grpcServer.ServeConnection(connection.(*rawsocket.Conn), connection)
	})
	t.Cleanup(func() { _ = listener.Close() })
	connection, err := grpc.NewClient(
		listener.Addr().String(),
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithNoProxy(),
		grpc.WithUserAgent(userAgent),
	)
	require.NoError(t, err)
	t.Cleanup(func() { _ = connection.Close() })
	return grpcServer, connection
}
