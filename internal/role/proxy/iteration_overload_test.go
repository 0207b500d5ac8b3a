package proxy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

func TestOnlyALaterIteratorPageLeavesAnOverloadedNode(t *testing.T) {
	nodes := startNodes(t, 2)
	collection := makeCollection(nodes)
	r := newTestReader(t, Config{}, collection)
	page := makeSearch(0, 5, 3)
	page.Iteration = &seguepb.Iteration{Id: 7}
	result, err := r.Search(t.Context(), collection, page)
	require.NoError(t, err)
	require.False(t, result.HasFailedCall)
	viewNode := nodes[nodes[1].requestCount.Load()]
	viewNode.setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
		return &seguepb.ReadResponse{RequestId: response.GetRequestId(), Error: seguepb.ReadError_READ_ERROR_OVERLOADED}
	})
	_, err = r.Search(t.Context(), collection, page)
	require.ErrorIs(t, err, milvusapi.ErrUnavailable)

	page.IsContinuation = true
	result, err = r.Search(t.Context(), collection, page)
	require.NoError(t, err)
	require.True(t, result.HasFailedCall)
}
