package maintenance

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

var (
	recordKey   = catalog.FormatCollectionKey(1)
	manifestKey = catalog.FormatManifestKey(1, 1)
)

// createIndexedCollection creates collection 1 with a codebook, and returns its records from before the first write.
func (c *testCluster) createIndexedCollection() (oldObjects map[string][]byte) {
	collectionID := c.createCollection("c", 1, seguepb.Metric_METRIC_L2)
	oldObjects = map[string][]byte{}
	for _, key := range []string{catalog.DirectoryKey, recordKey, manifestKey} {
		oldObjects[key] = c.readObject(key)
	}
	c.createCollection("other", 1, noMetric)
	c.insertAndFlush(collectionID, 0, 300)
	time.Sleep(settleDelay)
	return oldObjects
}

func TestDamagedRecordIsReportedAndRestoredFromItsCopy(t *testing.T) {
	faults := map[string]func(c *testCluster, key string, oldData []byte){
		"missing":     func(c *testCluster, key string, _ []byte) { c.replaceObject(key, nil) },
		"corrupt":     func(c *testCluster, key string, _ []byte) { c.corruptObject(key) },
		"rolled back": (*testCluster).replaceObject,
	}
	for _, key := range []string{catalog.DirectoryKey, recordKey, manifestKey} {
		for name, fault := range faults {
			for _, changesLeader := range []bool{false, true} {
				t.Run(fmt.Sprint(key, " ", name, " ", changesLeader), func(t *testing.T) {
					runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
						oldData := c.createIndexedCollection()[key]
						if changesLeader {
							c.failOver(func() { fault(c, key, oldData) })
						} else {
							fault(c, key, oldData)
							time.Sleep(30 * time.Minute)
						}
						time.Sleep(time.Second)
						require.Equal(t, []string{key}, c.listDamagedKeys())
						if key != catalog.DirectoryKey {
							c.requireFrozen(1)
						}
						result := c.repair()
						require.Len(t, result.GetRepaired(), 1)
						require.False(t, result.GetRepaired()[0].GetLosesData())
						require.Empty(t, result.GetRemaining())
						c.requireRecovered(1)
						require.Equal(
							t,
							map[string]uint64{"c": 1, "other": 2},
							c.mirror.GetDirectory().GetCollections(),
						)
					})
				})
			}
		}
	}
}

func TestDamagedDirectoryStopsTrimsAndDeletions(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.replaceObject(catalog.DirectoryKey, c.createIndexedCollection()[catalog.DirectoryKey])
		keys, trimPoint := c.listKeys(catalog.CollectionsPrefix), c.getTrimPoint()
		c.insertAndFlush(2, 0, 100)
		c.waitUntil(time.Minute, "the report", func() bool { return len(c.listDamagedKeys()) > 0 })
		c.insertAndFlush(1, 0, 300)
		c.compact(1)
		time.Sleep(settleDelay)
		require.Subset(t, c.listKeys(catalog.CollectionsPrefix), keys)
		require.Equal(t, trimPoint, c.getTrimPoint())
	})
}

func TestSwapDoesNotContinueFromAnEarlierRevision(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		oldManifest := c.createIndexedCollection()[manifestKey]
		c.replaceObject(manifestKey, oldManifest)
		c.write(1, makeKeys(300, 100), false)
		time.Sleep(time.Second)
		require.Equal(t, []string{manifestKey}, c.listDamagedKeys())
		require.Equal(t, oldManifest, c.readObject(manifestKey))
		c.repair()
		c.requireRecovered(1)
	})
}

