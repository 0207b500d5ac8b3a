package unary

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"strings"
	"sync"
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

	"github.com/segue-db/segue/internal/inline"
)

const (
	echoMethod          = "/test.Echo/Echo"
	maxTestMessageBytes = 8 << 20
	testTimeout         = 20 * time.Second
)

// echoService returns its request. The request "fail" fails, and "wait" waits for the end of its context.
type echoService struct {
	callCount, waitingCount, reservationCount atomic.Int64
}

func (s *echoService) describe() *grpc.ServiceDesc {
	return &grpc.ServiceDesc{ServiceName: "test.Echo", Methods: []grpc.MethodDesc{{
		MethodName: "Echo",
		Handler: func(_ any, ctx context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
			request := &wrapperspb.BytesValue{}
			if err := decode(request); err != nil {
				return nil, err
			}
			switch s.callCount.Add(1); string(request.Value) {
			case "fail":
				return nil, status.Error(codes.NotFound, "100% é\n")
			case "wait":
				inline.Detach(ctx)
				s.waitingCount.Add(1)
				defer s.waitingCount.Add(-1)
				<-ctx.Done()
				return nil, ctx.Err()
			}
			return request, nil
		},
	}}}
}

func (s *echoService) DecodeMessage(encoded []byte, message proto.Message) error {
	return proto.Unmarshal(encoded, message)
}

func (s *echoService) Release() { s.reservationCount.Add(-1) }

func (s *echoService) waitUntilIdle(t *testing.T) {
	require.Eventually(t, func() bool { return s.waitingCount.Load() == 0 && s.reservationCount.Load() == 0 }, testTimeout, time.Millisecond)
}

func openListener(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { _ = listener.Close() })
	return listener
}

func startServer(t *testing.T, maxConnectionAge time.Duration) (service *echoService, address string) {
	service, listener := &echoService{}, openListener(t)
	server := NewServer(ServerConfig{
		RefuseMethod: func(string) error { return status.Error(codes.Unimplemented, "unknown method") },
		Reserve: func(messageBytes int) (Reservation, error) {
			if messageBytes > maxTestMessageBytes {
				return nil, status.Error(codes.ResourceExhausted, "too large")
			}
			service.reservationCount.Add(1)
			return service, nil
		},
		BodyTimeout: 2 * time.Second, MaxResponseBytes: maxTestMessageBytes, InlineMethods: []string{echoMethod}, MaxConnectionAge: maxConnectionAge,
	})
	server.RegisterService(service.describe(), nil)
	go func() {
		for socket, err := listener.Accept(); err == nil; socket, err = listener.Accept() {
			go server.ServeConnection(socket)
		}
	}()
	return service, listener.Addr().String()
}

func startLibraryServer(t *testing.T, _ time.Duration) (service *echoService, address string) {
	service, listener := &echoService{}, openListener(t)
	server := grpc.NewServer(grpc.MaxRecvMsgSize(maxTestMessageBytes))
	server.RegisterService(service.describe(), nil)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	return service, listener.Addr().String()
}

func connectClient(t *testing.T, address string) grpc.ClientConnInterface {
	client := NewClient(ClientConfig{Dial: func() (net.Conn, error) { return net.Dial("tcp", address) }, Scheme: "http", Authority: address, MaxResponseBytes: maxTestMessageBytes})
	t.Cleanup(client.Close)
	return client
}

// connectLibraryClient keeps the smallest windows, so that responses are blocked by flow control.
func connectLibraryClient(t *testing.T, address string) grpc.ClientConnInterface {
	client, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy(),
		grpc.WithStaticStreamWindowSize(defaultWindowBytes), grpc.WithDefaultCallOptions(grpc.MaxCallRecvMsgSize(maxTestMessageBytes)))
	require.NoError(t, err)
	t.Cleanup(func() { _ = client.Close() })
	return client
}

// runWithEachPair tests each side against grpc-go and against the other.
func runWithEachPair(t *testing.T, maxConnectionAge time.Duration, test func(*testing.T, *echoService, grpc.ClientConnInterface)) {
	for name, pair := range map[string]struct {
		start   func(*testing.T, time.Duration) (*echoService, string)
		connect func(*testing.T, string) grpc.ClientConnInterface
	}{"library client": {startServer, connectLibraryClient}, "library server": {startLibraryServer, connectClient}, "no library": {startServer, connectClient}} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			service, address := pair.start(t, maxConnectionAge)
			test(t, service, pair.connect(t, address))
			service.waitUntilIdle(t)
		})
	}
}

