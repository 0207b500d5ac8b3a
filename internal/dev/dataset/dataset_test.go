package dataset

import (
	"encoding/binary"
	"math"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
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

func encodeNpy(header string, body []byte) []byte {
	data := binary.LittleEndian.AppendUint16([]byte("\x93NUMPY\x01\x00"), uint16(len(header)))
	return append(append(data, header...), body...)
}

func TestFilesDecodeAndTruncatedFilesFail(t *testing.T) {
	expected := Matrix{2, []float32{1, 2, 3, 4}}
	values, err := binary.Append(nil, binary.LittleEndian, expected.Values)
	require.NoError(t, err)
	for _, file := range []struct {
		decode func([]byte) (Matrix, error)
		data   []byte
	}{
		{decodeFvecs, slices.Concat([]byte{2, 0, 0, 0}, values[:8], []byte{2, 0, 0, 0}, values[8:])},
		{decodeNpy, encodeNpy("{'descr': '<f4', 'fortran_order': False, 'shape': (2, 2), }\n", values)},
		{decodeNpy, encodeNpy("{'descr': '|u1', 'fortran_order': False, 'shape': (2, 2), }\n", []byte{1, 2, 3, 4})},
	} {
		matrix, err := file.decode(file.data)
		require.NoError(t, err)
		require.Equal(t, expected, matrix)
		_, err = file.decode(file.data[:len(file.data)-1])
		require.Error(t, err)
	}
}

func FuzzDecodeFile(f *testing.F) {
	f.Add(encodeNpy("{'descr': '|u1', 'fortran_order': False, 'shape': (1, 2), }\n", []byte{1, 2}))
	f.Add([]byte{1, 0, 0, 0, 0, 0, 0, 0})
	f.Fuzz(func(t *testing.T, data []byte) {
		for _, decode := range []func([]byte) (Matrix, error){decodeFvecs, decodeNpy} {
			if matrix, err := decode(data); err == nil {
				require.LessOrEqual(t, matrix.RowCount()*matrix.Dimension, len(data))
			}
		}
	})
}

func BenchmarkFillRow(b *testing.B) {
	source, vector := NewSynthetic(SyntheticConfig{Dimension: 128}), make([]float32, 128)
	for index := uint64(0); b.Loop(); index++ {
		source.FillRow(index, vector)
	}
}
