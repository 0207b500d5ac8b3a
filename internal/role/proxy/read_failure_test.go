package proxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

func TestShardsOfTheSameNodesAreReadApartIfNoNodeServesBoth(t *testing.T) {
	nodes := startNodes(t, 2)
	collection := makeCollection(nodes, nodes)
	shards := collection.GetCollection().GetShards()
	for index, mock := range nodes {
		mock.setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
			ranges := response.GetRanges()
			if len(ranges) == 1 && ranges[0].GetStart() == shards[index].GetRange().GetStart() {
				return response
			}
			return refuseWith(seguepb.ReadError_READ_ERROR_UNAVAILABLE)(response)
		})
	}
	requireExactCount(t, newTestReader(t, Config{}, collection), collection)
}

func TestReadTimeoutHasACodeThatNoSDKRetries(t *testing.T) {
	nodes := startNodes(t, 1)
	nodes[0].setHook(func(*seguepb.ReadResponse) *seguepb.ReadResponse { return nil })
	collection := makeCollection(nodes)
	r := newTestReader(t, Config{ReadTimeout: 20 * time.Millisecond}, collection)
	_, err := r.Search(t.Context(), collection, makeSearch(0, 5, 3))
	require.Equal(t, codes.DeadlineExceeded, milvusapi.GetErrorCodes(err).GRPCCode)
}
