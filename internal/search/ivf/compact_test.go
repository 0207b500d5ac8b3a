package ivf_test

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/dev/dataset"
	"github.com/segue-db/segue/internal/search/ivf"
)

// compareCompactRows returns the share of the rows that a search still reads from the members with compact rows.
func compareCompactRows(t *testing.T, query ivf.Query, queries [][]float32, plain []ivf.Source) (readShare float64) {
	checkpoint, compact := preempt.NewCheckpoint(preempt.WithConcurrency(t.Context(), 2)), slices.Clone(plain)
	compact[0].Index = plain[0].AddCompactRows(&checkpoint)
	var searcher ivf.Searcher
	var plainCount, compactCount int
	for index, vector := range queries {
		query.Vector, query.K = vector, []int{10, 1, 100}[index%3]
		expectedHits, expected := slices.Clone(searcher.Search(&query, plain)), searcher.GetStatistics()
		require.Equal(t, expectedHits, searcher.Search(&query, compact), "query %d", index)
		actual := searcher.GetStatistics()
		require.Equal(t, expected.ProbedLists, actual.ProbedLists, "query %d", index)
		plainCount += expected.RefinedRows + expected.ExactRows
		compactCount += actual.RefinedRows + actual.ExactRows
	}
	return float64(compactCount) / float64(plainCount)
}

func TestCompactRowsSaveReadsAndChangeNoHit(t *testing.T) {
	t.Parallel()
	// The dimension needs the padding of the codes, and that of a nibble row.
	const dimension, rowCount = 80, 12_000
	data, unlike := newSynthetic(
		dimension,
	), dataset.NewSynthetic(
		dataset.SyntheticConfig{Dimension: dimension, Seed: 99},
	)
	rows, queries := dataset.GetRows(data, 0, rowCount), slices.Concat(getQueries(data, 45), getQueries(unlike, 45))
	for _, metric := range allMetrics {
		codebook := trainCodebook(t, rows, dimension, metric)
		for version, codec := range allCodecs {
			t.Run(fmt.Sprint(metric, " version ", version+1), func(t *testing.T) {
				sources := mergeAllRows(buildRun(t, codec, codebook, rows, 2))
				query := ivf.Query{Metric: metric, Effort: ivf.BaseEffort}
				require.Less(t, compareCompactRows(t, query, queries, sources), 0.7)
			})
		}
	}
}

func TestCompactRowsChangeNoHitAmongDegenerateRows(t *testing.T) {
	t.Parallel()
	const dimension, rowCount = 64, 6000
	random := rand.New(rand.NewPCG(1, 2))
	rows := dataset.GetRows(newSynthetic(dimension), 0, rowCount)
	for row := 1; row < rowCount; row++ {
		vector := rows[row*dimension:][:dimension]
		for index := range vector {
			switch row % 40 {
			case 0:
				vector[index] = 0
			case 1:
				vector[index] *= 1e-20
			case 2:
				vector[index] *= 30
			case 3, 4, 5, 6:
				vector[index] = rows[row%4*dimension+index] + 0.001*float32(random.NormFloat64())
			}
		}
	}
	queries := slices.Collect(slices.Chunk(rows[:90*dimension], dimension))
	for _, metric := range allMetrics {
		codebook := trainCodebook(t, rows, dimension, metric)
		for _, codec := range allCodecs {
			compareCompactRows(
				t,
				ivf.Query{Metric: metric},
				queries,
				mergeAllRows(buildRun(t, codec, codebook, rows, 1)),
			)
		}
	}
}
