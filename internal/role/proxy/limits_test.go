package proxy

import (
	"bytes"
	"context"
	"fmt"
	"io"
	"net"
	"sync/atomic"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/grpc/test/bufconn"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/transport/rawsocket"
	"github.com/segue-db/segue/internal/transport/readcodec"
)

// memoryListener reports its close with net.ErrClosed, as a TCP listener does.
type memoryListener struct{ *bufconn.Listener }

func (l memoryListener) Accept() (net.Conn, error) {
	connection, err := l.Listener.Accept()
	if err != nil {
		return nil, net.ErrClosed
	}
	return memorySocket{connection}, nil
}

// memorySocket implements unary.Socket for a connection whose buffer never fills.
type memorySocket struct{ net.Conn }

func (s memorySocket) Serve(_ *rawsocket.Poller, _ func() bool, readInput func()) { readInput() }

func (s memorySocket) GetWakeTime() time.Time { return time.Now() }
func (s memorySocket) EnableBacklog()         {}
func (s memorySocket) GetBacklogBytes() int   { return 0 }
func (s memorySocket) WaitForBacklog(int)     {}
func (s memorySocket) CloseWrite() error      { return s.Close() }

// memoryPort is the public port of a proxy without collections, on in-memory connections for a synctest bubble.
type memoryPort struct {
	listener *bufconn.Listener
	client   *grpc.ClientConn
	registry *prometheus.Registry
	// dialCount counts the connections of client.
	dialCount atomic.Int64
}

func startMemoryPort(t *testing.T, config Config) *memoryPort {
	port := &memoryPort{listener: bufconn.Listen(1 << 20), registry: prometheus.NewRegistry()}
	env := newTestEnv(t)
	env.Metrics = port.registry
	created, err := New(env, config)
	require.NoError(t, err)
	proxy := created.(*component)
	server := proxy.startPublicServer(memoryListener{port.listener})
	port.client, err = grpc.NewClient("passthrough:///proxy", grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithContextDialer(func(ctx context.Context, _ string) (net.Conn, error) {
			port.dialCount.Add(1)
			return port.listener.DialContext(ctx)
		}))
	require.NoError(t, err)
	t.Cleanup(func() {
		port.client.Close()
		server.drainConnections(0)
		proxy.backend.closeRoutes()
		env.Peers.Close()
	})
	return port
}

// openCall sends only the headers of a unary call.
func (p *memoryPort) openCall(t *testing.T, method string) grpc.ClientStream {
	ctx, cancel := context.WithTimeout(t.Context(), time.Hour)
	t.Cleanup(cancel)
	stream, err := p.client.NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, milvusapi.MethodPrefix+method)
	require.NoError(t, err)
	return stream
}

func TestIncompleteGRPCRequestIsRefusedAfter60Seconds(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		connection, err := startMemoryPort(t, Config{}).listener.Dial()
		require.NoError(t, err)
		defer connection.Close()
		var headers bytes.Buffer
		encoder := hpack.NewEncoder(&headers)
		for _, field := range []hpack.HeaderField{
			{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "http"}, {Name: ":authority", Value: "proxy"},
			{Name: ":path", Value: milvusapi.MethodPrefix + "Delete"}, {Name: "content-type", Value: "application/grpc"},
		} {
			require.NoError(t, encoder.WriteField(field))
		}
		startTime, framer := time.Now(), http2.NewFramer(connection, connection)
		framer.ReadMetaHeaders = hpack.NewDecoder(4096, nil)
		_, err = io.WriteString(connection, http2.ClientPreface)
		require.NoError(t, err)
		require.NoError(t, framer.WriteSettings())
		require.NoError(
			t,
			framer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: headers.Bytes(), EndHeaders: true}),
		)
		// The prefix announces 16 KiB and one byte, of which one byte follows.
		require.NoError(t, framer.WriteData(1, false, []byte{0, 0, 0, 0x40, 1, 0}))
		var trailers *http2.MetaHeadersFrame
		for trailers == nil {
			frame, err := framer.ReadFrame()
			require.NoError(t, err)
			trailers, _ = frame.(*http2.MetaHeadersFrame)
		}
		require.Contains(
			t,
			trailers.Fields,
			hpack.HeaderField{Name: "grpc-status", Value: fmt.Sprint(uint32(codes.Unavailable))},
		)
		require.Contains(t, fmt.Sprint(trailers.Fields), "the request did not arrive")
		require.Equal(t, 60*time.Second, time.Since(startTime))
	})
}

