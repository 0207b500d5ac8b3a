package proxy

import (
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/search/ivf"
)

func TestSearchIsRepeatedOnlyIfTheSharesOfTheNodesLeaveItShortOfHits(t *testing.T) {
	const limit, shardCount = 10, 6
	shareCount := ivf.GetShareCount(limit, 1.0/shardCount)
	require.Less(t, shareCount, limit-1)
	for name, test := range map[string]struct {
		// matchCounts has the number of matching rows in each shard.
		matchCounts                         [shardCount]int
		expectedHitCount, expectedCallCount int
	}{
		"many matches":               {[shardCount]int{limit, limit, limit, limit, limit, limit}, limit, 1},
		"few matches":                {[shardCount]int{shareCount - 1, 1}, shareCount, 1},
		"all matches in one shard":   {[shardCount]int{limit}, limit, 2},
		"a few matches in one shard": {[shardCount]int{0, 0, shareCount + 1}, shareCount + 1, 2},
	} {
		t.Run(name, func(t *testing.T) {
			nodes, replicas := startNodes(t, shardCount), [][]*mockNode{}
			for index, mock := range nodes {
				replicas = append(replicas, []*mockNode{mock})
				mock.setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
					return truncateToShare(mock, response, test.matchCounts[index])
				})
			}
			collection := makeCollection(replicas...)
			result, err := newTestReader(
				t,
				Config{},
				collection,
			).Search(t.Context(), collection, makeSearch(0, limit, 7))
			require.NoError(t, err)
			assert.Len(t, column.Cast[int64](result.Rows.Keys().Data), test.expectedHitCount)
			assert.EqualValues(t, test.expectedCallCount, nodes[0].requestCount.Load())
			assert.Equal(t, test.expectedCallCount == 1, nodes[0].lastRequest.Load().GetSearch().GetReturnsShare())
		})
	}
}

func TestSearchIsRepeatedInFullIfItsBestHitsAreOnFewNodes(t *testing.T) {
	const limit, shardCount = 10, 6
	for name, test := range map[string]struct {
		// The distances of a shard start at its entry of firstDistances, and rise by step.
		firstDistances       [shardCount]float32
		step                 float32
		expectedLastDistance float32
		expectedCallCount    int
	}{
		"all nodes":       {[shardCount]float32{0, 0, 0, 0, 0, 0}, 1, 1, 1},
		"four nodes":      {[shardCount]float32{0, 0, 0, 0, 50, 50}, 1, 2, 1},
		"equal distances": {[shardCount]float32{0, 0, 0, 0, 0, 0}, 0, 0, 1},
		"two nodes":       {[shardCount]float32{50, 0, 50, 0, 50, 50}, 1, 4, 2},
		"one node":        {[shardCount]float32{50, 50, 0, 50, 50, 50}, 1, 9, 2},
	} {
		t.Run(name, func(t *testing.T) {
			nodes, replicas := startNodes(t, shardCount), [][]*mockNode{}
			for index, mock := range nodes {
				replicas = append(replicas, []*mockNode{mock})
				mock.setHook(func(response *seguepb.ReadResponse) *seguepb.ReadResponse {
					for rank := range response.Distances {
						response.Distances[rank] = test.firstDistances[index] + test.step*float32(rank)
					}
					return truncateToShare(mock, response, limit)
				})
			}
			collection := makeCollection(replicas...)
			result, err := newTestReader(
				t,
				Config{},
				collection,
			).Search(t.Context(), collection, makeSearch(0, limit, 7))
			require.NoError(t, err)
			assert.Equal(t, test.expectedLastDistance, result.Distances[limit-1])
			assert.EqualValues(t, test.expectedCallCount, nodes[0].requestCount.Load())
			assert.Equal(t, test.expectedCallCount == 2, nodes[0].lastRequest.Load().GetSearch().GetHashFraction() == 1)
		})
	}
}

// truncateToShare keeps hitCount hits of response, or the node's share if the request allows that.
func truncateToShare(mock *mockNode, response *seguepb.ReadResponse, hitCount int) *seguepb.ReadResponse {
	if request := mock.lastRequest.Load(); request.GetSearch().GetReturnsShare() {
		hitCount = min(hitCount, ivf.GetShareCount(int(request.GetLimit()), request.GetSearch().GetHashFraction()))
	}
	response.HitCounts[0], response.Distances = uint32(hitCount), response.Distances[:hitCount]
	response.Columns[0].Data = response.Columns[0].Data[:8*hitCount]
	return response
}
