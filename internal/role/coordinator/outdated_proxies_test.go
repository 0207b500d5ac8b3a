package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/cluster/node"
)

func TestLeaderListsADisconnectedProxyOnceItKnowsNoReplicaOfAShard(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		c.createCollection("items", 2)
		setPaused := func(id string, isPaused bool) { c.runLocked(func() { c.nodes[id].paused = isPaused }) }
		requireListed := func(ids ...string) {
			c.Helper()
			time.Sleep(15 * time.Second)
			var epoch uint64
			c.runLocked(func() {
				var expected []uint64
				for _, id := range ids {
					expected = append(expected, c.nodes[id].registration.GetIncarnation())
				}
				var listed []uint64
				epoch, listed = node.DecodeIncarnations(c.values[node.OutdatedProxiesValue])
				require.Equal(c, expected, listed)
			})
			if len(ids) > 0 {
				require.Equal(c, c.getTerm().mirror.Epoch(), epoch)
			}
		}
		requireListed()
		setPaused("proxy-1", true)
		requireListed()
		c.stopNode("query-1")
		requireListed()
		c.createCollection("other", 1)
		requireListed("proxy-1")
		c.getTerm().end(errOutage)
		requireListed("proxy-1")
		// No other proxy could take its calls.
		setPaused("proxy-0", true)
		requireListed()
		setPaused("proxy-0", false)
		requireListed("proxy-1")
		setPaused("proxy-1", false)
		requireListed()
	})
}
