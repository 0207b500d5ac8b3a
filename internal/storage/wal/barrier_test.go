package wal

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const testAlias = "live"

func (c *testCluster) runBarrier() uint64 {
	c.Helper()
	result, err := c.client.RunBarrier(c.ctx, testLog)
	require.NoError(c, err)
	return result
}

// startBarrier returns a channel that receives the result of a barrier.
func (c *testCluster) startBarrier() <-chan uint64 {
	results := make(chan uint64, 1)
	go func() {
		if result, err := c.client.RunBarrier(c.ctx, testLog); err == nil {
			results <- result
		}
	}()
	return results
}

func (c *testCluster) changeDirectory(change func(*seguepb.Directory)) {
	_, err := c.mirror.UpdateDirectory(c.ctx, func(directory *seguepb.Directory) error {
		change(directory)
		return nil
	})
	require.NoError(c, err)
}

func (c *testCluster) setAlias(collectionID uint64) {
	c.changeDirectory(
		func(directory *seguepb.Directory) { directory.Aliases = map[string]uint64{testAlias: collectionID} },
	)
}

// testNameCache counts the directories that it is given.
type testNameCache struct {
	mutex      sync.Mutex
	directory  *seguepb.Directory
	applyCount int
}

func (c *testCluster) addNameCache() *testNameCache {
	cache := &testNameCache{directory: &seguepb.Directory{Header: &seguepb.RecordHeader{}}}
	c.client.SetNameCache(cache)
	return cache
}

func (n *testNameCache) GetDirectoryHeader() *seguepb.RecordHeader {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	return n.directory.GetHeader()
}

func (n *testNameCache) ApplyDirectory(directory *seguepb.Directory) {
	n.mutex.Lock()
	defer n.mutex.Unlock()
	n.directory = directory
	n.applyCount++
}

// resolveAlias returns the target of testAlias after a read index.
func (c *testCluster) resolveAlias(cache *testNameCache) uint64 {
	_, err := c.client.ReadIndex(c.ctx, testLog)
	require.NoError(c, err)
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	return cache.directory.GetAliases()[testAlias]
}

func (c *testCluster) makeWriteToAlias(collectionID uint64) *Request {
	request := &Request{Log: testLog, ID: NewRequestID(), CollectionID: collectionID, CollectionName: testAlias}
	return c.acquireToken(setRows(request, "1", "x"))
}

func TestOwnerRefusesAnOldNameAndReadsTheDirectoryForANewOne(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{})
		c.setAlias(testCollection)
		require.NoError(c, c.appendIf(c.makeWriteToAlias(testCollection)))
		c.setAlias(testCollection + 1)
		c.runBarrier()
		require.ErrorIs(c, c.appendIf(c.makeWriteToAlias(testCollection)), ErrCollectionDropped)
		require.NoError(c, c.appendIf(c.makeWriteToAlias(testCollection+1)))
	})
}

func TestNameIsCheckedUnderTheAdmissionMutex(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		c.setAlias(testCollection)
		message := c.makeWriteToAlias(testCollection).encodeMessage()
		message.Append.SeenSequence = owner.getStatedEnd()
		require.NoError(c, owner.directory.refreshUnlessAccepted(c.ctx, testAlias, message.Append.Records))
		c.setAlias(testCollection + 1)
		c.runBarrier()
		_, response := owner.findTerm(testLog).admitRequest(c.ctx, &appendAttempt{AppendIfRequest: message}, 1)
		require.Equal(c, seguepb.AppendOutcome_APPEND_OUTCOME_COLLECTION_DROPPED, response.GetOutcome())
	})
}

