package admin

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func TestDrainAndDecommissionWaitWhileAPermittedNodeOwnsLogs(t *testing.T) {
	var lastCall atomic.Int32
	respond := func(_ context.Context, call int32, _ any) (*seguepb.ClusterStatus, error) {
		lastCall.Store(call)
		node := &seguepb.NodeStatus{
			Registration:   &seguepb.NodeRegistration{Id: "stream-1"},
			DrainRequested: true, DecommissionRequested: true, DrainPermitted: true,
		}
		if call < 3 {
			node.Logs = []uint32{0}
		}
		return &seguepb.ClusterStatus{Serving: true, Nodes: []*seguepb.NodeStatus{node}}, nil
	}
	nodeIDs := []string{"stream-1"}
	var blockers []string
	addBlocker := func(_, blocker string) { blockers = append(blockers, blocker) }
	require.NoError(t, dialScriptedServer(t, Config{}, respond).DecommissionNodes(t.Context(), nodeIDs, addBlocker))
	require.EqualValues(t, 3, lastCall.Load())
	require.Equal(t, []string{"it owns logs, because no other node can take them"}, blockers)
	require.NoError(t, dialScriptedServer(t, Config{}, respond).DrainNodes(t.Context(), nodeIDs, nil))
	require.EqualValues(t, 3, lastCall.Load())
}
