package recall

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/query/executor"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/ivf"
)

func TestEachVectorOfABatchHasTheEffortOfItsDifficultyRange(t *testing.T) {
	t.Parallel()
	vectors, queries := drawSyntheticRows(60_000, 20, 1)
	_, unlikeQueries := drawSyntheticRows(1, 40, 2)
	for index, query := range unlikeQueries {
		scaleVector(query, 1+float64(index)/20)
	}
	queries = append(queries, unlikeQueries...)
	c := newCollection(t, collectionConfig{metric: metricL2, vectors: vectors})
	// The first search names the columns that the merged index needs.
	c.searchShards(queries[0], nil, nil)
	require.NoError(t, c.indexes[0].Update(t.Context(), c.replicas[0]))
	efforts := [ivf.DifficultyRangeCount]byte{5, 12, 1}
	executeSearch := func(search *seguepb.Search) (keys []int64, listCount int) {
		search.FieldId, search.Metric = vectorFieldID, c.metric
		view, _ := c.replicas[0].AcquireView()
		defer view.Release()
		earlierCount := c.replicas[0].GetSearchStatistics().ProbedLists
		request := &seguepb.ReadRequest{Limit: resultCount, Search: search}
		response := executor.Execute(t.Context(), []*shard.View{view}, request)
		require.Empty(t, response.GetErrorMessage())
		keys = slices.Clone(column.Cast[int64](response.GetColumns()[0].GetData()))
		return keys, c.replicas[0].GetSearchStatistics().ProbedLists - earlierCount
	}

	var expectedKeys []int64
	var expectedListCount int
	var probes [][]byte
	var rangeCounts [ivf.DifficultyRangeCount]int
	for _, query := range queries {
		difficulty := c.codebook.MeasureDifficulty(query, nil)
		rangeIndex := ivf.GetDifficultyRange(difficulty)
		rangeCounts[rangeIndex]++
		keys, listCount := executeSearch(
			&seguepb.Search{Vectors: column.Cast[byte](query), Effort: uint32(efforts[rangeIndex])},
		)
		expectedKeys, expectedListCount = append(expectedKeys, keys...), expectedListCount+listCount

		options := ivf.RankOptions{K: resultCount, Effort: ivf.Effort(efforts[0]), DifficultEfforts: efforts[1:]}
		probes = append(probes, c.codebook.Rank(nil, query, options))
		bothProbes := ivf.RankCodebooks(nil, c.codebook, []*ivf.Codebook{c.codebook}, query, options)
		require.Equal(t, difficulty, c.codebook.MeasureDifficulty(nil, bothProbes))
	}
	require.NotContains(t, rangeCounts, 0)
	for name, sentProbes := range map[string][][]byte{"ranked by the node": nil, "ranked by the proxy": probes} {
		keys, listCount := executeSearch(&seguepb.Search{
			Vectors: column.Cast[byte](slices.Concat(queries...)), Probes: sentProbes,
			Effort: uint32(efforts[0]), DifficultEfforts: efforts[1:],
		})
		assert.Equal(t, expectedKeys, keys, name)
		assert.Equal(t, expectedListCount, listCount, name)
	}
}