func TestAuditFindsDamageWithoutShadowsAndARestoredObjectEndsIt(t *testing.T) {
	for name, prepare := range map[string]func(c *testCluster) (key string, data []byte){
		"missing record":   func(c *testCluster) (string, []byte) { c.createIndexedCollection(); return recordKey, nil },
		"missing manifest": func(c *testCluster) (string, []byte) { c.createIndexedCollection(); return manifestKey, nil },
		"missing segment": func(c *testCluster) (string, []byte) {
			c.createIndexedCollection()
			return c.getContents(1, 1).GetSegments()[0].GetFiles()[0].GetKey(), nil
		},
		"missing tombstone file": func(c *testCluster) (string, []byte) {
			c.createIndexedCollection()
			c.write(1, makeKeys(0, 5), true)
			time.Sleep(settleDelay)
			return c.getContents(1, 1).GetTombstoneFiles()[0].GetFile().GetKey(), nil
		},
		"manifest from before a trim": func(c *testCluster) (string, []byte) {
			return manifestKey, c.createIndexedCollection()[manifestKey]
		},
		"manifest from before a compaction": func(c *testCluster) (string, []byte) {
			c.createIndexedCollection()
			c.insertAndFlush(1, 300, 300)
			oldManifest := c.readObject(manifestKey)
			c.compact(1)
			time.Sleep(settleDelay)
			return manifestKey, oldManifest
		},
		"manifest from before a snapshot": func(c *testCluster) (string, []byte) {
			c.createIndexedCollection()
			oldManifest := c.readObject(manifestKey)
			c.createSnapshot("backup", "c")
			return manifestKey, oldManifest
		},
		"record from before a codebook": func(c *testCluster) (string, []byte) {
			return recordKey, c.createIndexedCollection()[recordKey]
		},
	} {
		t.Run(name, func(t *testing.T) {
			runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
				key, data := prepare(c)
				intactData := c.readObject(key)
				c.failOverWithoutShadows(key, data)
				c.requireFrozen(1)
				require.NotEmpty(t, c.listDamagedKeys())
				c.failOver(func() {})
				time.Sleep(time.Second)
				c.replaceObject(key, intactData)
				c.requireRecovered(1)
			})
		})
	}
}

func TestRecordFromBeforeASplitIsNotRepairedAtTheCostOfTheChildren(t *testing.T) {
	config := newTestConfig()
	config.SplitRows = 500
	runWithCluster(t, config, func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		oldRecord := c.readObject(recordKey)
		c.insertAndFlush(collectionID, 0, 600)
		time.Sleep(settleDelay)
		c.failOverWithoutShadows(recordKey, oldRecord)
		time.Sleep(time.Second)
		require.Len(t, c.repair().GetRemaining(), 1)
		c.requireFrozen(collectionID)
	})
}

func TestInheritedOrphansAreDeletedOnlyAfterASecondAudit(t *testing.T) {
	for _, hasStaleListings := range []bool{false, true} {
		t.Run(fmt.Sprint(hasStaleListings), func(t *testing.T) {
			config := newTestConfig()
			config.GracePeriod = 10 * time.Second
			runWithCluster(t, config, func(t *testing.T, c *testCluster) {
				collectionID := c.createCollection("c", 1, noMetric)
				c.insertAndFlush(collectionID, 0, 100)
				c.insertAndFlush(collectionID, 100, 100)
				oldManifest, input := c.readObject(
					manifestKey,
				), c.getContents(collectionID, 1).GetSegments()[0].GetFiles()[0]
				c.compact(collectionID)
				time.Sleep(2 * time.Second)
				outputKeys := c.listReferencedKeys(collectionID)
				require.NotContains(t, outputKeys, input.GetKey())
				c.failOverWithoutShadows(manifestKey, oldManifest)
				// No compaction of the new leader reads the input first.
				c.change(func() { c.nodes["data-1"].draining, c.nodes["data-2"].draining = true, true })
				time.Sleep(5 * time.Second)
				require.Empty(t, c.listDamagedKeys(), "the old manifest is still complete")
				if hasStaleListings {
					c.freezeListings()
				}
				// This is the previous leader's DELETE of a retired file.
				c.replaceObject(input.GetKey(), nil)
				time.Sleep(settleDelay)
				require.Subset(t, c.listKeys(""), outputKeys)
				require.Equal(t, []string{input.GetKey()}, c.listDamagedKeys())
			})
		})
	}
}

