package unary

import (
	"context"
	"sync"
	"testing"

	"github.com/stretchr/testify/require"
	"golang.org/x/net/http2"
)

func TestCallSeesThatItsConnectionHasSentAGoAway(t *testing.T) {
	results := make(chan bool, 1)
	server := startServer(t, Config{}, func(ctx context.Context) error {
		results <- HasSentGoAway(ctx)
		return nil
	})
	client := connectFrameClient(t, server.address)
	client.startCall(1)
	require.Equal(t, "0", client.waitForStatus())
	require.False(t, <-results)
	var draining sync.WaitGroup
	draining.Go(func() { server.Shutdown(t.Context()) })
	waitForFrame[*http2.GoAwayFrame](client)
	client.startCall(3)
	require.Equal(t, "0", client.waitForStatus())
	require.True(t, <-results)
	require.NoError(t, client.socket.Close())
	draining.Wait()
}
