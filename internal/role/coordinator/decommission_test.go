package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
)

func TestDecommissionWaitsForASpareNodeAndSurvivesAFailover(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		c.createCollection("items", 6)
		time.Sleep(5 * time.Second)
		for _, isDecommission := range []bool{false, true} {
			request := &seguepb.DrainNodesRequest{NodeIds: []string{"query-0"}, Decommission: isDecommission}
			_, err := c.getLeader().DrainNodes(c.ctx, request)
			require.NoError(c, err)
			time.Sleep(5 * time.Second)
			require.Equal(c, !isDecommission, c.getDirective("query-0").GetDrainPermitted())
		}
		c.stopNode(c.getTerm().scheduler.leaderID)
		time.Sleep(5 * time.Second)
		require.Contains(c, c.getDirective("query-0").GetDrainBlocker(), "needs 2 query nodes, and 1 would remain")

		c.startNode("query-2", 1, node.CapabilityQuery)
		c.waitUntil("the permit arrives", func() bool {
			require.Zero(c, c.getStatus().GetUnderReplicatedShardCount())
			return c.getDirective("query-0").GetDrainPermitted()
		})
		c.stopNode("query-0")
		c.requireRoutableFor(5 * time.Second)
		require.Zero(c, c.getStatus().GetUnderReplicatedShardCount())
		for _, holders := range c.listHolders() {
			require.Equal(c, []string{"query-1", "query-2"}, slices.Sorted(slices.Values(holders)))
		}
	})
}
