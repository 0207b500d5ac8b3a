package unary

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestReservationLastsUntilTheResponseIsSent(t *testing.T) {
	server := startServer(t, Config{}, nil)
	client := connectFrameClient(t, server.address, http2.Setting{ID: http2.SettingInitialWindowSize, Val: 0})
	client.startCall(1)
	client.flushFrames()
	for hasHeaders := false; !hasHeaders; {
		frame, err := client.ReadFrame()
		require.NoError(t, err)
		_, hasHeaders = frame.(*http2.MetaHeadersFrame)
	}
	require.False(t, server.hasNoReservation())

	require.NoError(t, client.WriteWindowUpdate(1, 1000))
	client.flushFrames()
	require.Equal(t, "0", client.waitForStatus())
	require.Eventually(t, server.hasNoReservation, testTimeout, time.Millisecond)
}
