package wal

import (
	"context"
	"fmt"
	"slices"
	"strings"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func formatTestKey(sequence uint64) string { return catalog.FormatChunkKey(testLog, sequence) }

func (c *testCluster) readObject(key string) []byte {
	data, _, err := c.store.Get(c.ctx, key)
	require.NoError(c, err)
	return data
}

// replaceObject deletes the object if data is nil.
func (c *testCluster) replaceObject(key string, data []byte) {
	require.NoError(c, c.store.Delete(c.ctx, key))
	if data != nil {
		require.NoError(c, objstore.Create(c.ctx, c.store, key, data, nil))
	}
}

// storeRecord replaces a catalog record.
func (c *testCluster) storeRecord(key string, kind format.Kind, record proto.Message) {
	data, err := proto.MarshalOptions{}.MarshalAppend(format.NewObject(0), record)
	require.NoError(c, err)
	c.replaceObject(key, format.Seal(kind, catalog.RecordVersion, data))
}

// storeShard gives a collection one shard on the log.
func (c *testCluster) storeShard(collectionID, flushSequence uint64) {
	header := &seguepb.RecordHeader{Revision: 1}
	c.storeRecord(catalog.FormatCollectionKey(collectionID), format.KindCollection,
		&seguepb.CollectionRecord{Header: header, Shards: []*seguepb.Shard{{Range: fullRange, Log: testLog}}})
	c.storeRecord(catalog.FormatManifestKey(collectionID, 0), format.KindManifest,
		&seguepb.Manifest{Header: header, Contents: &seguepb.ShardContents{FlushSequence: flushSequence}})
}

func makeShard(collectionID, flushSequence uint64) *seguepb.ShardLogState {
	return &seguepb.ShardLogState{CollectionId: collectionID, Range: fullRange, FlushSequence: flushSequence}
}

// startOwnerOfShards returns an active owner whose first assignment has shards.
func (c *testCluster) startOwnerOfShards(name string, limits Limits, shards ...*seguepb.ShardLogState) *testOwner {
	owner := c.addOwner(name, limits)
	owner.SetAssignments(owner.makeAssignments(shards...))
	c.assignLog(owner)
	owner.waitUntilActive()
	return owner
}

// appendNumbers appends count chunks, and returns their values.
func (c *testCluster) appendNumbers(count int) (values []string) {
	for i := range count {
		values = append(values, fmt.Sprint(i))
	}
	c.appendValues(values...)
	return values
}

func (o *testOwner) listDamagedKeys() (keys []string) {
	for _, damage := range o.CollectReports()[0].GetDamages() {
		keys = append(keys, damage.GetKey())
	}
	return keys
}

// requireRefusal waits until the owner names the chunk at sequence, and checks that nothing is served.
func (c *testCluster) requireRefusal(owner *testOwner, sequence uint64) {
	c.Helper()
	c.waitUntil("the owner reports the damage", func() bool { return len(owner.listDamagedKeys()) > 0 })
	require.Equal(c, formatTestKey(sequence), owner.listDamagedKeys()[0])
	time.Sleep(statusMaxAge)
	_, err := c.client.ReadIndex(c.ctx, testLog)
	require.Equal(c, &DamagedError{Log: testLog, Sequence: sequence}, err)
	err = c.client.CheckAppend(c.ctx, testLog)
	require.ErrorIs(c, err, ErrNotLogged)
	require.ErrorContains(c, err, formatTestKey(sequence))
	_, err = c.client.Append(c.ctx, testLog, makeRecords("refused"))
	require.ErrorIs(c, err, ErrNotLogged)
}

// repairLog checks that a preview changes nothing and predicts the repair, and returns the repair's result.
func (c *testCluster) repairLog() []*seguepb.Damage {
	c.Helper()
	before, err := c.store.List(c.ctx, "", "", 0)
	require.NoError(c, err)
	preview, err := c.client.RepairLog(c.ctx, testLog, nil)
	require.NoError(c, err)
	after, err := c.store.List(c.ctx, "", "", 0)
	require.NoError(c, err)
	require.Equal(c, before, after)

	damages, err := c.client.RepairLog(c.ctx, testLog, preview)
	require.NoError(c, err)
	require.Equal(c, fmt.Sprint(preview), fmt.Sprint(damages))
	verification, err := VerifyLog(c.ctx, c.store, testLog, firstSequence, 0)
	require.NoError(c, err)
	require.Empty(c, verification.Faults)
	time.Sleep(statusMaxAge)
	return damages
}

// loseTrimPoint leaves a log whose chunks 2 to 11 are flushed and deleted, and that has no owner.
func (c *testCluster) loseTrimPoint(isRolledBack bool) {
	owner := c.startOwner("first", Limits{})
	c.appendNumbers(10)
	c.trimLog(4)
	var earlier []byte
	if isRolledBack {
		earlier = c.readObject(catalog.FormatTrimKey(testLog))
	}
	c.trimLog(12)
	owner.kill()
	c.replaceObject(catalog.FormatTrimKey(testLog), earlier)
}

func TestOwnerReadsALiveManifestAfterItsFence(t *testing.T) {
	for name, shards := range map[string][]*seguepb.ShardLogState{
		"no assigned shard":         nil,
		"outdated assignment":       {makeShard(testCollection, 1)},
		"assigned shard is purged":  {makeShard(testCollection+2, 1)},
		"assigned manifest is lost": {makeShard(testCollection+1, 1)},
	} {
		for _, isRolledBack := range []bool{false, true} {
			t.Run(fmt.Sprintf("%s, rolled back %t", name, isRolledBack), func(t *testing.T) {
				runCluster(t, func(c *testCluster) {
					c.loseTrimPoint(isRolledBack)
					c.storeShard(testCollection+2, 1)
					c.storeShard(testCollection, 1)
					owner := c.addOwner("b", Limits{})
					// The manifest changes while the fence is in transit.
					unblock := owner.blockRequests(
						func(request objstore.Request) bool { return request.Method == "PUT" },
					)
					owner.SetAssignments(owner.makeAssignments(shards...))
					time.Sleep(2 * time.Second)
					c.storeShard(testCollection, 12)
					unblock()
					owner.waitUntilActive()
					owner.SetAssignments(owner.makeAssignments(makeShard(testCollection, 12)))
					c.assignLog(owner)
					time.Sleep(2 * housekeepingInterval)
					assert.EqualValues(c, 13, c.appendValues("x"))
				})
			})
		}
	}
}

func TestOwnerWithoutShardsRestartsAboveTheFirstFlushSequence(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.loseTrimPoint(false)
		owner := c.startOwner("b", Limits{})
		owner.fresh.Store(true)
		owner.SetAssignments(owner.makeAssignments(makeShard(testCollection, 12)))
		assert.EqualValues(c, 13, c.appendValues("x"))
	})
}

