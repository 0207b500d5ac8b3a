package main

import (
	"context"
	"net"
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
	err = runRepair(t.Context(), client, &output, true)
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
