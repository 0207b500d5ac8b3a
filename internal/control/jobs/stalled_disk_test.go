package jobs

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/state"
)

func TestWorkerWithAStalledDiskLosesItsTasksUnlessItIsTheLastOne(t *testing.T) {
	stalled, other, pool := newFlushWorker("data-1"), newFlushWorker("data-2"), newPool()
	stalled.Report.IsCacheDiskStalled = true
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	pool.calls[&call{stalled.Registration, cancel}] = true
	selectWorker := func(nodes ...state.Node) string {
		pool.refresh(nodes, gate.New(1), other.ReportTime)
		return pool.SelectWorker(WorkerRequest{Capability: node.CapabilityFlush, PreferredID: "data-1"}).GetId()
	}
	require.Equal(t, "data-1", selectWorker(stalled))
	require.NoError(t, ctx.Err())
	require.Equal(t, "data-2", selectWorker(stalled, other))
	require.ErrorIs(t, context.Cause(ctx), errNodeLost)
	stalled.Report.IsCacheDiskStalled = false
	require.Equal(t, "data-1", selectWorker(stalled, other))
}

func TestQueryNodeWithAStalledDiskLosesItsPrefetches(t *testing.T) {
	replica, pool := newFlushWorker("query-1"), newPool()
	replica.Registration.Capabilities = []string{node.CapabilityQuery}
	ctx, cancel := context.WithCancelCause(t.Context())
	defer cancel(nil)
	pool.calls[&call{replica.Registration, cancel}] = true
	pool.refresh([]state.Node{replica}, gate.New(1), replica.ReportTime)
	require.NoError(t, ctx.Err())
	replica.Report.IsCacheDiskStalled = true
	pool.refresh([]state.Node{replica}, gate.New(1), replica.ReportTime)
	require.ErrorIs(t, context.Cause(ctx), errNodeLost)
}
