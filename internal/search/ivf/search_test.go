package ivf_test

import (
	"cmp"
	"context"
	"fmt"
	"math"
	"math/rand/v2"
	"runtime"
	"slices"
	"sync"
	"sync/atomic"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/dev/dataset"
	"github.com/segue-db/segue/internal/dev/fuzztest"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/search/ivf"
)

const (
	testDimension = 48
	testRowCount  = 60_000
)

// collection is shared by the tests, which must not modify it.
type collection struct {
	rows     []float32
	queries  [][]float32
	codebook *ivf.Codebook
	sources  []ivf.Source
}

var collections = map[seguepb.Metric]*collection{}

// getCollection returns rows that are not normalized. For similarities, their norms also vary.
func getCollection(t testing.TB, metric seguepb.Metric) *collection {
	if collections[metric] == nil {
		source := newSynthetic(testDimension)
		c := &collection{rows: dataset.GetRows(source, 0, testRowCount), queries: getQueries(source, 300)}
		if metric != metricL2 {
			for index := range c.rows {
				c.rows[index] *= 20 + float32(index/testDimension%13)
			}
		}
		c.codebook = trainCodebook(t, c.rows, testDimension, metric)
		c.sources = buildMixedSources(t, c.codebook, c.rows)
		collections[metric] = c
	}
	return collections[metric]
}

// requireReferenceResult compares hits with a float64 scan.
func requireReferenceResult(t *testing.T, query ivf.Query, sources []ivf.Source) {
	var expected []float64
	for _, source := range sources {
		for row := range source.RowCount {
			if source.Filter == nil || source.Filter.Matches(uint32(row)) {
				expected = append(
					expected,
					computeReferenceDistance(query.Metric, query.Vector, source.Vectors.Row(row)),
				)
			}
		}
	}
	slices.Sort(expected)
	hits := searchSources(query, sources)
	require.Len(t, hits, min(query.K, len(expected)))
	for rank, hit := range hits {
		tolerance := 1e-4 * (1 + math.Abs(expected[0]) + math.Abs(expected[rank]))
		require.InDelta(t, expected[rank], hit.Distance, tolerance)
		require.InDelta(
			t,
			computeReferenceDistance(query.Metric, query.Vector, sources[hit.Source].Vectors.Row(int(hit.Row))),
			hit.Distance,
			tolerance,
		)
	}
}

func TestExactSearchMatchesAFloat64Scan(t *testing.T) {
	for _, metric := range allMetrics {
		c := getCollection(t, metric)
		for index, k := range []int{1, 100, 16384} {
			query := ivf.Query{Vector: c.queries[index], Metric: metric, K: k, Exact: true, HashFraction: 0.1}
			requireReferenceResult(t, query, c.sources)
			requireReferenceResult(t, query, filterSources(c.sources, matchRandomShare(0.1)))
		}
	}
}

func TestDefaultRecallHoldsForEachMetricAndK(t *testing.T) {
	skipRecallTestIfShort(t)
	for _, metric := range allMetrics {
		c := getCollection(t, metric)
		for k, queryCount := range map[int]int{1: 300, 10: 300, 100: 100, 1000: 30, 16384: 2} {
			assert.GreaterOrEqual(
				t,
				measureRecall(t, ivf.Query{Metric: metric, K: k}, c.queries[:queryCount], c.sources),
				0.95,
				"%v, k = %d",
				metric,
				k,
			)
		}
	}
}

func TestRecallHoldsUnderFilters(t *testing.T) {
	skipRecallTestIfShort(t)
	c := getCollection(t, metricL2)
	for _, share := range []float64{0.001, 0.01, 0.1, 0.5, 0.9} {
		for name, matches := range map[string]func([]float32) bool{"random": matchRandomShare(share), "correlated": matchNearestShare(c.rows, testDimension, share)} {
			assert.GreaterOrEqual(
				t,
				measureRecall(t, ivf.Query{Metric: metricL2, K: 10}, c.queries, filterSources(c.sources, matches)),
				0.95,
				"%s filter of share %g",
				name,
				share,
			)
		}
	}
}

// misestimatingFilter claims that every row matches.
type misestimatingFilter struct{ ivf.Filter }

func (misestimatingFilter) EstimateCount() int { return math.MaxInt32 }

