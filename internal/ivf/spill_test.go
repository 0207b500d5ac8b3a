package ivf_test

import (
	"fmt"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/column"
	"github.com/segue-db/segue/internal/dev/dataset"
	"github.com/segue-db/segue/internal/ivf"
)

// BenchmarkSpill alternates searches of an index with and without spilled rows. Both have a row map
// and rerank with float32 vectors.
func BenchmarkSpill(b *testing.B) {
	source := newSynthetic(*dimensionFlag)
	if *datasetFlag != "" {
		matrix, err := dataset.ReadFile(*datasetFlag)
		require.NoError(b, err)
		source, err = dataset.NewMatrixSource(matrix)
		require.NoError(b, err)
	}
	rows, queries := dataset.GetRows(source, 0, *rowCountFlag), getQueries(source, 1000)
	codebook := trainCodebook(b, rows, source.Dimension(), metricL2)
	input := ivf.BuildInput{Codebook: codebook, Vectors: column.NewVectors(rows, source.Dimension()), Lists: assignRows(codebook, rows)}
	spills := make([]uint32, len(input.Lists))
	runParallel(100, func(part int) {
		start, end := part*len(spills)/100, (part+1)*len(spills)/100
		codebook.AssignSpills(input.Vectors, start, input.Lists[start:end], spills[start:end])
	})
	var sources [2][]ivf.Source
	runParallel(2, func(variant int) {
		sources[variant] = []ivf.Source{{Index: ivf.NewSpilledIndex(input, spills[:variant*len(spills)]), Vectors: input.Vectors, RowCount: len(spills)}}
	})
	limits := make([]float32, len(queries))
	runParallel(len(queries), func(index int) {
		limits[index] = searchSources(ivf.Query{Vector: queries[index], Metric: metricL2, K: 10, ProbeCount: codebook.ListCount() / 8}, sources[1])[9].Distance
	})
	var searcher ivf.Searcher
	for range 3 {
		for variant, probeCounts := range [][]int{{64, 80, 100, 128}, {24, 32, 40, 50}} {
			for _, probeCount := range probeCounts {
				var hitCount, codeCount, exactCount int
				start := time.Now()
				for index, vector := range queries {
					for _, hit := range searcher.Search(&ivf.Query{Vector: vector, Metric: metricL2, K: 10, ProbeCount: probeCount}, sources[variant]) {
						if hit.Distance <= limits[index] {
							hitCount++
						}
					}
					codeCount, exactCount = codeCount+searcher.GetStatistics().ScannedCodes, exactCount+searcher.GetStatistics().ExactRows
				}
				count := len(queries)
				fmt.Printf("spilled=%v probes=%d recall=%.4f codes=%d reranked=%d time=%v\n", variant == 1, probeCount,
					float64(hitCount)/float64(10*count), codeCount/count, exactCount/count, time.Since(start)/time.Duration(count))
			}
		}
	}
}
