package maintenance

import (
	"context"
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func TestRehearsalOfANewLeaderWaitsForTheAuditOfEachCollection(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		const collectionCount = 3
		for index := range collectionCount {
			c.insertAndFlush(c.createCollection(fmt.Sprint("c", index), 1, noMetric), 0, 100)
		}
		c.stopLeader()
		c.startLeader()
		c.leaderStore.SetInterceptor(func(ctx context.Context, _ objstore.Request, apply func() error) error {
			syncutil.Sleep(ctx, time.Second)
			return apply()
		})
		result, err := c.rehearseUpgrade(t.Context(), 0)
		require.NoError(t, err)
		require.Len(t, result.GetComparisons(), collectionCount)
	})
}

func TestRehearsalFailsForADamagedCollection(t *testing.T) {
	for _, key := range []string{recordKey, manifestKey} {
		t.Run(key, func(t *testing.T) {
			runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
				c.createIndexedCollection()
				c.failOver(func() { c.corruptObject(key) })
				_, err := c.rehearseUpgrade(t.Context(), 0)
				require.ErrorContains(t, err, "collection c is damaged")
			})
		})
	}
}

func TestRehearsalNamesAQueryNodeWhoseShardItDoesNotSample(t *testing.T) {
	for expected, resources := range map[string]*seguepb.NodeReport{
		"node query, which has 1 MiB of available memory": {MemoryLimitBytes: 1 << 30, MemoryAvailableBytes: 1 << 20},
		"node query, which has 0 MiB of free cache disk":  {CacheFreeBytes: new(uint64(10))},
		"node query has a memory limit of 1024 MiB": {
			MemoryLimitBytes: 1 << 30, MemoryUsedBytes: 1 << 30, MemoryAvailableBytes: 1 << 29,
		},
	} {
		t.Run(expected, func(t *testing.T) {
			runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
				collectionID := c.createCollection("c", comparedShardCount+2, noMetric)
				c.insertAndFlush(collectionID, 0, 1000)
				shards := c.mirror.GetCollection(collectionID).GetShards()
				resources.Replicas = []*seguepb.ReplicaReport{
					{CollectionId: collectionID, ShardId: shards[len(shards)-1].GetId()},
				}
				c.change(func() { c.nodes["query"].resources = resources })
				time.Sleep(time.Minute)
				result, err := c.manager.RehearseUpgrade(
					t.Context(),
					&seguepb.RehearsalRequest{TargetGeneration: 2, DurationMs: 1},
				)
				require.NoError(t, err)
				require.Len(t, result.GetShortages(), 1, expected)
				require.Contains(t, result.GetShortages()[0], expected)
			})
		})
	}
}
