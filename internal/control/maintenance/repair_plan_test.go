package maintenance

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestRepairAppliesNoLossThatItsPlanLacks(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.createIndexedCollection()
		c.createSnapshot("backup", "c")
		c.failOverWithoutShadows(manifestKey, nil)
		time.Sleep(time.Second)
		result := c.repair()
		require.Len(t, result.GetRepaired(), 1)
		require.Len(t, result.GetRemaining(), 1)
		require.Contains(t, result.GetRemaining()[0].GetRemedy(), `drop snapshot "backup"`)
		require.Contains(t, c.mirror.GetDirectory().GetSnapshots(), "backup")
		require.Empty(t, c.repair().GetRemaining())
	})
}

func TestFailedRemedyHidesNoAppliedOne(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.createIndexedCollection()
		segmentKey, rejectedKey := c.getFirstSegmentKey(), catalog.FormatCollectionKey(2)
		c.replaceObject(segmentKey, nil)
		c.replaceObject(rejectedKey, nil)
		c.leaderStore.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if request.Method == "PUT" && request.Key == rejectedKey {
				return objstore.ErrRejected
			}
			return apply()
		})
		result := c.repair()
		require.Len(t, result.GetRepaired(), 1)
		require.Equal(t, segmentKey, result.GetRepaired()[0].GetKey())
		require.Len(t, result.GetRemaining(), 1)
		require.Contains(t, result.GetRemaining()[0].GetRemedy(), "NOT COMPLETED")
	})
}

func TestUnlistedSnapshotFromBeforeASplitIsRecovered(t *testing.T) {
	config := newTestConfig()
	config.SplitRows = 500
	runWithCluster(t, config, func(t *testing.T, c *testCluster) {
		creation, err := c.mirror.BeginCreation(t.Context())
		require.NoError(t, err)
		record := &seguepb.CollectionRecord{
			Shards: []*seguepb.Shard{{Range: &seguepb.HashRange{End: schema.HashSpace}}},
		}
		require.NoError(t, creation.Commit(t.Context(), "c", record, map[uint32]*seguepb.ShardContents{0: {}}))
		creation.End(t.Context())
		c.change(func() { c.expected[1] = map[uint64]uint64{} })
		c.insertAndFlush(1, 0, 300)
		expected := c.createSnapshot("backup", "c")
		c.insertAndFlush(1, 0, 600)
		time.Sleep(settleDelay)
		require.Len(t, c.mirror.GetCollection(1).GetShards(), 2)

		c.failOverWithoutShadows(catalog.DirectoryKey, nil)
		require.Empty(t, c.repair().GetRemaining())
		time.Sleep(settleDelay)
		names := slices.Collect(maps.Keys(c.mirror.GetDirectory().GetSnapshots()))
		require.Len(t, names, 1)
		c.requireExpectedRows(c.restoreSnapshot(names[0], "restored", expected))
	})
}

func TestEverySplitParentKeepsItsRange(t *testing.T) {
	config := newTestConfig()
	config.SplitRows = 500
	runWithCluster(t, config, func(t *testing.T, c *testCluster) {
		creation, err := c.mirror.BeginCreation(t.Context())
		require.NoError(t, err)
		root := &seguepb.Shard{Range: &seguepb.HashRange{End: schema.HashSpace}}
		record := &seguepb.CollectionRecord{Shards: []*seguepb.Shard{root}}
		require.NoError(t, creation.Commit(t.Context(), "c", record, map[uint32]*seguepb.ShardContents{0: {}}))
		creation.End(t.Context())
		c.change(func() { c.expected[1] = map[uint64]uint64{} })
		c.insertAndFlush(1, 0, 300)
		// The snapshot keeps the parent's manifest.
		c.createSnapshot("backup", "c")
		c.insertAndFlush(1, 0, 600)
		time.Sleep(settleDelay)
		require.True(t, proto.Equal(root, c.mirror.GetManifest(1, 0).GetSealedShard()))
		require.Nil(t, c.mirror.GetManifest(1, 1).GetSealedShard())
	})
}
