package dataset

import (
	"math"
	"os"
	"path/filepath"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/ingest/vectorfile"
)

func TestSyntheticRowsDependOnlyOnSeedAndIndex(t *testing.T) {
	config := SyntheticConfig{Dimension: 20, Seed: 1}
	rows := GetRows(NewSynthetic(config), 0, 100)
	require.Equal(t, rows[20*40:], GetRows(NewSynthetic(config), 40, 60))
	config.DriftStart, config.DriftRowCount = 49, 10
	drifting := GetRows(NewSynthetic(config), 0, 100)
	require.Equal(t, rows[:20*50], drifting[:20*50])
	require.NotEqual(t, rows[20*50:], drifting[20*50:])
	require.NotEqual(t, rows, GetRows(NewSynthetic(SyntheticConfig{Dimension: 20, Seed: 2}), 0, 100))
}

func TestSyntheticLocalIntrinsicDimensionIsAbout25(t *testing.T) {
	const dimension, rowCount, queryCount, neighborCount = 128, 200_000, 40, 50
	source := NewSynthetic(SyntheticConfig{Dimension: dimension, Seed: 1})
	rows := Matrix{dimension, GetRows(source, 0, rowCount)}
	distances := make([]float32, rowCount)
	var logRatioSum float64
	for query := range slices.Chunk(GetQueries(source, 0, queryCount), dimension) {
		for i := range distances {
			var sum float32
			for j, value := range rows.GetRow(i) {
				sum += (value - query[j]) * (value - query[j])
			}
			distances[i] = sum
		}
		slices.Sort(distances)
		for _, distance := range distances[:neighborCount] {
			logRatioSum += math.Log(float64(distances[neighborCount]/distance)) / 2
		}
	}
	estimate := queryCount * neighborCount / logRatioSum
	t.Logf("maximum-likelihood estimate: %.1f", estimate)
	require.InDelta(t, 25, estimate, 4)
}

func TestReadFileReturnsEveryRow(t *testing.T) {
	expected, path := Matrix{2, []float32{1, 2, 3, 4}}, filepath.Join(t.TempDir(), "base.fvecs")
	require.NoError(t, os.WriteFile(path, vectorfile.AppendFvecs(nil, expected.Values, 2), 0o644))
	matrix, err := ReadFile(path)
	require.NoError(t, err)
	require.Equal(t, expected, matrix)
}

func BenchmarkFillRow(b *testing.B) {
	source, vector := NewSynthetic(SyntheticConfig{Dimension: 128}), make([]float32, 128)
	for index := uint64(0); b.Loop(); index++ {
		source.FillRow(index, vector)
	}
}
