package unary

import (
	"io"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

// countResetsUntilPingACK sends a PING, and counts the RST_STREAM frames that precede its ACK.
func (c *frameClient) countResetsUntilPingACK() (resetCount int) {
	require.NoError(c.t, c.WritePing(false, [8]byte{}))
	c.flushFrames()
	for {
		switch waitForFrame[http2.Frame](c).(type) {
		case *http2.RSTStreamFrame:
			resetCount++
		case *http2.PingFrame:
			return resetCount
		}
	}
}

func TestStreamThatTheClientEndsAfterTheResponseIsNotReset(t *testing.T) {
	client := connectFrameClient(t, startServer(t, Config{}, nil).address)
	client.startCall(1)
	require.Equal(t, "0", client.waitForStatus())
	require.NoError(t, client.WriteData(1, true, nil))
	require.Zero(t, client.countResetsUntilPingACK())
	client.startCall(3)
	require.Equal(t, "0", client.waitForStatus())
	require.NoError(t, client.WriteRSTStream(3, http2.ErrCodeNo))
	require.Zero(t, client.countResetsUntilPingACK())
	client.startCall(5)
	assert.EqualValues(t, 5, waitForFrame[*http2.RSTStreamFrame](client).StreamID)
}

func TestHalfClosedStreamDoesNotDelayTheShutdown(t *testing.T) {
	server := startServer(t, Config{NeedsIdleGoAway: func(string) bool { return true }}, nil)
	client := connectFrameClient(t, server.address)
	client.startCall(1)
	require.Equal(t, "0", client.waitForStatus())
	go server.Shutdown(t.Context())
	require.IsType(t, &http2.GoAwayFrame{}, waitForFrame[http2.Frame](client))
	_, err := client.ReadFrame()
	assert.ErrorIs(t, err, io.EOF)
}
