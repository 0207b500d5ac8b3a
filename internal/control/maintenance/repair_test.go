package maintenance

import (
	"context"
	"maps"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/storage/catalog"
)

func (c *testCluster) reportReplicaError(key string) {
	replica := &seguepb.ReplicaReport{CollectionId: 1, ShardId: 1, Error: "open " + key}
	c.manager.ObserveReport(&seguepb.NodeReport{Replicas: []*seguepb.ReplicaReport{replica}})
}

// forgetRows removes the rows of a segment from the expected ones.
func (c *testCluster) forgetRows(expected map[uint64]uint64, segment *seguepb.Segment) {
	for _, row := range decodeRows(c.readObject(segment.GetFiles()[0].GetKey())) {
		c.change(func() { delete(expected, row.key) })
	}
}

func TestFileThatAReplicaHasCachedIsRestoredWithoutAnOperator(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.createIndexedCollection()
		segment := c.getContents(1, 1).GetSegments()[0]
		missingKey, corruptKey := segment.GetFiles()[0].GetKey(), segment.GetIndexes()[0].GetFile().GetKey()
		cached := map[string][]byte{missingKey: c.readObject(missingKey), corruptKey: c.readObject(corruptKey)}
		c.change(func() { c.cachedFiles = cached })
		c.replaceObject(missingKey, nil)
		c.corruptObject(corruptKey)
		c.reportReplicaError(corruptKey)
		time.Sleep(5 * time.Second)
		for key, data := range cached {
			require.Equal(t, data, c.readObject(key))
		}
		c.requireRecovered(1)
	})
}

func TestDerivedFilesAreRebuiltWithoutAnOperator(t *testing.T) {
	for name, fault := range map[string]func(c *testCluster, key string){
		"missing": func(c *testCluster, key string) { c.failOver(func() { c.replaceObject(key, nil) }) },
		"corrupt": func(c *testCluster, key string) { c.corruptObject(key); c.reportReplicaError(key) },
	} {
		for _, kind := range []string{"index", "codebook"} {
			t.Run(name+" "+kind, func(t *testing.T) {
				runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
					c.createIndexedCollection()
					expected := c.createSnapshot("backup", "c")
					file := c.getContents(1, 1).GetSegments()[0].GetIndexes()[0].GetFile()
					if kind == "codebook" {
						file = c.mirror.GetCollection(1).GetCodebooks()[0].GetFile()
					}
					fault(c, file.GetKey())
					c.requireRecovered(1)
					require.NotContains(t, c.listReferencedKeys(1), file.GetKey())
					require.Len(t, c.mirror.GetCollection(1).GetCodebooks(), 1)
					for _, segment := range c.getContents(1, 1).GetSegments() {
						require.Len(t, segment.GetIndexes(), 1)
					}
					c.requireExpectedRows(c.restoreSnapshot("backup", "restored", expected))
				})
			})
		}
	}
}

func TestRepairOfALostSegmentKeepsTheOtherRows(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.createIndexedCollection()
		snapshotRows, segment := c.createSnapshot("backup", "c"), c.getContents(1, 1).GetSegments()[1]
		c.forgetRows(c.expected[1], segment)
		c.forgetRows(snapshotRows, segment)
		c.corruptObject(segment.GetFiles()[0].GetKey())
		plan, err := c.manager.RepairCatalog(t.Context(), false, true, nil)
		require.NoError(t, err)
		require.Len(t, plan.GetRemaining(), 1)
		require.Contains(t, plan.GetRemaining()[0].GetRemedy(), "loses up to 100 rows")
		c.requireFrozen(1)

		require.True(t, c.repair().GetRepaired()[0].GetLosesData())
		c.requireRecovered(1)
		c.requireExpectedRows(c.restoreSnapshot("backup", "restored", snapshotRows))
	})
}

