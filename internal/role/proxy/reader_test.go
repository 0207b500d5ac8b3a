package proxy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/search/filter"
)

func TestSearchMergesByDistanceAndKey(t *testing.T) {
	nodes := startNodes(t, 3)
	collection := makeCollection(nodes[:1], nodes[1:2], nodes[2:], nodes[:1])
	r := newTestReader(t, Config{}, collection)
	random := rand.New(rand.NewPCG(1, 2))
	for range 50 {
		request := makeSearch(random.IntN(20), 1+random.IntN(250), float32(random.IntN(40)), float32(random.IntN(40)))
		result, err := r.Search(t.Context(), collection, request)
		require.NoError(t, err)
		var expected []int64
		for _, query := range request.Vectors {
			keys := listAllKeys()
			sortByDistance(keys, query)
			expected = append(expected, keys[request.Offset:min(request.Offset+request.Limit, testRowCount)]...)
		}
		require.Equal(t, expected, column.Cast[int64](result.Rows.Keys().Data))
		require.Equal(t, []uint32{uint32(len(expected) / 2), uint32(len(expected) / 2)}, result.HitCounts)
		require.Equal(t, computeDistance(expected[0], request.Vectors[0]), result.Distances[0])
	}
	assert.EqualValues(t, 50, nodes[0].requestCount.Load(), "the two shards of one node share a request")
	assert.InDelta(t, 0.5, nodes[0].lastRequest.Load().Search.HashFraction, 1e-6)

	rows, err := r.Query(t.Context(), collection, milvusapi.ReadOptions{Offset: 5, Limit: 3})
	require.NoError(t, err)
	assert.Equal(t, []int64{5, 6, 7}, column.Cast[int64](rows.Keys().Data))
}

func TestStrongReadCarriesTheReadIndexesThatArriveInTime(t *testing.T) {
	nodes := startNodes(t, 1)
	collection := makeCollection(nodes, nodes, nodes)
	r := newTestReader(t, Config{}, collection)
	for _, expected := range [][]uint64{{0, 7}, nil} {
		_, err := r.Count(t.Context(), collection, milvusapi.ReadOptions{Strong: expected != nil})
		require.NoError(t, err)
		assert.Equal(t, expected, nodes[0].lastRequest.Load().ReadIndexes)
	}
}

func TestKeyLookupGoesOnlyToTheShardsThatOwnTheKeys(t *testing.T) {
	nodes := startNodes(t, 3)
	collection := makeCollection(nodes[:1], nodes[1:2], nodes[2:])
	r := newTestReader(t, Config{}, collection)
	lookUpKeys := func(keys []int64) {
		expression, err := filter.Parse(makeSchema(), "id in "+strings.ReplaceAll(fmt.Sprint(keys), " ", ","), nil)
		require.NoError(t, err)
		rows, err := r.Query(t.Context(), collection, milvusapi.ReadOptions{Filter: expression, Limit: 1000})
		require.NoError(t, err)
		require.Equal(t, keys, column.Cast[int64](rows.Keys().Data))
	}
	lookUpKeys([]int64{42})
	owner := nodes[schema.FindShardIndex(collection.Collection.Shards, encodeKey(42))]
	assert.EqualValues(t, 1, owner.requestCount.Load())
	assert.EqualValues(t, 1, nodes[0].requestCount.Load()+nodes[1].requestCount.Load()+nodes[2].requestCount.Load())
	lookUpKeys(listAllKeys())
	received, _, _ := filter.SplitKeys(makeSchema(), owner.lastRequest.Load().Filter)
	assert.Less(t, received.Len(), testRowCount/2)
}

