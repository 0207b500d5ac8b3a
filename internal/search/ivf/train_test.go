package ivf_test

import (
	"context"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/dataset"
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/search/ivf"
)

func TestTrainingIsIndependentOfParallelism(t *testing.T) {
	rows := dataset.GetRows(newSynthetic(20), 0, 4000)
	original := slices.Clone(rows)
	var results []rabitq.Parameters
	for _, parallelism := range []int{1, 5} {
		codebook, err := ivf.Train(
			t.Context(),
			rows,
			ivf.TrainConfig{Dimension: 20, Metric: metricCosine, CollectionRowCount: 1e6, Parallelism: parallelism},
		)
		require.NoError(t, err)
		results = append(results, codebook.Parameters)
	}
	require.Equal(t, results[0], results[1])
	require.Equal(t, original, rows)
}

func TestTrainingStopsWhenCancelled(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	startedCount := 0
	_, err := ivf.Train(
		ctx,
		dataset.GetRows(newSynthetic(20), 0, 4000),
		ivf.TrainConfig{Dimension: 20, Metric: metricL2, Parallelism: 1, Go: func(run func()) {
			if startedCount++; startedCount == 3 {
				cancel()
			}
			go run()
		}},
	)
	cancel()
	require.ErrorIs(t, err, context.Canceled)
	require.Equal(t, 3, startedCount)
}

func TestTrainingRejectsInvalidInput(t *testing.T) {
	for message, config := range map[string]ivf.TrainConfig{
		"dimension 0":     {Metric: metricL2},
		"metric 0":        {Dimension: 2},
		"sample length 4": {Dimension: 3, Metric: metricL2},
	} {
		_, err := ivf.Train(t.Context(), make([]float32, 4), config)
		require.ErrorContains(t, err, message)
	}
}
