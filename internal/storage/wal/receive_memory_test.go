package wal

import (
	"context"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestOwnerReservesLargeAppendsBeforeItReceivesThem(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		const recordBytes = 2 * maxUnannouncedBytes
		owner := c.addOwner("a", Limits{})
		owner.readMemoryLimit = func() int64 { return 7 * recordBytes / 2 }
		c.assignLog(owner, owner)
		time.Sleep(2 * housekeepingInterval)
		// The interceptor runs after gRPC has decoded a request.
		var decodedCount atomic.Int64
		admission := make(chan struct{})
		owner.setRPCInterceptor(func(_ context.Context, method string, handle func() (any, error)) (any, error) {
			if method == "AppendIf" && decodedCount.Add(1) <= 3 {
				<-admission
			}
			return handle()
		})
		var results []<-chan error
		for _, key := range []string{"a", "b", "c"} {
			results = append(results, c.startAppendIf(c.acquireToken(makeLongWrite("1", recordBytes, key))))
		}
		time.Sleep(time.Millisecond)

		refused := c.acquireToken(makeLongWrite("1", recordBytes, "d"))
		require.ErrorIs(c, c.appendIf(refused), ErrBackpressure)
		require.EqualValues(c, 3, decodedCount.Load())
		head, _ := c.makeChain()
		successor := makeLongWrite("2", recordBytes, "x")
		require.Zero(c, c.client.AppendChain(c.ctx, head, []*Request{successor}))
		require.False(c, refused.MayBeLogged || head.MayBeLogged || successor.MayBeLogged)
		c.requireLogged(makeBlindWrite("1", "e"))

		unblock := owner.blockPuts()
		close(admission)
		time.Sleep(time.Second)
		require.Zero(c, owner.receivedBytes.Load(), "admitted records count toward the log's volume instead")
		unblock()
		for _, result := range results {
			require.NoError(c, <-result)
		}
		require.ElementsMatch(c, []string{"a1", "b1", "c1", "e1"}, c.readKeyValues())
	})
}

func TestAppendAboveTheOwnersMemoryLimitIsReceivedAlone(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.addOwner("a", Limits{})
		owner.readMemoryLimit = func() int64 { return maxUnannouncedBytes }
		c.assignLog(owner, owner)
		time.Sleep(2 * housekeepingInterval)
		c.requireLogged(makeLongWrite("1", 2*maxUnannouncedBytes, "a"))
	})
}
