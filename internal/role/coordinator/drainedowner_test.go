package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func (c *testCluster) drainNode(id string) {
	_, err := c.getLeader().DrainNodes(c.ctx, &seguepb.DrainNodesRequest{NodeIds: []string{id}})
	require.NoError(c, err)
	c.waitForPermit(id)
}

func TestDrainedLogNodeReplacesAFaultyOwner(t *testing.T) {
	for name, injectFault := range map[string]func(*testCluster){
		"no bucket":   func(c *testCluster) { c.nodes["log-1"].bucketError = "timeout" },
		"unreachable": func(c *testCluster) { c.unreachableAddress = "log-1" },
		"stalled":     func(c *testCluster) { c.nodes["log-1"].hasStalledLogs = true },
	} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, Config{RestartTimeout: time.Minute}, func(c *testCluster) {
				c.startNodes(1, 1)
				c.drainNode("log-0")
				c.runLocked(func() { injectFault(c) })
				time.Sleep(logActivationTimeout / 2)
				require.NotContains(c, c.listLogOwners(), "log-0")
				time.Sleep(logActivationTimeout)
				for range 60 {
					require.NotContains(c, c.listLogOwners(), "log-1")
					time.Sleep(time.Second)
				}
			})
		})
	}
}

func TestDrainMovesTheLogsToANodeThatHasRecovered(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		c.runLocked(func() { c.nodes["log-1"].hasStalledLogs = true })
		time.Sleep(2 * logActivationTimeout)
		require.NotContains(c, c.listLogOwners(), "log-1")
		c.runLocked(func() { c.nodes["log-1"].hasStalledLogs = false })
		c.drainNode("log-0")
		require.NotContains(c, c.listLogOwners(), "log-0")
	})
}
