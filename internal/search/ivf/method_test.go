package ivf_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/search/ivf"
)

// indexedFilter has candidates that do not match.
type indexedFilter struct {
	ivf.Filter
	candidates  []uint32
	isCandidate []bool
	hasMasks    bool
}

func (f *indexedFilter) EstimateCandidateCount() int { return len(f.candidates) }
func (f *indexedFilter) EstimateListedRows() int     { return len(f.candidates) }
func (f *indexedFilter) PrefetchMasks(_, _ uint32)   {}
func (f *indexedFilter) AppendCandidates(rows []uint32) []uint32 {
	return append(rows, f.candidates...)
}

func (f *indexedFilter) EstimateMaskedCount() int {
	if !f.hasMasks {
		return -1
	}
	return len(f.candidates)
}

func (f *indexedFilter) MaskRows(first, end uint32) []uint64 {
	masks := make([]uint64, (end-first+63)/64, ivf.MaxMaskedRows/64)
	for offset, isCandidate := range f.isCandidate[first:end] {
		if isCandidate {
			masks[offset/64] |= 1 << (offset % 64)
		}
	}
	return masks
}

// indexFilters makes the filters of sources indexed.
func indexFilters(sources []ivf.Source, hasMasks bool) []ivf.Source {
	for index := range sources {
		source := &sources[index]
		filter := &indexedFilter{Filter: source.Filter, isCandidate: make([]bool, source.RowCount), hasMasks: hasMasks}
		for row := range uint32(source.RowCount) {
			if source.Filter.Matches(row) || row%1000 == 0 {
				filter.candidates, filter.isCandidate[row] = append(filter.candidates, row), true
			}
		}
		// Candidates have no particular order, but consecutive ones are scanned together.
		slices.Reverse(filter.candidates[:len(filter.candidates)/2])
		source.Filter = filter
	}
	return sources
}

func TestRecallHoldsUnderIndexedFilters(t *testing.T) {
	for _, metric := range allMetrics {
		c := getCollection(t, metric)
		for _, share := range []float64{0.01, 0.05, 0.3} {
			for name, matches := range map[string]func([]float32) bool{"random": matchRandomShare(share), "correlated": matchNearestShare(c.rows, testDimension, share)} {
				for _, hasMasks := range []bool{false, true} {
					sources := indexFilters(filterSources(c.sources, matches), hasMasks)
					assert.GreaterOrEqual(
						t,
						measureRecall(t, ivf.Query{Metric: metric, K: 10}, c.queries[:100], sources),
						0.95,
						"%v %s %v %v",
						metric,
						name,
						share,
						hasMasks,
					)
				}
			}
		}
	}
}

func TestRecallHoldsUnderAFilterThatSurroundsTheQuery(t *testing.T) {
	c := getCollection(t, metricL2)
	matches := matchNearestShare(c.rows, testDimension, 0.02)
	var queries [][]float32
	for row := range slices.Chunk(c.rows, testDimension) {
		if matches(row) && len(queries) < 50 {
			queries = append(queries, row)
		}
	}
	sources := indexFilters(filterSources(c.sources, matches), true)
	for _, k := range []int{10, 100} {
		assert.GreaterOrEqual(
			t,
			measureRecall(t, ivf.Query{Metric: metricL2, K: k}, queries, sources),
			0.95,
			"k = %d",
			k,
		)
	}
}

func TestIndexedFilterReturnsEveryMatchOnceIfKExceedsThem(t *testing.T) {
	c := getCollection(t, metricL2)
	for _, hasMasks := range []bool{false, true} {
		sources := indexFilters(filterSources(c.sources, matchRandomShare(0.03)), hasMasks)
		for _, vector := range c.queries[:10] {
			query := ivf.Query{
				Vector: vector,
				Metric: metricL2,
				K:      100_000,
				Probes: c.codebook.Rank(nil, vector, ivf.RankOptions{K: 10, Filtered: true}),
			}
			hits := searchSources(query, sources)
			query.Exact = true
			require.Equal(t, searchSources(query, sources), hits)
		}
	}
}

func TestLevelsOfTheProxyGiveTheSameHitsAsLocalRanking(t *testing.T) {
	c := getCollection(t, metricL2)
	sources := indexFilters(filterSources(c.sources, matchRandomShare(0.05)), true)
	var sharedCount int
	for _, vector := range c.queries[:100] {
		query := ivf.Query{Vector: vector, Metric: metricL2, K: 10}
		expected := searchSources(query, sources)
		query.Probes = c.codebook.Rank(nil, vector, ivf.RankOptions{K: 10, Filtered: true})
		sharedCount += len(
			slices.DeleteFunc(
				searchSources(query, sources),
				func(hit ivf.Hit) bool { return !slices.Contains(expected, hit) },
			),
		)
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

func (f *indexedFilter) MatchRows(rows []uint32) (mask uint64) {
	for index, row := range rows {
		if f.Matches(row) {
			mask |= 1 << index
		}
	}
	return mask
}

// MatchCandidates panics for another row, which the executor would accept without a test.
func (f *indexedFilter) MatchCandidates(rows []uint32) uint64 {
	if slices.ContainsFunc(rows, func(row uint32) bool { return !f.isCandidate[row] }) {
		panic("MatchCandidates has a row that is no candidate")
	}
	return f.MatchRows(rows)
}
