package clusterid

import (
	"fmt"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/health"
	"google.golang.org/grpc/health/grpc_health_v1"
	"google.golang.org/grpc/status"
)

func newIdentity(clusterID string, etcdIDs ...string) *Identity {
	identity := &Identity{}
	for _, etcdID := range etcdIDs {
		identity.AddEtcd(clusterID, etcdID)
	}
	return identity
}

func TestCallsAndStreamsOfAnotherClusterAreUnavailable(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(newIdentity("production", "lost", "current").GetServerOptions()...)
	defer server.Stop()
	grpc_health_v1.RegisterHealthServer(server, health.NewServer())
	go func() { _ = server.Serve(listener) }()

	for caller, test := range map[string]struct {
		option   grpc.DialOption
		expected codes.Code
	}{
		"the same cluster":           {newIdentity("production", "lost", "current").GetDialOption(), codes.OK},
		"a node of the lost etcd":    {newIdentity("production", "lost").GetDialOption(), codes.OK},
		"a node of the current etcd": {newIdentity("production", "current").GetDialOption(), codes.OK},
		"a caller without a name":    {grpc.EmptyDialOption{}, codes.Unavailable},
		"another cluster":            {newIdentity("staging", "current").GetDialOption(), codes.Unavailable},
		"a cluster on a bucket copy": {newIdentity("production", "other").GetDialOption(), codes.Unavailable},
	} {
		connection, err := grpc.NewClient("passthrough:///"+listener.Addr().String(),
			grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(), test.option)
		require.NoError(t, err)
		defer connection.Close()
		client, request := grpc_health_v1.NewHealthClient(connection), &grpc_health_v1.HealthCheckRequest{}
		_, err = client.Check(t.Context(), request)
		require.Equal(t, test.expected, status.Code(err), "%s: %v", caller, err)
		stream, err := client.Watch(t.Context(), request)
		require.NoError(t, err)
		_, err = stream.Recv()
		require.Equal(t, test.expected, status.Code(err), "%s: %v", caller, err)
	}
}

func TestNameHasTheLatestEtcdIDsOnce(t *testing.T) {
	identity := &Identity{}
	for index := range 12 {
		identity.AddEtcd("cluster", fmt.Sprint(index/2))
	}
	require.Equal(t, "cluster/2,3,4,5", identity.GetName())
}
