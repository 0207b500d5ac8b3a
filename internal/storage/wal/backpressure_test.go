package wal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestFullReplicaCausesBackpressureWithoutACoordinator(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		requestRepeatedly := func() {
			for range 100 {
				c.client.RequestBackpressure(testLog)
				time.Sleep(100 * time.Millisecond)
			}
		}
		owner.fresh.Store(true)
		requestRepeatedly()
		require.NoError(c, c.client.CheckAppend(c.ctx, testLog), "the coordinator refuses only the collection's writes")
		owner.fresh.Store(false)
		requestRepeatedly()
		require.ErrorIs(c, c.client.CheckAppend(c.ctx, testLog), ErrBackpressure)
		time.Sleep(backpressureDuration)
		require.NoError(c, c.client.CheckAppend(c.ctx, testLog))
	})
}
