package unary

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
	"golang.org/x/net/http2/hpack"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/types/known/wrapperspb"
)

func TestDeliveryPingIsWrittenTogetherWithTheResponse(t *testing.T) {
	delivered := make(chan struct{}, 1)
	client := connectFrameClient(t, startServer(t, Config{}, func(ctx context.Context) error {
		RunAfterDelivery(ctx, func() { delivered <- struct{}{} })
		// The unanswered PING of another call must not delay that of this one.
		session := FindCall(ctx).session
		session.runLocked(func() { session.requestConfirmation() })
		return nil
	}).address)
	for streamID := uint32(1); streamID < 400; streamID += 2 {
		client.startCall(streamID)
		require.Equal(t, "0", client.waitForStatus())
		// The server answers this PING after any frame that it has written together with the response.
		require.NoError(t, client.WritePing(false, [8]byte{}))
		client.flushFrames()
		ping := waitForFrame[*http2.PingFrame](client)
		require.False(t, ping.IsAck(), "a client can close the connection before the PING")
		require.Empty(t, delivered)
		require.NoError(t, client.WritePing(true, ping.Data))
		client.flushFrames()
		require.True(t, waitForFrame[*http2.PingFrame](client).IsAck())
		<-delivered
	}
}

func TestDrainedConnectionGetsTheDeliveryPingOfItsLastCall(t *testing.T) {
	delivered := make(chan struct{})
	client := connectFrameClient(t, startServer(t, Config{}, func(ctx context.Context) error {
		RunAfterDelivery(ctx, func() { close(delivered) })
		session := FindCall(ctx).session
		session.runLocked(func() {
			session.startDrain()
			session.refuseNewStreams()
		})
		return nil
	}).address)
	client.startCall(1)
	require.Equal(t, "0", client.waitForStatus())
	require.NoError(t, client.WritePing(true, waitForFrame[*http2.PingFrame](client).Data))
	client.flushFrames()
	<-delivered
}

func TestDeliveryIsPendingUntilItsACKOrTheEndOfTheConnectionOrTheTimeout(t *testing.T) {
	for _, event := range []string{"ACK", "close", "timeout"} {
		checks, sessions := make(chan func() bool, 1), make(chan *session, 1)
		client := connectFrameClient(t, startServer(t, Config{}, func(ctx context.Context) error {
			checks <- RunAfterDelivery(ctx, func() {})
			sessions <- FindCall(ctx).session
			return nil
		}).address)
		startTime := time.Now()
		client.startCall(1)
		require.Equal(t, "0", client.waitForStatus())
		ping, isPending, server := waitForFrame[*http2.PingFrame](client), <-checks, <-sessions
		require.True(t, isPending() || time.Since(startTime) >= deliveryTimeout, event)
		switch event {
		case "ACK":
			require.NoError(t, client.WritePing(true, ping.Data))
			require.NoError(t, client.WritePing(false, [8]byte{}))
			client.flushFrames()
			waitForFrame[*http2.PingFrame](client)
		case "close":
			server.runLocked(server.closeSession)
		default:
			time.Sleep(deliveryTimeout)
		}
		require.False(t, isPending(), event)
	}
}

func TestLastCallOfADrainedConnectionGetsAPingAboveTheLimit(t *testing.T) {
	client := connectFrameClient(t, startServer(t, Config{}, func(ctx context.Context) error {
		RunAfterDelivery(ctx, func() {})
		session := FindCall(ctx).session
		session.runLocked(func() {
			session.sentDeliveries = make([][]*delivery, maxDeliveryPingCount)
			session.startDrain()
			session.refuseNewStreams()
		})
		return nil
	}).address)
	client.startCall(1)
	require.Equal(t, "0", client.waitForStatus())
	require.Equal(t, deliveryPing, waitForFrame[*http2.PingFrame](client).Data)
}

func TestOnlyNginxGetsTheDeliveryPingBeforeTheTrailers(t *testing.T) {
	delivered := make(chan struct{}, 1)
	server := startServer(t, Config{}, func(ctx context.Context) error {
		RunAfterDelivery(ctx, func() { delivered <- struct{}{} })
		return nil
	})
	nginxSettings := []http2.Setting{
		{ID: http2.SettingHeaderTableSize},
		{ID: http2.SettingInitialWindowSize, Val: maxWindowBytes},
	}
	for _, settings := range [][]http2.Setting{nginxSettings, nginxSettings[:1], nginxSettings[1:]} {
		client := connectFrameClient(t, server.address, settings...)
		client.startCall(1)
		waitForFrame[*http2.DataFrame](client)
		frame, err := client.ReadFrame()
		require.NoError(t, err)
		if len(settings) < len(nginxSettings) {
			require.IsType(t, &http2.MetaHeadersFrame{}, frame)
			continue
		}
		require.IsType(t, &http2.PingFrame{}, frame)
		require.Equal(t, "0", client.waitForStatus())
		require.NoError(t, client.WritePing(true, deliveryPing))
		client.flushFrames()
		<-delivered
	}
}

var deliveryConfig = Config{MethodTraits: map[string]MethodTraits{echoMethod: {UsesDelivery: true}}}

func TestCallWithADeliveryEndsBeforeTheTimeoutOfItsClient(t *testing.T) {
	deadlines := make(chan time.Time, 1)
	client := connectClient(t, startServer(t, deliveryConfig, func(ctx context.Context) error {
		deadline, _ := ctx.Deadline()
		deadlines <- deadline
		return status.Error(codes.Unavailable, "the margin has not begun")
	}).address)
	clientDeadline := time.Now().Add(time.Hour)
	ctx, cancel := context.WithDeadline(t.Context(), clientDeadline)
	defer cancel()
	err := client.Invoke(ctx, echoMethod, &wrapperspb.BytesValue{}, &wrapperspb.BytesValue{})
	require.Equal(t, codes.Unavailable, status.Code(err))
	require.WithinRange(t, <-deadlines, clientDeadline.Add(-2*time.Minute), clientDeadline.Add(-36*time.Second))
}

func TestFailureInTheDeliveryMarginIsNotRetriable(t *testing.T) {
	delivered := make(chan struct{})
	client := connectFrameClient(t, startServer(t, deliveryConfig, func(ctx context.Context) error {
		RunAfterDelivery(ctx, func() { close(delivered) })
		<-ctx.Done()
		return status.Error(codes.Unavailable, "no leader")
	}).address)
	client.queueHeaders(1, echoMethod, hpack.HeaderField{Name: "grpc-timeout", Value: "10m"})
	require.NoError(t, client.WriteData(1, true, makePrefix(0)))
	client.flushFrames()
	require.Equal(t, "4", client.waitForStatus())
	require.NoError(t, client.WritePing(true, waitForFrame[*http2.PingFrame](client).Data))
	client.flushFrames()
	<-delivered
}
