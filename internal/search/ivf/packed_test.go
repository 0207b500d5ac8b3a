package ivf_test

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/search/ivf"
)

func TestPackedProbesGiveTheSameHitsAndWork(t *testing.T) {
	t.Parallel()
	for _, metric := range []seguepb.Metric{metricL2, seguepb.Metric_METRIC_INNER_PRODUCT, seguepb.Metric_METRIC_COSINE} {
		c := newGroupedCollection(t, metric)
		var searcher ivf.Searcher
		var unpackedBytes, packedBytes int
		for _, share := range []float64{1, 0.5, 0.05, 0.01} {
			for index, vector := range c.queries[:6] {
				sources, options := c.sources, ivf.RankOptions{K: []int{10, 1, 100}[index%3], OrdersLevels: true}
				if options.Filtered = share < 1; options.Filtered {
					sources = indexFilters(filterSources(c.sources, matchRandomShare(share)), index%2 == 0)
				}
				query := ivf.Query{Vector: vector, Metric: metric, K: options.K, HasOrderedLevels: true}
				query.Probes = c.codebook.Rank(nil, vector, options)
				expected, expectedWork := slices.Clone(searcher.Search(&query, sources)), searcher.GetStatistics()
				for _, options.LevelFactor = range []float32{0, 0.25, 0.3, 0.6, 1, 2, 1000} {
					options.PacksProbes = false
					unpackedBytes += len(c.codebook.Rank(nil, vector, options))
					options.PacksProbes = true
					query.Probes = c.codebook.Rank(nil, vector, options)
					packedBytes += len(query.Probes)
					require.Equal(t, expected, searcher.Search(&query, sources), "%v, %v, %+v", metric, share, options)
					require.Equal(t, expectedWork, searcher.GetStatistics(), "%v, %v, %+v", metric, share, options)
				}
			}
		}
		require.Less(t, packedBytes, unpackedBytes*2/3)
	}
}

func TestMalformedPackedProbesLoseNoMatch(t *testing.T) {
	t.Parallel()
	c, random := newGroupedCollection(t, metricL2), rand.New(rand.NewPCG(1, 2))
	sources := indexFilters(filterSources(c.sources, matchRandomShare(0.02)), true)
	vector := c.queries[0]
	query := ivf.Query{Vector: vector, Metric: metricL2, K: 100_000, HasOrderedLevels: true, Exact: true}
	expected := searchSources(query, sources)
	options := ivf.RankOptions{K: 10, Filtered: true, LevelFactor: 2, OrdersLevels: true, PacksProbes: true}
	for trial := range 60 {
		query.Exact, query.Probes = false, c.codebook.Rank(nil, vector, options)
		if offset := random.IntN(len(query.Probes)); trial%2 == 0 {
			query.Probes[offset] ^= 1 << random.IntN(8)
		} else {
			query.Probes = slices.Clip(query.Probes[:offset])
		}
		require.Equal(t, expected, searchSources(query, sources), "trial %d", trial)
	}
}
