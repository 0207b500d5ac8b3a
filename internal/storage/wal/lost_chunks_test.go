package wal

import (
	"testing"

	"github.com/stretchr/testify/require"
)

func TestSeveralLostChunksAreNotTheEndForAFreshReader(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		_, err := c.client.ReadIndex(c.ctx, testLog)
		require.NoError(c, err)
		c.appendNumbers(5)
		owner.kill()
		for _, sequence := range []uint64{2, 3, 4} {
			c.replaceObject(formatTestKey(sequence), nil)
		}
		end, err := c.client.ReadIndex(c.ctx, testLog)
		require.NoError(c, err)
		require.EqualValues(c, 7, end)
	})
}
