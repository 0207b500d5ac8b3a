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
					hitCount := test.matchCounts[index]
					if search := mock.lastRequest.Load().GetSearch(); search.GetReturnsShare() {
						hitCount = min(hitCount, ivf.GetShareCount(limit, search.GetHashFraction()))
					}
					response.HitCounts[0], response.Distances = uint32(hitCount), response.Distances[:hitCount]
					response.Columns[0].Data = response.Columns[0].Data[:8*hitCount]
					return response
				})
			}
			collection := makeCollection(replicas...)
			result, err := newTestReader(t, Config{}, collection).Search(t.Context(), collection, makeSearch(0, limit, 7))
			require.NoError(t, err)
			assert.Len(t, column.Cast[int64](result.Rows.Keys().Data), test.expectedHitCount)
			assert.EqualValues(t, test.expectedCallCount, nodes[0].requestCount.Load())
			assert.Equal(t, test.expectedCallCount == 1, nodes[0].lastRequest.Load().GetSearch().GetReturnsShare())
		})
	}
}
