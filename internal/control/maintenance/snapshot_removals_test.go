package maintenance

import (
	"context"
	"fmt"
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

// removeRows applies a deferrable change as the catalog's editor does.
func (c *testCluster) removeRows(ctx context.Context, change *seguepb.SchemaChange) error {
	releaseDeferrable, err := c.mirror.BeginDeferrableRemoval(ctx, 1)
	if err != nil {
		return err
	}
	defer releaseDeferrable()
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

// A client writes and then changes a removal during each of the first conflictCount flushes of a snapshot.
func TestSnapshotHasARemovalOnlyWithTheWritesThatPrecedeIt(t *testing.T) {
	changes := []*seguepb.SchemaChange{partitionDrop, newTTLChange(1800), newTTLChange(900)}
	for conflictCount := range len(changes) + 1 {
		t.Run(fmt.Sprint(conflictCount), func(t *testing.T) {
			runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
				c.createCollection("c", 1, noMetric)
				require.NoError(t, c.removeRows(t.Context(), partitionCreation))
				require.NoError(t, c.removeRows(t.Context(), newTTLChange(3600)))
				c.write(1, makeKeys(0, 5), false)
				flushEnds, result := make(chan struct{}), make(chan error, 1)
				c.change(func() {
					c.interceptTask = func(_ context.Context, task *seguepb.Task, _ *seguepb.TaskResult) error {
						if isFlush(task) {
							<-flushEnds
						}
						return nil
					}
				})
				go func() {
					request := &seguepb.SnapshotRequest{Name: "backup", CollectionName: "c"}
					_, err := c.manager.CreateSnapshot(t.Context(), request)
					result <- err
				}()
				expected, minFlushSequence := c.mirror.GetCollection(1).GetSchema(), uint64(2)
				for index, change := range changes[:conflictCount] {
					time.Sleep(time.Second)
					_, isAcquired := c.mirror.TryBeginExpiry(1)
					require.False(t, isAcquired)
					c.write(1, makeKeys(5+index, 1), false)
					ctx, cancel := context.WithTimeout(t.Context(), time.Second)
					err := c.removeRows(ctx, change)
					cancel()
					// Only the third flush suspends the removals.
					require.Equal(t, index < 2, err == nil)
					if err == nil {
						expected, minFlushSequence = c.mirror.GetCollection(1).GetSchema(), minFlushSequence+1
					}
					flushEnds <- struct{}{}
				}
				close(flushEnds)
				require.NoError(t, <-result)
				snapshot := c.mirror.GetDirectory().GetSnapshots()["backup"]
				require.True(t, proto.Equal(expected, snapshot.GetCollection().GetSchema()))
				contents := c.mirror.GetManifest(1, 1).GetSnapshots()[snapshot.GetId()]
				require.GreaterOrEqual(t, contents.GetFlushSequence(), minFlushSequence)
				require.Equal(t, snapshot.GetCreatedUnixMs()-1000*expected.GetTtlSeconds(),
					snapshot.GetCollection().GetRowRemoval().GetCutoffUnixMs())
			})
		})
	}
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