func TestOwnerWritesNothingWhileTheTrimPointIsCorrupt(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.loseTrimPoint(false)
		c.replaceObject(catalog.FormatTrimKey(testLog), []byte("corrupt"))
		owner := c.addOwner("b", Limits{})
		owner.fresh.Store(true)
		c.assignLog(owner, owner)
		_, err := c.client.Append(c.ctx, testLog, makeRecords("x"))
		require.ErrorIs(c, err, ErrNotLogged)
		_, err = c.client.ReadIndex(c.ctx, testLog)
		require.ErrorIs(c, err, format.ErrCorrupt)

		c.replaceObject(catalog.FormatTrimKey(testLog), nil)
		c.trimLog(12)
		assert.EqualValues(c, 13, c.appendValues("x"))
	})
}

func TestOwnerListsAboveItsFence(t *testing.T) {
	runWithAndWithoutClaims(t, func(c *testCluster, hasClaims bool) {
		previous := c.startOwner("a", Limits{})
		successor := c.addOwner("b", Limits{})
		unblock := successor.blockRequests(
			func(request objstore.Request) bool { return isChunkRequest(request, "PUT", 2) },
		)
		successor.SetAssignments(successor.makeAssignments())
		time.Sleep(time.Second)
		fenceCount := c.letOwnerPassClaim(previous, 2, hasClaims)
		c.appendNumbers(5)
		previous.kill()
		for _, sequence := range []uint64{2, 3, 4} {
			c.replaceObject(formatTestKey(sequence), nil)
		}
		unblock()
		successor.waitUntilActive()
		c.assignLog(successor)
		assert.Equal(c, 8+fenceCount, c.appendValues("x"))
	})
}

