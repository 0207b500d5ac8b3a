package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/cluster/node"
)

// readProxyListing returns the value in etcd after 15 s, and whether it has the proxy with id as unverified.
func (c *testCluster) readProxyListing(id string) (data []byte, isUnverified bool) {
	time.Sleep(15 * time.Second)
	c.runLocked(func() {
		data = c.values[node.OutdatedProxiesValue]
		isUnverified = node.HasUnverifiedIncarnation(data, c.nodes[id].registration.GetIncarnation())
	})
	return data, isUnverified
}

func TestNewLeaderListsAProxyWhoseRoutesItHasNeverKnown(t *testing.T) {
	for _, replacesEtcd := range []bool{false, true} {
		runSimulation(t, Config{}, func(c *testCluster) {
			c.startNodes(1, 2)
			c.createCollection("items", 2)
			time.Sleep(15 * time.Second)
			// The leader lists no proxy while no other one is ready.
			c.runLocked(func() { c.nodes["proxy-1"].paused, c.nodes["proxy-0"].isStale = true, true })
			time.Sleep(15 * time.Second)
			c.createCollection("other", 1)
			time.Sleep(15 * time.Second)
			if replacesEtcd {
				c.runLocked(func() { delete(c.values, node.OutdatedProxiesValue) })
			}
			c.getTerm().end(errOutage)
			data, isUnverified := c.readProxyListing("proxy-1")
			require.False(c, isUnverified)
			require.Equal(
				c,
				node.EncodeIncarnations(c.getTerm().mirror.Epoch(), nil),
				data,
				"it ends an earlier listing",
			)

			c.runLocked(func() { c.nodes["proxy-0"].isStale = false })
			_, isUnverified = c.readProxyListing("proxy-1")
			require.True(c, isUnverified)

			for _, isPaused := range []bool{false, true} {
				c.runLocked(func() { c.nodes["proxy-1"].paused = isPaused })
				_, isUnverified = c.readProxyListing("proxy-1")
				require.False(c, isUnverified)
			}
		})
	}
}
