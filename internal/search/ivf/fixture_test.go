package ivf_test

import (
	"cmp"
	"math"
	"runtime"
	"slices"
	"sync"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/dataset"
	"github.com/segue-db/segue/internal/format/index"
	"github.com/segue-db/segue/internal/format/index/indexv1"
	"github.com/segue-db/segue/internal/format/index/indexv2"
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/search/ivf"
)

const (
	metricL2           = seguepb.Metric_METRIC_L2
	metricInnerProduct = seguepb.Metric_METRIC_INNER_PRODUCT
	metricCosine       = seguepb.Metric_METRIC_COSINE
)

var (
	allMetrics = []seguepb.Metric{metricL2, metricInnerProduct, metricCosine}
	allCodecs  = []index.Codec{indexv1.Codec{}, indexv2.Codec{}}
)

func runParallel(count int, work func(index int)) {
	var group sync.WaitGroup
	workerCount := runtime.GOMAXPROCS(0)
	for worker := range workerCount {
		group.Go(func() {
			for index := worker; index < count; index += workerCount {
				work(index)
			}
		})
	}
	group.Wait()
}

func newSynthetic(dimension int) dataset.Source {
	return dataset.NewSynthetic(dataset.SyntheticConfig{Dimension: dimension, Seed: 7})
}

// trainCodebook trains as a worker would for a collection of the given rows.
func trainCodebook(t testing.TB, rows []float32, dimension int, metric seguepb.Metric) *ivf.Codebook {
	rowCount := len(rows) / dimension
	sampleCount := ivf.GetSampleRowCount(rowCount, dimension)
	sample := make([]float32, 0, sampleCount*dimension)
	for index := range sampleCount {
		sample = append(sample, rows[index*rowCount/sampleCount*dimension:][:dimension]...)
	}
	codebook, err := ivf.Train(
		t.Context(),
		sample,
		ivf.TrainConfig{Dimension: dimension, Metric: metric, CollectionRowCount: rowCount, Seed: 1},
	)
	require.NoError(t, err)
	return codebook
}

func assignRows(codebook *ivf.Codebook, rows []float32) []uint32 {
	const batchSize = 4096
	lists := make([]uint32, len(rows)/codebook.Dimension())
	runParallel((len(lists)+batchSize-1)/batchSize, func(batch int) {
		codebook.Assign(
			column.NewVectors(rows, codebook.Dimension()),
			batch*batchSize,
			lists[batch*batchSize:min((batch+1)*batchSize, len(lists))],
		)
	})
	return lists
}

func buildIndexSource(
	t testing.TB,
	codec index.Codec,
	codebook *ivf.Codebook,
	rows []float32,
	lists []uint32,
) ivf.Source {
	vectors := column.NewVectors(rows, codebook.Dimension())
	data, err := codec.Encode(rabitq.BuildInput{Codebook: codebook.Codebook, Vectors: vectors, Lists: lists})
	require.NoError(t, err)
	opened, err := codec.Open(data, codebook.Codebook)
	require.NoError(t, err)
	return ivf.Source{Index: ivf.NewIndex(codebook, opened, vectors), Vectors: vectors, RowCount: len(lists)}
}

// buildRun sorts rows by list, and cuts them into segmentCount segments.
func buildRun(t testing.TB, codec index.Codec, codebook *ivf.Codebook, rows []float32, segmentCount int) []ivf.Source {
	dimension, lists := codebook.Dimension(), assignRows(codebook, rows)
	order := make([]uint64, len(lists))
	for row, list := range lists {
		order[row] = uint64(list)<<32 | uint64(row)
	}
	slices.Sort(order)
	sorted := make([]float32, 0, len(rows))
	for position, key := range order {
		lists[position] = uint32(key >> 32)
		sorted = append(sorted, rows[int(uint32(key))*dimension:][:dimension]...)
	}
	sources := make([]ivf.Source, segmentCount)
	for segment := range sources {
		start, end := segment*len(lists)/segmentCount, (segment+1)*len(lists)/segmentCount
		sources[segment] = buildIndexSource(t, codec, codebook, sorted[start*dimension:end*dimension], lists[start:end])
	}
	return sources
}

func buildBuffer(codebook *ivf.Codebook, rows []float32) ivf.Source {
	source := ivf.Source{
		Buffer:   ivf.NewBuffer(codebook),
		Vectors:  column.NewVectors(rows, codebook.Dimension()),
		RowCount: len(rows) / codebook.Dimension(),
	}
	source.Buffer.Append(source.Vectors, source.RowCount)
	return source
}

