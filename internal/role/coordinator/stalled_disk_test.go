package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func (c *testCluster) setDiskStalled(id string, isStalled bool) {
	c.runLocked(func() {
		c.nodes[id].extendReport = func(report *seguepb.NodeReport) { report.IsCacheDiskStalled = isStalled }
	})
}

func TestQueryNodeWithAStalledDiskIsNamedAndLosesItsReplicas(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 3)
		c.createCollection("items", 3)
		time.Sleep(10 * time.Second)
		c.setDiskStalled("query-0", true)
		time.Sleep(replicaFailureTimeout / 2)
		require.Contains(c, c.getFault("query-0"), "cache disk")
		require.NotEmpty(c, c.getDirective("query-0").GetReplicas())
		time.Sleep(2 * replicaFailureTimeout)
		require.Empty(c, c.getDirective("query-0").GetReplicas())
		require.Zero(c, c.getStatus().GetIncompleteShardCount())

		c.setDiskStalled("query-0", false)
		time.Sleep(10 * time.Second)
		require.Empty(c, c.getFault("query-0"))
		require.NotEmpty(c, c.getDirective("query-0").GetReplicas())
	})
}

func TestStalledDisksOfAllQueryNodesMoveNoReplica(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 3)
		c.createCollection("items", 1)
		time.Sleep(10 * time.Second)
		for _, id := range []string{"query-0", "query-1", "query-2"} {
			c.setDiskStalled(id, true)
		}
		time.Sleep(3 * replicaFailureTimeout)
		require.Empty(c, c.getDirective("query-2").GetReplicas())
		require.Zero(c, c.getStatus().GetIncompleteShardCount())
	})
}

func TestLogNodeWithAStalledDiskTakesTheLogsOfACrashedPeer(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		c.setDiskStalled("log-0", true)
		time.Sleep(10 * time.Second)
		require.Contains(c, c.getFault("log-0"), "cache disk")
		c.stopNode("log-1")
		time.Sleep(30 * time.Second)
		require.Equal(c, slices.Repeat([]string{"log-0"}, testLogCount), c.listLogOwners())
	})
}

func TestLogsStayWhileTheDisksOfAllLogNodesAreStalled(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		c.setDiskStalled("log-0", true)
		time.Sleep(time.Minute)
		c.setDiskStalled("log-1", true)
		for range 120 {
			require.Equal(c, slices.Repeat([]string{"log-1"}, testLogCount), c.listLogOwners())
			time.Sleep(time.Second)
		}
	})
}