func TestObjectsThatAListingOmitsAreNeitherDamageNorGarbage(t *testing.T) {
	config := newTestConfig()
	config.SplitRows = 500
	runWithCluster(t, config, func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		c.insertAndFlush(collectionID, 0, 300)
		expected := c.createSnapshot("backup", "c")
		c.insertAndFlush(collectionID, 0, 600)
		time.Sleep(settleDelay)
		require.Len(t, c.mirror.GetCollection(collectionID).GetShards(), 2)
		// The split parent's manifest holds the snapshot.
		c.failOver(func() { c.freezeListings(append(c.listReferencedKeys(collectionID), manifestKey)...) })
		c.requireRecovered(collectionID)
		c.requireExpectedRows(c.restoreSnapshot("backup", "restored", expected))
	})
}

func TestTrimPointIsRewrittenWithoutAnOperator(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		key := catalog.FormatTrimKey(0)
		time.Sleep(time.Second)
		oldData := c.readObject(key)
		c.createIndexedCollection()
		for _, data := range [][]byte{nil, []byte("corrupt"), oldData} {
			c.replaceObject(key, data)
			c.requireRecovered(1)
			c.failOver(func() { c.replaceObject(key, data) })
			c.requireRecovered(1)
		}
	})
}

func TestDamagedClusterRecordIsReportedAndRestored(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		oldData := c.readObject(catalog.ClusterKey)
		c.setConversionPaused(true)
		for _, data := range [][]byte{nil, []byte("corrupt"), oldData} {
			c.replaceObject(catalog.ClusterKey, data)
			c.manager.RequestSweep()
			c.waitUntil(time.Minute, "the report", func() bool {
				return slices.Contains(c.listDamagedKeys(), catalog.ClusterKey)
			})
			require.Empty(t, c.repair().GetRemaining())
			cluster, err := c.catalog.ReadCluster(t.Context())
			require.NoError(t, err)
			require.True(t, cluster.GetConversionPaused())
			require.Equal(t, c.readObject(catalog.ClusterKey), c.readObject(catalog.ShadowsPrefix+catalog.ClusterKey))
		}
	})
}

// TestOneRandomFaultLosesNoRow replaces a random record with a random earlier version, or deletes it, during writes,
// compactions, splits and training. Without shadows, the operator then restores the last version if damage is reported.
func TestOneRandomFaultLosesNoRow(t *testing.T) {
	for seed := range uint64(24) {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			config := newTestConfig()
			config.SplitRows, config.FlushInterval = 600, 3*time.Second
			runWithCluster(t, config, func(t *testing.T, c *testCluster) { runRandomDamage(t, c, seed) })
		})
	}
}

func runRandomDamage(t *testing.T, c *testCluster, seed uint64) {
	random, versions := rand.New(rand.NewPCG(seed, 3)), map[string][][]byte{}
	listRecordKeys := func() []string {
		return slices.DeleteFunc(c.listKeys(catalog.CollectionsPrefix), func(key string) bool {
			_, isManifest := catalog.ParseManifestKey(key)
			return !isManifest && key != recordKey
		})
	}
	collectionID := c.createCollection("c", 1, seguepb.Metric_METRIC_L2)
	for round := range 5 + random.IntN(40) {
		c.write(collectionID, makeKeys(random.IntN(100+20*round), 1+random.IntN(120)), random.IntN(4) == 0)
		time.Sleep(time.Duration(random.IntN(800)) * time.Millisecond)
		for _, key := range listRecordKeys() {
			// Garbage collection may have deleted a split parent's manifest since the listing.
			if data, _, err := c.store.Get(t.Context(), key); err == nil {
				versions[key] = append(versions[key], data)
			}
		}
	}
	c.stopLeader()
	keys := listRecordKeys()
	key := keys[random.IntN(len(keys))]
	candidates := append(versions[key], nil)
	intactData, data := c.readObject(key), candidates[random.IntN(len(candidates))]
	if seed%2 == 0 {
		c.failOver(func() { c.replaceObject(key, data) })
		time.Sleep(settleDelay)
		require.Empty(t, c.repair().GetRemaining())
	} else {
		c.failOverWithoutShadows(key, data)
		time.Sleep(settleDelay)
		if len(c.listDamagedKeys()) > 0 {
			c.replaceObject(key, intactData)
		}
	}
	c.requireRecovered(collectionID)
}
