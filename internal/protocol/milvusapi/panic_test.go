package milvusapi

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/internal/model/column"
)

// panickingBackend panics in each lookup while panicsInLookup is set. Otherwise it panics in a search, and answers
// an inline search with fewer rows than hits.
type panickingBackend struct {
	*inlineMemoryBackend
	panicsInLookup atomic.Bool
}

func (b *panickingBackend) PeekCollection(string) *Collection {
	if b.panicsInLookup.Load() {
		panic("injected")
	}
	return b.collection
}

func (b *panickingBackend) FindCollection(_ context.Context, name string) (*Collection, error) {
	return b.PeekCollection(name), nil
}

func (b *panickingBackend) FindCachedCollection(ctx context.Context, name string) (*Collection, error) {
	return b.FindCollection(ctx, name)
}

func (*panickingBackend) Search(context.Context, *Collection, *SearchRequest) (SearchResult, error) {
	panic("injected")
}

func (*panickingBackend) StartSearch(_ *Collection, _ *SearchRequest, caller SearchCaller) bool {
	caller.FinishSearch(SearchResult{Rows: column.Batch{}, HitCounts: []uint32{2}}, nil)
	return true
}

func TestPanicInAReadEndsOnlyItsCall(t *testing.T) {
	_, inlineBackend := newInlineServer(t)
	backend, budget := &panickingBackend{inlineMemoryBackend: inlineBackend}, NewMemoryBudget(1<<30)
	client := milvuspb.NewMilvusServiceClient(connectWithBudget(t, NewServer(backend), budget))
	requireInternal := func(response any, err error) {
		t.Helper()
		require.Equal(t, codes.Internal, status.Code(err), "%v, %v", response, err)
	}
	requireInternal(client.Search(t.Context(), makeSearch(t, []float32{1, 2}, "metric_type", "L2")))
	requireInternal(client.Search(t.Context(), makeSearch(t, []float32{1, 2}, "metric_type", "L2", "offset", "30")))

	backend.panicsInLookup.Store(true)
	requireInternal(client.Search(t.Context(), makeSearch(t, []float32{1, 2}, "metric_type", "L2")))
	requireInternal(client.HybridSearch(t.Context(), &milvuspb.HybridSearchRequest{
		CollectionName: testCollectionName, RankParams: makePairs("limit", "2"),
		Requests: []*milvuspb.SearchRequest{makeSearch(t, []float32{1, 2}, "metric_type", "L2")},
	}))
	requireInternal(client.Query(t.Context(), &milvuspb.QueryRequest{CollectionName: testCollectionName}))
	description := &milvuspb.DescribeCollectionRequest{CollectionName: testCollectionName}
	requireInternal(client.DescribeCollection(t.Context(), description))

	backend.panicsInLookup.Store(false)
	_, err := client.DescribeCollection(t.Context(), description)
	require.NoError(t, err)
	assert.Eventually(t, func() bool { return budget.GetUsedBytes() == 0 }, 30*time.Second, time.Millisecond)
}
