package milvusapi

import (
	"context"
	"slices"
	"strings"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
)

func makeFilteredSearch(t *testing.T, termCount int) *milvuspb.SearchRequest {
	search := makeMinimalSearch(t)
	search.Dsl = strings.Repeat("id>1 or ", termCount-1) + "id>1"
	return search
}

func TestHybridSearchReservesTheSumOfItsFilters(t *testing.T) {
	const searchCount = 32
	server, _ := newMeteredServer(t, 2)
	// Package filter does not report the shorter filter.
	for _, termCount := range []int{12, 200} {
		measured := measureCall(
			t,
			server,
			"HybridSearch",
			makeHybridSearch(makeFilteredSearch(t, termCount), searchCount),
		)
		require.Empty(t, measured.refusal)
		require.Greater(t, measured.reservedBytes, int64(searchCount*termCount*1024))
		require.Less(t, measured.reservedBytes, int64(searchCount*termCount*4096))
	}
}

func TestHybridSearchThatDoesNotFitIsRefusedAfterItsFirstFilter(t *testing.T) {
	server, _ := newMeteredServer(t, 2)
	budget := NewMemoryBudget(64 << 20)
	reservation, other := budget.NewReservation(), budget.NewReservation()
	require.NoError(t, other.Grow(48<<20))
	ctx, request := WithReservation(t.Context(), &reservation), makeHybridSearch(makeFilteredSearch(t, 200), 32)
	_, err := server.HybridSearch(ctx, request)
	require.ErrorIs(t, err, ErrUnavailable)
	require.Less(t, reservation.size, int64(2<<20))

	other.Release()
	_, err = server.HybridSearch(ctx, request)
	require.NoError(t, err)
	firstSize := reservation.size
	_, err = server.HybridSearch(ctx, request)
	require.NoError(t, err)
	require.Equal(t, firstSize, reservation.size, "a repeated attempt adds nothing")
	reservation.Release()
	require.Zero(t, budget.GetUsedBytes())
}

func TestHybridSearchDoesNotExtrapolateASmallFilterToLargeInput(t *testing.T) {
	server, _ := newMeteredServer(t, 2)
	small, large := makeFilteredSearch(t, 200), makeMinimalSearch(t)
	large.Dsl = "id > 0" + strings.Repeat(" ", 60<<10)
	budget := NewMemoryBudget(64 << 20)
	reservation, other := budget.NewReservation(), budget.NewReservation()
	require.NoError(t, other.Grow(48<<20))
	request := makeHybridSearch(large, 8)
	request.Requests[0] = small
	_, err := server.HybridSearch(WithReservation(t.Context(), &reservation), request)
	require.NoError(t, err)
}

func TestFiltersOfHybridSearchHaveACommonLimit(t *testing.T) {
	server, backend := newMeteredServer(t, 2)
	backend.skipsLiveBytes = true
	request := makeHybridSearch(makeFilteredSearch(t, filter.MaxTerms/16), maxSubSearchCount)
	require.Contains(t, measureCall(t, server, "HybridSearch", request).refusal, "send fewer or smaller searches")
}

func TestSparseQueriesAreReservedBeforeTheyAreAnalyzed(t *testing.T) {
	server, _ := newMeteredServer(t, 2)
	search := makeMinimalSearch(t)
	setQueries(t, search, commonpb.PlaceholderType_VarChar, slices.Repeat([][]byte{[]byte("a b c d e f g")}, 2000))
	budget := NewMemoryBudget(64 << 20)
	reservation, other := budget.NewReservation(), budget.NewReservation()
	require.NoError(t, other.Grow(55<<20))
	ctx, before := WithReservation(t.Context(), &reservation), readHeap(false)
	_, err := server.Search(ctx, search)
	require.ErrorIs(t, err, ErrUnavailable)
	require.Less(t, readHeap(false).TotalAlloc-before.TotalAlloc, uint64(fixedCallBytes))

	other.Release()
	_, err = server.Search(ctx, search)
	require.NoError(t, err)
}