// Random delays, losses and refusals make hedges overlap the calls that they duplicate in every way.
func TestEveryHashRangeIsCountedExactlyOnceUnderHedgesAndRetries(t *testing.T) {
	nodes := startNodes(t, 4)
	collection := makeCollection(nodes[:3], nodes[1:], nodes, nodes[:2], nodes[2:], nodes)
	r := newTestReader(t, Config{}, collection)
	var mutex sync.Mutex
	random := rand.New(rand.NewPCG(3, 4))
	for _, mock := range nodes {
		mock.setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
			mutex.Lock()
			choice := random.IntN(100)
			mutex.Unlock()
			switch {
			case choice < 10:
				return refuseWith(seguepb.ReadError_READ_ERROR_UNAVAILABLE)(response)
			case choice < 15:
				response.Ranges, response.Count = response.Ranges[1:], 0
			case choice < 45:
				time.Sleep(time.Duration(choice) * time.Millisecond)
			}
			return response
		})
	}
	var group sync.WaitGroup
	for range 16 {
		group.Go(func() {
			for range 25 {
				rowCount, err := r.Count(t.Context(), collection, milvusapi.ReadOptions{})
				assert.NoError(t, err)
				assert.EqualValues(t, testRowCount, rowCount)
			}
		})
	}
	group.Wait()
}

func TestSilentNodeFailsNoReadAndIsNoLongerChosen(t *testing.T) {
	nodes := startNodes(t, 2)
	collection := makeCollection(nodes, nodes)
	r := newTestReader(t, Config{}, collection)
	nodes[0].setHook(dropResponse)
	for range 300 {
		requireExactCount(t, r, collection)
	}
	assert.Positive(t, nodes[0].requestCount.Load())
	assert.Less(t, nodes[0].requestCount.Load(), int64(60))
	counts := r.router.nodes.getCallCounts()
	silent, healthy := counts[nodes[0].address], counts[nodes[1].address]
	assert.Positive(t, silent.GetFailureCount())
	assert.Equal(t, silent.GetTotalCount(), silent.GetFailureCount())
	assert.EqualValues(t, 300, healthy.GetTotalCount()-healthy.GetFailureCount())
}

func TestReadInProgressSurvivesAKilledNodeThroughAFallback(t *testing.T) {
	nodes := startNodes(t, 2)
	collection := makeCollection(nodes[:1])
	collection.Shards[0].FallbackAddresses = []string{nodes[1].address}
	r := newTestReader(t, Config{}, collection)
	nodes[0].setHook(func(*seguepb.ReadResponse) *seguepb.ReadResponse {
		_ = nodes[0].listener.Close()
		return nil
	})
	requireExactCount(t, r, collection)
	assert.EqualValues(t, 1, nodes[0].requestCount.Load(), "the preferred node is tried first")
	requireExactCount(t, r, collection)
}

func TestReadRestartsOnTheChildrenOfASplit(t *testing.T) {
	nodes := startNodes(t, 3)
	parent := makeCollection(nodes[:1], nodes[1:2])
	r := newTestReader(t, Config{}, parent)
	nodes[1].setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
		r.router.applyRouting(
			&seguepb.Routing{
				Collections: []*milvusapi.Collection{makeCollection(nodes[:1], nodes[:1], nodes[2:], nodes[2:])},
			},
			1,
		)
		return refuseWith(seguepb.ReadError_READ_ERROR_UNAVAILABLE)(response)
	})
	requireExactCount(t, r, parent)
}

func TestReadFailsInsteadOfReturningAPartialResult(t *testing.T) {
	for expected, hook := range map[string]responseHook{
		"retry timeout: no replica of shard 201": refuseWith(seguepb.ReadError_READ_ERROR_UNAVAILABLE),
		"overload: no replica of shard 201":      refuseWith(seguepb.ReadError_READ_ERROR_OVERLOADED),
		"deadline exceeded: timeout":             dropResponse,
		"invalid parameter: injected refusal":    refuseWith(seguepb.ReadError_READ_ERROR_INVALID),
		"covers the hash ranges": func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
			response.Ranges[0].End--
			return response
		},
		"the rows of the response disagree": func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
			response.HitCounts[0]++
			return response
		},
	} {
		t.Run(expected, func(t *testing.T) {
			t.Parallel()
			nodes := startNodes(t, 2)
			collection := makeCollection(nodes[:1], nodes[1:])
			r := newTestReader(t, Config{RetryTimeout: 20 * time.Millisecond, ReadTimeout: time.Second}, collection)
			nodes[1].setHook(hook)
			_, err := r.Search(t.Context(), collection, makeSearch(0, 5, 1))
			assert.ErrorContains(t, err, expected)
		})
	}
}

