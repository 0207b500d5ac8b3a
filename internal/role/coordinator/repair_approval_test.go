package coordinator

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

// approvalRecorder is a maintainer without damage that records the approval of an applying call.
type approvalRecorder struct {
	maintainer
	approval *seguepb.RepairApproval
}

func (r *approvalRecorder) RepairCatalog(
	_ context.Context, apply, _ bool, approval *seguepb.RepairApproval,
) (*seguepb.RepairResult, error) {
	if apply {
		r.approval = approval
	}
	return &seguepb.RepairResult{}, nil
}

func TestRepairReplacesNoChunkThatItsApprovalLacks(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		c.createCollection("items", 1)
		isReplaced, recorder := false, &approvalRecorder{}
		leader := c.newLeaderWithLostChunk(c.ctx, func() { isReplaced = true })
		leader.term.maintainer = recorder
		request := &seguepb.RepairRequest{Apply: true, Approval: &seguepb.RepairApproval{}}
		result, err := leader.Repair(c.ctx, request)
		require.NoError(c, err)
		require.Len(c, result.GetRemaining(), 1)
		require.False(c, isReplaced)
		require.Same(c, request.GetApproval(), recorder.approval)

		plan, err := leader.Repair(c.ctx, &seguepb.RepairRequest{})
		require.NoError(c, err)
		require.True(c, plan.GetAcceptsApproval())
		request.Approval.Losses = plan.GetRemaining()
		result, err = leader.Repair(c.ctx, request)
		require.NoError(c, err)
		require.Empty(c, result.GetRemaining())
		require.True(c, isReplaced)
	})
}
