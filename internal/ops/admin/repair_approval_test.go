package admin

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/segue-db/segue/api/seguepb"
)

// repairRecorder records the request of Repair.
type repairRecorder struct {
	seguepb.AdminClient
	request *seguepb.RepairRequest
}

func (r *repairRecorder) Repair(
	_ context.Context, request *seguepb.RepairRequest, _ ...grpc.CallOption,
) (*seguepb.RepairResult, error) {
	r.request = request
	return &seguepb.RepairResult{}, nil
}

func TestRepairApprovesOnlyTheLossesOfItsPlan(t *testing.T) {
	sendPlan := func(acceptsApproval bool, damages ...*seguepb.Damage) *seguepb.RepairApproval {
		recorder := &repairRecorder{}
		plan := &seguepb.RepairResult{Remaining: damages, AcceptsApproval: acceptsApproval}
		_, err := (&Client{service: recorder}).ApplyRepair(t.Context(), plan)
		require.NoError(t, err)
		return recorder.request.GetApproval()
	}
	failedAudit, loss := &seguepb.Damage{Key: "logs/0/"}, &seguepb.Damage{Key: "segment", LosesData: true}
	require.Equal(t, []*seguepb.Damage{loss}, sendPlan(true, failedAudit, loss).GetLosses())
	require.NotNil(t, sendPlan(true, failedAudit))
	require.Nil(t, sendPlan(false, loss), "an earlier leader would refuse the request")
}
