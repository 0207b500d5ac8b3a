package ivf_test

import (
	"flag"
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/dataset"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/search/ivf"
)

var (
	rowCountFlag  = flag.Int("rows", 1_000_000, "rows of the benchmark collection")
	dimensionFlag = flag.Int("dimension", 128, "dimension of the synthetic benchmark rows")
	metricFlag    = flag.String("metric", "l2", "benchmark metric: l2, inner_product or cosine")
	datasetFlag   = flag.String("dataset", "", "an .fvecs or .npy file to use instead of synthetic rows")
)

// benchmarkSearch times searches that cycle through queries. With isRanked, the probes are
// computed beforehand, as by a proxy.
func benchmarkSearch(
	b *testing.B,
	name string,
	codebook *ivf.Codebook,
	query ivf.Query,
	queries [][]float32,
	sources []ivf.Source,
	isRanked bool,
) {
	b.Run(name, func(b *testing.B) {
		query.Metric = codebook.Metric()
		probes := make([][]byte, len(queries))
		for index := range probes {
			if isRanked {
				probes[index] = codebook.Rank(
					nil,
					queries[index],
					ivf.RankOptions{K: query.K, Filtered: sources[0].Filter != nil},
				)
			}
		}
		var searcher ivf.Searcher
		var total ivf.Statistics
		b.ReportAllocs()
		for index := 0; b.Loop(); index++ {
			query.Vector, query.Probes = queries[index%len(queries)], probes[index%len(queries)]
			searcher.Search(&query, sources)
			last := searcher.GetStatistics()
			total.ProbedLists += last.ProbedLists
			total.ScannedCodes += last.ScannedCodes
			total.RefinedRows += last.RefinedRows
			total.ExactRows += last.ExactRows
		}
		if query.HashFraction == 0 {
			b.ReportMetric(measureRecall(b, query, queries[:500], sources), "recall")
		}
		for unit, count := range map[string]int{"lists": total.ProbedLists, "codes": total.ScannedCodes, "refined": total.RefinedRows, "exact": total.ExactRows} {
			b.ReportMetric(float64(count)/float64(b.N), unit)
		}
	})
}

func BenchmarkIndex(b *testing.B) {
	source := newSynthetic(*dimensionFlag)
	if *datasetFlag != "" {
		matrix, err := dataset.ReadFile(*datasetFlag)
		require.NoError(b, err)
		source, err = dataset.NewMatrixSource(matrix)
		require.NoError(b, err)
	}
	dimension, rows, queries := source.Dimension(), dataset.GetRows(source, 0, *rowCountFlag), getQueries(source, 2000)
	start := time.Now()
	codebook := trainCodebook(
		b,
		rows,
		dimension,
		seguepb.Metric(seguepb.Metric_value["METRIC_"+strings.ToUpper(*metricFlag)]),
	)
	fmt.Printf(
		"trained %d lists in %v: %+v\n",
		codebook.ListCount(),
		time.Since(start),
		codebook.Parameters.Calibration,
	)

	b.Run("rank", func(b *testing.B) {
		var probes []byte
		for index := 0; b.Loop(); index++ {
			probes = codebook.Rank(probes[:0], queries[index%len(queries)], ivf.RankOptions{K: 10})
		}
	})
	b.Run("assign1000rows", func(b *testing.B) {
		lists := make([]uint32, 1000)
		for b.Loop() {
			codebook.Assign(column.NewVectors(rows, dimension), 0, lists)
		}
	})
	for _, codec := range allCodecs {
		b.Run(fmt.Sprint("v", codec.Version()), func(b *testing.B) {
			b.Run("encode1000rows", func(b *testing.B) {
				for b.Loop() {
					buildIndexSource(b, codec, codebook, rows, make([]uint32, 1000))
				}
			})
			// One of 6 shards: a large run, four small runs and a buffer.
			var shard []ivf.Source
			shardRows := rows[:*rowCountFlag/6*dimension]
			for index, divisor := range []int{100, 200, 100, 50, 10} {
				part := shardRows[:*rowCountFlag/6/divisor*dimension]
				if shardRows = shardRows[len(part):]; index == 0 {
					shard = append(shard, buildBuffer(codebook, part))
				} else {
					shard = append(shard, buildRun(b, codec, codebook, part, 1)...)
				}
			}
			shard = append(shard, buildRun(b, codec, codebook, shardRows, 8)...)
			benchmarkSearch(b, "shard", codebook, ivf.Query{K: 10, HashFraction: 1.0 / 6}, queries, shard, true)

			sources := buildRun(b, codec, codebook, rows, 1)
			for _, k := range []int{1, 10, 100, 1000} {
				benchmarkSearch(b, fmt.Sprint("k=", k), codebook, ivf.Query{K: k}, queries, sources, false)
			}
			for _, probeCount := range []int{32, 40, 48} {
				benchmarkSearch(
					b,
					fmt.Sprint("probes=", probeCount),
					codebook,
					ivf.Query{K: 10, ProbeCount: probeCount},
					queries,
					sources,
					false,
				)
			}
			benchmarkSearch(
				b,
				"gaussian",
				codebook,
				ivf.Query{K: 10},
				getQueries(gaussianSource(dimension), 500),
				sources,
				false,
			)
			for _, share := range []float64{0.00001, 0.001, 0.01, 0.1, 0.5, 0.9} {
				benchmarkSearch(
					b,
					fmt.Sprint("random=", share),
					codebook,
					ivf.Query{K: 10},
					queries,
					filterSources(sources, matchRandomShare(share)),
					false,
				)
			}
			for _, share := range []float64{0.01, 0.1, 0.5} {
				benchmarkSearch(
					b,
					fmt.Sprint("correlated=", share),
					codebook,
					ivf.Query{K: 10},
					queries,
					filterSources(sources, matchNearestShare(rows, dimension, share)),
					false,
				)
			}
		})
	}
}
