package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/ops/admin"
)

func TestRemovalOfAStoppedProxyEndsTheWaitForItsRestart(t *testing.T) {
	for _, changesLeader := range []bool{false, true} {
		runSimulation(t, Config{RestartTimeout: time.Hour}, func(c *testCluster) {
			c.startNodes(1, 1)
			c.startNode("proxy-2", 1, node.CapabilityProxy)
			removeNodes := func(ids ...string) {
				_, err := c.getLeader().DrainNodes(c.ctx, &seguepb.DrainNodesRequest{NodeIds: ids, IsRemoval: true})
				require.NoError(c, err)
			}
			time.Sleep(5 * time.Second)
			c.requestDrain("proxy-2")
			c.waitForPermit("proxy-2")
			require.Empty(c, c.getStatus().GetStoppedNodeIds())
			c.stopNode("proxy-2")
			if changesLeader {
				c.getTerm().end(errOutage)
			}
			c.waitUntil("proxy-2 has stopped", func() bool {
				return slices.Equal(c.getStatus().GetStoppedNodeIds(), []string{"proxy-2"})
			})
			c.requestDrain("proxy-0")
			removeNodes("proxy-1", "absent")
			time.Sleep(10 * time.Second)
			require.Contains(c, c.getDirective("proxy-0").GetDrainBlocker(), "only 1 of 3 proxies")
			require.False(c, admin.FindNode(c.getStatus(), "proxy-1").GetDrainRequested())

			removeNodes("proxy-2")
			c.waitForPermit("proxy-0")
			require.Empty(c, c.getStatus().GetStoppedNodeIds())
		})
	}
}
