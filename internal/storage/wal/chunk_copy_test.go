package wal

import (
	"context"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

func isCopyKey(key string) bool {
	return strings.HasPrefix(key, catalog.FormatChunkCopyPrefix(testLog))
}

// isChunkPut is false for the PUT of a copy, which can precede that of its chunk.
func isChunkPut(request objstore.Request) bool {
	return request.Method == "PUT" && strings.HasPrefix(request.Key, catalog.LogsPrefix)
}

// failPuts fails the owner's PUTs of the matching keys with err.
func (o *testOwner) failPuts(isMatch func(key string) bool, err error) {
	o.setInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
		time.Sleep(storeLatency)
		if request.Method == "PUT" && isMatch(request.Key) {
			return err
		}
		return apply()
	})
}

func (c *testCluster) getStoredEnd() uint64 {
	end, err := c.catalog.ReadLogEnd(c.ctx, testLog)
	require.NoError(c, err)
	return end
}

func (c *testCluster) hasCopy(sequence uint64) bool {
	hasCopy, err := c.catalog.HasChunkCopy(c.ctx, testLog, sequence)
	require.NoError(c, err)
	return hasCopy
}

func TestLostLastChunksAreRestoredFromTheirCopies(t *testing.T) {
	values := strings.Split("abcdefghij", "")
	for name, restore := range map[string]func(c *testCluster, freshReader *testClient) uint64{
		"by a new reader":   func(c *testCluster, _ *testClient) uint64 { return c.readIndex(c.addClient()) },
		"by a fresh reader": (*testCluster).readIndex,
		"by the successor":  func(c *testCluster, _ *testClient) uint64 { return c.startOwner("b", Limits{}).getStatedEnd() - 1 },
	} {
		for _, lostCount := range []uint64{1, 2, 10} {
			t.Run(name, func(t *testing.T) {
				runCluster(t, func(c *testCluster) {
					reader, owner := c.addClient(), c.startOwner("a", Limits{})
					c.readIndex(reader)
					end := c.appendValues(values...) + 1
					owner.kill()
					require.EqualValues(c, 2, c.getStoredEnd())
					for sequence := end - lostCount; sequence < end; sequence++ {
						c.replaceObject(formatTestKey(sequence), nil)
					}
					require.Equal(c, end, restore(c, reader))
					require.Equal(c, values, c.readValues())
				})
			})
		}
	}
}

func (c *testCluster) readIndex(client *testClient) uint64 {
	end, err := client.ReadIndex(c.ctx, testLog)
	require.NoError(c, err)
	return end
}

func TestChunkIsNotAcknowledgedByItsCopyWhileAnEarlierOneHasNone(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		<-owner.findTerm(testLog).fenceEndStored
		owner.failPuts(isStoredEndKey, errInjected)
		large := c.startAppend(strings.Repeat("x", maxLateCopyBytes))
		c.waitForChunk(2)
		small := c.startAppend("y")
		time.Sleep(time.Second)
		require.Equal(c, []bool{false, true}, []bool{c.hasCopy(2), c.hasCopy(3)})
		require.Empty(c, large)
		require.Empty(c, small)
		owner.setLatency(storeLatency)
		require.NoError(c, <-large)
		require.NoError(c, <-small)
	})
}

func TestCopiesAcknowledgeOnlyTheChunksThatAReaderProbes(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		<-owner.findTerm(testLog).fenceEndStored
		owner.failPuts(isStoredEndKey, errInjected)
		end := c.appendValues(strings.Split(strings.Repeat("x", maxCopiedChunkCount), "")...) + 1
		result := c.startAppend("y")
		time.Sleep(time.Second)
		require.Empty(c, result)
		owner.kill()
		for sequence := c.getStoredEnd(); sequence <= end; sequence++ {
			c.replaceObject(formatTestKey(sequence), nil)
		}
		restoredEnd, err := bucketLog{c.store, c.catalog, testLog}.restoreEnd(c.ctx, 0)
		require.NoError(c, err)
		require.GreaterOrEqual(c, restoredEnd, end)
		require.Error(c, <-result)
	})
}

func TestWriteWhoseCopyAloneArrivedIsLoggedOnce(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		owner.failPuts(func(key string) bool { return !isCopyKey(key) }, errInjected)
		result := c.startAppend("x")
		c.waitUntil("the copy is stored", func() bool { return c.hasCopy(2) })
		owner.kill()
		c.startOwner("b", Limits{})
		require.NoError(c, <-result)
		require.Equal(c, []string{"x"}, c.readValues())
	})
}

func TestCopyOfARejectedChunkIsDeleted(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		owner.failPuts(func(key string) bool { return !isCopyKey(key) }, objstore.ErrRejected)
		_, err := owner.Append(c.ctx, makeRequest(1, 2, false))
		require.Error(c, err)
		require.False(c, c.hasCopy(2))
	})
}

