package ping

import (
	"bytes"
	"context"
	"io"
	"math/rand/v2"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

type wrappingListener struct{ net.Listener }

func (l wrappingListener) Accept() (net.Conn, error) {
	accepted, err := l.Listener.Accept()
	if err != nil {
		return nil, err
	}
	return WrapConnection(accepted), nil
}

// startServer returns the address of a gRPC server that passes every call to handler.
func startServer(t *testing.T, handler func(grpc.ServerStream) error) string {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	server := grpc.NewServer(grpc.UnknownServiceHandler(func(_ any, stream grpc.ServerStream) error { return handler(stream) }))
	go func() { _ = server.Serve(wrappingListener{listener}) }()
	t.Cleanup(server.Stop)
	return listener.Addr().String()
}

// frameClient is an HTTP/2 client that answers nothing by itself. It sends its frames at flushFrames.
type frameClient struct {
	*http2.Framer
	t      *testing.T
	socket net.Conn
	output bytes.Buffer
}

func connectFrameClient(t *testing.T, address string) *frameClient {
	socket, err := net.Dial("tcp", address)
	require.NoError(t, err)
	t.Cleanup(func() { _ = socket.Close() })
	require.NoError(t, socket.SetDeadline(time.Now().Add(time.Minute)))
	client := &frameClient{t: t, socket: socket}
	client.Framer = http2.NewFramer(&client.output, socket)
	client.output.WriteString(http2.ClientPreface)
	require.NoError(t, client.WriteSettings())
	return client
}

func (c *frameClient) flushFrames() {
	_, err := c.output.WriteTo(c.socket)
	require.NoError(c.t, err)
}

func (c *frameClient) startCall(streamID uint32) {
	var block bytes.Buffer
	encoder := hpack.NewEncoder(&block)
	for _, field := range []hpack.HeaderField{
		{Name: ":method", Value: "POST"}, {Name: ":scheme", Value: "http"}, {Name: ":path", Value: "/test/Write"},
		{Name: ":authority", Value: "test"}, {Name: "content-type", Value: "application/grpc"},
	} {
		field.Sensitive = true
		require.NoError(c.t, encoder.WriteField(field))
	}
	require.NoError(c.t, c.WriteHeaders(http2.HeadersFrameParam{StreamID: streamID, BlockFragment: block.Bytes(), EndHeaders: true}))
	c.flushFrames()
}

func (c *frameClient) waitForPing() [8]byte {
	for {
		frame, err := c.ReadFrame()
		require.NoError(c.t, err)
		if received, isPing := frame.(*http2.PingFrame); isPing {
			return received.Data
		}
	}
}

func TestCallIsConfirmedOnlyByAnAcknowledgementThatNoResetPrecedes(t *testing.T) {
	results := make(chan error, 1)
	client := connectFrameClient(t, startServer(t, func(stream grpc.ServerStream) error {
		results <- ConfirmCaller(stream.Context())
		return nil
	}))
	for streamID := uint32(1); streamID < 400; streamID += 2 {
		client.startCall(streamID)
		data := client.waitForPing()
		require.Empty(t, results)
		var expected error
		if streamID%4 == 1 {
			expected = context.Canceled
			require.NoError(t, client.WriteRSTStream(streamID, http2.ErrCodeCancel))
		}
		require.NoError(t, client.WritePing(true, data))
		client.flushFrames()
		require.Equal(t, expected, <-results)
	}
	client.startCall(401)
	client.waitForPing()
	require.NoError(t, client.socket.Close())
	require.Error(t, <-results)
}

func TestCallerDoesNotShareAPingThatPrecedesIt(t *testing.T) {
	server, client := net.Pipe()
	defer client.Close()
	wrapped := WrapConnection(server).(*connection)
	go func() { _, _ = io.Copy(io.Discard, wrapped) }()
	_, err := io.WriteString(client, http2.ClientPreface)
	require.NoError(t, err)
	framer := http2.NewFramer(client, client)
	first, second, third := wrapped.requestPing(), wrapped.requestPing(), wrapped.requestPing()
	assert.Equal(t, second, third, "the callers that wait share the next PING")
	for _, acknowledged := range []<-chan struct{}{first, second} {
		frame, err := framer.ReadFrame()
		require.NoError(t, err)
		require.NoError(t, framer.WritePing(true, [8]byte{}))
		require.NoError(t, framer.WritePing(false, frame.(*http2.PingFrame).Data))
		require.NoError(t, framer.WriteSettingsAck())
		select {
		case <-acknowledged:
			require.Fail(t, "confirmed before the ACK")
		default:
		}
		require.NoError(t, framer.WritePing(true, frame.(*http2.PingFrame).Data))
		<-acknowledged
	}
}

type recordingConnection struct {
	net.Conn
	written bytes.Buffer
}

func (c *recordingConnection) Write(data []byte) (int, error) { return c.written.Write(data) }

func TestPingInterruptsNoFrameAndNoHeaderBlock(t *testing.T) {
	var stream bytes.Buffer
	writer := http2.NewFramer(&stream, nil)
	require.NoError(t, writer.WriteSettings())
	require.NoError(t, writer.WriteHeaders(http2.HeadersFrameParam{StreamID: 1, BlockFragment: []byte("abc")}))
	require.NoError(t, writer.WriteContinuation(1, false, nil))
	require.NoError(t, writer.WriteContinuation(1, true, []byte("def")))
	require.NoError(t, writer.WriteData(1, false, bytes.Repeat(pingFrame, 3)))
	require.NoError(t, writer.WriteData(1, true, nil))
	random := rand.New(rand.NewPCG(1, 2))
	for pingOffset := range stream.Len() {
		recorder := &recordingConnection{}
		wrapped := WrapConnection(recorder).(*connection)
		writeInPieces := func(data []byte) {
			for len(data) > 0 {
				byteCount, err := wrapped.Write(data[:1+random.IntN(len(data))])
				require.NoError(t, err)
				data = data[byteCount:]
			}
		}
		writeInPieces(stream.Bytes()[:pingOffset])
		wrapped.sendPing()
		writeInPieces(stream.Bytes()[pingOffset:])

		// The reader checks the order of the frames.
		reader, frameCounts := http2.NewFramer(nil, &recorder.written), map[http2.FrameType]int{}
		for recorder.written.Len() > 0 {
			frame, err := reader.ReadFrame()
			require.NoError(t, err, pingOffset)
			frameCounts[frame.Header().Type]++
		}
		assert.Equal(t, map[http2.FrameType]int{
			http2.FrameSettings: 1, http2.FrameHeaders: 1, http2.FrameContinuation: 2, http2.FrameData: 2, http2.FramePing: 1,
		}, frameCounts)
	}
}

func TestConfirmationsShareAConnectionWithLargeMessages(t *testing.T) {
	address := startServer(t, func(stream grpc.ServerStream) error {
		message := &wrapperspb.BytesValue{}
		if err := stream.RecvMsg(message); err != nil {
			return err
		}
		if err := ConfirmCaller(stream.Context()); err != nil {
			return err
		}
		return stream.SendMsg(message)
	})
	client, err := grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	require.NoError(t, err)
	defer client.Close()
	var callers sync.WaitGroup
	for caller := range 16 {
		callers.Go(func() {
			request, response := wrapperspb.Bytes(bytes.Repeat(pingFrame, 1<<caller)), &wrapperspb.BytesValue{}
			for range 20 {
				assert.NoError(t, client.Invoke(t.Context(), "/test/Write", request, response))
				assert.True(t, bytes.Equal(request.Value, response.Value))
			}
		})
	}
	callers.Wait()
}
