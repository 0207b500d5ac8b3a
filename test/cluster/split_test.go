package cluster

import (
	"context"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/inspect"
)

func (c *collection) countShards() int {
	records := catalog.New(c.store)
	directory, err := records.ReadDirectory(c.ctx)
	require.NoError(c.t, err)
	record, err := records.ReadCollection(c.ctx, directory.GetCollections()[c.name])
	require.NoError(c.t, err)
	return len(record.GetShards())
}

// searchUntilCancelled returns the first search that fails, repeats a key or has too few results. It makes no retry.
func (c *collection) searchUntilCancelled(ctx context.Context) error {
	const resultCount = 100
	for version := int64(0); ctx.Err() == nil; version++ {
		queries, err := proto.Marshal(&commonpb.PlaceholderGroup{Placeholders: []*commonpb.PlaceholderValue{
			{
				Tag:    "$0",
				Type:   commonpb.PlaceholderType_FloatVector,
				Values: [][]byte{column.Cast[byte](makeVector(version))},
			},
		}})
		if err != nil {
			return err
		}
		result, err := c.client.Search(c.ctx, &milvuspb.SearchRequest{
			CollectionName: c.name,
			Nq:             1,
			SearchInput:    &milvuspb.SearchRequest_PlaceholderGroup{PlaceholderGroup: queries},
			SearchParams: []*commonpb.KeyValuePair{
				{Key: "topk", Value: fmt.Sprint(resultCount)},
			},
			ConsistencyLevel: commonpb.ConsistencyLevel_Bounded,
		})
		if err != nil {
			return fmt.Errorf("search %d: %w", version, err)
		}
		keys := slices.Compact(slices.Sorted(slices.Values(result.GetResults().GetIds().GetIntId().GetData())))
		if len(keys) != resultCount {
			return fmt.Errorf(
				"search %d has %d distinct keys and the status %v",
				version,
				len(keys),
				result.GetStatus(),
			)
		}
		time.Sleep(2 * time.Millisecond)
	}
	return nil
}

// growDuring runs operation while it writes and checks batches of rowCount rows, and returns when the
// operation has finished and the collection has shardCount shards.
func (c *collection) growDuring(rowCount, shardCount int, operation func() error) {
	finished := make(chan error, 1)
	go func() { finished <- operation() }()
	for len(finished) == 0 || c.countShards() < shardCount {
		c.writeRows(rowCount)
		c.checkRows()
	}
	require.NoError(c.t, <-finished)
}

func TestShardsSplitUnderLoadAcrossUpgradeAndRollback(t *testing.T) {
	t.Parallel()
	c := startCluster(t, localcluster.Config{Generation: 1, ServerFlags: map[string][]string{
		localcluster.RoleCoordinator: {
			"--split-rows=1000",
			"--flush-interval=500ms",
			"--min-training-rows=1000",
			"--gc-grace-period=-1s",
		},
	}})
	items := c.createCollection("items", 1)
	items.writeRows(500)
	items.checkRows()
	searchContext, stopSearches := context.WithCancel(c.ctx)
	defer stopSearches()
	searchResult := make(chan error, 1)
	go func() { searchResult <- items.searchUntilCancelled(searchContext) }()

	// Repeated batches of n rows settle at about 1.55 n live rows.
	items.growDuring(900, 2, func() error {
		return c.Upgrade(c.ctx, localcluster.UpgradeOptions{Until: localcluster.StageRestarted})
	})
	items.growDuring(1800, 4, func() error { return c.Rollback(c.ctx, localcluster.UpgradeOptions{}) })
	items.growDuring(3600, 8, func() error { return c.Upgrade(c.ctx, localcluster.UpgradeOptions{}) })
	items.growDuring(3600, 8, func() error {
		for range 2 {
			if _, err := c.AddNode(c.ctx, localcluster.RoleQuery, localcluster.NodeOptions{}); err != nil {
				return err
			}
		}
		_, err := c.admin.WaitForStatus(c.ctx, func(status *seguepb.ClusterStatus) bool {
			var replicaCounts []uint32
			for _, node := range status.GetNodes() {
				if node.GetRegistration().GetRole() == localcluster.RoleQuery {
					replicaCounts = append(replicaCounts, node.GetReplicaCount())
				}
			}
			return len(replicaCounts) == 4 && 2*slices.Min(replicaCounts) >= slices.Max(replicaCounts)
		})
		return err
	})
	stopSearches()
	require.NoError(t, <-searchResult)

	c.restartWithEmptyCaches()
	items.checkRows()
	require.Equal(t, []uint32{2}, c.getSegmentVersions())
	bucket, err := inspect.CheckBucket(c.ctx, c.store)
	require.NoError(t, err)
	require.Empty(t, bucket.Problems)
}
