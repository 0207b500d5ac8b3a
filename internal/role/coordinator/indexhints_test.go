package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
)

func TestRestartedNodeReceivesTheFilterUsesOfItsPeersAndItsShardGroup(t *testing.T) {
	runSimulation(t, Config{ReplicaCount: 2}, func(c *testCluster) {
		c.startNodes(1, 2)
		collectionID := c.createCollection("items", 2)
		newUse := func(key string, lifetime time.Duration) *seguepb.FilterUse {
			path := []*seguepb.PathStep{{Key: []byte(key)}}
			return &seguepb.FilterUse{FieldId: 101, Path: path, ExpiryUnixSeconds: time.Now().Add(lifetime).Unix()}
		}
		expected := &seguepb.FilterUses{Uses: []*seguepb.FilterUse{newUse("a", time.Hour), newUse("b", time.Minute)}}
		c.runLocked(func() {
			older := &seguepb.FilterUses{
				Uses: []*seguepb.FilterUse{newUse("a", time.Minute), newUse("c", -time.Minute)},
			}
			c.nodes["query-0"].filterUses = map[uint64]*seguepb.FilterUses{collectionID: older}
			c.nodes["query-1"].filterUses = map[uint64]*seguepb.FilterUses{collectionID: expected}
		})
		time.Sleep(time.Second)
		c.stopNode("query-1")
		c.startNode("query-1", 1, node.CapabilityQuery)
		c.waitUntil("query-1 has replicas", func() bool { return len(c.getDirective("query-1").GetReplicas()) == 2 })

		replicas := c.getDirective("query-1").GetReplicas()
		require.True(c, proto.Equal(expected, replicas[0].GetFilterUses()), replicas[0].GetFilterUses())
		require.NotZero(c, replicas[0].GetGroupId())
		require.Equal(c, replicas[0].GetGroupId(), replicas[1].GetGroupId())
	})
}

func TestAssignmentStatesWhetherAnyReplicaServesTheShard(t *testing.T) {
	runSimulation(t, Config{ReplicaCount: 2}, func(c *testCluster) {
		c.startNodes(1, 2)
		c.createCollection("items", 1)
		waitForAssignment := func(isUnserved bool) {
			c.waitUntil("query-0 has the expected is_unserved", func() bool {
				replicas := c.getDirective("query-0").GetReplicas()
				return len(replicas) == 1 && replicas[0].GetIsUnserved() == isUnserved
			})
		}
		waitForAssignment(false)
		c.runLocked(func() { c.nodes["query-0"].isStale = true })
		time.Sleep(5 * time.Second)
		waitForAssignment(false)
		c.stopNode("query-1")
		waitForAssignment(true)
	})
}
