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

func TestNodeWithoutTheBucketLosesItsCallsAndGetsNoTask(t *testing.T) {
	versions := map[string]*seguepb.VersionRange{}
	for kind, version := range format.Generations[1] {
		versions[kind.String()] = &seguepb.VersionRange{Min: version, Max: version}
	}
	worker := state.Node{Report: &seguepb.NodeReport{}, ReportTime: time.Now(), Registration: &seguepb.NodeRegistration{
		Id: "data-1", Capabilities: []string{node.CapabilityFlush}, GateChecked: true,
		ReadVersions: versions, WriteVersions: versions,
	}}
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
