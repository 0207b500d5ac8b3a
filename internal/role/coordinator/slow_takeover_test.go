package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
)

// testTakeovers delays the first report of each log that a node is assigned.
type testTakeovers struct {
	duration time.Duration
	// endTimes is indexed by log, and is zero for the logs of other nodes.
	endTimes [testLogCount]time.Time
}

func (n *testNode) hasTakenOver(log *seguepb.LogAssignment) bool {
	endTime := &n.takeovers.endTimes[log.GetLog()]
	if log.GetOwnerId() != n.registration.GetId() {
		*endTime = time.Time{}
		return false
	}
	if endTime.IsZero() {
		*endTime = time.Now().Add(n.takeovers.duration)
	}
	return !time.Now().Before(*endTime)
}

func TestLogGetsAnOwnerIfEveryTakeoverExceedsTheActivationTimeout(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		c.startNode("log-2", 1, node.CapabilityLog)
		time.Sleep(5 * rebalanceDelay)
		require.Contains(c, c.listLogOwners(), "log-2")
		c.runLocked(func() {
			c.nodes["log-0"].takeovers.duration, c.nodes["log-1"].takeovers.duration = 70*time.Second, 70*time.Second
		})
		c.stopNode("log-2")
		time.Sleep(4 * time.Minute)
		activeLogCount := 0
		c.runLocked(func() {
			for _, owner := range []*testNode{c.nodes["log-0"], c.nodes["log-1"]} {
				for _, log := range owner.directive.GetLogs() {
					if owner.hasTakenOver(log) {
						activeLogCount++
					}
				}
			}
		})
		require.Equal(c, testLogCount, activeLogCount)
	})
}
