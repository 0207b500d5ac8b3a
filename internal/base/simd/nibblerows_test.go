package simd

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestNibbleRowScoresMatchTheQuantizedElements(t *testing.T) {
	runAtEachLevel(t, func(t *testing.T, l level, random *rand.Rand) {
		const rowCount, inverseStep = 20, 4
		for _, dimension := range []int{64, 192, 32768} {
			query := generateInt8(random, dimension)
			// The first block of the query and of row 0 gives the largest partial sums.
			copy(query, slices.Repeat([]int8{127}, 64))
			var expected []NibbleRowScore
			rows := make([]*byte, rowCount+nibbleRowLookahead)
			for index := range rowCount {
				values, row := make([]float32, dimension), make([]byte, GetNibbleRowSize(dimension))
				score := NibbleRowScore{Bias: random.Float32(), Factors: random.Uint32()}
				var expectedDot, expectedNorm float64
				for offset := range values {
					doubled := 2*random.Int32N(16) - 15
					if values[offset] = (float32(doubled)/2 + 0.9*(random.Float32()-0.5)) / inverseStep; index == 0 &&
						offset < 64 {
						doubled, values[offset] = 15, 100
					}
					score.DoubledDot += doubled * int32(query[offset])
					expectedDot += float64(values[offset]) * float64(doubled) / 2
					expectedNorm += float64(doubled*doubled) / 4
				}
				dot, squaredNorm := l.quantizeNibbles(values, inverseStep, row)
				require.InEpsilon(t, expectedDot, dot, 1e-3)
				require.InEpsilon(t, expectedNorm, squaredNorm, 1e-3)
				SetNibbleRowHeader(row, score.Bias, score.Factors)
				rows[index], expected = &row[0], append(expected, score)
			}
			sum, scores := DotInt8(slices.Repeat([]float32{1}, dimension), query), make([]NibbleRowScore, rowCount)
			l.scoreNibbleRows(rows[:rowCount], query, 15*int32(sum), scores)
			require.Equal(t, expected, scores)
		}
	})
}
