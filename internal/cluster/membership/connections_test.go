package membership

import (
	"context"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/segue-db/segue/internal/dev/emulatortest"
)

func TestANodeLeavesAMemberThatAnswersOnlyPings(t *testing.T) {
	t.Parallel()
	etcd := emulatortest.StartEtcd(t)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	isolated := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		<-stream.Context().Done()
		return stream.Context().Err()
	}))
	t.Cleanup(isolated.Stop)
	go func() { _ = isolated.Serve(listener) }()
	var hasDialed atomic.Bool
	dial := func(ctx context.Context, address string) (net.Conn, error) {
		if !hasDialed.Swap(true) {
			address = listener.Addr().String()
		}
		return new(net.Dialer).DialContext(ctx, "tcp", address)
	}
	client, err := New(Config{Endpoints: []string{etcd.Address}, Dial: dial}, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	startNode(t, client, 1).passCheck(t, client)
}
