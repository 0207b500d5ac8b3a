package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestLaggingShardRefusesOnlyTheWritesOfItsCollection(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 4)
		c.createCollection("embeddings", 1)
		c.createCollection("orders", 1)
		holderIDs := c.getDirective("proxy-0").GetRouting().GetCollections()[0].GetShards()[0].GetAddresses()
		require.Len(c, holderIDs, 2)
		for _, laggingCount := range []int{1, 2, 1} {
			c.runLocked(func() {
				for index, id := range holderIDs {
					c.nodes[id].lagging = index < laggingCount
				}
			})
			time.Sleep(300 * time.Millisecond)
			routes := c.getDirective("proxy-0").GetRouting().GetCollections()
			require.Equal(c, laggingCount == 2, routes[0].GetOverloaded())
			require.False(c, routes[1].GetOverloaded())
		}
	})
}
