package coordinator

import (
	"log/slog"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/membership"
	"github.com/segue-db/segue/internal/dev/emulatortest"
	"github.com/segue-db/segue/internal/model/schema"
)

func TestEtcdAcceptsTheAssignmentOf100000Shards(t *testing.T) {
	config := membership.Config{Endpoints: []string{emulatortest.StartEtcd(t).Address}}
	client, err := membership.New(config, slog.New(slog.DiscardHandler))
	require.NoError(t, err)
	defer client.Close()
	assignment := &seguepb.Assignment{LogOwners: []string{"log-0"}, Drains: []*seguepb.DrainRecord{{Permitted: true}}}
	for id := range uint64(100_000) {
		assignment.Shards = append(assignment.Shards, &seguepb.ShardAssignment{
			CollectionId: id, NodeIndexes: []uint32{0, 1},
			Shard: &seguepb.Shard{Id: 1, Range: &seguepb.HashRange{End: schema.HashSpace}},
		})
	}
	data, err := encodeAssignment(assignment, maxAssignmentBytes)
	require.NoError(t, err)
	require.NoError(t, client.PutValue(t.Context(), assignmentValueName, data))
	stored := &seguepb.Assignment{}
	require.NoError(t, proto.Unmarshal(data, stored))
	require.Greater(t, len(stored.GetShards()), 50_000)
	assignment.Shards = assignment.Shards[:len(stored.GetShards())]
	require.True(t, proto.Equal(assignment, stored))
}

func TestSuccessorKeepsTheReplicasThatTheStoredAssignmentOmits(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 4)
		c.createCollection("items", 8)
		time.Sleep(2 * rebalanceDelay)
		expectedHolders := c.listHolders()
		assignment, _ := c.getTerm().scheduler.getAssignment()
		data, err := encodeAssignment(assignment, proto.Size(assignment)/2)
		require.NoError(c, err)
		require.NoError(c, c.PutValue(c.ctx, assignmentValueName, data))
		c.stopNode(c.getLeader().registration.GetId())
		c.requireRoutableFor(10 * time.Second)
		require.Equal(c, expectedHolders, c.listHolders())
		c.drainNode("query-0")
	})
}
