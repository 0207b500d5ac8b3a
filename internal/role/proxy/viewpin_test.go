package proxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/search/filter"
)

func (n *mockNode) setEndSequence(endSequence uint64) {
	n.setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
		response.IterationViews = []*seguepb.IterationView{{EndSequence: endSequence}}
		return response
	})
}

func TestPinnedReadsStayOnTheViewOfTheFirst(t *testing.T) {
	nodes := startNodes(t, 2)
	for index, node := range nodes {
		node.setEndSequence(uint64(index + 1))
	}
	collection := makeCollection(nodes)
	r, options := newTestReader(t, Config{}, collection), milvusapi.ReadOptions{Limit: 1, Pin: &milvusapi.ViewPin{}}
	for range 30 {
		_, err := r.Query(t.Context(), collection, options)
		require.NoError(t, err)
	}
	pinnedIndex := 0
	if getPinState(options.Pin).shards[0].node.address != nodes[0].address {
		pinnedIndex = 1
	}
	require.NotZero(t, nodes[pinnedIndex].lastRequest.Load().GetViewPin().GetId())

	nodes[pinnedIndex].setHook(refuseWith(seguepb.ReadError_READ_ERROR_UNAVAILABLE))
	_, err := r.Query(t.Context(), collection, options)
	require.ErrorIs(t, err, milvusapi.ErrViewChanged)
	nodes[1-pinnedIndex].setEndSequence(uint64(pinnedIndex + 1))
	_, err = r.Query(t.Context(), collection, options)
	require.NoError(t, err, "another replica at the same position")
}

func addTTL(t *testing.T, collection *milvusapi.Collection) {
	require.NoError(t, schema.SetTTL(collection.GetCollection(), 60, 1))
}

func TestNodeWithoutRetainedViewsGetsNoPinAndTheExpiryBoundAsAFilter(t *testing.T) {
	for _, hasFeature := range []bool{true, false} {
		nodes := startNodes(t, 1)
		nodes[0].setView(1, false)
		if !hasFeature {
			nodes[0].restartWithFeatures(t, feature.GetSupported()&^feature.RetainedViews)
		}
		collection := makeCollection(nodes)
		addTTL(t, collection)
		r, pin := newTestReader(t, Config{}, collection), &milvusapi.ViewPin{}
		_, err := r.Query(t.Context(), collection, milvusapi.ReadOptions{Limit: 1, Pin: pin})
		require.NoError(t, err)
		require.Equal(t, hasFeature, nodes[0].lastRequest.Load().GetViewPin() != nil)
		require.Equal(t, hasFeature, !pin.IsIgnored)

		page := makeSearch(0, 5, 3)
		page.Iteration = &seguepb.Iteration{
			Id:                7,
			ExpiryBoundUnixMs: new(int64(5)),
			Views:             []*seguepb.IterationView{{ExpiryBoundUnixMs: new(int64(5))}},
		}
		result, err := r.Search(t.Context(), collection, page)
		require.NoError(t, err)
		require.EqualValues(t, 5, milvusapi.FindExpiryBound(result.Views))
		request := nodes[0].lastRequest.Load()
		require.Nil(t, request.GetIteration().GetViews()[0].ExpiryBoundUnixMs)
		if hasFeature {
			require.Nil(t, request.GetFilter())
			require.EqualValues(t, 5, request.GetIteration().GetExpiryBoundUnixMs())
		} else {
			require.Equal(
				t,
				filter.ApplyExpiryBound(collection.GetCollection().GetSchema(), nil, 5).String(),
				request.GetFilter().String(),
			)
			require.Nil(t, request.GetIteration().ExpiryBoundUnixMs)
		}
	}
}

func TestGroupsStayInTheOrderOfTheirFloat64Distances(t *testing.T) {
	nodes := startNodes(t, 1)
	nodes[0].setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
		response.Columns[0].Data, response.HitCounts = column.Cast[byte]([]int64{9, 4}), []uint32{2}
		response.Distances, response.DistanceResiduals = []float32{1, 1}, []float32{-1e-9, 1e-9}
		return response
	})
	collection := makeCollection(nodes)
	result, err := newTestReader(
		t,
		Config{},
		collection,
	).SearchCompound(t.Context(), collection, &milvusapi.CompoundRequest{
		Searches: []milvusapi.SearchRequest{
			*makeSearch(0, 2, 7),
		},
		Groupings: []*seguepb.Grouping{{FieldId: 100, Size: 1}},
	})
	require.NoError(t, err)
	require.Equal(t, []int64{9, 4}, column.Cast[int64](result.Rows.Keys().Data))
}

func TestBothReplicasLearnOfTheEndOfAnIterator(t *testing.T) {
	nodes := startNodes(t, 2)
	for _, node := range nodes {
		node.setView(1, false)
	}
	collection, page := makeCollection(nodes), makeSearch(0, 5, 3)
	page.Iteration, page.IsContinuation = &seguepb.Iteration{Id: 7}, true
	result, err := newTestReader(t, Config{}, collection).Search(t.Context(), collection, page)
	require.NoError(t, err)
	result.FinishIteration()
	for _, node := range nodes {
		hasEnd := func() bool { return node.lastRequest.Load().GetIteration().GetIsFinished() }
		require.Eventually(t, hasEnd, testTimeout, time.Millisecond)
	}
}