// scanningFilter has no index: it returns rows in descending order, at the cost of a long scan.
type scanningFilter struct {
	ivf.Filter
	scannedRows int
	appendCount *int
}

func (f scanningFilter) EstimateScannedRows() int { return f.scannedRows }

func (f scanningFilter) AppendRows(rows []uint32) []uint32 {
	*f.appendCount++
	rows = f.Filter.AppendRows(rows)
	slices.Reverse(rows)
	return rows
}

func TestExactScanIsChosenByItsCostIncludingTheFilter(t *testing.T) {
	c := getCollection(t, metricL2)
	query := ivf.Query{Vector: c.queries[0], Metric: metricL2, K: 10}
	sources := filterSources(buildRun(t, allCodecs[1], c.codebook, c.rows, 1), matchRandomShare(0.01))
	appendCount, filter := 0, sources[0].Filter
	sources[0].Filter = scanningFilter{filter, 100 * testRowCount, &appendCount}
	require.Len(t, searchSources(query, sources), query.K)
	require.Zero(t, appendCount)
	sources[0].Filter = scanningFilter{filter, 0, &appendCount}
	requireReferenceResult(t, query, sources)
	require.Equal(t, 1, appendCount)
}

func TestFewerMatchesThanKAreAllReturned(t *testing.T) {
	for _, metric := range allMetrics {
		c := getCollection(t, metric)
		query := ivf.Query{Vector: c.queries[0], Metric: metric, K: 100, HashFraction: 0.1, ProbeCount: 1}
		for _, share := range []float64{0, 0.0005} {
			sources := filterSources(c.sources, matchRandomShare(share))
			requireReferenceResult(t, query, sources)
			for index := range sources {
				sources[index].Filter = misestimatingFilter{sources[index].Filter}
			}
			requireReferenceResult(t, query, sources)
		}
	}
}

func TestRecallHoldsAfterGrowthDriftAndShrinking(t *testing.T) {
	skipRecallTestIfShort(t)
	const trainedRowCount = 20_000
	source := dataset.NewSynthetic(
		dataset.SyntheticConfig{
			Dimension:     testDimension,
			Seed:          3,
			DriftStart:    trainedRowCount,
			DriftRowCount: 6 * trainedRowCount,
		},
	)
	rows := dataset.GetRows(source, 0, 4*trainedRowCount)
	codebook := trainCodebook(t, rows[:trainedRowCount*testDimension], testDimension, metricL2)
	query, driftedQueries := ivf.Query{
		Metric: metricL2,
		K:      10,
	}, slices.Collect(
		slices.Chunk(dataset.GetRows(source, 4*trainedRowCount, 300), testDimension),
	)
	assert.GreaterOrEqual(
		t,
		measureRecall(t, query, driftedQueries, buildRun(t, allCodecs[1], codebook, rows, 1)),
		0.95,
	)
	assert.GreaterOrEqual(
		t,
		measureRecall(
			t,
			query,
			getQueries(source, 300),
			buildRun(t, allCodecs[1], codebook, rows[:trainedRowCount/4*testDimension], 1),
		),
		0.95,
	)
}

func TestSourcesMayUseDifferentCodebooksAndMetrics(t *testing.T) {
	c := getCollection(t, metricInnerProduct)
	third := testRowCount / 3 * testDimension
	sources := slices.Concat(
		buildRun(t, allCodecs[0], c.codebook, c.rows[:third], 1),
		buildRun(
			t,
			allCodecs[1],
			trainCodebook(t, c.rows[:third], testDimension, metricInnerProduct),
			c.rows[third:2*third],
			1,
		),
		buildRun(t, allCodecs[1], getCollection(t, metricL2).codebook, c.rows[2*third:], 1),
	)
	require.GreaterOrEqual(t, measureRecall(t, ivf.Query{Metric: metricInnerProduct, K: 10}, c.queries, sources), 0.95)
}

func TestProbesOfTheProxyGiveTheSameHitsAsLocalRanking(t *testing.T) {
	c, other := getCollection(t, metricL2), getCollection(t, metricCosine)
	for _, vector := range c.queries[:30] {
		query := ivf.Query{Vector: vector, Metric: metricL2, K: 10}
		expected, probes := searchSources(query, c.sources), c.codebook.Rank(nil, vector, ivf.RankOptions{K: 10})
		for _, query.Probes = range [][]byte{probes, probes[:16], probes[:13], other.codebook.Rank(nil, vector, ivf.RankOptions{K: 10})} {
			require.Equal(t, expected, searchSources(query, c.sources))
		}
	}
}

