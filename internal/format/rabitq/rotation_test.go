package rabitq

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/simd"
)

func TestRotationIsOrthogonalAndSpreadsEachAxis(t *testing.T) {
	for _, dimension := range []int{32, 96, 128, 768, 1056, 2016} {
		r := newRotation(dimension, 5)
		first, last := make([]float32, dimension), make([]float32, dimension)
		first[0], last[dimension-1] = 1, 1
		r.rotateVector(first)
		r.rotateVector(last)
		require.InDelta(t, 0, simd.Dot(first, last), 1e-5)
		for _, vector := range [][]float32{first, last} {
			require.InDelta(t, 1, simd.Dot(vector, vector), 1e-5)
			for half := range slices.Chunk(vector, dimension/2) {
				require.InDelta(t, 0.5, simd.Dot(half, half), 0.3, "dimension %d", dimension)
			}
		}
	}
}
