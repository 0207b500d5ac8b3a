package milvusapi

import (
	"context"
	"maps"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/model/column"
)

// pinningBackend deletes its lowest row after each read, and answers the reads of a pin from the rows of the first.
type pinningBackend struct {
	*limitedBackend
	deletedCount uint32
	ignoresPins  bool
}

func (b *pinningBackend) selectView(pin *ViewPin) {
	current := map[uint32]bool{}
	for row := range b.deletedCount {
		current[row] = true
	}
	b.isDeleted, b.deletedCount = current, b.deletedCount+1
	if pin == nil {
		return
	}
	if pin.IsIgnored = b.ignoresPins; pin.State == nil || pin.IsIgnored {
		pin.State = maps.Clone(current)
	}
	b.isDeleted = pin.State.(map[uint32]bool)
}

func (b *pinningBackend) Query(ctx context.Context, collection *Collection, options ReadOptions) (column.Batch, error) {
	b.selectView(options.Pin)
	return b.limitedBackend.Query(ctx, collection, options)
}

func (b *pinningBackend) Search(
	ctx context.Context,
	collection *Collection,
	search *SearchRequest,
) (SearchResult, error) {
	b.selectView(search.Pin)
	return b.limitedBackend.Search(ctx, collection, search)
}

// SearchCompound answers one search without groups, and returns only the requested columns.
func (b *pinningBackend) SearchCompound(
	ctx context.Context, collection *Collection, request *CompoundRequest,
) (SearchResult, error) {
	search := request.Searches[0]
	search.OutputFieldIDs = request.OutputFieldIDs
	result, err := b.Search(ctx, collection, &search)
	if err == nil && len(search.OutputFieldIDs) == 0 {
		result.Rows = result.Rows[:1]
	}
	return result, err
}

func newPinningServer(t *testing.T) (*Server, *pinningBackend) {
	_, limited := newLimitedServer(t, 300, 4, 2000)
	backend := &pinningBackend{limitedBackend: limited}
	return NewServer(backend), backend
}

func TestPartsOfAQueryReadOneView(t *testing.T) {
	server, _ := newPinningServer(t)
	result, err := server.Query(t.Context(), &milvuspb.QueryRequest{
		CollectionName: testCollectionName, Expr: "tag < 100", OutputFields: []string{"tag"},
	})
	require.NoError(t, err)
	// Only the refused first attempt precedes the view.
	require.Equal(t, formatTags(1, 99, 1), result.GetFieldsData()[0].GetScalars().GetJsonData().GetData())
}

func TestPartsOfASearchReadOneViewWhileItsHitsAreDeleted(t *testing.T) {
	server, _ := newPinningServer(t)
	request := makeSearch(t, []float32{0, 0}, "topk", "50", "metric_type", "L2")
	request.OutputFields = []string{"tag"}
	result, err := server.Search(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, formatTags(1, 50, 1), result.GetResults().GetFieldsData()[0].GetScalars().GetJsonData().GetData())
}

func TestHybridSearchWithASmallResultIsReadInParts(t *testing.T) {
	server, backend := newPinningServer(t)
	request := &milvuspb.HybridSearchRequest{
		CollectionName: testCollectionName, OutputFields: []string{"tag"}, RankParams: makePairs("limit", "40"),
		Requests: []*milvuspb.SearchRequest{makeSearch(t, []float32{0, 0}, "topk", "200", "metric_type", "L2")},
	}
	result, err := server.HybridSearch(t.Context(), request)
	require.NoError(t, err)
	require.Equal(t, formatTags(1, 40, 1), result.GetResults().GetFieldsData()[0].GetScalars().GetJsonData().GetData())

	backend.ignoresPins = true
	_, err = server.HybridSearch(t.Context(), request)
	require.ErrorContains(t, err, "exceeds the limit", "the values could be those of other rows than the hits")
}

// pinRecorder lists the pin of each compound search.
type pinRecorder struct {
	*groupBackend
	pins         []*ViewPin
	areLastReads []bool
}

func (b *pinRecorder) SearchCompound(
	ctx context.Context, collection *Collection, request *CompoundRequest,
) (SearchResult, error) {
	pin := request.Searches[0].Pin
	b.pins, b.areLastReads = append(b.pins, pin), append(b.areLastReads, pin != nil && pin.IsLastRead)
	return b.groupBackend.SearchCompound(ctx, collection, request)
}

func TestBothReadsOfAGroupedSearchHaveOnePin(t *testing.T) {
	_, memory := newIndexedServer(t)
	backend := &pinRecorder{groupBackend: &groupBackend{memory, [][]string{{"a"}, {"a", "a"}, {"a"}}}}
	for _, groupSize := range []string{"2", "1"} {
		request := makeSearch(t, []float32{1, 0}, "group_by_field", "label", "group_size", groupSize)
		_, err := NewServer(backend).Search(t.Context(), request)
		require.NoError(t, err)
	}
	require.Equal(t, []bool{false, true, false}, backend.areLastReads)
	require.Same(t, backend.pins[0], backend.pins[1])
	require.Nil(t, backend.pins[2])
}

func TestGroupedPageIsCutBeforeItIsOrderedByKey(t *testing.T) {
	_, memory := newIndexedServer(t)
	label := getSchema(memory.collection).GetFields()[4]
	// The hits have one score, and are in the order of their float64 distances.
	result := SearchResult{
		Rows: column.Batch{{Width: 8}, {FieldID: label.GetId()}}, Distances: make([]float32, 3), HitCounts: []uint32{3},
	}
	for _, key := range []int64{1, 9, 4} {
		result.Rows[0].AppendInt64(key)
		result.Rows[1].Append([]byte{byte(key)})
	}
	plan := searchPlan{search: SearchRequest{ReadOptions: ReadOptions{Offset: 1, Limit: 2}}}
	page := plan.cutRanking(result, grouping{field: label, size: 1, combineDistances: groupScorers["max"]}, nil)
	require.Equal(t, []int64{4, 9}, column.Cast[int64](page.Rows.Keys().Data))
}
