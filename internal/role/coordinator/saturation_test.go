package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
)

// setQueryLoad gives both replicas of the only shard usedCores of their 10.
func (c *testCluster) setQueryLoad(usedCores float32) {
	c.runLocked(func() { c.nodes["query-0"].usedCores, c.nodes["query-1"].usedCores = usedCores, usedCores })
}

// requestSaturatingDrain returns when query-0 has waited beyond the restart timeout.
func (c *testCluster) requestSaturatingDrain() {
	c.startNodes(1, 2)
	c.createCollection("items", 1)
	c.setQueryLoad(7)
	time.Sleep(time.Second)
	c.requestDrain("query-0")
	time.Sleep(Config{}.withDefaults().RestartTimeout + 10*time.Second)
	require.False(c, c.getDirective("query-0").GetDrainPermitted())
	require.Regexp(c, "query-1 lacks the cores.*add a query node.*SIGINT", c.getDirective("query-0").GetDrainBlocker())
}

func TestPermitThatSaturatesAReplicaWaitsForALastingDecreaseOfTheLoad(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.requestSaturatingDrain()
		for range 4 {
			c.setQueryLoad(3)
			time.Sleep(12 * time.Second)
			require.False(c, c.getDirective("query-0").GetDrainPermitted())
			c.setQueryLoad(7)
			time.Sleep(2 * time.Second)
		}
		c.setQueryLoad(4)
		time.Sleep(32 * time.Second)
		require.True(c, c.getDirective("query-0").GetDrainPermitted())
	})
}

func TestPermitThatSaturatesAReplicaFollowsANewNode(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.requestSaturatingDrain()
		c.startNode("query-2", 1, node.CapabilityQuery)
		c.waitUntil("the permit arrives", func() bool { return c.getDirective("query-0").GetDrainPermitted() })
		route := c.getDirective("proxy-0").GetRouting().GetCollections()[0].GetShards()[0]
		require.ElementsMatch(c, []string{"query-1", "query-2"}, route.GetAddresses())
	})
}

func TestRollbackDoesNotWaitForAnOverloadThatNothingEnds(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		c.createCollection("items", 1)
		c.setQueryLoad(7)
		time.Sleep(time.Second)
		for _, isRollback := range []bool{false, true} {
			request := &seguepb.DrainNodesRequest{NodeIds: []string{"query-0"}, IsRollback: isRollback}
			_, err := c.getLeader().DrainNodes(c.ctx, request)
			require.NoError(c, err)
			time.Sleep(5 * time.Second)
			require.Equal(c, isRollback, c.getDirective("query-0").GetDrainPermitted())
		}
	})
}

func TestPermitWaitsForACopyThatNeverLoadsOnlyIfItWouldSaturateThePeer(t *testing.T) {
	for usedCores, isGranted := range map[float32]bool{4.5: true, 6: false} {
		runSimulation(t, Config{RestartTimeout: 30 * time.Second}, func(c *testCluster) {
			c.startNodes(1, 2)
			c.createCollection("items", 1)
			spare := c.startNode("query-2", 1, node.CapabilityQuery)
			c.runLocked(func() { spare.neverLoads = true })
			c.setQueryLoad(usedCores)
			time.Sleep(time.Second)
			c.requestDrain("query-0")
			time.Sleep(29 * time.Second)
			require.Len(c, c.getDirective("query-2").GetReplicas(), 1)
			require.False(c, c.getDirective("query-0").GetDrainPermitted())
			time.Sleep(5 * time.Second)
			require.Equal(c, isGranted, c.getDirective("query-0").GetDrainPermitted())
		})
	}
}

func TestPermitDoesNotPrecedeItsCopyWhenTheRestartingNodeSlowsDown(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		c.createCollection("items", 1)
		spare := c.startNode("query-2", 1, node.CapabilityQuery)
		c.runLocked(func() {
			c.nodes["query-0"].usedCores, c.nodes["query-0"].readRate = 2, 8000
			c.nodes["query-1"].usedCores, c.nodes["query-1"].readRate = 2, 1000
			spare.neverLoads = true
		})
		time.Sleep(time.Second)
		c.requestDrain("query-0")
		time.Sleep(3 * time.Second)
		// Stolen time lengthens the reads, and adds no CPU time.
		c.runLocked(func() {
			c.nodes["query-0"].extendReport = func(report *seguepb.NodeReport) { report.Replicas[0].ReadCores = 9.5 }
		})
		time.Sleep(time.Minute)
		require.Contains(c, c.getDirective("query-0").GetDrainBlocker(), "query-1 would be overloaded")
	})
}