func TestProbeCountOverridesTheDefault(t *testing.T) {
	c := getCollection(t, metricL2)
	var searcher ivf.Searcher
	for _, probeCount := range []int{2, 100} {
		searcher.Search(&ivf.Query{Vector: c.queries[0], Metric: metricL2, K: 1, ProbeCount: probeCount}, c.sources)
		require.Equal(t, probeCount, searcher.GetStatistics().ProbedLists)
	}
	require.GreaterOrEqual(
		t,
		measureRecall(t, ivf.Query{Metric: metricL2, K: 10, ProbeCount: math.MaxUint32}, c.queries[:100], c.sources),
		0.99,
	)
}

func TestOnlyASearchWithoutProbedListsIsExact(t *testing.T) {
	c := getCollection(t, metricL2)
	var searcher ivf.Searcher
	query := &ivf.Query{Vector: c.queries[0], Metric: metricL2, K: 10}
	searcher.Search(query, filterSources(c.sources, matchRandomShare(0.001)))
	require.True(t, searcher.IsExact())
	searcher.Search(query, c.sources)
	require.False(t, searcher.IsExact())
}

func TestHashFractionKeepsTheMergedResult(t *testing.T) {
	const shardCount, k = 6, 10
	c := getCollection(t, metricL2)
	var shards [][]ivf.Source
	for rows := range slices.Chunk(c.rows, len(c.rows)/shardCount) {
		shards = append(shards, buildRun(t, allCodecs[len(shards)%2], c.codebook, rows, 1))
	}
	foundCount := 0
	for _, vector := range c.queries {
		limit := searchSources(ivf.Query{Vector: vector, Metric: metricL2, K: k, Exact: true}, c.sources)[k-1].Distance
		for _, sources := range shards {
			hits := searchSources(
				ivf.Query{Vector: vector, Metric: metricL2, K: k, HashFraction: 1.0 / shardCount},
				sources,
			)
			require.Len(t, hits, k)
			foundCount += len(slices.DeleteFunc(hits, func(hit ivf.Hit) bool { return hit.Distance > limit }))
		}
	}
	require.GreaterOrEqual(t, float64(foundCount)/float64(k*len(c.queries)), 0.95)
}

func TestReturnsShareLimitsOnlyASearchThatProbes(t *testing.T) {
	c := getCollection(t, metricL2)
	query := ivf.Query{Vector: c.queries[0], Metric: metricL2, K: 100, HashFraction: 1.0 / 6}
	expected := searchSources(query, c.sources)[:ivf.GetShareCount(query.K, query.HashFraction)]
	query.ReturnsShare = true
	hits := searchSources(query, c.sources)
	require.Len(t, hits, 27)
	require.Equal(t, expected[:17], hits[:17])
	requireReferenceResult(t, query, filterSources(c.sources, matchRandomShare(0.003)))
}

func TestCheckpointStopsASearch(t *testing.T) {
	c := getCollection(t, metricL2)
	ctx, cancel := context.WithCancel(t.Context())
	cancel()
	var searcher ivf.Searcher
	ordinary := ivf.Query{Vector: c.queries[0], Metric: metricL2, K: 10}
	expected := searchSources(ordinary, c.sources)
	for _, isExact := range []bool{false, true} {
		query := ordinary
		query.K, query.Exact, query.Checkpoint = testRowCount/2, isExact, new(preempt.NewCheckpoint(ctx))
		searcher.Search(&query, c.sources)
		require.ErrorIs(t, query.Checkpoint.Err(), context.Canceled)
		require.Less(t, searcher.GetStatistics().ExactRows+searcher.GetStatistics().RefinedRows, 1000)
		require.Equal(t, expected, searcher.Search(&ordinary, c.sources))
	}
}

