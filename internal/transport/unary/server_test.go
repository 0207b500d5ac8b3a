package unary

import (
	"bytes"
	"context"
	"errors"
	"io"
	"math/rand/v2"
	"net"
	"os"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"google.golang.org/grpc"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func invokeEcho(ctx context.Context, client *grpc.ClientConn, fullMethod string, payload []byte) error {
	response := &wrapperspb.BytesValue{}
	err := client.Invoke(ctx, fullMethod, wrapperspb.Bytes(payload), response)
	if err == nil && !bytes.Equal(payload, response.GetValue()) {
		return errors.New("the response differs from the request")
	}
	return err
}

func TestMessagesOfAllSizesShareAConnectionWhilePollingStartsAndEnds(t *testing.T) {
	server := startServer(t, Config{}, ConfirmCaller)
	ctx, cancel := context.WithTimeout(t.Context(), testTimeout)
	defer cancel()
	go func() {
		for pollCount := 0; ctx.Err() == nil; pollCount++ {
			server.poller.SetEnabled(pollCount%20 < 15)
			server.poller.Poll()
			time.Sleep(200 * time.Microsecond)
		}
		server.poller.SetEnabled(false)
	}()
	smallWindows := []grpc.DialOption{
		grpc.WithStaticStreamWindowSize(defaultWindowBytes), grpc.WithStaticConnWindowSize(defaultWindowBytes),
	}
	var callers sync.WaitGroup
	for _, options := range [][]grpc.DialOption{nil, smallWindows} {
		client := connectClient(t, server.address, options...)
		for sizeBits := range 22 {
			callers.Go(func() {
				random := rand.NewChaCha8([32]byte{byte(sizeBits)})
				for index := range 4 * (22 - sizeBits) {
					payload := make([]byte, random.Uint64()%(1<<sizeBits))
					_, _ = random.Read(payload)
					assert.NoError(t, invokeEcho(ctx, client, []string{echoMethod, inlineMethod}[index%2], payload))
				}
			})
		}
	}
	callers.Wait()
}

func TestHandlerGetsMetadataAndDeadlineAndReturnsItsStatus(t *testing.T) {
	const message = "100% ünavailable\n"
	client := connectClient(t, startServer(t, Config{}, func(ctx context.Context) error {
		deadline, _ := ctx.Deadline()
		assert.WithinDuration(t, time.Now().Add(time.Hour), deadline, time.Minute)
		assert.Equal(t, []string{"a", "b"}, metadata.ValueFromIncomingContext(ctx, "name"))
		return status.Error(codes.Unavailable, message+strings.Repeat("ü", maxFrameBytes))
	}).address)
	ctx, cancel := context.WithTimeout(
		metadata.AppendToOutgoingContext(t.Context(), "name", "a", "name", "b"),
		time.Hour,
	)
	defer cancel()
	result := status.Convert(invokeEcho(ctx, client, echoMethod, nil))
	assert.Equal(t, codes.Unavailable, result.Code())
	assert.True(t, strings.HasPrefix(result.Message(), message+"ü"), result.Message())
}

func TestRefusedCallsLeaveTheConnectionUsable(t *testing.T) {
	client := connectClient(t, startServer(t, Config{Authorize: func(call *Call, _ string) (bool, error) {
		if call.GetAuthorization() == "" {
			return false, status.Error(codes.Unauthenticated, "no token")
		}
		return false, nil
	}}, nil).address)
	ctx := metadata.AppendToOutgoingContext(t.Context(), "authorization", "token")
	for range 5 {
		large := make([]byte, maxTestRequestBytes)
		assert.Equal(t, codes.Unauthenticated, status.Code(invokeEcho(t.Context(), client, echoMethod, large)))
		assert.Equal(t, codes.Unimplemented, status.Code(invokeEcho(ctx, client, "/test/Unknown", large)))
		assert.ErrorContains(t, invokeEcho(ctx, client, echoMethod, large), "not admitted")
		assert.ErrorContains(t, invokeEcho(ctx, client, echoMethod, large[:len(large)/2]), "the response has")
		assert.NoError(t, invokeEcho(ctx, client, echoMethod, []byte("payload")))
	}
}

func TestCallRunsAfterItsFirstMessageWithoutTheEndOfTheStream(t *testing.T) {
	client := connectFrameClient(t, startServer(t, Config{}, nil).address)
	client.startCall(1)
	assert.Equal(t, "0", client.waitForStatus())
	assert.Equal(t, http2.ErrCodeNo, waitForFrame[*http2.RSTStreamFrame](client).ErrCode)
	require.NoError(t, client.WriteData(1, true, nil))
	client.startCall(3)
	assert.Equal(t, "0", client.waitForStatus())
}

func TestStalledRequestLosesItsReservation(t *testing.T) {
	for expectedStatus, getCode := range map[string]func(*Call) codes.Code{
		"14": nil, "8": func(*Call) codes.Code { return codes.ResourceExhausted },
	} {
		server := startServer(t, Config{BodyTimeout: 10 * time.Millisecond, GetBodyTimeoutCode: getCode}, nil)
		client := connectFrameClient(t, server.address)
		client.queueHeaders(1, echoMethod)
		require.NoError(t, client.WriteData(1, false, append(makePrefix(1<<20), 1, 2, 3)))
		client.flushFrames()
		assert.Equal(t, expectedStatus, client.waitForStatus())
		assert.True(t, server.hasNoReservation())
	}
}

func TestResetCallsCountTowardsTheLimitUntilTheirHandlersReturn(t *testing.T) {
	release := make(chan struct{})
	defer close(release)
	client := connectFrameClient(t, startServer(t, Config{}, func(context.Context) error {
		<-release
		return nil
	}).address)
	for index := range uint32(maxStreams + 1) {
		client.startCall(2*index + 1)
		require.NoError(t, client.WriteRSTStream(2*index+1, http2.ErrCodeCancel))
	}
	reset := waitForFrame[*http2.RSTStreamFrame](client)
	assert.Equal(t, http2.ErrCodeRefusedStream, reset.ErrCode)
	assert.EqualValues(t, 2*maxStreams+1, reset.StreamID)
}

func TestClientThatPingsAndNeverReadsIsDisconnected(t *testing.T) {
	client := connectFrameClient(t, startServer(t, Config{}, nil).address)
	var err error
	for err == nil {
		for range 4096 {
			require.NoError(t, client.WritePing(false, [8]byte{}))
		}
		_, err = client.output.WriteTo(client.socket)
	}
	assert.NotErrorIs(t, err, os.ErrDeadlineExceeded)
}

func TestDrainAcceptsTheCallsInTransitAndThenEndsTheOutput(t *testing.T) {
	server := startServer(t, Config{}, nil)
	client := connectFrameClient(t, server.address)
	client.startCall(1)
	require.Equal(t, "0", client.waitForStatus())
	var draining sync.WaitGroup
	draining.Go(func() { server.Shutdown(t.Context()) })
	assert.EqualValues(t, maxStreamID, waitForFrame[*http2.GoAwayFrame](client).LastStreamID)
	data := waitForFrame[*http2.PingFrame](client).Data
	client.startCall(3)
	require.Equal(t, "0", client.waitForStatus())
	require.NoError(t, client.WritePing(true, data))
	client.startCall(5)
	assert.EqualValues(t, 3, waitForFrame[*http2.GoAwayFrame](client).LastStreamID)
	_, err := client.ReadFrame()
	assert.ErrorIs(t, err, io.EOF)
	require.NoError(t, client.socket.Close())
	draining.Wait()
}

func TestBusyConnectionIsReplacedEarlyWithoutAFailedCall(t *testing.T) {
	server := startServer(t, Config{MaxConnectionAge: time.Hour, MaxBusyConnectionAge: time.Millisecond}, ConfirmCaller)
	var dialCount atomic.Int64
	client := connectClient(
		t,
		server.address,
		grpc.WithContextDialer(func(ctx context.Context, address string) (net.Conn, error) {
			dialCount.Add(1)
			return new(net.Dialer).DialContext(ctx, "tcp", address)
		}),
	)
	for range busyCallCount - 1 {
		require.NoError(t, invokeEcho(t.Context(), client, echoMethod, nil))
	}
	assert.EqualValues(t, 1, dialCount.Load())
	var callers sync.WaitGroup
	for range 8 {
		callers.Go(func() {
			for range busyCallCount {
				assert.NoError(t, invokeEcho(t.Context(), client, echoMethod, nil))
			}
		})
	}
	callers.Wait()
	assert.Greater(t, dialCount.Load(), int64(2))
}

// FuzzSession requires that any input ends its session, causes only valid frames, and leaves no reservation.
func FuzzSession(f *testing.F) {
	for _, fullMethod := range []string{echoMethod, inlineMethod, "/test/Unknown"} {
		seed := newFrameClient(f, nil, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 3})
		seed.queueHeaders(1, fullMethod)
		seed.queueHeaders(3, fullMethod)
		require.NoError(f, errors.Join(
			seed.WriteData(1, false, makePrefix(4)[:2]),
			seed.WriteData(1, false, makePrefix(4)[2:]),
			seed.WriteDataPadded(1, true, []byte{0x0a, 2, 7, 7}, []byte{0}),
			seed.WriteData(3, false, makePrefix(0)),
			seed.WritePing(
				true,
				confirmationPing,
			),
			seed.WriteWindowUpdate(1, 100),
			seed.WriteRSTStream(3, http2.ErrCodeCancel),
			seed.WriteHeaders(http2.HeadersFrameParam{StreamID: 5, BlockFragment: []byte{0x82}, EndStream: true}),
			seed.WriteContinuation(5, true, []byte{0x86, 0x84}),
			seed.WritePriority(7, http2.PriorityParam{}),
			seed.WriteWindowUpdate(
				0,
				100,
			),
			seed.WritePing(false, goAwayPing),
			seed.WriteGoAway(0, http2.ErrCodeNo, nil),
		))
		f.Add(seed.output.Bytes()[len(http2.ClientPreface):])
	}
	server := startServer(f, Config{}, ConfirmCaller)
	f.Fuzz(func(t *testing.T, input []byte) {
		client := connectFrameClient(t, server.address)
		socket := client.socket.(*net.TCPConn)
		// A reset at the close leaves no socket in TIME_WAIT.
		require.NoError(t, socket.SetLinger(0))
		_, _ = socket.Write(append([]byte(http2.ClientPreface), input...))
		_ = socket.CloseWrite()
		var err error
		for err == nil {
			_, err = client.ReadFrame()
		}
		require.NotErrorIs(t, err, os.ErrDeadlineExceeded)
		if _, isNetworkError := errors.AsType[*net.OpError](err); !isNetworkError {
			require.ErrorIs(t, err, io.EOF)
		}
		for deadline := time.Now().Add(testTimeout); !server.hasNoReservation(); time.Sleep(50 * time.Microsecond) {
			require.True(t, time.Now().Before(deadline), "a reservation remains")
		}
	})
}
