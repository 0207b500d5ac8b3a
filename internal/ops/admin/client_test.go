package admin

import (
	"context"
	"encoding/base64"
	"encoding/json"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
)

// scriptedServer answers the call with each number, from 1, through respond.
type scriptedServer struct {
	seguepb.UnimplementedAdminServer
	callCount atomic.Int32
	respond   func(ctx context.Context, callNumber int32, request any) (*seguepb.ClusterStatus, error)
}

func (s *scriptedServer) GetStatus(
	ctx context.Context,
	request *seguepb.GetStatusRequest,
) (*seguepb.ClusterStatus, error) {
	return s.respond(ctx, s.callCount.Add(1), request)
}

func (s *scriptedServer) FinalizeUpgrade(
	ctx context.Context,
	request *seguepb.FinalizeUpgradeRequest,
) (*seguepb.ClusterStatus, error) {
	return s.respond(ctx, s.callCount.Add(1), request)
}

func (s *scriptedServer) DrainNodes(
	ctx context.Context,
	request *seguepb.DrainNodesRequest,
) (*seguepb.ClusterStatus, error) {
	return s.respond(ctx, s.callCount.Add(1), request)
}

func dialScriptedServer(
	t *testing.T,
	config Config,
	respond func(context.Context, int32, any) (*seguepb.ClusterStatus, error),
) *Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer()
	seguepb.RegisterAdminServer(server, &scriptedServer{respond: respond})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	config.Endpoint = listener.Addr().String()
	client, err := Dial(config)
	require.NoError(t, err)
	t.Cleanup(func() { require.NoError(t, client.Close()) })
	return client
}

func TestCallsCarryTheTokenAndRetryOnlyDuringAFailover(t *testing.T) {
	client := dialScriptedServer(
		t,
		Config{Token: "secret"},
		func(ctx context.Context, callNumber int32, _ any) (*seguepb.ClusterStatus, error) {
			if values := metadata.ValueFromIncomingContext(
				ctx,
				"authorization",
			); len(values) != 1 ||
				values[0] != base64.StdEncoding.EncodeToString([]byte("secret")) {
				return nil, status.Error(codes.Unauthenticated, "wrong token")
			}
			switch callNumber {
			case 1, 2:
				return nil, status.Error(codes.Unavailable, "no leader")
			case 4:
				return nil, status.Error(codes.FailedPrecondition, "node query-1 is old")
			}
			return &seguepb.ClusterStatus{Gate: "open"}, nil
		},
	)
	cluster, err := client.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, "open", cluster.GetGate())
	_, err = client.FinalizeUpgrade(t.Context(), false)
	require.ErrorIs(t, err, ErrRefused)
	require.ErrorContains(t, err, "query-1")
}

func TestAttemptsOfOneCallShareAnIdempotencyKey(t *testing.T) {
	keys := make(chan string, 3)
	respond := func(ctx context.Context, callNumber int32, _ any) (*seguepb.ClusterStatus, error) {
		keys <- metadata.ValueFromIncomingContext(ctx, "idempotency-key")[0]
		if callNumber == 1 {
			return nil, status.Error(codes.Unavailable, "no leader")
		}
		return &seguepb.ClusterStatus{}, nil
	}
	client := dialScriptedServer(t, Config{}, respond)
	for range 2 {
		_, err := client.GetStatus(t.Context())
		require.NoError(t, err)
	}
	firstKey := <-keys
	require.Equal(t, firstKey, <-keys)
	require.NotEqual(t, firstKey, <-keys)
}

func TestRetriesEndAfterTheRetryTimeout(t *testing.T) {
	client := dialScriptedServer(
		t,
		Config{RetryTimeout: time.Millisecond},
		func(context.Context, int32, any) (*seguepb.ClusterStatus, error) {
			return nil, status.Error(codes.Unavailable, "no leader")
		},
	)
	_, err := client.GetStatus(t.Context())
	require.Equal(t, codes.Unavailable, status.Code(err))
}