func TestDistanceRangeIsHalfOpen(t *testing.T) {
	for _, metric := range allMetrics {
		c := getCollection(t, metric)
		foundCount := 0
		for _, vector := range c.queries[:40] {
			query := ivf.Query{Vector: vector, Metric: metric, K: 301, Exact: true}
			nearest := searchSources(query, c.sources)
			query.K, query.MinDistance, query.MaxDistance = 100, &nearest[280].Distance, &nearest[300].Distance
			expected := slices.DeleteFunc(
				slices.Clone(nearest),
				func(hit ivf.Hit) bool { return hit.Distance < *query.MinDistance || hit.Distance >= *query.MaxDistance },
			)
			require.Equal(t, expected, searchSources(query, c.sources))
			query.Exact = false
			hits := searchSources(query, c.sources)
			require.Subset(t, expected, hits)
			foundCount += len(hits)
			query.MaxDistance = new(float32(math.MaxFloat32))
			require.Len(t, searchSources(query, c.sources), query.K)
		}
		assert.GreaterOrEqual(t, float64(foundCount)/(40*20), 0.95, metric)
	}
}

func TestIdenticalVectorsAreOrderedByTiesWithoutScoringEach(t *testing.T) {
	rows := dataset.GetRows(newSynthetic(testDimension), 0, 20_000)
	for row := 1; row < 15_000; row++ {
		copy(rows[row*testDimension:], rows[:testDimension])
	}
	codebook := trainCodebook(t, rows, testDimension, metricL2)
	for _, codec := range allCodecs {
		sources := []ivf.Source{buildIndexSource(t, codec, codebook, rows, assignRows(codebook, rows))}
		query := ivf.Query{
			Vector: rows[:testDimension],
			Metric: metricL2,
			K:      10,
			CompareTies: func(left, right ivf.Hit) int {
				return cmp.Compare(dataset.Hash(uint64(left.Row)), dataset.Hash(uint64(right.Row)))
			},
		}
		var searcher ivf.Searcher
		hits := searcher.Search(&query, sources)
		query.Exact = true
		require.Equal(t, searchSources(query, sources), hits)
		require.Less(t, searcher.GetStatistics().ExactRows, 1000)
	}
}

func TestAnyDimensionFindsAStoredRow(t *testing.T) {
	for dimension, rowCount := range map[int]int{1: 5000, 2: 5000, 33: 3000, 100: 1, 768: 2000, 2016: 1000, 32768: 300} {
		rows := dataset.GetRows(dataset.Source(gaussianSource(dimension)), 0, rowCount)
		codebook := trainCodebook(t, rows, dimension, metricL2)
		for _, source := range append(buildRun(t, allCodecs[1], codebook, rows, 1), buildBuffer(codebook, rows)) {
			for row := range min(rowCount, 20) {
				hits := searchSources(
					ivf.Query{Vector: source.Vectors.Row(row), Metric: metricL2, K: 1},
					[]ivf.Source{source},
				)
				require.Len(t, hits, 1)
				require.Zero(t, hits[0].Distance, "dimension %d", dimension)
			}
		}
	}
}

// gaussianSource has no structure, and is cheap at any dimension.
type gaussianSource int

func (g gaussianSource) Dimension() int { return int(g) }

func (g gaussianSource) FillRow(index uint64, vector []float32) {
	random := rand.New(rand.NewPCG(index, 9))
	for element := range vector {
		vector[element] = float32(random.NormFloat64())
	}
}

func (g gaussianSource) FillQuery(index uint64, _ float64, vector []float32) {
	g.FillRow(^index, vector)
}

func TestRecallHoldsForQueriesUnlikeTheRows(t *testing.T) {
	skipRecallTestIfShort(t)
	for _, metric := range allMetrics {
		c := getCollection(t, metric)
		assert.GreaterOrEqual(
			t,
			measureRecall(
				t,
				ivf.Query{Metric: metric, K: 10},
				getQueries(gaussianSource(testDimension), 200),
				c.sources,
			),
			0.95,
			metric,
		)
	}
}

func TestExtremeMagnitudesGiveKOrderedHits(t *testing.T) {
	const dimension = 16
	scales := []float32{0, 1e-40, 1e-20, 1, 1e18, 5e37}
	for _, metric := range allMetrics {
		for _, rowScales := range [][]float32{scales, {0}, {1e-40}, {1e14}, {5e37}} {
			rows := dataset.GetRows(gaussianSource(dimension), 0, 2000)
			for index := range rows {
				rows[index] *= rowScales[index/dimension%len(rowScales)]
			}
			var queries [][]float32
			for index, query := range getQueries(gaussianSource(dimension), len(scales)) {
				for element := range query {
					query[element] *= scales[index]
				}
				queries = append(queries, query)
			}
			sources := buildMixedSources(t, trainCodebook(t, rows, dimension, metric), rows)
			require.Positive(
				t,
				measureRecall(t, ivf.Query{Metric: metric, K: 50}, queries, sources),
				fmt.Sprint(metric, rowScales),
			)
		}
	}
}

