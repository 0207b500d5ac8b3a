package node

import (
	"context"
	"net"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
)

// pausedLeader accepts calls and answers none.
type pausedLeader struct {
	seguepb.UnimplementedCoordinatorServer
	called chan struct{}
}

func (l pausedLeader) AcquireBudget(ctx context.Context, _ *seguepb.BudgetRequest) (*seguepb.BudgetResponse, error) {
	close(l.called)
	<-ctx.Done()
	return nil, ctx.Err()
}

func TestCallToAPausedLeaderFailsWhenASuccessorIsElected(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server, paused, env := NewServer(), pausedLeader{called: make(chan struct{})}, &Env{Peers: NewPeers()}
	seguepb.RegisterCoordinatorServer(server, paused)
	go func() { _ = server.Serve(listener) }()
	defer server.Stop()
	defer env.Peers.Close()

	require.True(t, env.ReplaceLeader(listener.Addr().String()))
	connection, err := env.GetLeaderConnection()
	require.NoError(t, err)
	require.False(t, env.ReplaceLeader(""))
	go func() {
		<-paused.called
		env.ReplaceLeader("successor")
	}()
	_, err = seguepb.NewCoordinatorClient(connection).AcquireBudget(t.Context(), &seguepb.BudgetRequest{})
	require.Equal(t, codes.Unavailable, status.Code(err))
}
