package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestRouteIsAtTheRowLimitOnlyWhileEveryReplicaOfAShardIs(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 4)
		c.createCollection("embeddings", 1)
		c.createCollection("orders", 1)
		holderIDs := c.getDirective("proxy-0").GetRouting().GetCollections()[0].GetShards()[0].GetAddresses()
		for _, limitedCount := range []int{1, 2, 1} {
			c.runLocked(func() {
				for index, id := range holderIDs {
					c.nodes[id].isAtRowLimit = index < limitedCount
				}
			})
			time.Sleep(300 * time.Millisecond)
			routes := c.getDirective("proxy-0").GetRouting().GetCollections()
			require.Equal(c, limitedCount == 2, routes[0].GetIsAtRowLimit())
			require.False(c, routes[0].GetOverloaded() || routes[1].GetIsAtRowLimit())
			require.Len(c, c.getStatus().GetOverloadedCollections(), limitedCount-1)
		}
	})
}
