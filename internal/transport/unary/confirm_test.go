package unary

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestCallIsConfirmedOnlyByAnAcknowledgementThatNoResetPrecedes(t *testing.T) {
	results := make(chan error, 1)
	client := connectFrameClient(t, startServer(t, Config{}, func(ctx context.Context) error {
		results <- ConfirmCaller(ctx)
		return nil
	}).address)
	for streamID := uint32(1); streamID < 400; streamID += 2 {
		client.startCall(streamID)
		data := waitForFrame[*http2.PingFrame](client).Data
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
	waitForFrame[*http2.PingFrame](client)
	require.NoError(t, client.socket.Close())
	require.Error(t, <-results)
}

func TestCallerDoesNotShareAPingThatPrecedesIt(t *testing.T) {
	calls := make(chan *Call, 1)
	client := connectFrameClient(t, startServer(t, Config{}, func(ctx context.Context) error {
		calls <- ctx.Value(callKey{}).(*Call)
		return nil
	}).address)
	client.startCall(1)
	s := (<-calls).session
	var first, second, third chan struct{}
	s.runLocked(func() {
		first, second, third = s.requestConfirmation(), s.requestConfirmation(), s.requestConfirmation()
	})
	assert.Equal(t, second, third, "the callers that wait share the next PING")
	for _, acknowledged := range []chan struct{}{first, second} {
		data := waitForFrame[*http2.PingFrame](client).Data
		require.NoError(t, client.WritePing(true, [8]byte{}))
		require.NoError(t, client.WritePing(false, data))
		client.flushFrames()
		require.True(t, waitForFrame[*http2.PingFrame](client).IsAck())
		select {
		case <-acknowledged:
			require.Fail(t, "confirmed before the ACK")
		default:
		}
		require.NoError(t, client.WritePing(true, data))
		client.flushFrames()
		<-acknowledged
	}
}
