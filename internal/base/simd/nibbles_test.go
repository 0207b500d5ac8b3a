package simd

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScoreNibblesMatchesStoredRows(t *testing.T) {
	runAtEachLevel(t, func(t *testing.T, l level, random *rand.Rand) {
		for _, dimension := range []int{32, 160, 32768} {
			const firstRow, rowCount = NibbleBlockRows, 2 * NibbleBlockRows
			matrix, query := NewNibbleMatrix(firstRow+rowCount, dimension), generateInt8(random, dimension)
			// The first 32 elements of the query and of row 0 give the largest partial sums.
			copy(query, slices.Repeat([]int8{127}, 32))
			biases, expected, scores := generateFloats(
				random,
				rowCount,
			), make(
				[]float32,
				rowCount,
			), make(
				[]float32,
				rowCount,
			)
			for row := range rowCount {
				original := make([]float32, dimension)
				for index := range original {
					if original[index] = float32(random.NormFloat64()); row == 0 && index < 32 {
						original[index] = 100
					}
				}
				stored := slices.Clone(original)
				if matrix.SetRow(firstRow+row, stored); row > 0 {
					require.Less(t, SquaredL2(original, stored), 0.08*Dot(original, original))
				}
				expected[row] = 3 + biases[row] - 0.5*DotInt8(stored, query)
			}
			sum := DotInt8(slices.Repeat([]float32{1}, dimension), query)
			minimum := l.scoreNibbles(
				matrix.getBlocks(firstRow, rowCount),
				query,
				nibbleCenter*sum,
				-0.5,
				3,
				biases,
				scores,
			)
			require.InDeltaSlice(t, expected, scores, 0.1)
			require.Equal(t, slices.Min(scores), minimum)
		}
	})
}
