package ivf

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
)

func TestPanicOfASearchLeavesNoRowsForTheNext(t *testing.T) {
	query := &Query{Vector: []float32{9}, Metric: seguepb.Metric_METRIC_L2, K: 10, Exact: true}
	vectors := column.NewVectors([]float32{7, 8, 9}, 1)
	// The race detector makes a pool drop some of its elements.
	for range 20 {
		require.Panics(t, func() {
			searcher := AcquireSearcher()
			defer searcher.Release()
			searcher.Search(query, []Source{{Vectors: vectors, RowCount: 4}})
		})
		searcher := AcquireSearcher()
		require.Equal(t, []Hit{{Distance: 4}}, searcher.Search(query, []Source{{Vectors: vectors, RowCount: 1}}))
		searcher.Release()
	}
}

func TestCosineOfParallelVectorsStaysWithinItsRange(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	query, row := make([]float32, 768), make([]float32, 768)
	for trial := range 300 {
		for index := range query {
			query[index] = float32(random.NormFloat64())
			row[index] = query[index] * []float32{1, 3, -0.7}[trial%3]
		}
		scorer := newExactScorer(query, seguepb.Metric_METRIC_COSINE)
		distance := scorer.computeDistance(row)
		require.LessOrEqual(t, max(distance, -distance), float32(1))
		require.InDelta(t, 1, max(distance, -distance), 1e-5)
	}
}