// resultBackend holds result memory for each query, as a proxy does for a large result.
type resultBackend struct {
	*meteredBackend
	onRelease func()
}

func (b *resultBackend) Query(ctx context.Context, c *Collection, options ReadOptions) (column.Batch, error) {
	defer SetResultRelease(ctx, b.onRelease)
	return b.meteredBackend.Query(ctx, c, options)
}

func TestPartialUpsertReservesItsRowsBeforeItCopiesThemOrReleasesTheResult(t *testing.T) {
	const rowCount, textBytes = 100, 30_000
	_, inner := newMeteredServer(t, 2)
	texts := makeScalars("text", wrapStrings(slices.Repeat([]string{strings.Repeat("x", textBytes)}, rowCount)))
	var err error
	inner.stored, err = ConvertRows(
		getSchema(inner.collection),
		makeSizedUpsert(rowCount, 2, texts).FieldsData,
		rowCount,
	)
	require.NoError(t, err)
	budget := NewMemoryBudget(64 << 20)
	var usedAtRelease []int64
	server := NewServer(&resultBackend{inner, func() { usedAtRelease = append(usedAtRelease, budget.GetUsedBytes()) }})
	request := makeSizedUpsert(rowCount, 2)
	request.PartialUpdate = true

	reservation, other := budget.NewReservation(), budget.NewReservation()
	require.NoError(t, other.Grow(55<<20))
	ctx, before := WithReservation(t.Context(), &reservation), readHeap(false)
	_, err = server.Upsert(ctx, request)
	require.ErrorIs(t, err, ErrUnavailable)
	require.Less(t, readHeap(false).TotalAlloc-before.TotalAlloc, uint64(rowCount*textBytes/4))

	other.Release()
	usedAtRelease, before = nil, readHeap(false)
	_, err = server.Upsert(ctx, request)
	require.NoError(t, err)
	// The race detector's build allocates a temporary slice in slices.Grow.
	require.Less(t, readHeap(false).TotalAlloc-before.TotalAlloc, uint64(3*rowCount*textBytes))
	require.Len(t, usedAtRelease, 1)
	require.Greater(t, usedAtRelease[0], int64(rowCopyCount*rowCount*textBytes))
}

func TestPatchedColumnsAreAllocatedOnce(t *testing.T) {
	_, backend := newMeteredServer(t, 2)
	setTextDefault(backend, 10)
	collectionSchema := getSchema(backend.collection)
	stored, err := ConvertRows(collectionSchema, makeSizedUpsert(2, 2,
		makeScalars("text", wrapStrings([]string{"a", "bb"})), makeJSON("$meta", `{"a":1}`, `{"b":2}`)).FieldsData, 2)
	require.NoError(t, err)
	for _, changed := range [][]*schemapb.FieldData{
		nil,
		{makeScalars("$meta", wrapJSON(slices.Repeat([][]byte{[]byte(`{"b":33}`)}, 3)))},
		{makeScalars("text", wrapStrings([]string{"ccc", "", "e"}))},
	} {
		request := &WriteRequest{Collection: backend.collection}
		request.Rows, err = decodePatch(nil, collectionSchema, makeSizedUpsert(3, 2, changed...).FieldsData, 3)
		require.NoError(t, err)
		require.NoError(t, NewServer(backend).setPatch(t.Context(), request))
		merged, err := request.Patch.PatchRows(request.Rows.Keys(), stored)
		require.NoError(t, err)
		sources := []rowSources{{[]int{0}, 0, true}, {[]int{1}, 1, true}, {[]int{2}, 0, false}}
		for _, values := range merged {
			if field := schema.FindField(collectionSchema, values.FieldID); values.Width == 0 {
				bound := countPatchedBytes(field, sources, request.Rows.Find(field.Id), stored.Find(field.Id))
				require.GreaterOrEqual(t, bound, len(values.Data), field.Name)
				require.True(t, field.Dynamic || bound == len(values.Data), field.Name)
			}
		}
	}
}
