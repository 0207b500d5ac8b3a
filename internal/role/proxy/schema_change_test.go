package proxy

import (
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

func TestRefusedHedgeEndsAStrongReadOnlyWithoutItsFirstCall(t *testing.T) {
	for _, isFirstNodeAlive := range []bool{true, false} {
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
					if isFirstNodeAlive {
						r.router.nodes.getNode(other.address).keepaliveTime.Store(int64(readClock() + time.Hour))
					}
					return refuse(response)
				}
				r.router.applyRouting(&seguepb.Routing{Collections: []*milvusapi.Collection{changed}}, 1)
				if !isFirstNodeAlive {
					return nil
				}
				for testutil.ToFloat64(r.metrics.readRetries) == 0 && t.Context().Err() == nil {
					time.Sleep(time.Millisecond)
				}
				return response
			})
		}
		rowCount, err := r.Count(t.Context(), collection, milvusapi.ReadOptions{Strong: true})
		if isFirstNodeAlive {
			require.NoError(t, err)
			require.EqualValues(t, testRowCount, rowCount)
		} else {
			require.ErrorIs(t, err, milvusapi.ErrStaleName)
		}
	}
}
