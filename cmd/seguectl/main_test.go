package main

import (
	"bytes"
	"context"
	"fmt"
	"net"
	"os"
	"path/filepath"
	"strings"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/chunk"
)

// oversizedGeneration is the target whose rehearsal finds a shortage.
const oversizedGeneration = 7

// recordingServer keeps the last request, and refuses a finalization while blocked is set.
type recordingServer struct {
	mutex   sync.Mutex
	last    proto.Message
	blocked bool
}

func (s *recordingServer) handleCall(
	_ context.Context,
	request any,
	info *grpc.UnaryServerInfo,
	_ grpc.UnaryHandler,
) (any, error) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if rehearsal, isRehearsal := request.(*seguepb.RehearsalRequest); isRehearsal {
		if rehearsal.GetTargetGeneration() == oversizedGeneration {
			return &seguepb.Rehearsal{Generation: oversizedGeneration, Shortages: []string{"query-1 lacks disk"}}, nil
		}
		return &seguepb.Rehearsal{Generation: 2, Seconds: float64(rehearsal.GetDurationMs()) / 1000}, nil
	}
	if _, isFinalization := s.last.(*seguepb.FinalizeUpgradeRequest); !isFinalization ||
		info.FullMethod != seguepb.Admin_GetStatus_FullMethodName {
		s.last = request.(proto.Message)
	}
	if s.blocked && info.FullMethod == seguepb.Admin_FinalizeUpgrade_FullMethodName {
		return nil, status.Error(codes.FailedPrecondition, "node query-1 is old")
	}
	if strings.Contains(info.FullMethod, "Snapshot") {
		return &seguepb.SnapshotList{Snapshots: []*seguepb.SnapshotStatus{{Name: "nightly"}}}, nil
	}
	drain, _ := request.(*seguepb.DrainNodesRequest)
	return &seguepb.ClusterStatus{Gate: "open", WriteGeneration: 1, Nodes: []*seguepb.NodeStatus{
		{
			Registration:   &seguepb.NodeRegistration{Id: "query-1", Generation: 1},
			DrainRequested: !drain.GetCancel(),
			DrainPermitted: !drain.GetCancel(),
		},
	}}, nil
}

