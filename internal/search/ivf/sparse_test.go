package ivf_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/search/ivf"
)

// indexedFilter has candidates that do not match, and a sketch that omits the last rows.
type indexedFilter struct {
	ivf.Filter
	candidates []uint32
	sketch     ivf.Sketch
}

func (f *indexedFilter) EstimateCandidateCount() int { return len(f.candidates) }
func (f *indexedFilter) PrefetchRow(uint32)          {}
func (f *indexedFilter) GetSketch() ivf.Sketch       { return f.sketch }
func (f *indexedFilter) AppendCandidates(rows []uint32) []uint32 {
	return append(rows, f.candidates...)
}

// indexFilters makes the filters of sources, which match about share of the rows, indexed.
func indexFilters(sources []ivf.Source, share float64, hasSketch bool) []ivf.Source {
	for index := range sources {
		source := &sources[index]
		filter := &indexedFilter{Filter: source.Filter, sketch: ivf.Sketch{Low: 1, High: 1 + byte(255*share)}}
		for row := range uint32(source.RowCount) {
			var value byte
			if source.Filter.Matches(row) || row%1000 == 0 {
				filter.candidates, value = append(filter.candidates, row), 1
			}
			if hasSketch && int(row) < source.RowCount-10 {
				filter.sketch.Values = append(filter.sketch.Values, value)
			}
		}
		slices.Reverse(filter.candidates)
		source.Filter = filter
	}
	return sources
}

func TestRecallHoldsUnderIndexedFilters(t *testing.T) {
	for _, metric := range allMetrics {
		c := getCollection(t, metric)
		for _, share := range []float64{0.01, 0.05, 0.3} {
			for name, matches := range map[string]func([]float32) bool{"random": matchRandomShare(share), "correlated": matchNearestShare(c.rows, testDimension, share)} {
				for _, hasSketch := range []bool{false, true} {
					sources := indexFilters(filterSources(c.sources, matches), share, hasSketch)
					assert.GreaterOrEqual(t, measureRecall(t, ivf.Query{Metric: metric, K: 10}, c.queries[:100], sources), 0.95, "%v %s %v %v", metric, name, share, hasSketch)
				}
			}
		}
	}
}

func TestIndexedFilterReturnsEveryMatchOnceIfKExceedsThem(t *testing.T) {
	c := getCollection(t, metricL2)
	for _, hasSketch := range []bool{false, true} {
		sources := indexFilters(filterSources(c.sources, matchRandomShare(0.03)), 0.03, hasSketch)
		for _, vector := range c.queries[:10] {
			query := ivf.Query{Vector: vector, Metric: metricL2, K: 100_000, Probes: c.codebook.Rank(nil, vector, ivf.RankOptions{K: 10, Filtered: true})}
			hits := searchSources(query, sources)
			query.Exact = true
			require.Equal(t, searchSources(query, sources), hits)
		}
	}
}

func TestLevelsOfTheProxyGiveTheSameHitsAsLocalRanking(t *testing.T) {
	c := getCollection(t, metricL2)
	sources := indexFilters(filterSources(c.sources, matchRandomShare(0.05)), 0.05, true)
	var sharedCount int
	for _, vector := range c.queries[:100] {
		query := ivf.Query{Vector: vector, Metric: metricL2, K: 10}
		expected := searchSources(query, sources)
		query.Probes = c.codebook.Rank(nil, vector, ivf.RankOptions{K: 10, Filtered: true})
		sharedCount += len(slices.DeleteFunc(searchSources(query, sources), func(hit ivf.Hit) bool { return !slices.Contains(expected, hit) }))
	}
	require.GreaterOrEqual(t, sharedCount, 980)
}

func TestRepeatedSampleRowsDoNotBecomeCentroids(t *testing.T) {
	source := newSynthetic(testDimension)
	rows := make([]float32, 20_000*testDimension)
	for row := 0; row < 20_000; row += 10 {
		source.FillRow(uint64(row), rows[row*testDimension:][:testDimension])
	}
	parameters := trainCodebook(t, rows, testDimension, metricL2).Parameters
	centroids := slices.Collect(slices.Chunk(parameters.CentroidCodes, rabitq.GetCodeDimension(testDimension)))
	slices.SortFunc(centroids, slices.Compare)
	require.Len(t, slices.CompactFunc(centroids, slices.Equal), len(parameters.CentroidScales))
}