func TestBufferReadersSeeExactlyTheirVisibleRows(t *testing.T) {
	const rowCount = 10_000
	c := getCollection(t, metricL2)
	buffer, vectors := ivf.NewBuffer(c.codebook), column.NewVectors(c.rows, testDimension)
	var visibleCount atomic.Int64
	var group sync.WaitGroup
	for range 2 {
		group.Go(func() {
			for visible := 0; visible < rowCount; {
				if visible = int(visibleCount.Load()); visible == 0 {
					continue
				}
				sources := []ivf.Source{{Buffer: buffer, Vectors: vectors, RowCount: visible}}
				assert.Equal(
					t,
					[]ivf.Hit{{Row: uint32(visible - 1)}},
					searchSources(ivf.Query{Vector: vectors.Row(visible - 1), Metric: metricL2, K: 1}, sources),
				)
				assert.Less(
					t,
					int(searchSources(ivf.Query{Vector: vectors.Row(visible), Metric: metricL2, K: 1}, sources)[0].Row),
					visible,
				)
			}
		})
	}
	for count := 10; count <= rowCount; count += 10 {
		buffer.Append(vectors, count+10)
		visibleCount.Store(int64(count))
	}
	group.Wait()
}

func TestLargeAppendGivesTheSameResultsAsSmallOnes(t *testing.T) {
	defer runtime.GOMAXPROCS(runtime.GOMAXPROCS(8))
	c := getCollection(t, metricL2)
	// The rows are repeated until several goroutines share the append.
	rows := slices.Repeat(c.rows, 1+(2<<20)/len(c.rows))
	whole := buildBuffer(c.codebook, rows)
	parts := ivf.Source{Buffer: ivf.NewBuffer(c.codebook), Vectors: whole.Vectors, RowCount: whole.RowCount}
	for count := 0; count < whole.RowCount; {
		count = min(count+100, whole.RowCount)
		parts.Buffer.Append(parts.Vectors, count)
	}
	for row := 0; row < whole.RowCount; row += whole.RowCount / 50 {
		query := ivf.Query{Vector: whole.Vectors.Row(row), Metric: metricL2, K: 20}
		require.Equal(t, searchSources(query, []ivf.Source{parts}), searchSources(query, []ivf.Source{whole}))
	}
}

func TestSearchDoesNotAllocate(t *testing.T) {
	c := getCollection(t, metricL2)
	var searcher ivf.Searcher
	for _, sources := range [][]ivf.Source{c.sources, filterSources(c.sources, matchRandomShare(0.3)), filterSources(c.sources, matchRandomShare(0.001))} {
		require.Zero(t, testing.AllocsPerRun(3, func() {
			for _, vector := range c.queries[:20] {
				searcher.Search(&ivf.Query{Vector: vector, Metric: metricL2, K: 10}, sources)
			}
		}))
	}
}

func FuzzProbes(f *testing.F) {
	rows := dataset.GetRows(gaussianSource(8), 0, 3000)
	codebook := trainCodebook(f, rows, 8, metricL2)
	sources := buildMixedSources(f, codebook, rows)
	filtered := indexFilters(filterSources(sources, matchRandomShare(0.3)), true)
	probes := codebook.Rank(nil, rows[:8], ivf.RankOptions{K: 10})
	f.Add(probes)
	f.Add(codebook.Rank(nil, rows[:8], ivf.RankOptions{K: 10, Filtered: true}))
	f.Add(codebook.Rank(nil, rows[:8], ivf.RankOptions{K: 10, Filtered: true, LevelFactor: 1, PacksProbes: true}))
	f.Add(slices.Concat(probes[:8], []byte{40, 0, 0, 0}, slices.Repeat(probes[12:20], 40)))
	f.Fuzz(func(t *testing.T, probes []byte) {
		fuzztest.LimitAllocation(t, len(probes))
		for _, sources := range [][]ivf.Source{sources, filtered} {
			measureRecall(t, ivf.Query{Metric: metricL2, K: 300, Probes: probes}, [][]float32{rows[:8]}, sources)
		}
	})
}
