package proxy

import (
	"context"
	"fmt"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/ivf"
)

func refuseAsLoading(response *seguepb.ReadResponse) *seguepb.ReadResponse {
	return &seguepb.ReadResponse{
		RequestId: response.RequestId, Error: seguepb.ReadError_READ_ERROR_UNAVAILABLE,
		ErrorMessage: "node query-1: does not serve shard 1",
	}
}

func makeKeyLookup(t *testing.T, key int64) milvusapi.ReadOptions {
	expression, err := filter.Parse(makeSchema(), fmt.Sprintf("id in [%d]", key), nil)
	assert.NoError(t, err)
	return milvusapi.ReadOptions{Filter: expression, Limit: 1}
}

func getLightQueue(r *reader) *readQueue { return &r.router.table.Load().byID[1].queues[lightRead] }

// waitForOutages returns when the light reads have outageCount outages and parkedCount parked reads.
func waitForOutages(t *testing.T, r *reader, outageCount, parkedCount int) {
	t.Helper()
	table := &getLightQueue(r).outages
	require.Eventually(t, func() bool {
		table.mutex.Lock()
		defer table.mutex.Unlock()
		actualCount := 0
		for _, current := range table.outages {
			actualCount += len(current.parked)
		}
		return len(table.outages) == outageCount && actualCount == parkedCount
	}, testTimeout, time.Millisecond)
}

// startCount returns a function that cancels the count and waits for its end.
func startCount(t *testing.T, r *reader, collection *milvusapi.Collection) (cancelCount func()) {
	ctx, cancel := context.WithCancel(t.Context())
	var running sync.WaitGroup
	running.Go(func() {
		_, err := r.Count(ctx, collection, milvusapi.ReadOptions{})
		assert.ErrorIs(t, err, context.Canceled)
	})
	return func() {
		cancel()
		running.Wait()
	}
}

func TestReadsOfAnUnservedShardSendNoCallAndAreReleasedThroughTheQueue(t *testing.T) {
	const readCount = 1000
	nodes := startNodes(t, 3)
	collection := makeCollection(nodes[:2], nodes[2:])
	r := newTestReader(t, Config{RetryTimeout: time.Hour, ReadTimeout: time.Hour}, collection)
	var otherRankCount atomic.Int64
	nodes[0].setHook(refuseAsLoading)
	nodes[1].setHook(refuseAsLoading)
	var reads sync.WaitGroup
	reads.Go(func() { requireExactCount(t, r, collection) })
	waitForOutages(t, r, 1, 0)
	proberRank := nodes[0].lastRequest.Load().GetRank()
	nodes[0].setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
		if nodes[0].lastRequest.Load().GetRank() != proberRank {
			otherRankCount.Add(1)
		}
		return refuseAsLoading(response)
	})
	for range readCount {
		reads.Go(func() { requireExactCount(t, r, collection) })
	}
	waitForOutages(t, r, 1, readCount)
	assert.Zero(t, otherRankCount.Load())
	assert.EqualValues(t, 1, nodes[2].requestCount.Load(), "a parked read calls no served shard either")

	// The other shard holds the released reads, so they keep their turns.
	mayAnswer := make(chan struct{})
	nodes[2].setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
		<-mayAnswer
		return response
	})
	nodes[1].hook.Store(nil)
	queue, runningCount := getLightQueue(r), 0
	assert.Eventually(t, func() bool {
		queue.mutex.Lock()
		defer queue.mutex.Unlock()
		runningCount = queue.runningCount
		return queue.waiting.Len() > readCount/2
	}, testTimeout, time.Millisecond)
	assert.Less(t, runningCount, readCount/4)
	close(mayAnswer)
	reads.Wait()
	waitForOutages(t, r, 0, 0)
}

func TestParkedReadsContinueTheProbesOfACanceledRead(t *testing.T) {
	const readCount = 100
	nodes := startNodes(t, 1)
	collection := makeCollection(nodes, nodes, nodes)
	r := newTestReader(t, Config{RetryTimeout: time.Hour}, collection)
	nodes[0].setHook(refuseAsLoading)
	cancelProber := startCount(t, r, collection)
	waitForOutages(t, r, 3, 0)
	var reads sync.WaitGroup
	for range readCount {
		reads.Go(func() { requireExactCount(t, r, collection) })
	}
	waitForOutages(t, r, 3, readCount)
	cancelProber()
	waitForOutages(t, r, 3, readCount-3)
	nodes[0].hook.Store(nil)
	reads.Wait()
	waitForOutages(t, r, 0, 0)
}

