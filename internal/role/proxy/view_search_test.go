package proxy

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

func TestPageThatAvoidsRebuiltViewsAsksForEachShardSeparately(t *testing.T) {
	nodes := startNodes(t, 2)
	for _, node := range nodes {
		node.setView(1, false)
	}
	collection, page := makeCollection(nodes, nodes), makeSearch(0, 5, 3)
	page.Iteration, page.IsContinuation, page.AvoidsRebuiltViews = &seguepb.Iteration{Id: 7}, true, true
	result, err := newTestReader(t, Config{}, collection).Search(t.Context(), collection, page)
	require.NoError(t, err)
	require.Len(t, result.Views, 2, "the mock describes one view for each call")
}

func TestAcceptedPageConfirmsTheRebuiltViewsOfBothReplicas(t *testing.T) {
	nodes := startNodes(t, 2)
	for _, node := range nodes {
		node.setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
			response.Fingerprint = new(uint32(1))
			response.IterationViews = []*seguepb.IterationView{
				{EndSequence: 9, IsRebuilt: true, Fingerprint: new(uint32(1)), OutputFingerprint: 2},
			}
			return response
		})
	}
	collection, page := makeCollection(nodes), makeSearch(0, 5, 3)
	page.Iteration, page.IsContinuation = &seguepb.Iteration{Id: 7}, true
	result, err := newTestReader(t, Config{}, collection).Search(t.Context(), collection, page)
	require.NoError(t, err)
	result.RenewViewCopy()
	for _, node := range nodes {
		require.Eventually(t, func() bool {
			return feature.Set(node.lastRequest.Load().GetRequiredFeatures()).Contains(feature.ConfirmedViews)
		}, testTimeout, time.Millisecond)
		stated := node.lastRequest.Load().GetIteration().GetViews()[0]
		require.EqualValues(t, 1, stated.GetFingerprint())
		require.EqualValues(t, 2, stated.GetOutputFingerprint())
	}
}

func TestReplicaThatBeginsToServeDuringAFirstPageGetsItsView(t *testing.T) {
	for id := range uint64(4) {
		nodes := startNodes(t, 2)
		collection := makeCollection(nodes[:1])
		collection.Shards[0].FallbackAddresses = []string{nodes[1].address}
		r := newTestReader(t, Config{}, collection)
		var hasMoved atomic.Bool
		nodes[0].setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
			if !hasMoved.Swap(true) {
				r.router.applyRouting(&seguepb.Routing{Collections: []*milvusapi.Collection{makeCollection(nodes)}}, 1)
			}
			response.Fingerprint, response.IterationViews = new(uint32(1)), []*seguepb.IterationView{{EndSequence: 9}}
			return response
		})
		page := makeSearch(0, 5, 3)
		page.Iteration = &seguepb.Iteration{Id: id}
		_, err := r.Search(t.Context(), collection, page)
		require.NoError(t, err)
		require.Eventually(t, func() bool { return nodes[1].lastRequest.Load().GetIteration().GetViews() != nil },
			testTimeout, time.Millisecond)
	}
}