func TestRepairOfALostTombstoneFileDuplicatesNoKey(t *testing.T) {
	runWithCluster(t, Config{GracePeriod: -1, SegmentBytes: 16 << 10}, func(t *testing.T, c *testCluster) {
		c.startRealWorker()
		collectionID := c.createRealCollection()
		c.writeChunk(collectionID, makeKeys(0, 600), record.Insert)
		c.writeChunk(collectionID, makeKeys(0, 10), record.Delete)
		c.writeChunk(collectionID, makeKeys(500, 150), record.Upsert)
		files := c.getContents(collectionID, 1).GetTombstoneFiles()
		require.Len(t, files, 2)
		c.failOver(func() { c.replaceObject(files[1].GetFile().GetKey(), nil) })
		time.Sleep(time.Second)
		result := c.repair()
		require.Len(t, result.GetRepaired(), 1)
		require.Empty(t, result.GetRemaining())
		replica := c.loadReplica(nil, c.newCache(t.TempDir()), collectionID)
		requireVectors(t, c.expected[collectionID], searchAllRows(t.Context(), replica))
	})
}

func TestManifestWithoutACopyContinuesAtTheTrimPoint(t *testing.T) {
	for _, isMissing := range []bool{false, true} {
		t.Run(map[bool]string{false: "rolled back", true: "missing"}[isMissing], func(t *testing.T) {
			runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
				data := c.createIndexedCollection()[manifestKey]
				if isMissing {
					data = nil
				}
				revision := c.mirror.GetManifest(1, 1).GetHeader().GetRevision()
				c.failOverWithoutShadows(manifestKey, data)
				c.change(func() { clear(c.expected[1]) })
				c.requireFrozen(1)
				require.Contains(t, c.repair().GetRepaired()[0].GetRemedy(),
					"loses the shard's writes and deletes in chunks [1, 2)")
				require.Greater(
					t,
					c.mirror.GetManifest(1, 1).GetHeader().GetRevision(),
					revision,
					"replicas hold that revision",
				)
				c.requireRecovered(1)
			})
		})
	}
}

func TestCollectionWhoseRecordHasNoCopyKeepsItsFilesUntilAPurge(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.createIndexedCollection()
		c.failOverWithoutShadows(recordKey, []byte("corrupt"))
		time.Sleep(time.Second)
		require.Len(t, c.repair().GetRemaining(), 1)
		c.requireFrozen(1)
		c.dropCollection("c")
		c.requireRecovered(2)
		require.Empty(t, c.listKeys(catalog.FormatCollectionPrefix(1)))
	})
}

func TestUnlistedCollectionGetsAReservedNameAndKeepsItsUnflushedRows(t *testing.T) {
	for name, isMissing := range map[string]bool{"old directory": false, "missing directory": true} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
				data := c.createIndexedCollection()[catalog.DirectoryKey]
				if isMissing {
					data = nil
				}
				c.insertAndFlush(2, 0, 100)
				c.write(2, makeKeys(100, 5), false)
				c.failOverWithoutShadows(catalog.DirectoryKey, data)
				time.Sleep(settleDelay)
				require.Equal(t, isMissing, len(c.repair().GetRepaired()) == 1)
				require.EqualValues(t, 2, c.mirror.GetDirectory().GetCollections()[catalog.FormatReservedName(2, "")])
				require.Zero(t, catalog.GetDropTime(c.mirror.GetCollection(2)))
				c.requireRecovered(2)
				c.requireExpectedRows(1)
				require.EqualValues(t, 3, c.createCollection("new", 1, noMetric))
			})
		})
	}
}

func TestUndropMarkOverridesTheDroppedIDsOfAnOldDirectory(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.createIndexedCollection()
		_, err := c.mirror.UpdateCollection(t.Context(), 1, func(record *seguepb.CollectionRecord) error {
			catalog.SetUndropMark(record)
			return nil
		})
		require.NoError(t, err)
		restoredID := c.restoreSnapshot("backup", "restored", c.createSnapshot("backup", "c"))
		require.False(t, catalog.HasUndropMark(c.mirror.GetCollection(restoredID)))
		c.failOver(func() { c.dropCollection("c") })
		c.requireRecovered(1)
		require.Equal(t, []catalog.DroppedCollection{{ID: 1}}, catalog.ListDroppedCollections(c.mirror.GetDirectory()))
	})
}

