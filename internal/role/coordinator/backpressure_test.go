package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/model/feature"
)

func TestLaggingShardRefusesOnlyTheWritesOfItsCollection(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 4)
		c.runLocked(func() {
			for _, id := range []string{"proxy-0", "proxy-1"} {
				c.nodes[id].registration = proto.CloneOf(c.nodes[id].registration)
				c.nodes[id].registration.Features = uint64(feature.GetSupported())
			}
		})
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
			for _, log := range slices.Concat(c.getDirective("log-0").GetLogs(), c.getDirective("log-1").GetLogs()) {
				require.False(c, log.GetRefuseWrites())
			}
			routes := c.getDirective("proxy-0").GetRouting().GetCollections()
			require.Equal(c, laggingCount == 2, routes[0].GetOverloaded())
			require.False(c, routes[1].GetOverloaded())
		}
	})
}
