package ivf_test

import (
	"flag"
	"fmt"
	"slices"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/dataset"
	codebookformat "github.com/segue-db/segue/internal/format/codebook"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/search/ivf"
)

var shardCountFlag = flag.Int("shards", 1, "shards of the collection of BenchmarkCodebook")

// BenchmarkCodebook trains and uses the codebook of a collection of -rows rows. It generates only the
// sample, so the collection may exceed the memory.
func BenchmarkCodebook(b *testing.B) {
	const batchRows = 4096
	source, dimension := newSynthetic(*dimensionFlag), *dimensionFlag
	sampleCount := ivf.GetSampleRowCount(*rowCountFlag, dimension)
	config := ivf.TrainConfig{
		Dimension:          dimension,
		Metric:             metricL2,
		CollectionRowCount: *rowCountFlag,
		ShardCount:         *shardCountFlag,
	}
	trainer, err := ivf.NewTrainer(config, sampleCount, [][]float32{dataset.GetRows(source, 0, batchRows)})
	require.NoError(b, err)
	runParallel((sampleCount+batchRows-1)/batchRows, func(batch int) {
		trainer.SetRows(
			batch*batchRows,
			dataset.GetRows(source, uint64(batch*batchRows), min(batchRows, sampleCount-batch*batchRows)),
		)
	})
	start := time.Now()
	codebook, err := trainer.Train(b.Context())
	require.NoError(b, err)
	trainingTime, file := time.Since(start), codebookformat.Encode(codebook.Codebook)
	fmt.Printf(
		"trained %d lists in %d groups from %d rows in %v; %d bytes; %+v\n",
		codebook.ListCount(),
		len(codebook.Parameters.GroupSizes),
		sampleCount,
		trainingTime,
		len(file),
		codebook.Parameters.Calibration,
	)

	b.Run("decode", func(b *testing.B) {
		for b.Loop() {
			_, err := codebookformat.Decode(file)
			require.NoError(b, err)
		}
	})
	queries := getQueries(source, batchRows)
	for _, isFiltered := range []bool{false, true} {
		b.Run(fmt.Sprint("rank/filtered=", isFiltered), func(b *testing.B) {
			var probes []byte
			var byteCount int
			for index := 0; b.Loop(); index++ {
				probes = codebook.Rank(
					probes[:0],
					queries[index%len(queries)],
					ivf.RankOptions{K: 10, Filtered: isFiltered},
				)
				byteCount += len(probes)
			}
			b.ReportMetric(float64(byteCount)/float64(b.N), "request-bytes")
		})
	}
	b.Run("assign64rows", func(b *testing.B) {
		vectors, lists := column.NewVectors(slices.Concat(queries...), dimension), make([]uint32, 64)
		for index := 0; b.Loop(); index++ {
			codebook.Assign(vectors, index*len(lists)%len(queries), lists)
		}
	})
}
