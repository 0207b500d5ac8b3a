package proxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

func TestIteratorPageWaitsForASilentNodeUntilTheRoutingOmitsIt(t *testing.T) {
	nodes := startNodes(t, 2)
	collection := makeCollection(nodes)
	r := newTestReader(t, Config{}, collection)
	page := makeSearch(0, 5, 3)
	page.Iteration = &seguepb.Iteration{Id: 7}
	_, err := r.Search(t.Context(), collection, page)
	require.NoError(t, err)
	viewNode, otherNode := nodes[0], nodes[1]
	if viewNode.requestCount.Load() == 0 {
		viewNode, otherNode = otherNode, viewNode
	}

	viewNode.setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
		time.Sleep(20 * minSilence)
		return response
	})
	_, err = r.Search(t.Context(), collection, page)
	require.NoError(t, err)
	assert.Zero(t, otherNode.requestCount.Load())

	viewNode.setHook(func(*seguepb.ReadResponse) *seguepb.ReadResponse {
		moved := makeCollection([]*mockNode{otherNode})
		moved.Shards[0].FallbackAddresses = []string{viewNode.address}
		r.router.applyRouting(&seguepb.Routing{Collections: []*milvusapi.Collection{moved}}, 1)
		return nil
	})
	_, err = r.Search(t.Context(), collection, page)
	require.NoError(t, err)
	assert.EqualValues(t, 1, otherNode.requestCount.Load())
}