func TestPurgeKeepsTheRecordOfTheHighestID(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		oldDirectory := c.readObject(catalog.DirectoryKey)
		c.insertAndFlush(c.createCollection("c", 2, noMetric), 0, 100)
		c.dropCollection("c")
		time.Sleep(settleDelay)
		require.Equal(t, []string{recordKey}, c.listKeys(catalog.CollectionsPrefix))
		c.failOverWithoutShadows(catalog.DirectoryKey, oldDirectory)
		require.EqualValues(t, 2, c.createCollection("d", 1, noMetric))
		time.Sleep(settleDelay)
		require.Empty(t, c.listKeys(catalog.FormatCollectionPrefix(1)))
		require.Empty(t, c.listKeys(catalog.ShadowsPrefix+catalog.FormatCollectionPrefix(1)))
	})
}

func TestSnapshotThatAnOldDirectoryLacksKeepsItsFilesAndIsRecovered(t *testing.T) {
	for name, hasEntry := range map[string]bool{"absent entry": false, "incomplete entry": true} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
				c.createIndexedCollection()
				oldDirectory := c.readObject(catalog.DirectoryKey)
				c.write(1, makeKeys(300, 5), false)
				c.change(func() {
					c.interceptTask = func(context.Context, *seguepb.Task, *seguepb.TaskResult) error {
						// The snapshot waits for this flush.
						if hasEntry && len(c.mirror.GetManifest(1, 1).GetSnapshots()) == 0 {
							oldDirectory = c.readObject(catalog.DirectoryKey)
						}
						return nil
					}
				})
				expected := c.createSnapshot("backup", "c")
				c.change(func() { c.interceptTask = nil })
				c.failOverWithoutShadows(catalog.DirectoryKey, oldDirectory)
				c.insertAndFlush(1, 0, 300)
				c.compact(1)
				time.Sleep(settleDelay)
				if hasEntry {
					require.Empty(t, c.manager.ListDamages())
				} else {
					require.Len(t, c.manager.ListDamages(), 1)
					require.False(t, c.manager.ListDamages()[0].GetBlocking())
					require.Empty(t, c.repair().GetRemaining())
				}
				names := slices.Collect(maps.Keys(c.mirror.GetDirectory().GetSnapshots()))
				require.Len(t, names, 1)
				require.Equal(t, hasEntry, names[0] == "backup")
				c.requireExpectedRows(c.restoreSnapshot(names[0], "restored", expected))
			})
		})
	}
}

func TestShadowsFromBeforeALeaderThatWritesNoneAreNoDamage(t *testing.T) {
	config := newTestConfig()
	config.SplitRows = 500
	runWithCluster(t, config, func(t *testing.T, c *testCluster) {
		c.createIndexedCollection()
		oldShadows := map[string][]byte{}
		for _, key := range c.listKeys(catalog.ShadowsPrefix) {
			oldShadows[key] = c.readObject(key)
		}
		restoreOldShadows := func() {
			for key, data := range oldShadows {
				c.replaceObject(key, data)
			}
		}
		c.failOver(func() {})
		c.insertAndFlush(1, 300, 600)
		c.createCollection("new", 1, noMetric)
		c.dropCollection("other")
		time.Sleep(settleDelay)
		c.failOver(restoreOldShadows)
		c.requireRecovered(1)
		require.Empty(t, c.listKeys(catalog.ShadowsPrefix+catalog.FormatCollectionPrefix(2)))

		// The outdated shadow is now the only copy of the record. It lists the split parent.
		c.failOver(func() { restoreOldShadows(); c.replaceObject(recordKey, nil) })
		time.Sleep(time.Second)
		intactKeys := c.listKeys(catalog.FormatDataPrefix(1))
		result := c.repair()
		require.Contains(t, result.GetRepaired()[0].GetRemedy(), "fe14de3")
		require.NotEmpty(t, result.GetRemaining())
		c.requireFrozen(1)
		require.Equal(t, intactKeys, c.listKeys(catalog.FormatDataPrefix(1)))
	})
}