func TestOwnerReadsTheTrimPointAfterItsListing(t *testing.T) {
	runWithAndWithoutClaims(t, func(c *testCluster, hasClaims bool) {
		previous := c.startOwner("a", Limits{})
		successor := c.addOwner("b", Limits{})
		unblock := successor.blockRequests(
			func(request objstore.Request) bool { return isChunkRequest(request, "PUT", 2) },
		)
		successor.SetAssignments(successor.makeAssignments())
		time.Sleep(time.Second)
		fenceCount := c.letOwnerPassClaim(previous, 2, hasClaims)
		c.appendNumbers(5)
		previous.kill()
		c.replaceObject(formatTestKey(2), nil)
		// The chunks above the fence are trimmed just before the successor looks for them.
		trimLog := sync.OnceFunc(func() { c.trimLog(7 + fenceCount) })
		successor.setInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if request.Method == "LIST" || isChunkRequest(request, "GET", 3) {
				time.Sleep(storeLatency)
				trimLog()
			}
			return apply()
		})
		unblock()
		successor.waitUntilActive()
		c.assignLog(successor)
		assert.Equal(c, 8+fenceCount, c.appendValues("x"))
	})
}

func TestCandidateThatFindsTheNextFenceLeavesItsSuccessorAlone(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		candidate := c.addOwner("a", Limits{})
		unblock := candidate.blockRequests(func(request objstore.Request) bool {
			return request.Method != "PUT" && len(c.readTypes()) > 0
		})
		candidate.SetAssignments(candidate.makeAssignments())
		c.waitForChunk(1)
		successor := c.startOwner("b", Limits{})
		unblock()
		time.Sleep(5 * time.Second)
		assert.True(c, successor.isActive())
		assert.Len(c, c.readTypes(), 2)
	})
}

func TestReaderFindsTheEndWithoutATrimPoint(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.loseTrimPoint(false)
		c.storeShard(testCollection, 12)
		paused := c.addClient()
		paused.getLog(testLog).feed.announceEnd(3)
		for _, reader := range []*testClient{paused, c.addClient()} {
			end, err := reader.ReadIndex(c.ctx, testLog)
			require.NoError(c, err)
			assert.EqualValues(c, 12, end)
		}
	})
}

func TestLostChunkIsNotTheEndForAReader(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		_, err := c.client.ReadIndex(c.ctx, testLog)
		require.NoError(c, err)
		c.appendNumbers(3)
		owner.kill()
		c.replaceObject(formatTestKey(2), nil)
		end, err := c.client.ReadIndex(c.ctx, testLog)
		require.NoError(c, err)
		assert.EqualValues(c, 5, end)
	})
}

// frozenListing answers listings from another store.
type frozenListing struct {
	objstore.Store
	listed objstore.Store
}

func (s frozenListing) List(ctx context.Context, prefix, startAfter string, limit int) ([]objstore.ObjectInfo, error) {
	return s.listed.List(ctx, prefix, startAfter, limit)
}

func TestEndIsConfirmedByGetWhateverTheListingShows(t *testing.T) {
	counts := []uint64{0, 1, 2, 7, readConcurrency + 3, 300, listPageSize, 2*listPageSize + 5}
	stores := map[uint64]objstore.Store{}
	for _, count := range counts {
		stores[count] = objstore.NewMemory()
		for sequence := range count {
			require.NoError(
				t,
				objstore.Create(t.Context(), stores[count], formatTestKey(sequence+1), []byte("chunk"), nil),
			)
		}
	}
	for _, storedCount := range counts {
		for _, listedCount := range counts {
			store := frozenListing{stores[storedCount], stores[listedCount]}
			end, err := bucketLog{store, catalog.New(store), testLog}.findEnd(t.Context(), 0)
			require.NoError(t, err)
			require.Equal(t, storedCount+1, end, "%d listed chunks", listedCount)
		}
	}
}

