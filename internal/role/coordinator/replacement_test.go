package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/cluster/node"
)

func TestUnreachableQueryNodeGetsOnlyAShardWithoutAnotherCandidate(t *testing.T) {
	runSimulation(t, Config{ReplicaCount: 1}, func(c *testCluster) {
		c.startNodes(1, 1)
		c.createCollection("items", 1)
		c.runLocked(func() { c.unreachableAddress = "query-1" })
		c.startNode("query-1", 1, node.CapabilityQuery)
		time.Sleep(10 * time.Second)
		c.stopNode("query-0")
		time.Sleep(30 * time.Second)
		require.Len(c, c.getDirective("query-1").GetReplicas(), 1)
		c.startNode("query-2", 1, node.CapabilityQuery)
		time.Sleep(time.Minute)
		require.Len(c, c.getDirective("query-2").GetReplicas(), 1)
	})
}

func TestUnreachableWorkerDoesNotCountTowardsAPermit(t *testing.T) {
	for _, capability := range []string{node.CapabilityCompact, node.CapabilityIndex} {
		runSimulation(t, Config{}, func(c *testCluster) {
			c.startNodes(1, 1)
			c.runLocked(func() { c.unreachableAddress = "worker-0" })
			c.startNode("worker-0", 1, capability)
			c.startNode("worker-1", 1, capability)
			c.requestDrain("worker-1")
			time.Sleep(time.Minute)
			require.False(c, c.getDirective("worker-1").GetDrainPermitted(), capability)
			c.runLocked(func() { c.unreachableAddress = "" })
			c.waitForPermit("worker-1")
		})
	}
}

func TestFinalizeAcceptsASingleStandaloneNodeWithANewID(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		capabilities := []string{
			node.CapabilityCoordinate,
			node.CapabilityQuery,
			node.CapabilityLog,
			node.CapabilityProxy,
		}
		c.startNode("standalone-0", 1, capabilities...)
		c.createCollection("items", 1)
		time.Sleep(time.Second)
		c.stopNode("standalone-0")
		c.startNode("standalone-1", 2, capabilities...)
		time.Sleep(time.Minute)
		require.NoError(c, c.finalizeUpgrade(false))
	})
}

func TestCoordinatorWithANewIDReplacesALostOne(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		_, standbyID := c.getCoordinatorIDs()
		c.stopNode(standbyID)
		time.Sleep(time.Second)
		c.startNode("coordinate-2", 1, node.CapabilityCoordinate)
		time.Sleep(5 * time.Second)
		c.failLeaderRequests("")
		time.Sleep(time.Minute)
		require.False(c, c.getDirective("log-0").GetMayBeSuperseded())
	})
}
