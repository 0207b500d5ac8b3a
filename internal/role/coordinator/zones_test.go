package coordinator

import (
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/placement"
)

func TestStatusNamesWhatOneZoneHoldsUntilTheReplicasHaveMoved(t *testing.T) {
	runSimulation(t, Config{ReplicaCount: 2}, func(c *testCluster) {
		c.zones = map[string]string{
			"query-0": "east", "query-1": "east", "query-2": "west", "query-3": "west", "proxy-0": "east",
			"proxy-1": "west", "log-0": "east", "log-1": "west", "coordinate-0": "west", "coordinate-1": "west",
		}
		c.startNodes(1, 2)
		c.createCollection("items", 2)
		coordinatorRisk := `west has every running node with the capability "coordinate"`
		expected := []string{coordinatorRisk, "east has every serving replica of these shards of items: 0, 1"}
		require.Equal(c, expected, c.getStatus().GetZoneRisks())

		c.startNode("query-2", 1, node.CapabilityQuery)
		c.startNode("query-3", 1, node.CapabilityQuery)
		c.waitUntil("the replicas have moved", func() bool {
			c.requireRoutable()
			return len(c.getStatus().GetZoneRisks()) == 1
		})
		// The zone may be lost before a proxy has the next routing, so its current one must have a replica in west.
		c.runLocked(func() {
			for _, proxyID := range []string{"proxy-0", "proxy-1"} {
				route := c.nodes[proxyID].directive.GetRouting().GetCollections()[0]
				for index, shard := range route.GetCollection().GetShards() {
					key := placement.ShardKey{CollectionID: route.GetCollection().GetId(), ShardID: shard.GetId()}
					shardRoute := route.GetShards()[index]
					addresses := slices.Concat(shardRoute.GetAddresses(), shardRoute.GetFallbackAddresses())
					assert.True(c, slices.ContainsFunc(addresses, func(address string) bool {
						return c.zones[address] == "west" && c.nodes[address].isServing(key)
					}), "%s has no serving address in the zone west for %s: %v", proxyID, key, shardRoute)
				}
			}
		})
		c.stopNode("query-0")
		c.stopNode("query-1")
		c.requireRoutableFor(replicaLoadTime)
	})
}

func TestStatusNamesAShardUntilEveryProxyHasItsRouteOutsideTheZone(t *testing.T) {
	runSimulation(t, Config{ReplicaCount: 2}, func(c *testCluster) {
		c.zones = map[string]string{"query-0": "east", "query-1": "west"}
		c.startNodes(1, 1)
		c.createCollection("items", 1)
		c.runLocked(func() { c.nodes["proxy-1"].paused = true })
		c.startNode("query-1", 1, node.CapabilityQuery)
		c.waitUntil("proxy-0 has both replicas", func() bool {
			return len(c.getDirective("proxy-0").GetRouting().GetCollections()[0].GetShards()[0].GetAddresses()) == 2
		})
		expected := []string{"east has every serving replica of these shards of items: 0"}
		require.Equal(c, expected, c.getStatus().GetZoneRisks())
		c.runLocked(func() { c.nodes["proxy-1"].paused = false })
		time.Sleep(time.Second)
		require.Empty(c, c.getStatus().GetZoneRisks())
	})
}
