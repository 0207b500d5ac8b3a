package wal

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// receiveAppend announces byteCount, and decodes the message after duration. It returns errReceiveMemory or nil.
func (c *testCluster) receiveAppend(owner *testOwner, byteCount int, duration time.Duration) error {
	headers, _ := metadata.FromOutgoingContext(announceRecords(c.ctx, byteCount))
	handler := func(_ any, _ context.Context, decode func(any) error, _ grpc.UnaryServerInterceptor) (any, error) {
		return nil, decode(nil)
	}
	decode := func(any) error { time.Sleep(duration); return nil }
	_, err := owner.reserveBeforeReceiving(handler, nil, errReceiveMemory)(
		nil, metadata.NewIncomingContext(c.ctx, headers), decode, nil,
	)
	return err
}

func TestStalledSenderDoesNotKeepTheReceiveMemory(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		const limitBytes, stallDuration = 16 << 20, 15 * time.Second
		owner := c.addOwner("a", Limits{})
		owner.readMemoryLimit = func() int64 { return limitBytes }
		c.assignLog(owner, owner)
		time.Sleep(2 * housekeepingInterval)
		results := make(chan error, 2)
		stallSender := func() { results <- c.receiveAppend(owner, limitBytes, stallDuration) }

		go stallSender()
		time.Sleep(time.Millisecond)
		require.NoError(c, c.receiveAppend(owner, 1<<20, 0))
		require.ErrorIs(c, c.receiveAppend(owner, limitBytes, 0), errReceiveMemory)
		time.Sleep(time.Second)
		require.NoError(c, c.receiveAppend(owner, limitBytes, 0))

		// Slow senders cannot exceed the limit without bound.
		go stallSender()
		time.Sleep(3 * time.Second)
		require.ErrorIs(c, c.receiveAppend(owner, limitBytes, 0), errReceiveMemory)
		require.NoError(c, c.receiveAppend(owner, 1<<20, 0))
		require.NoError(c, <-results)
		require.NoError(c, <-results)
		require.Zero(c, owner.receivedBytes.Load())
		require.Zero(c, owner.stalledBytes.Load())
	})
}
