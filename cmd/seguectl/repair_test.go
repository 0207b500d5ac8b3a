package main

import (
	"context"
	"net"
	"os"
	"path/filepath"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/ops/admin"
)

// repairServer finds one of its damages at a time. An applying call ends that damage, and then returns applyError.
type repairServer struct {
	seguepb.UnimplementedAdminServer
	damages    []*seguepb.Damage
	applyError error
}

func (s *repairServer) Repair(_ context.Context, request *seguepb.RepairRequest) (*seguepb.RepairResult, error) {
	found := s.damages[:min(len(s.damages), 1)]
	if !request.GetApply() || len(found) == 0 {
		return &seguepb.RepairResult{Remaining: found}, nil
	}
	s.damages = s.damages[1:]
	return &seguepb.RepairResult{Repaired: found}, s.applyError
}

func applyRepair(t *testing.T, service *repairServer) (string, error) {
	return runRepairCommand(t, service, "", true)
}

func runRepairCommand(t *testing.T, service *repairServer, preview repairPreview, apply bool) (string, error) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	seguepb.RegisterAdminServer(server, service)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	client, err := admin.Dial(admin.Config{Endpoint: listener.Addr().String()})
	require.NoError(t, err)
	defer func() { require.NoError(t, client.Close()) }()
	var output strings.Builder
	err = runRepair(t.Context(), client, &output, preview, apply)
	return output.String(), err
}

func TestInterruptedRepairFailsAndPrintsItsPlan(t *testing.T) {
	output, err := applyRepair(t, &repairServer{
		damages:    []*seguepb.Damage{{Key: "segment", LosesData: true}},
		applyError: status.Error(codes.Unavailable, "the leader has stopped"),
	})
	require.ErrorContains(t, err, "may have been applied")
	require.Contains(t, output, "outcome unknown: segment")
	require.Contains(t, output, "WITH LOSS")
}

func TestRepairVerifiesTheBucketBeforeItReportsNoDamage(t *testing.T) {
	output, err := applyRepair(t, &repairServer{damages: []*seguepb.Damage{{Key: "record"}, {Key: "segment"}}})
	require.Error(t, err)
	require.Contains(t, output, "repaired: record")
	require.Contains(t, output, "damaged: segment")
}

func TestRepairRefusesALossThatThePreviewLacked(t *testing.T) {
	lost := &seguepb.Damage{Key: "segment", Problem: "missing", Remedy: "loses 9 rows", LosesData: true}
	for name, previewed := range map[string][]*seguepb.Damage{
		"no damage":      nil,
		"another object": {{Key: "record"}},
		"a smaller loss": {{Key: "segment", Problem: "missing", Remedy: "loses 1 row", LosesData: true}},
	} {
		t.Run(name, func(t *testing.T) {
			service, preview := &repairServer{
				damages: previewed,
			}, repairPreview(
				filepath.Join(t.TempDir(), "new", "plan"),
			)
			_, _ = runRepairCommand(t, service, preview, false)
			service.damages = []*seguepb.Damage{lost}
			output, err := runRepairCommand(t, service, preview, true)
			require.ErrorIs(t, err, errUnpreviewedLoss)
			require.Contains(t, output, "WITH LOSS: loses 9 rows")
			require.Len(t, service.damages, 1)

			output, err = runRepairCommand(t, service, preview, true)
			require.NoError(t, err)
			require.Contains(t, output, "repaired: segment")
			require.NoFileExists(t, string(preview))
		})
	}
}

func TestRepairAppliesAPreviewedLossAndAnyLosslessRemedy(t *testing.T) {
	lost := &seguepb.Damage{Key: "segment", LosesData: true}
	for _, found := range []*seguepb.Damage{lost, {Key: "record"}} {
		service, preview := &repairServer{
			damages: []*seguepb.Damage{lost},
		}, repairPreview(
			filepath.Join(t.TempDir(), "plan"),
		)
		_, err := runRepairCommand(t, service, preview, false)
		require.ErrorContains(t, err, "pass --yes")
		service.damages = []*seguepb.Damage{found}
		_, err = runRepairCommand(t, service, preview, true)
		require.NoError(t, err)
		require.Empty(t, service.damages)
	}
}

func TestRepairReplacesAnUnreadablePreviewAndAppliesNothing(t *testing.T) {
	service := &repairServer{damages: []*seguepb.Damage{{Key: "segment", LosesData: true}}}
	preview := repairPreview(filepath.Join(t.TempDir(), "plan"))
	require.NoError(t, os.WriteFile(string(preview), []byte{0xff}, 0o600))
	_, err := runRepairCommand(t, service, preview, true)
	require.ErrorContains(t, err, "nothing was changed")
	require.Len(t, service.damages, 1)
	_, err = runRepairCommand(t, service, preview, true)
	require.NoError(t, err)
}

func TestFailedWriteOfAPlanLeavesNoFile(t *testing.T) {
	path := filepath.Join(t.TempDir(), "plan")
	require.NoError(t, os.Symlink("/dev/full", path))
	plan := []*seguepb.Damage{{Key: "segment", LosesData: true}}
	require.Error(t, repairPreview(path).storePlan(plan))
	require.NoFileExists(t, path)
	require.NoError(t, repairPreview(path).checkPlan(plan))
}
