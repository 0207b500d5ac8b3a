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
)

var (
	partitionCreation = &seguepb.SchemaChange{Change: &seguepb.SchemaChange_CreatedPartition{CreatedPartition: "de"}}
	partitionDrop     = &seguepb.SchemaChange{Change: &seguepb.SchemaChange_DroppedPartition{DroppedPartition: "de"}}
)

func newTTLChange(ttlSeconds int64) *seguepb.SchemaChange {
	return &seguepb.SchemaChange{Change: &seguepb.SchemaChange_TtlSeconds{TtlSeconds: ttlSeconds}}
}

// removeRows applies change as the catalog's editor does.
func (c *testCluster) removeRows(ctx context.Context, change *seguepb.SchemaChange) error {
	release, err := c.mirror.BeginRowRemoval(ctx, 1)
	if err != nil {
		return err
	}
	defer release()
	_, err = c.mirror.UpdateCollection(ctx, 1, func(record *seguepb.CollectionRecord) error {
		return schema.ApplyChange(record, change, time.Now().UnixMilli())
	})
	return err
}

func TestSnapshotLacksTheRemovalsThatFollowTheStartOfItsFlush(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.createCollection("c", 1, noMetric)
		require.NoError(t, c.removeRows(t.Context(), partitionCreation))
		require.NoError(t, c.removeRows(t.Context(), newTTLChange(3600)))
		c.write(1, makeKeys(0, 5), false)
		startTime, results := time.Now(), make(chan error, 3)
		release := c.holdTasks(func(*seguepb.Task) bool { return true })
		go func() {
			_, err := c.manager.CreateSnapshot(
				t.Context(),
				&seguepb.SnapshotRequest{Name: "backup", CollectionName: "c"},
			)
			results <- err
		}()
		time.Sleep(time.Second)
		for _, change := range []*seguepb.SchemaChange{partitionDrop, newTTLChange(1)} {
			go func() { results <- c.removeRows(t.Context(), change) }()
		}
		time.Sleep(5 * time.Second)
		release()
		for range cap(results) {
			require.NoError(t, <-results)
		}
		record := c.mirror.GetDirectory().GetSnapshots()["backup"].GetCollection()
		require.Len(t, record.GetSchema().GetPartitions(), 1)
		require.EqualValues(t, 3600, record.GetSchema().GetTtlSeconds())
		require.Equal(t, startTime.Add(-time.Hour).UnixMilli(), record.GetRowRemoval().GetCutoffUnixMs())
		require.Empty(t, c.mirror.GetCollection(1).GetSchema().GetPartitions())
	})
}

func TestRecoveredSnapshotHasTheRemovalsOfItsCreation(t *testing.T) {
	for name, hasRemovals := range map[string]bool{"current release": true, "earlier release": false} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
				c.insertAndFlush(c.createCollection("c", 1, noMetric), 0, 5)
				require.NoError(t, c.removeRows(t.Context(), partitionCreation))
				require.NoError(t, c.removeRows(t.Context(), newTTLChange(3600)))
				oldDirectory := c.readObject(catalog.DirectoryKey)
				c.createSnapshot("backup", "c")
				expected := c.mirror.GetDirectory().GetSnapshots()["backup"]
				if !hasRemovals {
					_, err := c.mirror.UpdateManifest(t.Context(), 1, 1, func(manifest *seguepb.Manifest) error {
						manifest.SnapshotRemovals = nil
						return nil
					})
					require.NoError(t, err)
				}
				time.Sleep(time.Minute)
				require.NoError(t, c.removeRows(t.Context(), partitionDrop))
				require.NoError(t, c.removeRows(t.Context(), newTTLChange(1)))
				c.failOverWithoutShadows(catalog.DirectoryKey, oldDirectory)
				time.Sleep(settleDelay)

				require.Equal(t, !hasRemovals, c.repair().GetRepaired()[0].GetLosesData())
				if hasRemovals {
					actual := slices.Collect(maps.Values(c.mirror.GetDirectory().GetSnapshots()))[0]
					require.Equal(t, expected.GetCreatedUnixMs(), actual.GetCreatedUnixMs())
					require.Len(t, actual.GetCollection().GetSchema().GetPartitions(), 1)
					require.EqualValues(t, 3600, actual.GetCollection().GetSchema().GetTtlSeconds())
					require.True(
						t,
						proto.Equal(expected.GetCollection().GetRowRemoval(), actual.GetCollection().GetRowRemoval()),
					)
				}
			})
		})
	}
}