func TestOwnerReaderAndTrimmerTolerateAnOutdatedListing(t *testing.T) {
	for name, listedCount := range map[string]uint64{"new chunks are omitted": 3, "deleted chunks are shown": 90} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				first := c.startOwner("a", Limits{})
				values := c.appendNumbers(40)
				first.kill()
				listed := objstore.NewMemory()
				for sequence := range listedCount {
					// The listing also shows the fence at 1 with the size of another chunk.
					data := chunk.EncodeRelease(chunk.Identity{})
					require.NoError(c, objstore.Create(c.ctx, listed, formatTestKey(sequence+1), data, nil))
				}
				store := &frozenListing{c.store, listed}
				reader := NewClient(ClientConfig{Store: store, Catalog: c.catalog, Clock: c.readClock})
				defer reader.Close()
				end, err := reader.ReadIndex(c.ctx, testLog)
				require.NoError(c, err)
				require.EqualValues(c, 42, end)

				owner := c.addOwner("b", Limits{})
				owner.config.Store = store
				owner.SetAssignments(owner.makeAssignments(makeShard(testCollection, 1)))
				c.assignLog(owner)
				require.EqualValues(c, 43, c.appendValues("x"))
				read, err := c.readRange(1, 44)
				require.NoError(c, err)
				require.Equal(c, append(values, "x"), read)
				require.Empty(c, owner.listDamagedKeys())

				// A chunk that a trim has missed is deleted when the listing has caught up.
				require.NoError(c, reader.Trim(c.ctx, testLog, 42))
				owner.kill()
				time.Sleep(FullScanInterval)
				store.listed = c.store
				require.NoError(c, reader.Trim(c.ctx, testLog, 42))
				assert.Equal(c, map[uint64]chunk.Type{1: chunk.Fence, 42: chunk.Fence, 43: chunk.Data}, c.readTypes())
			})
		})
	}
}

func TestTrimKeepsAFenceThatIsListedAsTruncated(t *testing.T) {
	for name, isRepaired := range map[string]bool{"current listing": false, "listing from before a repair": true} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				key, expected := formatTestKey(1), chunk.EncodeFence(chunk.Identity{Log: testLog, Sequence: 1})
				truncated, listed := expected[:chunk.FenceSize/2], objstore.NewMemory()
				require.NoError(c, objstore.Create(c.ctx, listed, key, truncated, nil))
				if !isRepaired {
					expected = truncated
				}
				c.putChunk(1, expected)
				trimmer := NewClient(
					ClientConfig{Store: frozenListing{c.store, listed}, Catalog: c.catalog, Clock: c.readClock},
				)
				defer trimmer.Close()
				require.NoError(c, trimmer.Trim(c.ctx, testLog, 2))
				assert.Equal(c, expected, c.readObject(key))
			})
		})
	}
}

func encodeForeignChunk(sequence uint64) []byte {
	data, _ := chunk.EncodeData(chunk.Identity{Log: testLog, Sequence: sequence}, nil, makeRequest(1, 0, false).Records)
	return data
}

// chunkFaults maps a name to the object that replaces the chunk at sequence.
var chunkFaults = map[string]func(sequence uint64, data []byte) []byte{
	"missing":       func(uint64, []byte) []byte { return nil },
	"truncated":     func(_ uint64, data []byte) []byte { return data[:chunk.FenceSize/2] },
	"corrupt index": func(_ uint64, data []byte) []byte { data[chunk.FenceSize-1] ^= 1; return data },
	"another key":   func(sequence uint64, _ []byte) []byte { return encodeForeignChunk(sequence + 1) },
	"another nonce": func(sequence uint64, _ []byte) []byte { return encodeForeignChunk(sequence) },
	"later fence": func(sequence uint64, _ []byte) []byte {
		return chunk.EncodeFence(chunk.Identity{Log: testLog, Sequence: sequence})
	},
}