func TestRoutingWithAGapServesNoRead(t *testing.T) {
	nodes := startNodes(t, 1)
	collection := makeCollection(nodes, nodes, nodes)
	collection.Collection.Shards = slices.Delete(collection.Collection.Shards, 1, 2)
	_, err := newTestReader(t, Config{}, collection).Count(t.Context(), collection, milvusapi.ReadOptions{})
	assert.ErrorContains(t, err, "do not partition the hash space")
}

func TestReadsAboveTheLimitAreRefusedAsRetryable(t *testing.T) {
	nodes := startNodes(t, 1)
	collection := makeCollection(nodes)
	r := newTestReader(t, Config{MaxConcurrentReads: 1}, collection)
	nodes[0].setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
		_, err := r.Count(t.Context(), collection, milvusapi.ReadOptions{})
		assert.ErrorIs(t, err, milvusapi.ErrUnavailable)
		return response
	})
	requireExactCount(t, r, collection)
	requireExactCount(t, r, collection)
}

func TestHedgeDelayTracksTheTailAndTheBudgetBoundsHedges(t *testing.T) {
	var quantile latencyQuantile
	random := rand.New(rand.NewPCG(5, 6))
	for range 20000 {
		quantile.addDuration(lightRead, time.Duration(random.Int64N(int64(8*time.Millisecond))))
	}
	assert.InDelta(t, 7.84, float64(quantile.getDelay(lightRead))/float64(time.Millisecond), 0.6)

	var budget hedgeBudget
	hedgeCount := 0
	for range 10000 {
		if budget.addTokens(1); budget.trySpend() {
			hedgeCount++
		}
	}
	assert.InDelta(t, maxSavedHedges+10000/hedgeCost, hedgeCount, 2)
}

func TestHedgeDelayExceedsItsBoundOnlyIfMostCallsAreSlow(t *testing.T) {
	random := rand.New(rand.NewPCG(5, 6))
	var quantile latencyQuantile
	measureDelay := func(slowFraction float64) time.Duration {
		for range 20000 {
			maxDuration := 3 * time.Millisecond
			if random.Float64() < slowFraction {
				maxDuration = 60 * time.Millisecond
			}
			quantile.addDuration(lightRead, time.Duration(random.Int64N(int64(maxDuration))))
		}
		return quantile.getDelay(lightRead)
	}
	assert.InEpsilon(t, 59*time.Millisecond, measureDelay(1), 0.1)
	assert.InEpsilon(t, getMaxHedgeDelay(lightRead), measureDelay(0.33), 0.05)
}

func TestFilterQueryIsChargedForItsResultInsteadOfItsLimit(t *testing.T) {
	nodes := startNodes(t, 1)
	collection := makeCollection(nodes)
	r := newTestReader(t, Config{}, collection)
	expression, err := filter.Parse(makeSchema(), "id >= 0", nil)
	require.NoError(t, err)
	const limit = 1<<20 + 1
	for matchCount, expectedMaxWeight := range map[int]int64{1: 33, 200_000: 257} {
		var maxWeight atomic.Int64
		nodes[0].setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
			maxWeight.Store(r.inFlight.GetUsed())
			keys := make([]int64, min(matchCount, int(nodes[0].lastRequest.Load().GetLimit())))
			for index := range keys {
				keys[index] = int64(index)
			}
			response.Columns[0].Data = column.Cast[byte](keys)
			return response
		})
		rows, err := r.Query(t.Context(), collection, milvusapi.ReadOptions{Filter: expression, Limit: limit})
		require.NoError(t, err)
		assert.Equal(t, matchCount, rows.Len())
		assert.Equal(t, expectedMaxWeight, maxWeight.Load())
	}
}
