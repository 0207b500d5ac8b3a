package admin

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
)

func TestRollbackDrainReachesALeaderOfAnEarlierRelease(t *testing.T) {
	client := dialScriptedServer(
		t,
		Config{},
		func(_ context.Context, _ int32, request any) (*seguepb.ClusterStatus, error) {
			if request.(*seguepb.DrainNodesRequest).GetIsRollback() {
				return nil, status.Error(
					codes.FailedPrecondition,
					"field 26 of DrainNodesRequest is not supported by this binary",
				)
			}
			return &seguepb.ClusterStatus{}, nil
		},
	)
	_, err := client.RequestRollbackDrain(t.Context(), []string{"proxy-1"})
	require.NoError(t, err)
}