func callEcho(ctx context.Context, client grpc.ClientConnInterface, value []byte) ([]byte, error) {
	response := &wrapperspb.BytesValue{}
	err := client.Invoke(ctx, echoMethod, wrapperspb.Bytes(value), response)
	return response.Value, err
}

type jobFunc func(context.Context)

func (f jobFunc) RunJob(ctx context.Context) { f(ctx) }

func TestConcurrentCallsOfAnySizeRunOnceWhileConnectionsAreReplaced(t *testing.T) {
	runWithEachPair(t, 150*time.Millisecond, func(t *testing.T, service *echoService, client grpc.ClientConnInterface) {
		const callerCount, callCount = 8, 60
		var callers sync.WaitGroup
		for caller := range uint64(callerCount) {
			callers.Add(1)
			(*inline.Runner)(nil).Start(t.Context(), jobFunc(func(ctx context.Context) {
				defer callers.Done()
				random := rand.New(rand.NewPCG(1, caller))
				for index := range callCount {
					expected := bytes.Repeat([]byte{byte(index), byte(caller), 7}, random.IntN(1<<random.IntN(22)))
					actual, err := callEcho(ctx, client, expected)
					assert.NoError(t, err)
					assert.True(t, bytes.Equal(expected, actual), "a message of %d bytes", len(expected))
				}
			}))
		}
		callers.Wait()
		assert.EqualValues(t, callerCount*callCount, service.callCount.Load())
	})
}

func TestErrorsTimeoutsAndCancellationsReachTheOtherSide(t *testing.T) {
	runWithEachPair(t, 0, func(t *testing.T, service *echoService, client grpc.ClientConnInterface) {
		_, err := callEcho(t.Context(), client, []byte("fail"))
		assert.EqualError(t, err, status.Error(codes.NotFound, "100% é\n").Error())
		_, err = callEcho(t.Context(), client, make([]byte, 2*maxTestMessageBytes))
		assert.Equal(t, codes.ResourceExhausted, status.Code(err))
		assert.Equal(t, codes.Unimplemented, status.Code(client.Invoke(t.Context(), "/test.Echo/Other", wrapperspb.Bytes(nil), wrapperspb.Bytes(nil))))

		ctx, cancel := context.WithCancel(t.Context())
		go func() {
			assert.Eventually(t, func() bool { return service.waitingCount.Load() == 1 }, testTimeout, time.Millisecond)
			cancel()
		}()
		_, err = callEcho(ctx, client, []byte("wait"))
		assert.Equal(t, codes.Canceled, status.Code(err))
		service.waitUntilIdle(t)

		_, err = callEcho(t.Context(), client, nil)
		assert.NoError(t, err, "the connection survives")
	})
}

// frameClient writes single frames.
type frameClient struct {
	*http2.Framer
	socket net.Conn
}

func connectFrameClient(t *testing.T, address string) frameClient {
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(testTimeout)))
	_, err = io.WriteString(socket, http2.ClientPreface)
	require.NoError(t, err)
	client := frameClient{http2.NewFramer(socket, socket), socket}
	client.ReadMetaHeaders = hpack.NewDecoder(defaultHeaderTableBytes, nil)
	require.NoError(t, client.WriteSettings())
	return client
}

func encodeHeaders(extra ...hpack.HeaderField) []byte {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range append(extra, hpack.HeaderField{Name: ":method", Value: "POST"}, hpack.HeaderField{Name: ":path", Value: echoMethod}, hpack.HeaderField{Name: "content-type", Value: contentType}) {
		_ = encoder.WriteField(field)
	}
	return block.Bytes()
}

// readOutcome returns the next grpc-status, or the code of a GOAWAY or of a stream's refusal.
func (c frameClient) readOutcome(t *testing.T) string {
	for {
		frame, err := c.ReadFrame()
		require.NoError(t, err)
		switch frame := frame.(type) {
		case *http2.MetaHeadersFrame:
			if frame.StreamEnded() {
				return status.Code(decodeStatus(frame.Fields)).String()
			}
		case *http2.GoAwayFrame:
			return frame.ErrCode.String()
		case *http2.RSTStreamFrame:
			if frame.ErrCode != http2.ErrCodeNo {
				return frame.ErrCode.String()
			}
		}
	}
}

