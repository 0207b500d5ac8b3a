package milvusapi

import (
	"strings"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
)

// connectWithLongDefault returns a client of a collection to which makeInsert adds a default of 60,000 bytes.
func connectWithLongDefault(t *testing.T, budget *MemoryBudget) (milvuspb.MilvusServiceClient, *memoryBackend) {
	collectionSchema := makeSchema()
	label := collectionSchema.Fields[4]
	label.TypeParams = makePairs("max_length", "60000")
	label.DefaultValue.Data = &schemapb.ValueField_StringData{StringData: strings.Repeat("d", 60_000)}
	server, backend := newTestServer(t, collectionSchema)
	return milvuspb.NewMilvusServiceClient(connectWithBudget(t, server, budget)), backend
}

func TestDefaultValuesNeedRequestMemory(t *testing.T) {
	budget := NewMemoryBudget(512 << 10)
	client, backend := connectWithLongDefault(t, budget)
	other := budget.NewReservation()
	require.NoError(t, other.Grow(448<<10))
	_, err := client.Insert(t.Context(), makeInsert())
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.Empty(t, backend.mutations)

	other.Release()
	result, err := client.Insert(t.Context(), makeInsert())
	require.NoError(t, err)
	require.EqualValues(t, 2, result.GetInsertCnt())
}

func TestParsedFiltersNeedRequestMemoryButAreAdmittedAlone(t *testing.T) {
	text := strings.Repeat("j != k or ", 1000) + "j != k"
	search := makeSearch(t, []float32{1, 2}, "metric_type", "L2")
	search.Dsl = text
	server, _ := newTestServer(t, makeSchema())
	_, err := server.Insert(t.Context(), makeInsert())
	require.NoError(t, err)
	for method, messages := range map[string][2]proto.Message{
		"Search": {search, &milvuspb.SearchResults{}},
		"Query":  {&milvuspb.QueryRequest{CollectionName: testCollectionName, Expr: text}, &milvuspb.QueryResults{}},
		"Delete": {&milvuspb.DeleteRequest{CollectionName: testCollectionName, Expr: text}, &milvuspb.MutationResult{}},
	} {
		budget := NewMemoryBudget(1 << 20)
		connection, other := connectWithBudget(t, server, budget), budget.NewReservation()
		require.NoError(t, other.Grow(768<<10))
		err := connection.Invoke(t.Context(), MethodPrefix+method, messages[0], messages[1])
		require.Equal(t, codes.Unavailable, status.Code(err), method)

		other.Release()
		require.NoError(t, connection.Invoke(t.Context(), MethodPrefix+method, messages[0], messages[1]), method)
		require.Empty(t, messages[1].(interface{ GetStatus() *commonpb.Status }).GetStatus().GetReason(), method)
	}
}

func TestUnreadResponsesRefuseOnlyLargeReads(t *testing.T) {
	budget := NewMemoryBudget(1 << 20)
	budget.responses.capacity = 100_000
	client, _ := connectWithLongDefault(t, budget)
	unread := budget.NewReservation()
	require.NoError(t, unread.ReserveResponse(100_000))
	_, err := client.Insert(t.Context(), makeInsert())
	require.NoError(t, err)
	query := &milvuspb.QueryRequest{CollectionName: testCollectionName, Expr: "id > 0"}
	_, err = client.Query(t.Context(), query)
	require.NoError(t, err)
	query.OutputFields = []string{"label"}
	_, err = client.Query(t.Context(), query)
	require.Equal(t, codes.Unavailable, status.Code(err))

	unread.Release()
	_, err = client.Query(t.Context(), query)
	require.NoError(t, err)
	isEmpty := func() bool { return budget.GetUsedBytes() == 0 && budget.responses.used.Load() == 0 }
	require.Eventually(t, isEmpty, time.Minute, time.Millisecond)
}