func TestCopyOfAFencedOwnerDoesNotReplaceALostFence(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		reader, previous := c.addClient(), c.startOwner("a", Limits{})
		c.readIndex(reader)
		previous.kill()
		c.startOwner("b", Limits{}).kill()
		c.storeCopyOfFirstOwner(2)
		c.replaceObject(formatTestKey(2), nil)
		require.EqualValues(c, 3, c.readIndex(reader))
		_, _, err := c.store.Get(c.ctx, formatTestKey(2))
		require.ErrorIs(c, err, objstore.ErrNotFound)
	})
}

func TestUnusableCopyIsNotRestored(t *testing.T) {
	for name, damage := range map[string]func(c *testCluster){
		"corrupt": func(c *testCluster) { c.replaceObject(catalog.FormatChunkCopyKey(testLog, 3), []byte("corrupt")) },
		"after the fence of a release without copies": func(c *testCluster) {
			c.replaceObject(formatTestKey(2), chunk.EncodeFence(chunk.Identity{Log: testLog, Sequence: 2, OwnerNonce: 1}))
		},
	} {
		t.Run(name, func(t *testing.T) {
			runCluster(t, func(c *testCluster) {
				owner := c.startOwner("a", Limits{})
				c.appendValues("x", "y")
				owner.kill()
				c.replaceObject(formatTestKey(3), nil)
				damage(c)
				end, err := bucketLog{c.store, c.catalog, testLog}.restoreEnd(c.ctx, 0)
				require.NoError(c, err)
				require.EqualValues(c, 3, end)
			})
		})
	}
}

func TestStoredEndCoversTheCopiedChunksSoonAndAtAStop(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		end := c.appendValues("x", "y") + 1
		time.Sleep(endInterval + 2*storeLatency)
		require.Equal(c, end, c.getStoredEnd())
		end = c.appendValues("z") + 1
		owner.Close()
		require.Equal(c, end, c.getStoredEnd())
	})
}

func TestWritesTakeOnePutOnAStoreThatAcceptsOnePutOfAKeyPerSecond(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner, putTimes := c.startOwner("a", Limits{}), map[string]time.Time{}
		owner.setInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			time.Sleep(storeLatency)
			c.mutex.Lock()
			defer c.mutex.Unlock()
			if request.Method == "PUT" {
				if time.Since(putTimes[request.Key]) < time.Second {
					c.Errorf("%s is written twice within 1 s", request.Key)
				}
				putTimes[request.Key] = time.Now()
			}
			return apply()
		})
		for range 600 {
			startTime := time.Now()
			c.appendValues("x")
			require.Equal(c, storeLatency, time.Since(startTime))
		}
	})
}

func TestTrimDeletesTheCopiesOfTrimmedChunks(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{})
		c.appendValues("2", "3", "4")
		c.trimLog(4)
		require.Equal(c, []bool{false, false, true}, []bool{c.hasCopy(2), c.hasCopy(3), c.hasCopy(4)})
	})
}

func TestRepairSavesTheChunksBelowTheStoredEndFromTheirCopies(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		c.appendValues("2", "3", "4", "5")
		time.Sleep(2 * endInterval)
		owner.kill()
		c.replaceObject(formatTestKey(2), []byte("corrupt"))
		c.replaceObject(formatTestKey(4), nil)
		c.replaceObject(formatTestKey(5), nil)
		c.requireRefusal(c.startOwnerOfShards("b", Limits{}, makeShard(testCollection, 1)), 2)
		var losesData []bool
		for _, damage := range c.repairLog() {
			require.Contains(c, damage.GetRemedy(), "all of its 2 rows are saved from its copy")
			losesData = append(losesData, damage.GetLosesData())
		}
		require.Equal(c, []bool{false, false, true}, losesData, "a fence follows the last one")
		require.Equal(c, []string{"2", "3", "4", "5"}, c.readValues())
	})
}

func TestRepairIgnoresTheCopyOfAFencedOwner(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{}).kill()
		second := c.startOwner("b", Limits{})
		c.appendValues("x")
		second.kill()
		c.storeCopyOfFirstOwner(2)
		c.replaceObject(formatTestKey(2), nil)
		c.requireRefusal(c.startOwnerOfShards("c", Limits{}, makeShard(testCollection, 1)), 2)
		c.repairLog()
		require.Equal(c, []string{"x"}, c.readValues())
	})
}

func (c *testCluster) storeCopyOfFirstOwner(sequence uint64) {
	fence, _, err := bucketLog{c.store, c.catalog, testLog}.readIndex(c.ctx, firstSequence)
	require.NoError(c, err)
	identity := chunk.Identity{Log: testLog, Sequence: sequence, OwnerNonce: fence.OwnerNonce}
	object, _ := chunk.EncodeData(identity, []chunk.RequestID{{1}}, makeRequest(1, 2, false).GetRecords())
	c.replaceObject(catalog.FormatChunkCopyKey(testLog, sequence), object)
}