func TestServerAnswersUnusualAndInvalidRequestsAndFreesTheirMemory(t *testing.T) {
	openStream := func(c frameClient, streamID uint32, extra ...hpack.HeaderField) {
		_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: encodeHeaders(extra...), EndHeaders: true})
	}
	sendBody := func(body string, isLast bool, extra ...hpack.HeaderField) func(frameClient) {
		return func(c frameClient) {
			openStream(c, 1, extra...)
			_ = c.WriteData(1, isLast, []byte(body))
		}
	}
	const waitBody = "\x00\x00\x00\x00\x06\x0a\x04wait"
	for name, test := range map[string]struct {
		send     func(frameClient)
		expected string
	}{
		"single padded bytes": {func(c frameClient) {
			block := encodeHeaders()
			_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: block[:3]})
			_ = c.WriteContinuation(1, true, block[3:])
			for _, unit := range []byte("\x00\x00\x00\x00\x03\x0a\x01x") {
				_ = c.WriteDataPadded(1, false, []byte{unit}, make([]byte, 9))
			}
			_ = c.WriteData(1, true, nil)
		}, "OK"},
		"no message":         {sendBody("", true), "Internal"},
		"truncated message":  {sendBody(waitBody[:8], true), "Internal"},
		"unfinished message": {sendBody(waitBody[:8], false), "Unavailable"},
		"second message":     {sendBody(waitBody+waitBody, true), "InvalidArgument"},
		"compressed message": {sendBody("\x01"+waitBody[1:], true), "InvalidArgument"},
		"content type":       {sendBody(waitBody, true, hpack.HeaderField{Name: "content-type", Value: "application/json"}), "InvalidArgument"},
		"timeout":            {sendBody(waitBody, true, hpack.HeaderField{Name: "grpc-timeout", Value: "5m"}), "DeadlineExceeded"},
		"malformed timeout":  {sendBody(waitBody, true, hpack.HeaderField{Name: "grpc-timeout", Value: "m"}), "Internal"},
		"even stream":        {func(c frameClient) { openStream(c, 2) }, "PROTOCOL_ERROR"},
		"window overflow":    {func(c frameClient) { _ = c.WriteWindowUpdate(0, maxWindowBytes) }, "FLOW_CONTROL_ERROR"},
		"corrupt headers": {func(c frameClient) {
			_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte{0xff, 0x7f}, EndHeaders: true})
		}, "COMPRESSION_ERROR"},
		"endless headers": {func(c frameClient) {
			_ = c.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: encodeHeaders()})
			for range 64 {
				_ = c.WriteContinuation(1, false, nil)
			}
		}, "ENHANCE_YOUR_CALM"},
		"too many streams": {func(c frameClient) {
			for index := range uint32(maxStreams + 1) {
				openStream(c, 2*index+1)
			}
		}, "REFUSED_STREAM"},
	} {
		t.Run(name, func(t *testing.T) {
			t.Parallel()
			service, address := startServer(t, 0)
			client := connectFrameClient(t, address)
			test.send(client)
			assert.Equal(t, test.expected, client.readOutcome(t))
			service.waitUntilIdle(t)
		})
	}
}

func TestCorruptByteStreamsLeaveNoCallOrReservation(t *testing.T) {
	service, address := startServer(t, 0)
	var valid bytes.Buffer
	framer := http2.NewFramer(&valid, nil)
	for index, body := range []string{"\x00\x00\x00\x00\x06\x0a\x04wait", "\x00\x00\x00\x00\x03\x0a\x01x", "\x00\x00\x00\x10\x00"} {
		streamID := uint32(2*index + 1)
		_ = framer.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: encodeHeaders(), EndHeaders: true})
		_ = framer.WriteData(streamID, index < 2, []byte(body))
		_ = framer.WriteWindowUpdate(streamID, 1)
		_ = framer.WriteSettings(http2.Setting{ID: http2.SettingInitialWindowSize, Val: uint32(index)}, http2.Setting{ID: http2.SettingHeaderTableSize})
	}
	_ = framer.WriteRSTStream(3, http2.ErrCodeCancel)
	random := rand.New(rand.NewPCG(3, 4))
	for range 300 {
		client, data := connectFrameClient(t, address), bytes.Clone(valid.Bytes())
		data[random.IntN(len(data))] ^= 1 << random.IntN(8)
		_, _ = client.socket.Write(data)
		_ = client.socket.(*net.TCPConn).CloseWrite()
		_, _ = io.Copy(io.Discard, client.socket)
	}
	assert.Positive(t, service.callCount.Load())
	service.waitUntilIdle(t)
}

func TestTimeoutsAndStatusMessagesStayWithinTheirFormats(t *testing.T) {
	for _, timeout := range []time.Duration{0, 1, time.Second, 1000 * time.Hour} {
		parsed, err := parseTimeout(formatTimeout(timeout))
		require.NoError(t, err)
		assert.Equal(t, timeout, parsed)
	}
	longest, err := parseTimeout("99999999H")
	require.NoError(t, err)
	assert.True(t, time.Now().Add(longest).After(time.Now()))
	assert.Less(t, len(encodeStatusMessage(strings.Repeat("é", 10_000))), 8<<10)
}
