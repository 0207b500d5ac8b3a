package admin

import (
	"context"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
)

func TestDecommissionOfALostNodeWaitsForTheConfiguredReplicas(t *testing.T) {
	var lastCall atomic.Int32
	respond := func(_ context.Context, call int32, _ any) (*seguepb.ClusterStatus, error) {
		lastCall.Store(call)
		return &seguepb.ClusterStatus{Serving: true, IncompleteShardCount: uint32(3 - call)}, nil
	}
	client := dialScriptedServer(t, Config{}, respond)
	require.NoError(t, client.DecommissionNodes(t.Context(), []string{"query-1"}, func(_, _ string) {}))
	require.EqualValues(t, 3, lastCall.Load())
}

func TestWaitingCommandsDoNotRepeatACancelledRequest(t *testing.T) {
	respond := func(_ context.Context, call int32, request any) (*seguepb.ClusterStatus, error) {
		_, isRequest := request.(*seguepb.DrainNodesRequest)
		return &seguepb.ClusterStatus{Serving: true, Nodes: []*seguepb.NodeStatus{{
			Registration: &seguepb.NodeRegistration{Id: "query-1"}, DrainCancelled: !isRequest,
			DrainRequested: isRequest, DecommissionRequested: isRequest, DrainPermitted: call > 2,
		}}}, nil
	}
	nodeIDs := []string{"query-1"}
	err := dialScriptedServer(t, Config{}, respond).DrainNodes(t.Context(), nodeIDs, nil)
	require.ErrorIs(t, err, errDrainCancelled)
	err = dialScriptedServer(t, Config{}, respond).DecommissionNodes(t.Context(), nodeIDs, func(_, _ string) {})
	require.ErrorIs(t, err, errDrainCancelled)
}

// pausableListener's connections stop sending when pauseCount rises.
type pausableListener struct {
	net.Listener
	pauseCount atomic.Int32
}

func (l *pausableListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	initialCount := l.pauseCount.Load()
	return &pausableConnection{connection, func() bool { return l.pauseCount.Load() > initialCount }}, err
}

type pausableConnection struct {
	net.Conn
	isPaused func() bool
}

func (c *pausableConnection) Write(data []byte) (int, error) {
	if c.isPaused() {
		return len(data), nil
	}
	return c.Conn.Write(data)
}

func TestClientLeavesTheConnectionOfAPausedProxy(t *testing.T) {
	if testing.Short() {
		t.Skip("the test waits for the keepalive timeout")
	}
	t.Parallel()
	inner, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	listener, server := &pausableListener{Listener: inner}, grpc.NewServer()
	respond := func(context.Context, int32, any) (*seguepb.ClusterStatus, error) {
		return &seguepb.ClusterStatus{}, nil
	}
	seguepb.RegisterAdminServer(server, &scriptedServer{respond: respond})
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	client, err := Dial(Config{Endpoint: listener.Addr().String()})
	require.NoError(t, err)
	defer client.Close()
	for range 2 {
		_, err = client.GetStatus(t.Context())
		require.NoError(t, err)
		listener.pauseCount.Add(1)
	}
}

func TestLongCallIsRetriedAtASecondFailover(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		results := []codes.Code{codes.Unavailable, codes.Unavailable, codes.AlreadyExists}
		restore := func(context.Context, any, ...grpc.CallOption) (any, error) {
			time.Sleep(time.Minute)
			code := results[0]
			results = results[1:]
			return nil, status.Error(code, "restore")
		}
		_, err := callWithRetry(t.Context(), &Client{config: Config{RetryTimeout: defaultRetryTimeout}}, restore, nil)
		require.Equal(t, codes.AlreadyExists, status.Code(err))
		require.ErrorContains(t, err, "may have succeeded")
	})
}