func TestParkedReadEndsWithItsContextOrTimeout(t *testing.T) {
	nodes := startNodes(t, 1)
	collection := makeCollection(nodes)
	r := newTestReader(t, Config{RetryTimeout: time.Hour}, collection)
	nodes[0].setHook(refuseAsLoading)
	cancelProber := startCount(t, r, collection)
	waitForOutages(t, r, 1, 0)
	cancelParked := startCount(t, r, collection)
	waitForOutages(t, r, 1, 1)
	cancelParked()

	other := newReader(r.router, mockReadIndexes{}, newMetrics(nil), r.config)
	other.config.RetryTimeout = time.Millisecond
	_, err := other.Count(t.Context(), collection, milvusapi.ReadOptions{})
	require.ErrorIs(t, err, errRetryTimeout)
	require.ErrorContains(t, err, "does not serve shard")
	cancelProber()
	waitForOutages(t, r, 0, 0)
}

func TestFailureOfOneReadParksNoOther(t *testing.T) {
	nodes := startNodes(t, 1)
	collection := makeCollection(nodes)
	r := newTestReader(t, Config{RetryTimeout: time.Hour}, collection)
	nodes[0].setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
		if response.GetCount() > 0 {
			return refuseWith(seguepb.ReadError_READ_ERROR_UNAVAILABLE)(response)
		}
		return response
	})
	defer startCount(t, r, collection)()
	require.Eventually(t, func() bool { return nodes[0].requestCount.Load() > 3 }, testTimeout, time.Millisecond)
	_, err := r.Query(t.Context(), collection, makeKeyLookup(t, 3))
	require.NoError(t, err)
}

func TestUnansweredProbeReleasesTheParkedReads(t *testing.T) {
	nodes := startNodes(t, 1)
	collection := makeCollection(nodes)
	r := newTestReader(t, Config{RetryTimeout: time.Hour}, collection)
	nodes[0].setHook(refuseAsLoading)
	defer startCount(t, r, collection)()
	waitForOutages(t, r, 1, 0)
	var reads sync.WaitGroup
	reads.Go(func() {
		_, err := r.Query(t.Context(), collection, makeKeyLookup(t, 3))
		assert.NoError(t, err)
	})
	waitForOutages(t, r, 1, 1)
	nodes[0].setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
		if response.GetCount() > 0 {
			return nil
		}
		return response
	})
	reads.Wait()
}

func TestInlineSearchesAreParkedAndExactWhileShardsAreRepeatedlyUnserved(t *testing.T) {
	const searchCount = 100
	nodes := startNodes(t, 2)
	port := startSearchPort(t, makeCollection(nodes[:1], nodes[1:]))
	port.checkRandomSearch(t, rand.New(rand.NewPCG(0, 0)))
	for range 3 {
		nodes[0].setHook(refuseAsLoading)
		nodes[1].setHook(refuseAsLoading)
		var clients sync.WaitGroup
		clients.Go(func() { port.checkRandomSearch(t, rand.New(rand.NewPCG(0, 1))) })
		waitForOutages(t, port.backend.reader, 2, 0)
		for seed := range uint64(searchCount) {
			clients.Go(func() { port.checkRandomSearch(t, rand.New(rand.NewPCG(seed, 2))) })
		}
		waitForOutages(t, port.backend.reader, 2, searchCount)
		nodes[0].hook.Store(nil)
		waitForOutages(t, port.backend.reader, 1, searchCount)
		nodes[1].hook.Store(nil)
		clients.Wait()
	}
}

func TestSearchThatWasParkedWithoutAConnectionGetsItsEffort(t *testing.T) {
	nodes := startNodes(t, 1)
	collection := makeCollection(nodes, nil)
	r := newTestReader(t, Config{RetryTimeout: time.Hour}, collection)
	var searches sync.WaitGroup
	for parkedCount := range 2 {
		searches.Go(func() {
			plan := planSearch(collection, makeSearch(0, 5, 3))
			plan.effort = ivf.BaseEffort
			assert.NoError(t, r.executeRead(t.Context(), collection, &plan, &r.metrics.search, func([]*call) {}))
		})
		waitForOutages(t, r, 1, parkedCount)
	}
	r.router.applyRouting(&seguepb.Routing{Collections: []*milvusapi.Collection{makeCollection(nodes, nodes)}}, 1)
	searches.Wait()
	require.EqualValues(t, ivf.BaseEffort, nodes[0].lastRequest.Load().GetSearch().GetEffort())
}