func TestCommands(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	recorder := &recordingServer{}
	server := grpc.NewServer(grpc.UnaryInterceptor(recorder.handleCall))
	seguepb.RegisterAdminServer(server, seguepb.UnimplementedAdminServer{})
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	directory := t.TempDir()
	require.NoError(
		t,
		os.WriteFile(
			filepath.Join(directory, "cluster.json"),
			fmt.Appendf(nil, `{"endpoint": %q}`, listener.Addr()),
			0o600,
		),
	)
	fencePath := filepath.Join(directory, "fence")
	require.NoError(t, os.WriteFile(fencePath, chunk.EncodeFence(chunk.Identity{Sequence: 1}), 0o600))
	t.Setenv("SEGUE_S3_BUCKET", "")

	for _, test := range []struct {
		arguments, input string
		blocked          bool
		// request is the last one that the server gets; output or failure is part of the result.
		request         proto.Message
		output, failure string
	}{
		{arguments: "status", request: &seguepb.GetStatusRequest{}, output: "may stop"},
		{arguments: "status --json", request: &seguepb.GetStatusRequest{}, output: `"gate": "open"`},
		{arguments: "upgrade plan", request: &seguepb.GetStatusRequest{}, output: "exits: query-1"},
		{arguments: "upgrade finalize --dry-run --yes", request: &seguepb.FinalizeUpgradeRequest{DryRun: true}, output: "Nothing blocks"},
		{arguments: "upgrade finalize", request: &seguepb.FinalizeUpgradeRequest{DryRun: true}, failure: "not confirmed"},
		{arguments: "upgrade finalize", input: "yes\n", request: &seguepb.FinalizeUpgradeRequest{}, output: "rollback is impossible"},
		{arguments: "upgrade finalize --yes", request: &seguepb.FinalizeUpgradeRequest{}, output: "rollback is impossible"},
		{arguments: "upgrade finalize --yes", blocked: true, request: &seguepb.FinalizeUpgradeRequest{DryRun: true}, failure: "query-1"},
		{
			arguments: "upgrade finalize --yes --to 7", failure: "refused by the rehearsal: query-1 lacks disk",
			request: &seguepb.FinalizeUpgradeRequest{DryRun: true, TargetGeneration: oversizedGeneration},
		},
		{
			arguments: "upgrade finalize --yes --to 7 --skip-rehearsal",
			request:   &seguepb.FinalizeUpgradeRequest{TargetGeneration: oversizedGeneration},
		},
		// The mock forecasts the duration of the rehearsal, which must outlast the slow start of the budget.
		{arguments: "upgrade finalize --yes", output: "the conversion takes 2m0s", request: &seguepb.FinalizeUpgradeRequest{}},
		{arguments: "upgrade rehearse --to 7", failure: "query-1 lacks disk", output: "Forecast"},
		{arguments: "upgrade cancel", request: &seguepb.CancelUpgradeRequest{}, output: "open"},
		{arguments: "upgrade finalise", failure: "unknown command"},
		{arguments: "node drain query-1", request: &seguepb.DrainNodesRequest{NodeIds: []string{"query-1"}}, output: "query-1 may stop"},
		{
			arguments: "node decommission query-1", failure: "too old",
			request: &seguepb.DrainNodesRequest{NodeIds: []string{"query-1"}, Decommission: true},
		},
		{arguments: "node drain --cancel query-1", request: &seguepb.DrainNodesRequest{NodeIds: []string{"query-1"}, Cancel: true}},
		{arguments: "conversion pause", request: &seguepb.SetConversionRequest{Paused: new(true)}},
		{arguments: "conversion resume", request: &seguepb.SetConversionRequest{Paused: new(false)}},
		{arguments: "conversion limit --mib-per-second 1.5", request: &seguepb.SetConversionRequest{LimitBytesPerSecond: new(uint64(3 << 19))}},
		{arguments: "conversion limit --mib-per-second -1", failure: "--mib-per-second"},
		{arguments: "conversion limit", failure: "mib-per-second"},
		{arguments: "snapshot create nightly --collection items", request: &seguepb.SnapshotRequest{Name: "nightly", CollectionName: "items"}, output: "created"},
		{arguments: "snapshot restore nightly --to copy", request: &seguepb.SnapshotRequest{Name: "nightly", CollectionName: "copy"}, output: "restored"},
		{arguments: "snapshot drop nightly", request: &seguepb.SnapshotRequest{Name: "nightly"}, output: "dropped"},
		{arguments: "snapshot list", request: &seguepb.SnapshotRequest{}, output: "nightly"},
		{arguments: "inspect " + fencePath, output: `"type": "fence"`},
		{arguments: "inspect " + filepath.Join(directory, "cluster.json"), failure: "corrupt"},
		{arguments: "check", failure: "no bucket is selected"},
		{arguments: "check --s3-bucket b --s3-endpoint http://127.0.0.1:1 --s3-secret-key k", failure: "--s3-access-key"},
		{arguments: "status --token a --token-file b", failure: "token-file"},
	} {
		t.Run(test.arguments, func(t *testing.T) {
			recorder.mutex.Lock()
			recorder.last, recorder.blocked = nil, test.blocked
			recorder.mutex.Unlock()
			var output bytes.Buffer
			command := newRootCommand()
			command.SetArgs(append(strings.Fields(test.arguments), "--dir", directory))
			command.SetIn(strings.NewReader(test.input))
			command.SetOut(&output)
			if err := command.ExecuteContext(t.Context()); test.failure == "" {
				require.NoError(t, err)
			} else {
				require.ErrorContains(t, err, test.failure)
			}
			require.Contains(t, output.String(), test.output)
			recorder.mutex.Lock()
			defer recorder.mutex.Unlock()
			require.True(t, proto.Equal(test.request, recorder.last), "last request: %v", recorder.last)
		})
	}
}

func TestStoppedLocalClusterFailsWithoutRetries(t *testing.T) {
	directory := t.TempDir()
	clusterJSON := `{"endpoint": "127.0.0.1:0", "services": [{"pid": 0}, {"pid": 0}]}`
	require.NoError(t, os.WriteFile(filepath.Join(directory, "cluster.json"), []byte(clusterJSON), 0o600))
	command := newRootCommand()
	command.SetArgs([]string{"status", "--dir", directory})
	require.ErrorContains(t, command.ExecuteContext(t.Context()), "is down; run `segue-dev up")
}
