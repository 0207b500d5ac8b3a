package node

import (
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/protowire"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/transport/clusterid"
)

func TestCallWithAnUnknownFieldOrFieldTypeDoesNotReachItsHandler(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := NewServer()
	defer server.Stop()
	seguepb.RegisterWorkerServer(server, seguepb.UnimplementedWorkerServer{})
	go func() { _ = server.Serve(listener) }()
	connection, err := grpc.NewClient("passthrough:///"+listener.Addr().String(),
		grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	require.NoError(t, err)
	defer connection.Close()

	extended := &seguepb.Task{}
	extended.ProtoReflect().SetUnknown(protowire.AppendVarint(protowire.AppendTag(nil, 99, protowire.VarintType), 1))
	collection := &seguepb.CollectionRecord{Schema: &seguepb.Schema{Fields: []*seguepb.Field{{Type: 77}}}}
	for task, expected := range map[*seguepb.Task]codes.Code{
		{AttemptId: "known"}:     codes.Unimplemented,
		extended:                 codes.FailedPrecondition,
		{Collection: collection}: codes.FailedPrecondition,
	} {
		_, err := seguepb.NewWorkerClient(connection).RunTask(t.Context(), task)
		require.Equal(t, expected, status.Code(err), "task %v: %v", task, err)
	}
}

func TestMethodOfAnotherRoleIsUnavailable(t *testing.T) {
	f := newFixture(t)
	f.startNode()
	f.waitForStart()
	nodes, err := f.registry.ListNodes(t.Context())
	require.NoError(t, err)
	cluster, err := f.bucket.ReadCluster(t.Context())
	require.NoError(t, err)
	var identity clusterid.Identity
	identity.AddEtcd(cluster.GetClusterId(), cluster.GetEtcdId())
	peers := NewPeers(identity.GetDialOption())
	defer peers.Close()
	connection, err := peers.GetConnection(nodes[0].GetAddress())
	require.NoError(t, err)
	for method, expected := range map[string]codes.Code{
		"/segue.Admin/GetStatus": codes.Unavailable, "/segue.Admin/LaterMethod": codes.Unimplemented,
	} {
		request, response := &seguepb.GetStatusRequest{}, &seguepb.ClusterStatus{}
		err := connection.Invoke(t.Context(), method, request, response, grpc.WaitForReady(true))
		require.Equal(t, expected, status.Code(err), "%s: %v", method, err)
	}
}