func TestIncompleteRESTBodyEndsItsConnectionAfter60Seconds(t *testing.T) {
	// net/http reads the body of a refused request too, before it sends the response.
	for path, expectedStatus := range map[string]string{"entities/insert": "503", "entities/unknown": "404"} {
		bubble.RunTest(t, func(t *testing.T) {
			connection, err := startMemoryPort(t, Config{}).listener.Dial()
			require.NoError(t, err)
			defer connection.Close()
			startTime := time.Now()
			require.NoError(t, connection.SetReadDeadline(startTime.Add(time.Hour)))
			_, err = fmt.Fprintf(
				connection,
				"POST /v2/vectordb/%s HTTP/1.1\r\nHost: proxy\r\nContent-Length: 2\r\n\r\n{",
				path,
			)
			require.NoError(t, err)
			response, err := io.ReadAll(connection)
			require.NoError(t, err, path)
			require.Contains(t, string(response), "HTTP/1.1 "+expectedStatus)
			require.Equal(t, 60*time.Second, time.Since(startTime), path)
		})
	}
}

func TestClientReconnectsAfterAMinuteAndItsRunningCallFinishes(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		port := startMemoryPort(t, Config{})
		requireDialCount := func(expected int64) {
			_, err := milvuspb.NewMilvusServiceClient(port.client).
				GetVersion(t.Context(), &milvuspb.GetVersionRequest{})
			require.NoError(t, err)
			require.Equal(t, expected, port.dialCount.Load())
		}
		requireDialCount(1)
		// The server varies the age of a connection by up to 10%.
		time.Sleep(53 * time.Second)
		runningCall := port.openCall(t, "GetVersion")
		requireDialCount(1)
		time.Sleep(14 * time.Second)
		requireDialCount(2)

		time.Sleep(40 * time.Second)
		require.NoError(t, runningCall.SendMsg(&milvuspb.GetVersionRequest{}))
		require.NoError(t, runningCall.CloseSend())
		require.NoError(t, runningCall.RecvMsg(&milvuspb.GetVersionResponse{}))
	})
}

func TestNodeWith16384UnansweredCallsGetsNoCallUntilItAnswers(t *testing.T) {
	const callLimit = 16384
	mocks := startNodes(t, 1)
	mocks[0].setHook(dropResponse)
	r := newTestReader(t, Config{}, makeCollection(mocks))
	unresponsiveNode := r.router.table.Load().byID[1].shards[0].nodes[0]
	pendingRead := &read{deadline: readClock() + time.Hour}
	// These references keep the read out of the pool.
	pendingRead.referenceCount.Store(2 * callLimit)
	sendCall := func() *call {
		c := &call{read: pendingRead}
		unresponsiveNode.startCall(c, emptyCountRequest{})
		unresponsiveNode.flushCalls(readClock())
		return c
	}
	var last *call
	for range callLimit {
		last = sendCall()
		require.False(t, last.isFinished.Load())
	}
	refused := sendCall()
	require.True(t, refused.isFinished.Load())
	require.Equal(t, seguepb.ReadError_READ_ERROR_OVERLOADED, refused.getResponse().GetError())

	response, err := (&readcodec.Response{RequestId: last.requestID}).AppendBinary(nil)
	require.NoError(t, err)
	answered, err := unresponsiveNode.takeCalls(nil, [][]byte{response}, readClock())
	require.NoError(t, err)
	require.NoError(t, unresponsiveNode.finishCall(answered[0], response, readClock()))
	require.True(t, last.isFinished.Load())
	require.False(t, sendCall().isFinished.Load())
	require.Eventually(
		t,
		func() bool { return mocks[0].requestCount.Load() == callLimit+1 },
		testTimeout,
		time.Millisecond,
	)
}

// emptyCountRequest counts the rows of no shard.
type emptyCountRequest struct{}

func (emptyCountRequest) AppendBinary(buffer []byte) ([]byte, error) {
	return proto.MarshalOptions{}.MarshalAppend(buffer, &seguepb.ReadRequest{Count: true})
}
