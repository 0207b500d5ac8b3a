package proxy

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
)

func (n *mockNode) setView(fingerprint uint32, isRebuilt bool) {
	n.setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
		response.Fingerprint = &fingerprint
		response.IterationViews = []*seguepb.IterationView{{EndSequence: 9, IsRebuilt: isRebuilt}}
		return response
	})
}

func TestSecondReplicaRetainsTheViewThatTheFirstLoses(t *testing.T) {
	nodes := startNodes(t, 3)
	for _, node := range nodes {
		node.setView(1, false)
	}
	collection := makeCollection(nodes)
	r := newTestReader(t, Config{}, collection)
	page := makeSearch(0, 5, 3)
	page.Iteration = &seguepb.Iteration{Id: 7}
	readFingerprint := func(expectsFailedCall bool) uint32 {
		result, err := r.Search(t.Context(), collection, page)
		require.NoError(t, err)
		require.Equal(t, expectsFailedCall, result.HasFailedCall)
		return *result.Fingerprint
	}
	readFingerprint(false)
	hasCopy := func(node *mockNode) bool { return node.lastRequest.Load().GetIteration().GetViews() != nil }
	require.Eventually(t, func() bool { return slices.ContainsFunc(nodes, hasCopy) }, testTimeout, time.Millisecond)
	second := nodes[slices.IndexFunc(nodes, hasCopy)]
	copyRequest := second.lastRequest.Load()
	require.EqualValues(t, 9, copyRequest.GetIteration().GetViews()[0].GetEndSequence())
	require.EqualValues(
		t,
		feature.IterationRestore|feature.Float64Ranking|feature.RetainedViews|feature.ConfirmedViews,
		copyRequest.GetRequiredFeatures(),
	)

	for _, node := range nodes {
		if node != second {
			node.setView(2, true)
		}
	}
	page.IsContinuation = true
	require.EqualValues(t, 2, readFingerprint(false))
	page.AvoidsRebuiltViews = true
	require.EqualValues(t, 1, readFingerprint(false))

	second.setView(2, true)
	require.EqualValues(t, 2, readFingerprint(false))
	second.setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
		return &seguepb.ReadResponse{
			RequestId: response.GetRequestId(),
			Error:     seguepb.ReadError_READ_ERROR_UNAVAILABLE,
		}
	})
	require.EqualValues(t, 2, readFingerprint(true))
}

func TestLaterPageRenewsTheCopyOnTheSecondReplica(t *testing.T) {
	nodes := startNodes(t, 2)
	for _, node := range nodes {
		node.setView(1, false)
	}
	collection, page := makeCollection(nodes), makeSearch(0, 5, 3)
	page.Iteration, page.IsContinuation = &seguepb.Iteration{Id: 7}, true
	result, err := newTestReader(t, Config{}, collection).Search(t.Context(), collection, page)
	require.NoError(t, err)
	second := nodes[slices.IndexFunc(nodes, func(node *mockNode) bool { return node.requestCount.Load() == 0 })]

	result.RenewViewCopy()
	require.Eventually(t, func() bool { return second.lastRequest.Load() != nil }, testTimeout, time.Millisecond)
	renewal := second.lastRequest.Load()
	require.EqualValues(t, 9, renewal.GetIteration().GetViews()[0].GetEndSequence())
	// Without IterationViews, the node would rebuild the view instead of using its copy.
	require.EqualValues(
		t,
		feature.IterationViews|feature.IterationRestore|feature.Float64Ranking|feature.RetainedViews|feature.ConfirmedViews,
		renewal.GetRequiredFeatures(),
	)
}

func TestRenewalsAtASilentReplicaRefuseNoPage(t *testing.T) {
	const maxReadCount = 64
	nodes := startNodes(t, 2)
	for _, node := range nodes {
		node.setView(1, false)
	}
	collection, page := makeCollection(nodes), makeSearch(0, 5, 3)
	page.Iteration, page.IsContinuation = &seguepb.Iteration{Id: 7}, true
	r := newTestReader(t, Config{MaxConcurrentReads: maxReadCount}, collection)
	_, err := r.Search(t.Context(), collection, page)
	require.NoError(t, err)
	nodes[slices.IndexFunc(nodes, func(node *mockNode) bool { return node.requestCount.Load() == 0 })].setHook(
		dropResponse,
	)
	for range 2 * maxReadCount {
		result, err := r.Search(t.Context(), collection, page)
		require.NoError(t, err)
		result.RenewViewCopy()
		// The renewal must be admitted before the next page, or that page would keep the last unit of the share.
		time.Sleep(time.Millisecond)
	}
}
