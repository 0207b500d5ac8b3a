package loadclient

import (
	"bytes"
	"context"
	"crypto/tls"
	"net"
	"net/http"
	"net/http/httptest"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/keepalive"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

const testTimeout = time.Minute

// newEchoServer returns a server of grpc-go that answers each request with itself, unless handle returns an error.
func newEchoServer(t *testing.T, handle func(context.Context) error, options ...grpc.ServerOption) *grpc.Server {
	handler := grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error {
		var message wrapperspb.BytesValue
		if err := stream.RecvMsg(&message); err != nil {
			return err
		}
		if err := handle(stream.Context()); err != nil {
			return err
		}
		return stream.SendMsg(&message)
	})
	server := grpc.NewServer(append(options, handler)...)
	t.Cleanup(server.Stop)
	return server
}

func startServer(t *testing.T, server *grpc.Server) *Client {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	go func() { _ = server.Serve(listener) }()
	client := &Client{Address: listener.Addr().String(), Authorization: "token"}
	t.Cleanup(client.Close)
	return client
}

func acceptCall(context.Context) error { return nil }

func sendEcho(ctx context.Context, t *testing.T, client *Client, payload []byte) error {
	ctx, cancel := context.WithTimeout(ctx, testTimeout)
	defer cancel()
	var response wrapperspb.BytesValue
	err := client.Invoke(ctx, "/test/Echo", wrapperspb.Bytes(payload), &response)
	assert.True(t, err != nil || bytes.Equal(payload, response.GetValue()), "payload of %d bytes", len(payload))
	return err
}

// sendEchoes runs concurrent callers, each with payloads of its own byte.
func sendEchoes(t *testing.T, client *Client, callerCount, callsPerCaller, maxBytes int) {
	var callers sync.WaitGroup
	for caller := range callerCount {
		callers.Go(func() {
			for index := range callsPerCaller {
				payload := bytes.Repeat([]byte{byte(caller)}, maxBytes>>(index%20))
				assert.NoError(t, sendEcho(t.Context(), t, client, payload))
			}
		})
	}
	callers.Wait()
}

func TestCallsAboveTheServersWindowsAndStreamLimitGetTheirOwnResponses(t *testing.T) {
	server := newEchoServer(t, acceptCall, grpc.MaxConcurrentStreams(20),
		grpc.StaticStreamWindowSize(64<<10), grpc.StaticConnWindowSize(64<<10))
	// The responses exceed receiveWindowBytes in all, which takes long under the race detector.
	maxBytes := 2 << 20
	if testing.Short() {
		maxBytes = 128 << 10
	}
	sendEchoes(t, startServer(t, server), 40, 20, maxBytes)
}

func TestReplacedConnectionsFailAndRepeatNoCall(t *testing.T) {
	const callerCount, callsPerCaller = 16, 40
	var callCount atomic.Int64
	server := newEchoServer(t, func(context.Context) error {
		callCount.Add(1)
		time.Sleep(5 * time.Millisecond)
		return nil
	}, grpc.KeepaliveParams(keepalive.ServerParameters{MaxConnectionAge: 50 * time.Millisecond}))
	client := startServer(t, server)
	first, err := client.waitForSession(t.Context())
	require.NoError(t, err)
	sendEchoes(t, client, callerCount, callsPerCaller, 100)
	assert.True(t, first.isEnding.Load())
	assert.EqualValues(t, callerCount*callsPerCaller, callCount.Load())
}

func TestServerGetsTheTokenAndTheTimeoutAndItsStatusIsReturned(t *testing.T) {
	expected := status.Error(codes.ResourceExhausted, "100% of 5 µs")
	client := startServer(t, newEchoServer(t, func(ctx context.Context) error {
		deadline, _ := ctx.Deadline()
		assert.InEpsilon(t, testTimeout, time.Until(deadline), 0.5)
		assert.Equal(t, []string{"token"}, metadata.ValueFromIncomingContext(ctx, "authorization"))
		return expected
	}))
	require.ErrorIs(t, sendEcho(t.Context(), t, client, nil), expected)
}

func TestCanceledCallFreesItsStream(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	var cancellation sync.Once
	client := startServer(t, newEchoServer(t, func(serverContext context.Context) error {
		cancellation.Do(func() {
			cancel()
			<-serverContext.Done()
			assert.ErrorIs(t, serverContext.Err(), context.Canceled)
		})
		return nil
	}, grpc.MaxConcurrentStreams(1)))
	require.Equal(t, codes.Canceled, status.Code(sendEcho(ctx, t, client, nil)))
	require.NoError(t, sendEcho(t.Context(), t, client, []byte{1}))
}

func TestLostConnectionFailsItsCallAndIsReplaced(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	accepted := &recordingListener{Listener: listener, connections: make(chan net.Conn, 2)}
	var callCount atomic.Int64
	server := newEchoServer(t, func(context.Context) error {
		if callCount.Add(1) == 1 {
			return (<-accepted.connections).Close()
		}
		return nil
	})
	go func() { _ = server.Serve(accepted) }()
	client := &Client{Address: listener.Addr().String()}
	defer client.Close()
	require.Equal(t, codes.Unavailable, status.Code(sendEcho(t.Context(), t, client, nil)))
	require.NoError(t, sendEcho(t.Context(), t, client, nil))
	assert.EqualValues(t, 2, callCount.Load())
}

type recordingListener struct {
	net.Listener
	connections chan net.Conn
}

func (l *recordingListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err == nil {
		l.connections <- connection
	}
	return connection, err
}

func TestClientReconnectsAfterAFailedAttempt(t *testing.T) {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	defer listener.Close()
	server := newEchoServer(t, acceptCall)
	go func() {
		if connection, err := listener.Accept(); err == nil {
			_ = connection.Close()
			_ = server.Serve(listener)
		}
	}()
	client := &Client{Address: listener.Addr().String()}
	defer client.Close()
	require.Equal(t, codes.Unavailable, status.Code(sendEcho(t.Context(), t, client, nil)))
	require.Eventually(
		t,
		func() bool { return sendEcho(t.Context(), t, client, nil) == nil },
		testTimeout,
		time.Millisecond,
	)
}

func TestTLSVerifiesTheServer(t *testing.T) {
	server := httptest.NewUnstartedServer(newEchoServer(t, acceptCall))
	server.EnableHTTP2 = true
	server.StartTLS()
	defer server.Close()
	address := server.Listener.Addr().String()
	trusting := &Client{Address: address, TLS: server.Client().Transport.(*http.Transport).TLSClientConfig}
	defer trusting.Close()
	sendEchoes(t, trusting, 4, 4, 1<<20)
	err := sendEcho(t.Context(), t, &Client{Address: address, TLS: &tls.Config{}}, nil)
	require.ErrorContains(t, err, "certificate")
}
