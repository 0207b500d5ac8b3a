package unary

import (
	"bytes"
	"context"
	"encoding/binary"
	"log/slog"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"
	"google.golang.org/protobuf/types/known/wrapperspb"

	"github.com/segue-db/segue/internal/transport/rawsocket"
)

const (
	testTimeout = 30 * time.Second
	// Both methods echo a BytesValue. Only inlineMethod has an InlineHandler.
	echoMethod, inlineMethod = "/test/Echo", "/test/Inline"
	maxTestRequestBytes      = 8 << 20
)

type testServer struct {
	*Server
	address       string
	reservedBytes atomic.Int64
}

type testReservation struct {
	server    *testServer
	byteCount int64
}

func (testReservation) DecodeMessage(encoded []byte, message proto.Message) error {
	return proto.Unmarshal(encoded, message)
}

func (testReservation) ReleaseRequest(int) {}

func (r testReservation) Release() { r.server.reservedBytes.Add(-r.byteCount) }

func (s *testServer) reserveMessage(_ *Call, messageBytes int, isCompressed bool) (Reservation, error) {
	if messageBytes > maxTestRequestBytes || isCompressed {
		return nil, status.Error(codes.ResourceExhausted, "not admitted")
	}
	s.reservedBytes.Add(int64(messageBytes + 1))
	return testReservation{s, int64(messageBytes + 1)}, nil
}

func echoInline(call *Call, encoded []byte) (isStarted bool) {
	request := &wrapperspb.BytesValue{}
	if proto.Unmarshal(encoded, request) != nil {
		return false
	}
	call.QueueResponse(request, nil)
	call.Flush()
	return true
}

// startServer returns a server whose handlers call hook, if it is not nil, before they echo the request. At the end
// of the test, no reservation may remain.
func startServer(t testing.TB, config Config, hook func(context.Context) error) *testServer {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := &testServer{address: listener.Addr().String()}
	config.Reserve, config.MaxResponseBytes = server.reserveMessage, maxTestRequestBytes/2
	config.RefuseMethod = func(string) error { return status.Error(codes.Unimplemented, "unknown method") }
	config.InlineHandlers = map[string]InlineHandler{inlineMethod: echoInline}
	if config.BodyTimeout == 0 {
		config.BodyTimeout = testTimeout
	}
	server.Server = NewServer(config, &rawsocket.Poller{})
	echo := func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		request := &wrapperspb.BytesValue{}
		err := decode(request)
		if err == nil && hook != nil {
			err = hook(ctx)
		}
		return request, err
	}
	server.RegisterService(&grpc.ServiceDesc{ServiceName: "test", Methods: []grpc.MethodDesc{
		{MethodName: "Echo", Handler: echo}, {MethodName: "Inline", Handler: echo},
	}}, nil)
	go rawsocket.AcceptConnections(rawsocket.WrapListener(listener), slog.Default(), func(connection net.Conn) {
		server.ServeConnection(connection.(*rawsocket.Conn), connection)
	})
	t.Cleanup(func() {
		_ = listener.Close()
		ctx, cancel := context.WithCancel(context.Background())
		cancel()
		server.Shutdown(ctx)
		assert.Eventually(t, server.hasNoReservation, testTimeout, time.Millisecond)
	})
	return server
}

func (s *testServer) hasNoReservation() bool { return s.reservedBytes.Load() == 0 }

func connectClient(t *testing.T, address string, options ...grpc.DialOption) *grpc.ClientConn {
	options = append(options, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	client, err := grpc.NewClient(address, options...)
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// frameClient is an HTTP/2 client that answers nothing by itself. It sends its frames at flushFrames.
type frameClient struct {
	*http2.Framer
	t      testing.TB
	socket net.Conn
	output bytes.Buffer
}

func newFrameClient(t testing.TB, socket net.Conn, settings ...http2.Setting) *frameClient {
	client := &frameClient{t: t, socket: socket}
	client.Framer = http2.NewFramer(&client.output, socket)
	client.ReadMetaHeaders = hpack.NewDecoder(defaultHeaderTableBytes, nil)
	client.output.WriteString(http2.ClientPreface)
	require.NoError(t, client.WriteSettings(settings...))
	return client
}

func connectFrameClient(t testing.TB, address string, settings ...http2.Setting) *frameClient {
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	return newFrameClient(t, socket, settings...)
}

func (c *frameClient) flushFrames() {
	_, err := c.output.WriteTo(c.socket)
	require.NoError(c.t, err)
}

func (c *frameClient) queueHeaders(streamID uint32, fullMethod string, extraFields ...hpack.HeaderField) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range append([]hpack.HeaderField{
		{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: fullMethod},
		{Name: ":authority", Value: "test"}, {Name: "content-type", Value: contentType},
	}, extraFields...) {
		field.Sensitive = true
		require.NoError(c.t, encoder.WriteField(field))
	}
	require.NoError(c.t, c.WriteHeaders(http2.HeadersFrameParam{
		StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true,
	}))
}

func makePrefix(messageBytes int) []byte {
	return binary.BigEndian.AppendUint32([]byte{0}, uint32(messageBytes))
}

// startCall sends an empty request, and does not end the stream.
func (c *frameClient) startCall(streamID uint32) {
	c.queueHeaders(streamID, echoMethod)
	require.NoError(c.t, c.WriteData(streamID, false, makePrefix(0)))
	c.flushFrames()
}

// waitForFrame skips the frames of other types.
func waitForFrame[Frame http2.Frame](c *frameClient) Frame {
	for {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err)
		if expected, isExpected := frame.(Frame); isExpected {
			return expected
		}
	}
}

// waitForStatus returns the next grpc-status.
func (c *frameClient) waitForStatus() string {
	for {
		if code := findHeader(waitForFrame[*http2.MetaHeadersFrame](c).Fields, "grpc-status"); code != "" {
			return code
		}
	}
}