// buildMixedSources spreads rows over a run of each version, an index with a row map, a buffer and
// a few unindexed rows.
func buildMixedSources(t testing.TB, codebook *ivf.Codebook, rows []float32) []ivf.Source {
	dimension := codebook.Dimension()
	getPart := func(startPercent, endPercent int) []float32 {
		rowCount := len(rows) / dimension
		return rows[rowCount*startPercent/100*dimension : rowCount*endPercent/100*dimension]
	}
	return append(
		slices.Concat(
			buildRun(t, allCodecs[0], codebook, getPart(0, 35), 2),
			buildRun(t, allCodecs[1], codebook, getPart(35, 70), 3),
		),
		buildIndexSource(t, allCodecs[1], codebook, getPart(70, 85), assignRows(codebook, getPart(70, 85))),
		buildBuffer(codebook, getPart(85, 99)),
		ivf.Source{
			Vectors:  column.NewVectors(getPart(99, 100), dimension),
			RowCount: len(getPart(99, 100)) / dimension,
		},
	)
}

type bitmapFilter struct {
	bitmap []uint64
	rows   []uint32
}

func (f *bitmapFilter) Matches(row uint32) bool           { return f.bitmap[row/64]>>(row%64)&1 != 0 }
func (f *bitmapFilter) EstimateCount() int                { return len(f.rows) }
func (f *bitmapFilter) AppendRows(rows []uint32) []uint32 { return append(rows, f.rows...) }

// filterSources returns copies of sources that match the rows for which matches is true.
func filterSources(sources []ivf.Source, matches func(vector []float32) bool) []ivf.Source {
	sources = slices.Clone(sources)
	for index := range sources {
		filter := &bitmapFilter{bitmap: make([]uint64, sources[index].RowCount/64+1)}
		for row := range sources[index].RowCount {
			if matches(sources[index].Vectors.Row(row)) {
				filter.bitmap[row/64] |= 1 << (row % 64)
				filter.rows = append(filter.rows, uint32(row))
			}
		}
		sources[index].Filter = filter
	}
	return sources
}

// matchRandomShare is independent of a vector's location.
func matchRandomShare(share float64) func([]float32) bool {
	return func(vector []float32) bool {
		var hash uint64
		for _, value := range vector[:min(len(vector), 32)] {
			hash = dataset.Hash(hash + uint64(math.Float32bits(value)) + 1)
		}
		return float64(hash>>11)/(1<<53) < share
	}
}

// matchNearestShare selects the rows that are nearest to one row, so it depends on location only.
func matchNearestShare(rows []float32, dimension int, share float64) func([]float32) bool {
	var distances []float64
	for row := range slices.Chunk(rows[:min(len(rows), 50_000*dimension)], dimension) {
		distances = append(distances, computeReferenceDistance(metricL2, rows[:dimension], row))
	}
	slices.Sort(distances)
	limit := distances[int(share*float64(len(distances)))]
	return func(vector []float32) bool {
		return computeReferenceDistance(metricL2, rows[:dimension], vector) <= limit
	}
}

func computeReferenceDistance(metric seguepb.Metric, query, row []float32) float64 {
	var dot, queryNorm, rowNorm, distance float64
	for index := range query {
		x, y := float64(query[index]), float64(row[index])
		dot, queryNorm, rowNorm, distance = dot+x*y, queryNorm+x*x, rowNorm+y*y, distance+(x-y)*(x-y)
	}
	switch {
	case metric == metricL2:
		return distance
	case metric == metricInnerProduct || dot == 0:
		return -dot
	default:
		return -dot / math.Sqrt(queryNorm*rowNorm)
	}
}

func searchSources(query ivf.Query, sources []ivf.Source) []ivf.Hit {
	searcher := ivf.AcquireSearcher()
	defer searcher.Release()
	return slices.Clone(searcher.Search(&query, sources))
}

// measureRecall compares template's results with exact ones, and checks that each result is
// complete, sorted, matching and free of repeated rows.
func measureRecall(t testing.TB, template ivf.Query, queries [][]float32, sources []ivf.Source) float64 {
	counts, expectedCounts := make([]int, len(queries)), make([]int, len(queries))
	runParallel(len(queries), func(index int) {
		query := template
		query.Vector = queries[index]
		hits := searchSources(query, sources)
		query.Exact = true
		expected := searchSources(query, sources)
		if template.MaxDistance == nil {
			assert.Len(t, hits, len(expected))
		}
		assert.True(
			t,
			slices.IsSortedFunc(
				hits,
				func(left, right ivf.Hit) int { return cmp.Compare(left.Distance, right.Distance) },
			),
		)
		seen := map[ivf.Hit]bool{}
		for _, hit := range hits {
			source := &sources[hit.Source]
			if seen[hit] || source.Filter != nil && !source.Filter.Matches(hit.Row) {
				t.Errorf("hit %v is repeated or does not match", hit)
			}
			if seen[hit] = true; hit.Distance <= expected[len(expected)-1].Distance {
				counts[index]++
			}
		}
		expectedCounts[index] = len(expected)
	})
	var total, expectedTotal int
	for index := range counts {
		total, expectedTotal = total+counts[index], expectedTotal+expectedCounts[index]
	}
	return float64(total) / float64(expectedTotal)
}

func getQueries(source dataset.Source, count int) [][]float32 {
	return slices.Collect(slices.Chunk(dataset.GetQueries(source, 0, count), source.Dimension()))
}
