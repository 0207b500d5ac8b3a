package jobs

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/state"
	"github.com/segue-db/segue/internal/format"
)

func newFlushWorker(nodeID string) state.Node {
	versions := map[string]*seguepb.VersionRange{}
	for kind, version := range format.Generations[1] {
		versions[kind.String()] = &seguepb.VersionRange{Min: version, Max: version}
	}
	return state.Node{Report: &seguepb.NodeReport{}, ReportTime: time.Now(), Registration: &seguepb.NodeRegistration{
		Id: nodeID, Capabilities: []string{node.CapabilityFlush}, GateChecked: true,
		ReadVersions: versions, WriteVersions: versions,
	}}
}

func TestNodeWithoutTheBucketLosesItsCallsAndGetsNoTask(t *testing.T) {
	worker := newFlushWorker("data-1")
	ctx, cancel := context.WithCancelCause(t.Context())
	pool := newPool()
	pool.calls[&call{worker.Registration, cancel}] = true
	pool.refresh([]state.Node{worker}, gate.New(1), worker.ReportTime)
	require.True(t, pool.HasWorker(node.CapabilityFlush))
	require.NoError(t, ctx.Err())

	worker.Report.BucketError = new("timeout")
	pool.refresh([]state.Node{worker}, gate.New(1), worker.ReportTime)
	require.False(t, pool.HasWorker(node.CapabilityFlush))
	require.ErrorIs(t, context.Cause(ctx), errNodeLost)
}

func TestDrainedNodeGetsTasksOnlyWhileNoOtherWorkerHasItsCapability(t *testing.T) {
	drained, other, pool := newFlushWorker("stream-1"), newFlushWorker("stream-2"), newPool()
	drained.Draining = true
	selectWorker := func(nodes ...state.Node) string {
		pool.refresh(nodes, gate.New(1), other.ReportTime)
		return pool.SelectWorker(WorkerRequest{Capability: node.CapabilityFlush, PreferredID: "stream-1"}).GetId()
	}
	require.Equal(t, "stream-2", selectWorker(drained, other))
	require.Equal(t, "stream-1", selectWorker(drained))
	other.Report.BucketError = new("timeout")
	require.Equal(t, "stream-1", selectWorker(drained, other))
	drained.Report.DrainRequested = true
	require.Empty(t, selectWorker(drained, other), "a node that has received SIGTERM is about to exit")
}
