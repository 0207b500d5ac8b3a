package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/cluster/node"
)

const portFaultDelay = (node.MaxPortFailureCount + 2) * portProbeInterval

func TestStatusCountsADrainedLastReplicaAsServingAndUnderReplicated(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		c.createCollection("items", 1)
		c.drainNode("query-0")
		c.stopNode("query-1")
		time.Sleep(time.Minute)
		require.Contains(c, c.getShardRoutes()[0].GetAddresses(), "query-0")
		require.True(c, c.getStatus().GetServing())
		require.EqualValues(c, 1, c.getStatus().GetUnderReplicatedShardCount())
		c.stopNode("query-0")
		time.Sleep(time.Second)
		require.False(c, c.getStatus().GetServing())
	})
}

func TestStatusReportsAWorkerThatBecomesUnreachable(t *testing.T) {
	for _, capability := range []string{node.CapabilityCompact, node.CapabilityIndex} {
		runSimulation(t, Config{}, func(c *testCluster) {
			c.startNodes(1, 1)
			c.startNode("worker", 1, capability)
			for _, address := range []string{"", "worker", ""} {
				c.runLocked(func() { c.unreachableAddress = address })
				time.Sleep(portFaultDelay)
				require.Equal(c, address != "", c.getFault("worker") != "")
				for _, member := range c.getTerm().scheduler.ListNodes() {
					require.Equal(c, member.Registration.GetAddress() == address, member.IsUnreachable)
				}
			}
		})
	}
}

func TestStatusReportsAQueryNodeThatBecomesUnreachable(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		c.createCollection("items", 1)
		time.Sleep(portFaultDelay)
		c.runLocked(func() {
			c.unreachableAddress = "query-0"
			c.nodes["proxy-0"].disconnectedQueryAddresses = []string{"query-0"}
			c.nodes["proxy-1"].disconnectedQueryAddresses = []string{"query-0"}
		})
		time.Sleep(portFaultDelay)
		require.Contains(c, c.getFault("query-0"), "cannot connect")
		require.False(c, c.getStatus().GetServing())
		time.Sleep(5 * time.Minute)
		require.Len(c, c.getDirective("query-0").GetReplicas(), 1)
		c.runLocked(func() { c.unreachableAddress = "" })
		time.Sleep(portFaultDelay)
		require.True(c, c.getStatus().GetServing())
	})
}
