package admin

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func TestDecommissionRepeatsALostRequestAndWaitsForTheReplicasOfALostNode(t *testing.T) {
	var requestCount, lastCall atomic.Int32
	respond := func(_ context.Context, call int32, request any) (*seguepb.ClusterStatus, error) {
		lastCall.Store(call)
		node := &seguepb.NodeStatus{Registration: &seguepb.NodeRegistration{Id: "query-1"}, ReplicaCount: 1}
		if _, isRequest := request.(*seguepb.DrainNodesRequest); isRequest {
			requestCount.Add(1)
			node.DrainRequested, node.DecommissionRequested, node.DrainBlocker = true, true, "moving"
		}
		// The node has restarted at call 2, and is lost at call 4.
		if call <= 3 {
			return &seguepb.ClusterStatus{Serving: true, Nodes: []*seguepb.NodeStatus{node}}, nil
		}
		return &seguepb.ClusterStatus{Serving: true, UnderReplicatedShardCount: uint32(5 - call)}, nil
	}
	var blockers []string
	addBlocker := func(_, blocker string) { blockers = append(blockers, blocker) }
	client := dialScriptedServer(t, Config{}, respond)
	require.NoError(t, client.DecommissionNodes(t.Context(), []string{"query-1"}, addBlocker))
	require.Equal(t, []int32{2, 5}, []int32{requestCount.Load(), lastCall.Load()})
	require.Equal(t, []string{"moving", "serving is true, and 1 shards lack replicas"}, blockers)
}
