package coordinator

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/placement"
	"github.com/segue-db/segue/internal/model/schema"
)

func (c *testCluster) getShardRoutes() []*seguepb.ShardRoute {
	return c.getDirective("proxy-0").GetRouting().GetCollections()[0].GetShards()
}

func TestRoutingKeepsASilentReplicaUntilAnotherServes(t *testing.T) {
	runSimulation(t, Config{ReplicaCount: 1}, func(c *testCluster) {
		c.startNodes(1, 1)
		c.createCollection("items", 1)
		successor := c.startNode("query-1", 1, node.CapabilityQuery)
		c.runLocked(func() { successor.neverLoads, c.nodes["query-0"].paused = true, true })
		time.Sleep(time.Minute)
		require.Equal(c, []string{"query-1", "query-0"}, c.getShardRoutes()[0].GetFallbackAddresses())
		c.runLocked(func() { successor.neverLoads = false })
		time.Sleep(time.Second)
		require.Empty(c, c.getShardRoutes()[0].GetFallbackAddresses())
	})
}

func TestQueryNodesKeepTheirReplicasWhileAllAreDown(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 4)
		c.createCollection("items", 8)
		for index := range 4 {
			c.stopNode(fmt.Sprint("query-", index))
		}
		time.Sleep(time.Minute)
		for index := range 4 {
			id := fmt.Sprint("query-", index)
			c.startNode(id, 1, node.CapabilityQuery)
			time.Sleep(200 * time.Millisecond)
			require.Len(c, c.getDirective(id).GetReplicas(), 4)
		}
	})
}

func TestNewLeaderWithoutAnAssignmentKeepsTheServingParentOfASplit(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 1)
		collectionID, mirror := c.createCollection("items", 1), c.getTerm().mirror
		children := []*seguepb.Shard{
			{Id: 1, Range: &seguepb.HashRange{End: schema.HashSpace / 2}},
			{Id: 2, Range: &seguepb.HashRange{Start: schema.HashSpace / 2, End: schema.HashSpace}},
		}
		for _, child := range children {
			_, err := mirror.UpdateManifest(c.ctx, collectionID, child.Id, func(*seguepb.Manifest) error { return nil })
			require.NoError(c, err)
		}
		_, err := mirror.UpdateCollection(c.ctx, collectionID, func(record *seguepb.CollectionRecord) error {
			record.Shards = children
			return nil
		})
		require.NoError(c, err)
		time.Sleep(replicaLoadTime / 4)
		leaderID, _ := c.getCoordinatorIDs()
		c.runLocked(func() {
			slowChild := placement.ShardKey{CollectionID: collectionID, ShardID: 1}
			c.nodes["query-0"].loadTimes[slowChild] = time.Now().Add(10 * time.Second)
			clear(c.values)
		})
		c.stopNode(leaderID)
		c.requireRoutableFor(20 * time.Second)
		require.Len(c, c.getShardRoutes(), 2)
	})
}

func TestShardThatIsLostWithTheLeaderIsLoadedBeforeTheGracePeriodEnds(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 3)
		key := placement.ShardKey{CollectionID: c.createCollection("items", 1)}
		for _, id := range append(c.listHolders()[key], c.getLeader().registration.GetId()) {
			c.stopNode(id)
		}
		time.Sleep(nodeSilenceTimeout + 2*time.Second)
		c.requireRoutable()
	})
}
