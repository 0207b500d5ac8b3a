package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/ops/admin"
)

func (c *testCluster) startStandaloneNodes(nodeIDs ...string) {
	for _, id := range nodeIDs {
		c.startNode(id, 2, node.CapabilityCoordinate, node.CapabilityQuery, node.CapabilityLog, node.CapabilityProxy)
	}
}

func TestRestartedStandaloneNodeDoesNotFinalizeWithoutItsPeer(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startStandaloneNodes("standalone-0", "standalone-1")
		c.createCollection("items", 1)
		c.stopNode("standalone-1")
		for range 3 {
			time.Sleep(time.Minute)
			requireRefusal(c, c.finalizeUpgrade(false), "has 1 of 2 serving replicas")
			c.stopNode("standalone-0")
			time.Sleep(time.Second)
			c.startStandaloneNodes("standalone-0")
		}
		c.startStandaloneNodes("standalone-1")
		time.Sleep(time.Minute)
		require.NoError(c, c.finalizeUpgrade(false))
	})
}

func TestSingleStandaloneNodeFinalizesAfterSeveralRestartsWithNewIDs(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		nodeIDs := []string{"standalone-0", "standalone-1", "standalone-2", "standalone-3"}
		c.startStandaloneNodes(nodeIDs[0])
		c.createCollection("items", 1)
		for index, id := range nodeIDs[1:] {
			c.stopNode(nodeIDs[index])
			c.startStandaloneNodes(id)
			time.Sleep(6 * time.Second)
		}
		time.Sleep(time.Minute)
		require.NoError(c, c.finalizeUpgrade(false))
	})
}

func TestLogsLeaveAStandaloneLeaderWithoutTheBucketSoonAfterItResigns(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startStandaloneNodes("standalone-0", "standalone-1")
		time.Sleep(3 * rebalanceDelay)
		leaderID := c.getLeader().registration.GetId()
		require.NotEmpty(c, admin.FindNode(c.getStatus(), leaderID).GetLogs())
		c.runLocked(func() { c.nodes[leaderID].bucketError = "timeout" })
		time.Sleep(logActivationTimeout)
		require.Empty(c, admin.FindNode(c.getStatus(), leaderID).GetLogs())
	})
}
