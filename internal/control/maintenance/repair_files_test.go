package maintenance

import (
	"context"
	"maps"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func (c *testCluster) getFirstSegmentKey() string {
	return c.getContents(1, 1).GetSegments()[0].GetFiles()[0].GetKey()
}

func TestRepairKeepsAFileUntilEveryQueryNodeHasAnswered(t *testing.T) {
	for name, isRegistered := range map[string]bool{"paused node": true, "no node": false} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
				c.createIndexedCollection()
				key, holder := c.getFirstSegmentKey(), c.nodes["query"]
				cached := map[string][]byte{key: c.readObject(key)}
				c.change(func() {
					c.cachedFiles, holder.pausedAt = cached, time.Now()
					if !isRegistered {
						delete(c.nodes, "query")
					}
				})
				time.Sleep(4 * time.Second)
				c.replaceObject(key, nil)
				result := c.repair()
				require.Empty(t, result.GetRepaired())
				require.Len(t, result.GetRemaining(), 1)
				require.Contains(t, result.GetRemaining()[0].GetRemedy(), "may have an intact copy")

				c.change(func() { c.nodes["query"], holder.pausedAt = holder, time.Time{} })
				c.requireRecovered(1)
			})
		})
	}
}

func TestRepairKeepsAFileWhoseReadsFailForASecond(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.createIndexedCollection()
		key, faultEnd := c.getFirstSegmentKey(), time.Now().Add(time.Second)
		c.leaderStore.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if request.Key == key && time.Now().Before(faultEnd) {
				return objstore.ErrNotFound
			}
			return apply()
		})
		result, err := c.manager.RepairCatalog(t.Context(), true, true, nil)
		require.NoError(t, err)
		require.Empty(t, result.GetRepaired())
		c.requireRecovered(1)
	})
}

func TestFailedRestoreRequestsTheUploadOfAFileThatNoReplicaUses(t *testing.T) {
	runWithCluster(t, Config{GracePeriod: -1}, func(t *testing.T, c *testCluster) {
		c.startRealWorker()
		c.writeChunk(c.createRealCollection(), makeKeys(0, 100), record.Insert)
		c.createSnapshot("backup", "c")
		key := c.getFirstSegmentKey()
		data := c.readObject(key)
		c.change(func() { c.cachedFiles = map[string][]byte{key: data} })
		c.dropCollection("c")
		time.Sleep(10 * time.Second)
		c.corruptObject(key)
		request := &seguepb.SnapshotRequest{Name: "backup", CollectionName: "restored"}
		_, _ = c.manager.RestoreSnapshot(t.Context(), request)
		time.Sleep(5 * time.Second)
		require.Equal(t, data, c.readObject(key))
	})
}

// writeDeletes creates collection 1 with the deletes of chunks 2 and 3 in one tombstone file each. A collection
// without a record keeps the log untrimmed.
func (c *testCluster) writeDeletes() []*seguepb.TombstoneFile {
	c.startRealWorker()
	c.createRealCollection()
	c.failOverWithoutShadows(catalog.FormatCollectionKey(c.createCollection("other", 1, noMetric)), nil)
	c.writeChunk(1, makeKeys(0, 600), record.Insert)
	c.writeChunk(1, makeKeys(0, 10), record.Delete)
	c.writeChunk(1, makeKeys(10, 10), record.Delete)
	files := c.getContents(1, 1).GetTombstoneFiles()
	require.Len(c.t, files, 2)
	return files
}

func TestRepairOfATombstoneFileKeepsTheDeletesThatTheLogHas(t *testing.T) {
	for name, losesOtherChunk := range map[string]bool{"intact log": false, "another chunk is lost": true} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, Config{GracePeriod: -1, SegmentBytes: 16 << 10}, func(t *testing.T, c *testCluster) {
				c.replaceObject(c.writeDeletes()[1].GetFile().GetKey(), nil)
				if losesOtherChunk {
					c.replaceObject(catalog.FormatChunkKey(0, 2), nil)
				}
				require.Len(t, c.repair().GetRepaired(), 1)
				require.Equal(t, losesOtherChunk, catalog.GetLossMark(c.mirror.GetCollection(1)) != "")
				replica := c.loadReplica(nil, c.newCache(t.TempDir()), 1)
				requireVectors(t, c.expected[1], searchAllRows(t.Context(), replica))
			})
		})
	}
}

func TestRepairOfASnapshotsTombstoneFileIgnoresPurgedContents(t *testing.T) {
	runWithCluster(t, Config{GracePeriod: -1, SegmentBytes: 16 << 10}, func(t *testing.T, c *testCluster) {
		key := c.writeDeletes()[1].GetFile().GetKey()
		c.createSnapshot("backup", "c")
		c.writeChunk(1, makeKeys(600, 100), record.Insert)
		c.dropCollection("c")
		time.Sleep(settleDelay)
		c.replaceObject(key, nil)
		repaired := c.repair().GetRepaired()
		require.Len(t, repaired, 1)
		require.Equal(t, key, repaired[0].GetKey())
		request := &seguepb.SnapshotRequest{Name: "backup", CollectionName: "restored"}
		_, err := c.manager.RestoreSnapshot(t.Context(), request)
		require.NoError(t, err)
		require.Len(t, searchAllRows(t.Context(), c.loadReplica(nil, c.newCache(t.TempDir()), 3)), 580)
	})
}

