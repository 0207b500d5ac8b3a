package wal

import (
	"testing"
	"time"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

// A released owner writes no checkpoints.
func TestKnownBugKeyedWriteFailsAfterTheTakeoverOfALongLogWithoutCheckpoints(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.putNumberedChunks(40_000)
		owner := c.addOwner("a", Limits{})
		owner.setLatency(100 * time.Millisecond)
		c.assignLog(owner, owner)
		owner.waitUntilActive()
		_, err := c.resendRequest(1 << 32)
		knownbug.ExpectFailure(c, "BUG-639", err)
	})
}