func TestDrainNodesRepeatsALostRequestAndFailsForARestartedNode(t *testing.T) {
	var repeated atomic.Pointer[seguepb.DrainNodesRequest]
	client := dialScriptedServer(
		t,
		Config{},
		func(_ context.Context, callNumber int32, request any) (*seguepb.ClusterStatus, error) {
			first := &seguepb.NodeStatus{
				Registration:   &seguepb.NodeRegistration{Id: "first", Incarnation: 1},
				DrainRequested: true,
				DrainBlocker:   "blocker",
			}
			second := &seguepb.NodeStatus{
				Registration:   &seguepb.NodeRegistration{Id: "second", Incarnation: 2},
				DrainRequested: true,
			}
			if callNumber > 1 {
				// A new leader knows no request, and the second node has restarted.
				first.DrainRequested, first.DrainBlocker, second.DrainRequested, second.Registration.Incarnation = false, "", false, 3
				if drain, isDrain := request.(*seguepb.DrainNodesRequest); isDrain {
					repeated.Store(drain)
					first.DrainPermitted = true
				}
			}
			return &seguepb.ClusterStatus{Nodes: []*seguepb.NodeStatus{first, second}}, nil
		},
	)
	var blockers []string
	addBlocker := func(node *seguepb.NodeStatus) { blockers = append(blockers, node.GetDrainBlocker()) }
	err := client.DrainNodes(t.Context(), []string{"first", "second", "unlisted"}, addBlocker)
	require.ErrorContains(t, err, "no drain permit for second")
	require.ErrorContains(t, err, "no drain permit for unlisted")
	require.NotContains(t, err.Error(), "first")
	require.Equal(t, []string{"first"}, repeated.Load().GetNodeIds())
	require.Equal(t, "blocker", blockers[0])
}

func TestReportHasTheDocumentedFields(t *testing.T) {
	ranges := map[string]*seguepb.VersionRange{"segment": {Min: 1, Max: 2}}
	encoded, err := json.Marshal(NewReport(&seguepb.ClusterStatus{
		Gate:            "open",
		RollbackAllowed: true,
		Storage:         &seguepb.StorageStatus{SegmentCounts: map[uint32]uint64{1: 12, 2: 0}},
		Nodes: []*seguepb.NodeStatus{
			{
				Registration: &seguepb.NodeRegistration{
					Id:            "query-1",
					Role:          "query",
					Generation:    2,
					ReadVersions:  ranges,
					WriteVersions: ranges,
				},
			},
		},
	}))
	require.NoError(t, err)
	for _, expected := range []string{
		`"gate":"open"`, `"rollback_allowed":true`, `"segments":{"1":12}`, `"id":"query-1","role":"query","generation":2`,
		`"read_versions":{"segment":{"min":1,"max":2}}`, `"write_versions":{"segment":{"min":1,"max":2}}`,
	} {
		require.Contains(t, string(encoded), expected)
	}
	require.NotContains(t, string(encoded), "null")
}

func TestPlanUpgradeFollowsTheStages(t *testing.T) {
	node := &seguepb.NodeStatus{
		Registration: &seguepb.NodeRegistration{Id: "query-1", Generation: 1},
		DrainBlocker: "no replica",
	}
	cluster := &seguepb.ClusterStatus{
		Gate:             "open",
		WriteGeneration:  1,
		Nodes:            []*seguepb.NodeStatus{node},
		FinalizeBlockers: []string{"query-1 is old"},
		Storage:          &seguepb.StorageStatus{Converted: true},
	}
	listDone := func() (done []bool) {
		for _, step := range PlanUpgrade(cluster) {
			done = append(done, step.Done)
		}
		return done
	}
	require.Equal(t, []bool{false, false, false}, listDone())
	require.Equal(t, []string{"query-1: no replica"}, PlanUpgrade(cluster)[0].Blockers)
	require.Equal(t, cluster.GetFinalizeBlockers(), PlanUpgrade(cluster)[1].Blockers)
	node.Registration.Generation = 2
	require.Equal(t, []bool{true, false, false}, listDone())
	cluster.Gate, cluster.WriteGeneration, cluster.Storage.Converted, cluster.ConversionPaused = "committed", 2, false, true
	require.Equal(t, []bool{true, true, false}, listDone())
	require.Contains(t, PlanUpgrade(cluster)[2].Blockers[0], "paused")
	cluster.Storage.Converted = true
	require.Equal(t, []bool{false, true, true}, listDone(), "the binaries of generation 3 need no finalization")
	node.Registration.Generation = 3
	require.Equal(t, []bool{true, true, true}, listDone())
	cluster.WriteGeneration = 3
	require.Equal(t, []bool{true, true, true}, listDone())
}

func TestStatusIsRetriedAfterAnAttemptTimesOut(t *testing.T) {
	client := dialScriptedServer(
		t,
		Config{},
		func(_ context.Context, callNumber int32, _ any) (*seguepb.ClusterStatus, error) {
			if callNumber == 1 {
				return nil, status.Error(codes.DeadlineExceeded, "the leader is paused")
			}
			return &seguepb.ClusterStatus{Gate: "open"}, nil
		},
	)
	cluster, err := client.GetStatus(t.Context())
	require.NoError(t, err)
	require.Equal(t, "open", cluster.GetGate())
}
