package proxy

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

func TestRefusedHedgeEndsAStrongReadOnlyWithoutItsFirstCall(t *testing.T) {
	for _, isFirstCallAnswered := range []bool{true, false} {
		nodes := startNodes(t, 2)
		collection := makeCollection(nodes)
		collection.Collection.Shards[0].Log = 1
		r := newTestReader(t, Config{}, collection)
		changed := proto.CloneOf(collection)
		changed.Collection.Schema.Epoch++
		refuse := refuseWith(seguepb.ReadError_READ_ERROR_UNAVAILABLE)
		for index, node := range nodes {
			other := nodes[1-index]
			node.setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
				if other.requestCount.Load() > 0 {
					return refuse(response)
				}
				r.router.applyRouting(&seguepb.Routing{Collections: []*milvusapi.Collection{changed}}, 1)
				// A second hedge shows that the read has processed the refusal of the first.
				for other.requestCount.Load() < 2 && t.Context().Err() == nil {
					time.Sleep(time.Millisecond)
				}
				if !isFirstCallAnswered {
					return refuse(response)
				}
				return response
			})
		}
		rowCount, err := r.Count(t.Context(), collection, milvusapi.ReadOptions{Strong: true})
		if isFirstCallAnswered {
			require.NoError(t, err)
			require.EqualValues(t, testRowCount, rowCount)
		} else {
			require.ErrorIs(t, err, milvusapi.ErrStaleName)
		}
	}
}
