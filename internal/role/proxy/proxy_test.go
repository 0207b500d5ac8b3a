package proxy

import (
	"context"
	"net"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

func TestPublicPortOpensWithRoutingAndADrainFinishesItsRequests(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := listener.Addr().String()
	require.NoError(t, listener.Close())
	env := newTestEnv(t)
	defer env.Peers.Close()
	proxy, err := New(env, Config{PublicListenAddress: address, DrainDelay: time.Millisecond})
	require.NoError(t, err)
	ctx, startDrain := context.WithCancel(t.Context())
	defer startDrain()
	runResult := runProxy(ctx, t, proxy.(*component))
	isPortClosed := func() bool {
		connection, err := net.Dial("tcp", address)
		return err != nil || connection.Close() != nil
	}
	assert.False(t, proxy.IsReady())
	assert.True(t, isPortClosed())

	nodes := startNodes(t, 1)
	proxy.ApplyDirective(&seguepb.NodeDirective{Routing: &seguepb.Routing{
		Collections: []*milvusapi.Collection{makeCollection(nodes)}, Aliases: map[string]uint64{"current": 1},
	}})
	require.Eventually(t, proxy.IsReady, testTimeout, time.Millisecond)
	connection, err := env.Peers.GetConnection(address)
	require.NoError(t, err)
	_, err = seguepb.NewAdminClient(connection).GetStatus(t.Context(), &seguepb.GetStatusRequest{})
	assert.Equal(t, codes.Unavailable, status.Code(err), "no leader is known")

	nodes[0].setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
		startDrain()
		assert.Eventually(t, isPortClosed, testTimeout, time.Millisecond)
		assert.False(t, proxy.IsReady())
		return response
	})
	result, err := milvuspb.NewMilvusServiceClient(connection).Query(t.Context(), &milvuspb.QueryRequest{
		CollectionName:   "current",
		OutputFields:     []string{"count(*)"},
		ConsistencyLevel: commonpb.ConsistencyLevel_Strong,
	})
	require.NoError(t, err)
	assert.Equal(t, []int64{testRowCount}, result.FieldsData[0].GetScalars().GetLongData().GetData())
	assert.True(t, nodes[0].lastRequest.Load().Strong)
	assert.NoError(t, <-runResult)
}

func TestSearchLatencySampleIsBoundedAndCountsEverySearch(t *testing.T) {
	var sample latencySample
	for range 3 * maxSampleCount {
		sample.addDuration(time.Millisecond)
	}
	microseconds, count := sample.takeAll()
	assert.Len(t, microseconds, maxSampleCount)
	assert.EqualValues(t, 1000, microseconds[0])
	assert.EqualValues(t, 3*maxSampleCount, count)
	_, count = sample.takeAll()
	assert.Zero(t, count)
}
