package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
)

func TestNewCollectionLoadsOnTheOnlyQueryNodeDespiteItsDrainRequest(t *testing.T) {
	for name, isDecommission := range map[string]bool{"drain": false, "decommission": true} {
		t.Run(name, func(t *testing.T) {
			runSimulation(t, Config{}, func(c *testCluster) {
				c.startNodes(1, 1)
				request := &seguepb.DrainNodesRequest{NodeIds: []string{"query-0"}, Decommission: isDecommission}
				_, err := c.getLeader().DrainNodes(c.ctx, request)
				require.NoError(c, err)
				time.Sleep(5 * time.Second)
				c.createCollection("items", 2)
				c.requireRoutableFor(5 * time.Second)
				require.False(c, c.getDirective("query-0").GetDrainPermitted())
			})
		})
	}
}

func TestDrainedQueryNodeServesEveryShardWhileNoOtherRuns(t *testing.T) {
	for _, replicaCount := range []int{1, 2} {
		runSimulation(t, Config{ReplicaCount: replicaCount}, func(c *testCluster) {
			c.startNodes(1, 2)
			c.createCollection("before_drain", 2)
			_, err := c.getLeader().DrainNodes(c.ctx, &seguepb.DrainNodesRequest{NodeIds: []string{"query-0"}})
			require.NoError(c, err)
			c.waitForPermit("query-0")
			c.stopNode("query-1")
			for _, name := range []string{"before_restart_timeout", "after_restart_timeout"} {
				time.Sleep(90 * time.Second)
				c.requireRoutable()
				_, err = c.getLeader().CreateCollection(c.ctx, newCreateRequest(name, 2))
				require.NoError(c, err)
				c.requireRoutable()
			}

			c.startNode("query-1", 1, node.CapabilityQuery)
			c.waitUntil("query-0 has no replica", func() bool {
				c.requireRoutable()
				return len(c.getDirective("query-0").GetReplicas()) == 0
			})
			c.requireRoutableFor(5 * time.Second)
			require.True(c, c.getDirective("query-0").GetDrainPermitted())
		})
	}
}
