package node

import (
	"context"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/connectivity"

	"github.com/segue-db/segue/internal/dev/bubble"
)

func TestTransientConnectionClosesOnlyAfterItsLastCall(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var used []*grpc.ClientConn
		peers := NewPeers(grpc.WithUnaryInterceptor(
			func(_ context.Context, _ string, duration, _ any, connection *grpc.ClientConn, _ grpc.UnaryInvoker, _ ...grpc.CallOption) error {
				used = append(used, connection)
				time.Sleep(duration.(time.Duration))
				require.NotEqual(t, connectivity.Shutdown, connection.GetState())
				return nil
			},
		))
		defer peers.Close()
		connection := peers.GetTransientConnection("node")
		require.NoError(t, connection.Invoke(t.Context(), "method", time.Millisecond, nil))
		require.NoError(t, connection.Invoke(t.Context(), "method", 3*transientRetention, nil))
		require.Same(t, used[0], used[1])
		time.Sleep(transientRetention)
		synctest.Wait()
		require.Equal(t, connectivity.Shutdown, used[0].GetState())
		require.Empty(t, peers.transients)
		require.NoError(t, connection.Invoke(t.Context(), "method", time.Millisecond, nil))
	})
}
