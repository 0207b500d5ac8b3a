package proxy

import (
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

func TestFirstPageIsRejectedOnlyIfItsNodeHasDepartedDuringTheRead(t *testing.T) {
	for _, hasDeparted := range []bool{true, false} {
		nodes := startNodes(t, 2)
		collection := makeCollection(nodes)
		r := newTestReader(t, Config{}, collection)
		var routingChange sync.Once
		for index, node := range nodes {
			departing, staying := node, nodes[1-index]
			if !hasDeparted {
				departing, staying = staying, departing
			}
			node.setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
				routingChange.Do(func() {
					next := makeCollection([]*mockNode{staying})
					next.Shards[0].FallbackAddresses = []string{departing.address}
					r.router.applyRouting(&seguepb.Routing{Collections: []*milvusapi.Collection{next}}, 1)
				})
				response.Fingerprint = new(uint32(1))
				response.IterationViews = []*seguepb.IterationView{{EndSequence: 9}}
				return response
			})
		}
		page := makeSearch(0, 5, 3)
		page.Iteration = &seguepb.Iteration{Id: 7}
		for _, isRejected := range []bool{hasDeparted, false} {
			result, err := r.Search(t.Context(), collection, page)
			require.NoError(t, err)
			require.Equal(t, isRejected, result.Views[0].GetIsIdInUse())
		}
	}
}

func TestEachFallbackLearnsOfTheEndOfAnIterator(t *testing.T) {
	nodes := startNodes(t, 3)
	for _, node := range nodes {
		node.setView(1, false)
	}
	collection, page := makeCollection(nodes[:1]), makeSearch(0, 5, 3)
	collection.Shards[0].FallbackAddresses = []string{nodes[1].address, nodes[2].address}
	page.Iteration, page.IsContinuation = &seguepb.Iteration{Id: 7}, true
	result, err := newTestReader(t, Config{}, collection).Search(t.Context(), collection, page)
	require.NoError(t, err)
	result.FinishIteration()
	for _, node := range nodes {
		hasEnd := func() bool { return node.lastRequest.Load().GetIteration().GetIsFinished() }
		require.Eventually(t, hasEnd, testTimeout, time.Millisecond)
	}
}

func TestSilentFallbackIsAwaitedAndThenCountsAsAFailedCall(t *testing.T) {
	nodes := startNodes(t, 2)
	nodes[0].setView(2, true)
	nodes[1].setHook(dropResponse)
	collection, page := makeCollection(nodes[:1]), makeSearch(0, 5, 3)
	collection.Shards[0].FallbackAddresses = []string{nodes[1].address}
	page.Iteration, page.IsContinuation, page.AvoidsRebuiltViews = &seguepb.Iteration{Id: 7}, true, true
	startTime := time.Now()
	result, err := newTestReader(t, Config{}, collection).Search(t.Context(), collection, page)
	require.NoError(t, err)
	require.True(t, result.HasFailedCall, "the caller must repeat the page, and not report an expiry")
	require.Greater(t, time.Since(startTime), unresponsiveSilence)
}
