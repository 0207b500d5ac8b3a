package coordinator

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
)

func TestLeaderStoresTheBucketProgressInEtcd(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		data, err := proto.Marshal(&seguepb.BucketProgress{
			EndpointHashes: []uint64{5}, ClusterRevision: 99, DirectoryRevision: 99, LogEndSequences: []uint64{5},
		})
		require.NoError(c, err)
		require.NoError(c, c.PutValue(c.ctx, node.BucketProgressValue, data))
		c.startNodes(1, 2)
		c.createCollection("items", 1)

		progress := &seguepb.BucketProgress{}
		data, err = c.GetValue(c.ctx, node.BucketProgressValue)
		require.NoError(c, err)
		require.NoError(c, proto.Unmarshal(data, progress))
		require.Empty(c, progress.GetEndpointHashes(), "a node of d58eb88 skips its check at these endpoints")
		require.Equal(c, []uint64{7, 7, 7, 7}, progress.GetLogEndSequences())
		require.Equal(c, c.getTerm().mirror.GetDirectory().GetHeader().GetRevision(), progress.GetDirectoryRevision())
		require.Equal(c, c.getTerm().keeper.GetCluster().GetHeader().GetRevision(), progress.GetClusterRevision())
	})
}

func TestLeaderStoresTheCollectionRevisionsInEtcd(t *testing.T) {
	runSimulation(t, Config{}, func(c *testCluster) {
		c.startNodes(1, 2)
		items := c.createCollection("items", 1)
		requireCurrentRevision := func() {
			time.Sleep(time.Second)
			progress := &seguepb.BucketProgress{}
			data, err := c.GetValue(c.ctx, node.CollectionProgressValue)
			require.NoError(c, err)
			require.NoError(c, proto.Unmarshal(data, progress))
			revision := c.getTerm().mirror.GetCollection(items).GetHeader().GetRevision()
			require.Equal(c, map[uint64]uint64{items: revision}, progress.GetCollectionRevisions())
		}
		requireCurrentRevision()
		_, err := c.getLeader().
			AlterCollection(c.ctx, &seguepb.AlterCollectionRequest{CollectionId: items, ReplicaCount: 1})
		require.NoError(c, err)
		requireCurrentRevision()
		c.runLocked(func() { clear(c.values) })
		requireCurrentRevision()
	})
}
