package ivf_test

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/search/ivf"
)

func TestHitsDoNotDependOnTheLevelsThatANodeReceives(t *testing.T) {
	t.Parallel()
	c := newGroupedCollection(t, metricL2)
	for _, hasMasks := range []bool{false, true} {
		sources := indexFilters(filterSources(c.sources, matchRandomShare(0.05)), hasMasks)
		var searcher ivf.Searcher
		var leveledCount, minBytes, maxBytes int
		for _, vector := range c.queries[:30] {
			probeBytes := len(c.codebook.Rank(nil, vector, ivf.RankOptions{K: 10}))
			options := ivf.RankOptions{K: 10, Filtered: true}
			query := ivf.Query{Vector: vector, Metric: metricL2, K: 10, Probes: c.codebook.Rank(nil, vector, options)}
			expected := searchSources(query, sources)
			searcher.Search(&query, sources)
			expectedWork, levelFactor := searcher.GetStatistics(), searcher.GetLevelFactor()
			if levelFactor > 1 {
				leveledCount++
			}
			for _, options.LevelFactor = range []float32{0.01, 1, 2, 1000} {
				for _, options.OrdersLevels = range []bool{false, true} {
					query.Probes, query.HasOrderedLevels = c.codebook.Rank(nil, vector, options), options.OrdersLevels
					require.Equal(t, expected, searcher.Search(&query, sources), "%+v", options)
					require.Equal(t, expectedWork, searcher.GetStatistics(), "%+v", options)
					require.Equal(t, levelFactor, searcher.GetLevelFactor())
				}
				if options.LevelFactor < 1 {
					minBytes += len(query.Probes) - probeBytes
				}
			}
			maxBytes += len(query.Probes) - probeBytes
		}
		require.Greater(t, leveledCount, 15)
		require.Less(t, minBytes, maxBytes/2)
	}
}

func TestMalformedOrderedLevelsLoseNoMatch(t *testing.T) {
	t.Parallel()
	c, random := newGroupedCollection(t, metricL2), rand.New(rand.NewPCG(1, 2))
	sources := indexFilters(filterSources(c.sources, matchRandomShare(0.02)), true)
	for _, vector := range c.queries[:20] {
		options := ivf.RankOptions{K: 10, Filtered: true, OrdersLevels: true}
		probes := c.codebook.Rank(nil, vector, options)
		levels := probes[len(c.codebook.Rank(nil, vector, ivf.RankOptions{K: 10})):]
		for range 3 {
			levels[random.IntN(40)] = byte(random.IntN(256))
		}
		query := ivf.Query{Vector: vector, Metric: metricL2, K: 100_000, HasOrderedLevels: true}
		query.Probes = probes[:len(probes)-random.IntN(len(levels))]
		hits := searchSources(query, sources)
		query.Exact = true
		require.Equal(t, searchSources(query, sources), hits)
	}
}

func TestLevelFactorEstimateTracksTheUpperQuartile(t *testing.T) {
	var estimate ivf.LevelFactorEstimate
	require.Zero(t, estimate.GetFactor())
	random := rand.New(rand.NewPCG(1, 2))
	for _, highFactor := range []float32{100, 4, 40} {
		var sum float32
		for index := range 1200 {
			if estimate.AddFactor(highFactor * random.Float32()); index >= 200 {
				sum += estimate.GetFactor()
			}
		}
		require.InEpsilon(t, 0.75*highFactor, sum/1000, 0.15)
	}
}
