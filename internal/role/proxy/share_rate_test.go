package proxy

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/search/ivf"
)

// drawAnswers returns the accepted calls of r, if each of the best rows is on a random node.
func drawAnswers(r *read, callCount int, random *rand.Rand) []nodeShare {
	fraction := 1 / float32(callCount)
	shareCount := ivf.ComputeShareCount(r.options.Limit, fraction, r.queryCount)
	shares := make([]nodeShare, callCount)
	for index := range shares {
		shares[index] = nodeShare{call: &call{hashFraction: fraction}, hashFraction: float64(fraction)}
	}
	for queryIndex := range r.queryCount {
		for rank := range r.options.Limit {
			response := shares[random.IntN(callCount)].call.getResponse()
			if len(response.Distances) < (queryIndex+1)*shareCount {
				response.Distances = append(response.Distances, float32(rank))
			}
		}
		for _, share := range shares {
			response := share.call.getResponse()
			response.HitCounts = append(response.HitCounts, uint32(shareCount))
			for len(response.Distances) < (queryIndex+1)*shareCount {
				response.Distances = append(response.Distances, float32(r.options.Limit))
			}
		}
	}
	return shares
}

// BUG-2606.
func TestUnderOnePercentOfTheSearchesAreRepeatedByChance(t *testing.T) {
	t.Parallel()
	for _, test := range []struct{ callCount, limit, vectorCount, searchCount int }{
		{6, 10, 1, 5000}, {20, 10, 1, 3000}, {30, 10, 1, 3000}, {60, 10, 1, 1000}, {256, 10, 1, 500},
		{60, 1, 1, 500}, {60, 2, 1, 500}, {60, 3, 1, 500}, {30, 100, 1, 1000}, {256, 50, 1, 500}, {30, 10, 10, 1000},
		{60, 10, 30, 300},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			r, random, repeatedCount := &read{}, rand.New(rand.NewPCG(1, 2)), 0
			r.readPlan = readPlan{
				options: milvusapi.ReadOptions{Limit: test.limit}, search: &seguepb.Search{ReturnsShare: true},
				queryCount: test.vectorCount, requiredFeatures: feature.BinomialShares,
			}
			for range test.searchCount {
				shares := drawAnswers(r, test.callCount, random)
				if r.checkShares(shares) ||
					slices.ContainsFunc(shares, func(s nodeShare) bool { return s.isExhausted }) {
					repeatedCount++
				}
			}
			assert.Less(t, repeatedCount, test.searchCount/100)
		})
	}
}

func TestOnlyTheExhaustedNodeIsAskedAgainOnceAllProxiesHaveBinomialShares(t *testing.T) {
	const limit, shardCount = 10, 30
	for name, test := range map[string]struct {
		proxyFeatures feature.Set
		// The first node has the nearCount best hits.
		nearCount                              int
		expectedFirstCount, expectedOtherCount int
	}{
		"within the share":             {feature.GetSupported(), 3, 1, 1},
		"beyond the share":             {feature.GetSupported(), 5, 2, 1},
		"beside a proxy that lacks it": {feature.GetSupported() &^ feature.BinomialShares, 3, 2, 2},
	} {
		t.Run(name, func(t *testing.T) {
			nodes, replicas := startNodes(t, shardCount), [][]*mockNode{}
			for index, mock := range nodes {
				replicas = append(replicas, []*mockNode{mock})
				mock.setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
					request := mock.lastRequest.Load()
					fraction := request.GetSearch().GetHashFraction()
					hitCount := ivf.GetShareCount(limit, fraction)
					if feature.Set(request.GetRequiredFeatures()).Contains(feature.BinomialShares) {
						hitCount = ivf.ComputeShareCount(limit, fraction, 1)
					}
					var keys []int64
					response.HitCounts[0], response.Distances = uint32(hitCount), nil
					for rank := range hitCount {
						distance := 100*(rank+1) + index
						if index == 0 {
							distance = rank + 1000*min(rank/test.nearCount, 1)
						}
						keys, response.Distances = append(
							keys,
							int64(distance),
						), append(
							response.Distances,
							float32(distance),
						)
					}
					response.Columns[0].Data = column.Cast[byte](keys)
					return response
				})
			}
			collection := makeCollection(replicas...)
			r := newTestReader(t, Config{}, collection)
			r.router.applyRouting(&seguepb.Routing{
				Collections: []*milvusapi.Collection{collection}, ProxyFeatures: uint64(test.proxyFeatures),
			}, 1)
			result, err := r.Search(t.Context(), collection, makeSearch(0, limit, 7))
			require.NoError(t, err)
			expected := slices.Concat(
				[]float32{0, 1, 2, 3, 4}[:test.nearCount],
				[]float32{101, 102, 103, 104, 105, 106, 107},
			)
			assert.Equal(t, expected[:limit], result.Distances)
			assert.EqualValues(t, test.expectedFirstCount, nodes[0].requestCount.Load())
			assert.EqualValues(t, test.expectedOtherCount, nodes[shardCount-1].requestCount.Load())
		})
	}
}

func TestSkewIsFoundIfTheBestHitsAreOnFewNodes(t *testing.T) {
	for _, test := range []struct {
		callCount, shareCount int
		mergedCounts          []int
		expected              bool
	}{
		{6, 6, []int{5, 5}, true}, {6, 6, []int{3, 3, 2, 2}, false}, {8, 6, []int{6}, true},
		{30, 4, []int{4, 3, 3}, true}, {30, 4, []int{3, 2, 1, 1, 1, 1, 1}, false},
	} {
		shares := make([]nodeShare, test.callCount)
		for index := range shares {
			shares[index] = nodeShare{
				hashFraction: 1 / float64(test.callCount), shareCount: test.shareCount,
				distances: make([]float32, test.shareCount),
			}
		}
		for index, count := range test.mergedCounts {
			shares[index].mergedCount = count
		}
		assert.Equal(t, test.expected, isSkewed(shares, 1), "%+v", test)
	}
}