func TestDamagedLogRefusesReadsAndWritesUntilItIsRepaired(t *testing.T) {
	const chunkCount = recoveryChunkCount + 10
	for name, makeObject := range chunkFaults {
		// The first is a fence. The owner reads the last at its takeover, and a reader reports the others.
		for _, sequence := range []uint64{1, 5, chunkCount} {
			t.Run(fmt.Sprintf("%s at %d", name, sequence), func(t *testing.T) {
				runWithAndWithoutCopies(t, func(c *testCluster, hasCopies bool) {
					first := c.startOwner("a", Limits{})
					first.copiesFail.Store(!hasCopies)
					values := c.appendNumbers(chunkCount)
					c.requireStoredEnd(chunkCount+2, hasCopies)
					first.kill()
					damaged := makeObject(sequence, c.readObject(formatTestKey(sequence)))
					c.replaceObject(formatTestKey(sequence), damaged)
					owner := c.startOwnerOfShards("b", Limits{}, makeShard(testCollection, 1))
					if sequence < chunkCount {
						// The range ends right after the chunk, which only its successor shows to be wrong.
						_, err := c.readRange(1, sequence+1)
						require.ErrorIs(c, err, format.ErrCorrupt)
					} else {
						require.Greater(c, owner.CollectReports()[0].GetFirstKnownSequence(), sequence)
					}
					c.requireRefusal(owner, sequence)

					damages := c.repairLog()
					require.Len(c, damages, 1)
					require.Equal(c, formatTestKey(sequence), damages[0].GetKey())
					require.Empty(c, owner.listDamagedKeys())
					if damaged != nil {
						copyKey := fmt.Sprintf("quarantine/%s-%08x", formatTestKey(sequence), format.Checksum(damaged))
						require.Equal(c, damaged, c.readObject(copyKey))
					}
					if sequence > 1 && !hasCopies {
						values = slices.Delete(values, int(sequence-2), int(sequence-1))
					}
					follower := c.startFollower(c.client, testSelector, 1)
					assert.Equal(c, append(values, "x"), c.waitForValues(follower, c.appendValues("x")))
				})
			})
		}
	}
}

func TestRepairSavesIntactSectionsAndRecognizesAFence(t *testing.T) {
	runWithAndWithoutCopies(t, func(c *testCluster, hasCopies bool) {
		first := c.startOwner("a", Limits{})
		c.appendValues("2")
		first.kill()
		second := c.startOwner("b", Limits{})
		second.copiesFail.Store(!hasCopies)
		c.appendValues("4")
		second.appendMixedChunk(NewRequestID())
		c.appendValues("6", "7", "8")
		c.requireStoredEnd(9, hasCopies)
		second.kill()
		data := c.readObject(formatTestKey(5))
		c.replaceObject(formatTestKey(5), data[:len(data)-1])
		for _, sequence := range []uint64{3, 6, 7} {
			c.replaceObject(formatTestKey(sequence), nil)
		}
		c.requireRefusal(c.startOwnerOfShards("c", Limits{}, makeShard(testCollection, 1)), 3)

		damages := c.repairLog()
		require.Len(c, damages, 4)
		assert.Contains(c, damages[0].GetRemedy(), "it was a fence")
		if hasCopies {
			for _, damage := range damages[1:] {
				assert.Contains(c, damage.GetRemedy(), "saved from its copy")
			}
			assert.Equal(c, []string{"2", "4", "saved", "lost", "6", "7", "8"}, c.readValues())
			return
		}
		assert.Equal(
			c,
			"2 of its rows are saved; 3 written or deleted rows of collection 2 are lost",
			damages[1].GetRemedy(),
		)
		assert.Contains(c, damages[2].GetRemedy(), "are lost")
		assert.Contains(c, damages[3].GetRemedy(), "are lost")
		assert.Equal(c, []string{"2", "4", "saved", "8"}, c.readValues())
	})
}

