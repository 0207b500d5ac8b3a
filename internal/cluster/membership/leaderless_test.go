package membership

import (
	"log/slog"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"go.etcd.io/etcd/api/v3/v3rpc/rpctypes"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"

	"github.com/segue-db/segue/internal/dev/emulatortest"
)

func TestCallsSucceedWhileOneMemberHasNoLeader(t *testing.T) {
	t.Parallel()
	etcd := emulatortest.StartEtcd(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	var refusalCount atomic.Int32
	isolated := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		if len(metadata.ValueFromIncomingContext(stream.Context(), rpctypes.MetadataRequireLeaderKey)) > 0 {
			refusalCount.Add(1)
			return rpctypes.ErrGRPCNoLeader
		}
		<-stream.Context().Done()
		return stream.Context().Err()
	}))
	t.Cleanup(isolated.Stop)
	go func() { _ = isolated.Serve(listener) }()
	client, err := New(
		Config{Endpoints: []string{listener.Addr().String(), etcd.Address}},
		slog.New(slog.DiscardHandler),
	)
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })

	for index := byte(0); refusalCount.Load() < 10; index++ {
		require.NoError(t, client.PutValue(t.Context(), "name", []byte{index}))
		value, err := client.GetValue(t.Context(), "name")
		require.NoError(t, err)
		require.Equal(t, []byte{index}, value)
	}
	startNode(t, client, 1).passCheck(t, client)
}