func TestRepairWritesALostSegmentAgainFromTheLog(t *testing.T) {
	runWithCluster(t, Config{GracePeriod: -1, SegmentBytes: 16 << 10}, func(t *testing.T, c *testCluster) {
		c.writeDeletes()
		c.writeChunk(1, makeKeys(600, 100), record.Insert)
		segments := c.getContents(1, 1).GetSegments()
		c.replaceObject(segments[len(segments)-1].GetFiles()[0].GetKey(), nil)
		repaired := c.repair().GetRepaired()
		require.Len(t, repaired, 1)
		replica := c.loadReplica(nil, c.newCache(t.TempDir()), 1)
		requireVectors(t, c.expected[1], searchAllRows(t.Context(), replica))
		require.False(t, repaired[0].GetLosesData())
	})
}

func TestRepairKeepsAFileForAQueryNodeWhoseRegistrationHasExpired(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.change(func() {
			c.nodes["paused"] = &testNode{registration: newRegistration("paused", 2, node.CapabilityQuery)}
		})
		c.createIndexedCollection()
		c.change(func() { delete(c.nodes, "paused") })
		c.replaceObject(c.getFirstSegmentKey(), nil)
		result := c.repair()
		require.Empty(t, result.GetRepaired())
		require.Contains(t, result.GetRemaining()[0].GetRemedy(), "node paused may have an intact copy")
		time.Sleep(5 * time.Minute)
		require.Len(t, c.repair().GetRepaired(), 1)
	})
}

func TestRepairWritesALostSegmentAgainAfterSchemaChanges(t *testing.T) {
	runWithCluster(t, Config{GracePeriod: -1, SegmentBytes: 16 << 10}, func(t *testing.T, c *testCluster) {
		changeRecord := func(change func(*seguepb.CollectionRecord) error) {
			_, err := c.mirror.UpdateCollection(t.Context(), 1, change)
			require.NoError(t, err)
		}
		c.writeDeletes()
		changeRecord(func(collection *seguepb.CollectionRecord) error {
			field := &seguepb.Field{Name: "score", Type: schema.TypeInt64, Nullable: true}
			change := &seguepb.SchemaChange{Change: &seguepb.SchemaChange_AddedField{AddedField: field}}
			return schema.ApplyChange(collection, change, time.Now().UnixMilli())
		})
		c.writeChunk(1, makeKeys(600, 100), record.Insert)
		// The cutoff depends on a hidden field that the segment lacks.
		changeRecord(func(collection *seguepb.CollectionRecord) error {
			err := schema.SetTTL(collection, 3600, time.Now().UnixMilli())
			schema.AdvanceExpiry(collection, time.Now().UnixMilli())
			return err
		})
		segments := c.getContents(1, 1).GetSegments()
		c.replaceObject(segments[len(segments)-1].GetFiles()[0].GetKey(), nil)
		repaired := c.repair().GetRepaired()
		require.Len(t, repaired, 1)
		require.False(t, repaired[0].GetLosesData())
	})
}

func TestRepairReplaysTheRowsOfLostSegmentsThatAMergeWrote(t *testing.T) {
	for name, lostCount := range map[string]int{"one segment": 1, "two segments": 2} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, Config{GracePeriod: -1, SegmentBytes: 4 << 10}, func(t *testing.T, c *testCluster) {
				c.writeDeletes()
				c.writeChunk(1, makeKeys(500, 200), record.Upsert)
				c.compact(1)
				time.Sleep(settleDelay)
				merged, snapshotRows := c.getContents(1, 1).GetSegments(), maps.Clone(c.expected[1])
				require.Greater(t, len(merged), lostCount)
				c.createSnapshot("backup", "c")
				// The later segment then has a field that the lost ones and the snapshot lack.
				require.NoError(t, c.removeRows(t.Context(), partitionCreation))
				c.writeChunk(1, makeKeys(20, 5), record.Delete)
				c.writeChunk(1, makeKeys(30, 5), record.Upsert)
				for _, segment := range merged[len(merged)-lostCount:] {
					c.replaceObject(segment.GetFiles()[0].GetKey(), nil)
				}
				result := c.repair()
				require.Len(t, result.GetRepaired(), lostCount)
				require.Contains(t, result.GetRepaired()[lostCount-1].GetRemedy(), "rows were written again")
				requireRows := func(collectionID uint64, expected map[uint64]uint64) {
					replica := c.loadReplica(nil, c.newCache(t.TempDir()), collectionID)
					requireVectors(t, expected, searchAllRows(t.Context(), replica))
				}
				requireRows(1, c.expected[1])
				c.compact(1)
				time.Sleep(settleDelay)
				requireRows(1, c.expected[1])
				var rowCount uint64
				for _, segment := range c.getContents(1, 1).GetSegments() {
					rowCount += segment.GetRowCount()
				}
				require.EqualValues(t, len(c.expected[1]), rowCount)
				_, err := c.manager.RestoreSnapshot(
					t.Context(),
					&seguepb.SnapshotRequest{Name: "backup", CollectionName: "restored"},
				)
				require.NoError(t, err)
				requireRows(3, snapshotRows)
			})
		})
	}
}
