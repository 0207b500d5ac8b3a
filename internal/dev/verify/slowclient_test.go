package verify

import (
	"io"
	"net"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
)

func listenOnLoopback(t *testing.T) net.Listener {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	t.Cleanup(func() { listener.Close() })
	return listener
}

func TestSlowConnectionDelaysBytesAndItsCloseInOrder(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		sender, receiver := net.Pipe()
		connection := &slowConnection{Conn: sender, client: &slowClient{}}
		connection.client.sendDelay.Store(int64(time.Second))
		startTime := time.Now()
		for _, text := range []string{"request", " ack", " reset"} {
			_, err := io.WriteString(connection, text)
			require.NoError(t, err)
		}
		require.NoError(t, connection.Close())
		received, err := io.ReadAll(receiver)
		require.NoError(t, err)
		require.Equal(t, "request ack reset", string(received))
		require.Equal(t, time.Second, time.Since(startTime))
	})
}
