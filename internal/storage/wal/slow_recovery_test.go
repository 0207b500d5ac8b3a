package wal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// Owners before d58eb88 wrote no checkpoints.
func (c *testCluster) takeOverLogWithoutCheckpoints() *testOwner {
	c.putNumberedChunks(40_000)
	owner := c.addOwner("a", Limits{})
	owner.setLatency(100 * time.Millisecond)
	c.assignLog(owner, owner)
	owner.waitUntilActive()
	return owner
}

func TestKeyedWriteOutlastsTheTakeoverOfALongLogWithoutCheckpoints(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.takeOverLogWithoutCheckpoints()
		_, err := c.resendRequest(1 << 32)
		require.NoError(c, err)
		require.EqualValues(c, 40_002, owner.getStatedEnd())
	})
}

func TestKeyedWriteFailsIfATakeoverMakesNoProgress(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.takeOverLogWithoutCheckpoints()
		time.Sleep(5 * time.Second)
		owner.bucketDown.Store(true)
		startTime := time.Now()
		_, err := c.resendRequest(1 << 32)
		require.Error(c, err)
		require.Less(c, time.Since(startTime), appendTimeout+2*recoveryWaitTimeout)
	})
}
