package proxy

import (
	"context"
	"log/slog"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/transport/framed"
)

// restartWithFeatures replaces the node by one at the same address whose handshake has features.
func (n *mockNode) restartWithFeatures(t *testing.T, features feature.Set) {
	require.NoError(t, n.listener.Close())
	listener, err := net.Listen("tcp", n.address)
	require.NoError(t, err)
	n.listener = framed.Serve(
		listener,
		framed.Reads,
		nil,
		nil,
		features,
		"",
		slog.New(slog.DiscardHandler),
		n.serveReads,
	)
}

func countWithFeatures(t *testing.T, r *reader, collection *milvusapi.Collection, required feature.Set) error {
	plan := planRead(collection, milvusapi.ReadOptions{}, 1)
	plan.isCount, plan.requiredFeatures = true, required
	return r.executeRead(t.Context(), collection, &plan, &r.metrics.count, func([]*call) {})
}

func TestReadGoesOnlyToNodesWithItsFeatures(t *testing.T) {
	nodes := startNodes(t, 2)
	nodes[0].restartWithFeatures(t, 0)
	collection := makeCollection(nodes)
	r := newTestReader(t, Config{RetryTimeout: 100 * time.Millisecond}, collection)
	for range 50 {
		require.NoError(t, countWithFeatures(t, r, collection, feature.StrictDecoding))
	}
	require.EqualValues(t, feature.StrictDecoding, nodes[1].lastRequest.Load().GetRequiredFeatures())

	nodes[1].restartWithFeatures(t, 0)
	restarted := r.router.nodes.getNode(nodes[1].address)
	require.Eventually(t, func() bool {
		return restarted.canAnswer(0) && !restarted.canAnswer(feature.StrictDecoding)
	}, testTimeout, time.Millisecond)
	requestCount := nodes[1].requestCount.Load()
	err := countWithFeatures(t, r, collection, feature.StrictDecoding)
	require.ErrorIs(t, err, milvusapi.ErrUnavailable)
	require.ErrorContains(t, err, "lacks the features strict_decoding")

	// A node can also be replaced between its selection and the start of the call.
	selected := &read{readPlan: readPlan{requiredFeatures: feature.StrictDecoding}}
	selected.referenceCount.Store(2)
	refused := &call{read: selected}
	restarted.startCall(refused, nil)
	require.Contains(t, refused.getResponse().GetErrorMessage(), "strict_decoding")

	require.Zero(t, nodes[0].requestCount.Load())
	require.Equal(t, requestCount, nodes[1].requestCount.Load())
	requireExactCount(t, r, collection)
}

func TestSearchIsRankedInFloat64UnlessItContinuesAFloat32Iterator(t *testing.T) {
	nodes := startNodes(t, 2)
	collection := makeCollection(nodes)
	r := newTestReader(t, Config{}, collection)
	isRankedInFloat64 := func(iteration *seguepb.Iteration, usesFloat32 bool) bool {
		plan := planSearch(collection, &milvusapi.SearchRequest{
			Field: &seguepb.Field{Dimension: 1}, Vectors: []float32{1}, Iteration: iteration, UsesFloat32: usesFloat32,
		})
		operation, err := r.admitRead(collection, &plan, &r.metrics.search, time.Time{})
		require.NoError(t, err)
		defer operation.finishRead(context.Canceled, nil)
		return operation.requiredFeatures.Contains(feature.Float64Ranking)
	}
	require.True(t, isRankedInFloat64(nil, false))
	require.True(t, isRankedInFloat64(&seguepb.Iteration{}, false))
	require.False(t, isRankedInFloat64(&seguepb.Iteration{}, true))
}

func TestCollectionWithAnUnknownFieldTypeIsRefused(t *testing.T) {
	collection := makeCollection(startNodes(t, 1))
	collection.Collection.Schema.Fields[1].Type = 77
	names := &nameResolver{router: newTestReader(t, Config{}, collection).router}
	_, err := names.lookUpCollection(t.Context(), collection.GetName())
	require.ErrorIs(t, err, milvusapi.ErrUnavailable)
	require.ErrorContains(t, err, "DataType 77 is not supported")
}