func TestRepairRestoresChunksFromTheOwnersMemory(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		first := c.startOwner("a", Limits{})
		c.appendValues("2", "3")
		first.kill()
		c.startOwnerOfShards("b", Limits{}, makeShard(testCollection, 1))
		c.appendValues("5", "6")
		values, err := c.readRange(1, 7)
		require.NoError(c, err)
		types := c.readTypes()
		for _, sequence := range []uint64{2, 4, 6} {
			c.replaceObject(formatTestKey(sequence), nil)
		}
		for _, damage := range c.repairLog() {
			assert.Contains(c, damage.GetRemedy(), "saved from the owner's memory")
		}
		assert.Equal(c, values, c.readValues())
		assert.Equal(c, types, c.readTypes())
	})
}

func TestDamagedLogResumesWithoutRepairIfNothingIsLost(t *testing.T) {
	for _, name := range []string{"object is put back", "chunk is flushed"} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				first := c.startOwner("a", Limits{})
				c.appendNumbers(3)
				first.kill()
				data := c.readObject(formatTestKey(3))
				c.replaceObject(formatTestKey(3), nil)
				owner := c.startOwnerOfShards("b", Limits{}, makeShard(testCollection, 1))
				c.requireRefusal(owner, 3)
				if strings.HasPrefix(name, "object") {
					c.replaceObject(formatTestKey(3), data)
				} else {
					owner.SetAssignments(owner.makeAssignments(makeShard(testCollection, 4)))
				}
				time.Sleep(2 * housekeepingInterval)
				c.appendValues("x")
			})
		})
	}
}

func TestFollowerOfALostChunkSeesTheRefusalBeforeTheRepair(t *testing.T) {
	runWithAndWithoutCopies(t, func(c *testCluster, hasCopies bool) {
		c.startOwnerOfShards("a", Limits{TailBytes: 1}, makeShard(testCollection, 1)).copiesFail.Store(!hasCopies)
		follower := c.startFollower(c.client, testSelector, 1)
		c.waitForValues(follower, c.appendValues("2", "3", "4"))
		time.Sleep(10 * time.Second)
		c.replaceObject(formatTestKey(3), nil)
		c.repairLog()
		require.Len(c, follower.result, 1)
		assert.Equal(c, &DamagedError{Log: testLog, Sequence: 3}, <-follower.result)
		expected := []string{"2", "4"}
		if hasCopies {
			expected = []string{"2", "3", "4"}
		}
		assert.Equal(c, expected, c.waitForValues(c.startFollower(c.client, testSelector, 1), 4))
	})
}

func TestReportedEndRevealsALostLastChunk(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		first := c.startOwner("a", Limits{})
		c.appendValues("2", "3")
		first.kill()
		c.replaceObject(formatTestKey(3), nil)
		owner := c.addOwner("b", Limits{})
		assignments := owner.makeAssignments(makeShard(testCollection, 1))
		assignments[0].MinEndSequence = 4
		owner.SetAssignments(assignments)
		c.assignLog(owner)
		owner.waitUntilActive()
		c.requireRefusal(owner, 3)
	})
}

func TestOwnerEndsItsTermAtAnyChunkOfAnotherWriter(t *testing.T) {
	for name, data := range map[string][]byte{"damaged fence": []byte("corrupt"), "data chunk": encodeForeignChunk(2)} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				owner := c.startOwner("a", Limits{})
				c.putChunk(2, data)
				time.Sleep(leaseDuration)
				assert.Zero(c, owner.getStatedEnd())
			})
		})
	}
}

func TestChunkThatIsTrimmedDuringAVerificationIsNoFault(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{})
		c.appendValues("2", "3", "4")
		trimLog := sync.OnceFunc(func() { c.trimLog(4) })
		c.client.setInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			if isChunkRequest(request, "GET", 2) {
				trimLog()
			}
			return apply()
		})
		verification, err := VerifyLog(c.ctx, c.client.store, testLog, firstSequence, 0)
		require.NoError(c, err)
		assert.Empty(c, verification.Faults)
		assert.Equal(c, []string{"4"}, c.readValues())
	})
}

func TestFollowerAtTheEndGetsOneEmptyBatch(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{})
		follower := c.startFollower(c.client, testSelector, 2)
		time.Sleep(10 * time.Second)
		assert.Empty(c, c.waitForValues(follower, 1))
	})
}