func TestBarrierWaitsForTheAdmittedAppends(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		unblock := owner.blockRequests(func(request objstore.Request) bool { return isChunkRequest(request, "PUT", 2) })
		written := c.startAppend("written")
		time.Sleep(50 * time.Millisecond)
		queued := c.startAppend("queued")
		time.Sleep(50 * time.Millisecond)
		barrier := c.startBarrier()
		time.Sleep(time.Second)
		require.Empty(c, barrier)
		unblock()
		require.Equal(c, uint64(4), <-barrier)
		require.NoError(c, <-written)
		require.NoError(c, <-queued)
	})
}

func TestBarrierWaitsUntilThePredecessorStatesNoReadIndex(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		first, second := c.startOwner("a", Limits{}), c.addOwner("b", Limits{})
		first.bucketDown.Store(true)
		c.assignLog(second, second)
		c.waitUntil("the fence is validated", second.hasWrittenKey)
		require.NotZero(c, first.getStatedEnd())
		c.runBarrier()
		require.Zero(c, first.getStatedEnd())
	})
}

func TestOwnerReadsTheDirectoryAndTheGateAfterItsFenceAndInABarrier(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner, cache := c.addOwner("a", Limits{}), c.addNameCache()
		unblock := owner.blockRequests(func(request objstore.Request) bool { return isChunkRequest(request, "PUT", 1) })
		c.assignLog(owner, owner)
		time.Sleep(time.Second)
		c.setAlias(testCollection)
		checkCount := owner.gateCheckCount.Load()
		unblock()
		owner.waitUntilActive()
		require.Equal(c, checkCount+1, owner.gateCheckCount.Load())
		require.EqualValues(c, testCollection, c.resolveAlias(cache))
		c.runBarrier()
		require.Equal(c, checkCount+2, owner.gateCheckCount.Load())
	})
}

func TestCollectionWithAReservedNameIsRefusedAndStaysUnflushed(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwner("a", Limits{})
		owner.SetAssignments(
			owner.makeAssignments(
				&seguepb.ShardLogState{CollectionId: testCollection, Range: fullRange, FlushSequence: 1},
			),
		)
		c.appendValues("x")
		c.changeDirectory(func(directory *seguepb.Directory) {
			directory.Collections = map[string]uint64{catalog.FormatReservedName(testCollection, "1"): testCollection}
		})
		c.runBarrier()
		require.ErrorIs(c, <-c.startAppend("y"), ErrCollectionDropped)
		require.EqualValues(c, 2, owner.CollectReports()[0].GetShards()[0].GetUnflushedRows())

		// An undrop needs no barrier.
		c.setCollections(testCollection)
		c.appendValues("z")
	})
}

func TestReadIndexCarriesChangedNamesWithoutTheBucket(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{})
		cache := c.addNameCache()
		c.client.bucketDown.Store(true)
		for _, collectionID := range []uint64{testCollection, testCollection + 1} {
			c.setAlias(collectionID)
			c.runBarrier()
			require.Equal(c, collectionID, c.resolveAlias(cache))
			require.Equal(c, collectionID, c.resolveAlias(cache))
		}
		require.Equal(c, 2, cache.applyCount, "unchanged names are not sent")
	})
}

func TestReadIndexFromTheBucketReadsTheDirectory(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		c.startOwner("a", Limits{}).kill()
		c.setAlias(testCollection)
		require.EqualValues(c, testCollection, c.resolveAlias(c.addNameCache()))
	})
}

func TestNamesAreFreshFor4SecondsFromTheRequestOfAReadIndex(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner, cache := c.startOwner("a", Limits{}), c.addNameCache()
		c.client.bucketDown.Store(true)
		owner.setRPCInterceptor(func(_ context.Context, _ string, handle func() (any, error)) (any, error) {
			defer time.Sleep(time.Second)
			return handle()
		})
		require.False(c, c.client.AreNamesFresh())
		c.resolveAlias(cache)
		time.Sleep(MaxStaleness - time.Second - time.Millisecond)
		require.True(c, c.client.AreNamesFresh())
		time.Sleep(time.Millisecond)
		require.False(c, c.client.AreNamesFresh())
	})
}
