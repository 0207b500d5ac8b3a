package simd

import (
	"encoding/binary"
	"math"
	"math/bits"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func runAtEachLevel(t *testing.T, test func(*testing.T, level, *rand.Rand)) {
	for l := levelPortable; l <= activeLevel; l++ {
		t.Run(l.String(), func(t *testing.T) { test(t, l, rand.New(rand.NewPCG(1, 2))) })
	}
}

func generateFloats(random *rand.Rand, count int) []float32 {
	values := make([]float32, count)
	for index := range values {
		values[index] = float32(random.NormFloat64())
	}
	return values
}

func generateInt8(random *rand.Rand, count int) []int8 {
	values := make([]int8, count)
	for index := range values {
		values[index] = int8(max(-127, min(127, random.IntN(400)-200)))
	}
	return values
}

func TestReductionsMatchFloat64(t *testing.T) {
	runAtEachLevel(t, func(t *testing.T, l level, random *rand.Rand) {
		for count := range 200 {
			left, right, codes := generateFloats(random, count), generateFloats(random, count), generateInt8(random, count)
			var dot, distance, norm, codeDot float64
			for index := range left {
				x, y := float64(left[index]), float64(right[index])
				dot, distance, norm, codeDot = dot+x*y, distance+(x-y)*(x-y), norm+y*y, codeDot+x*float64(codes[index])
			}
			require.InDelta(t, dot, l.dot(left, right), 1e-3)
			require.InDelta(t, distance, l.squaredL2(left, right), 1e-3)
			require.InDelta(t, codeDot, l.dotInt8(left, codes), 1e-2)
			actualDot, actualNorm := l.dotAndNorm(left, right)
			require.InDelta(t, dot, actualDot, 1e-3)
			require.InDelta(t, norm, actualNorm, 1e-3)
		}
	})
}

func TestHadamardMatchesTheMatrixDefinition(t *testing.T) {
	runAtEachLevel(t, func(t *testing.T, l level, random *rand.Rand) {
		for count := 16; count <= 512; count *= 2 {
			values, factors, expected := generateFloats(random, count), generateFloats(random, count), make([]float32, count)
			for row := range expected {
				for index := range values {
					expected[row] += values[index] * factors[index] * float32(1-2*(bits.OnesCount(uint(row&index))%2))
				}
			}
			l.transformHadamard(values, factors)
			require.InDeltaSlice(t, expected, values, 1e-3)
		}
	})
}

func TestMaskAtMostIncludesEqualValuesAndNaN(t *testing.T) {
	runAtEachLevel(t, func(t *testing.T, l level, random *rand.Rand) {
		values, masks, expectedCount := generateFloats(random, 192), make([]uint64, 3), 0
		values[70], values[131] = float32(math.NaN()), 0.25
		count := l.maskAtMost(values, masks, 0.25)
		for index, value := range values {
			expected := index == 70 || value <= 0.25
			require.Equal(t, expected, masks[index/64]>>(index%64)&1 == 1)
			if expected {
				expectedCount++
			}
		}
		require.Equal(t, expectedCount, count)
	})
}

func TestScoreTileMatchesIntegerDotProducts(t *testing.T) {
	runAtEachLevel(t, func(t *testing.T, l level, random *rand.Rand) {
		for _, dimension := range []int{4, 128, 32768} {
			tile, query := &NewTiles(100, dimension)[0], generateInt8(random, dimension)
			var expected, scores [TileRows]float32
			minimum := float32(math.Inf(1))
			for row := range 100 {
				values, dot := generateInt8(random, dimension), 0
				for index, value := range values {
					dot += int(value) * int(query[index])
				}
				tile.SetRow(row, values, 0.5, float32(row))
				expected[row] = float32(row - dot)
				minimum = min(minimum, expected[row])
			}
			require.Equal(t, minimum, l.scoreTile(tile, query, -2, &scores))
			require.Equal(t, expected[:100], scores[:100])
			require.True(t, math.IsInf(float64(scores[100]), 1))
		}
	})
}

func TestScanCodesEstimatesSignedSums(t *testing.T) {
	runAtEachLevel(t, func(t *testing.T, l level, random *rand.Rand) {
		for trial := range 100 {
			wordCount, rowCount := []int{1, 4, 24, 65, 1024}[trial%5], 1+random.IntN(ScanRows)
			lastStride := rowCount%BlockRows + random.IntN(BlockRows+1-rowCount%BlockRows)
			query, data := generateFloats(random, 32*wordCount), make([]byte, ScanRows*4*(wordCount+2)+ScanPadding)
			if trial%2 == 0 {
				// Equal magnitudes give the largest table entries.
				for index := range query {
					query[index] = 1
				}
			}
			var table CodeTable
			table.Build(query)
			scan, expected := CodeScan{Base: 3, Margin: 1, Threshold: 2}, make([]float64, rowCount)
			for row := range rowCount {
				stride, sum := BlockRows, 0.0
				if row >= rowCount&^15 {
					stride = lastStride
				}
				block := data[(row&^15)*4*(wordCount+2)+4*(row&15):]
				for word := range wordCount {
					code := random.Uint32() | uint32(-(row % 2))
					binary.LittleEndian.PutUint32(block[4*word*stride:], code)
					for bit := range 32 {
						sum += float64(query[32*word+bit]) * (2*float64(code>>bit&1) - 1)
					}
				}
				binary.LittleEndian.PutUint32(block[4*wordCount*stride:], math.Float32bits(float32(row)))
				binary.LittleEndian.PutUint32(block[4*(wordCount+1)*stride:], math.Float32bits(2))
				expected[row] = 3 + float64(row) - 2*(sum+1)
			}
			var bounds, portableBounds [ScanRows]float32
			mask := l.scanCodes(&table, data, rowCount, lastStride, &scan, &bounds)
			scanCodesPortable(&table, data, rowCount, lastStride, &scan, &portableBounds)
			require.InDeltaSlice(t, portableBounds[:rowCount], bounds[:rowCount], 1e-4*float64(wordCount))
			require.Zero(t, mask>>rowCount)
			for row := range rowCount {
				require.InDelta(t, expected[row], bounds[row], 10*math.Sqrt(float64(table.GetErrorVariance()))+0.01*math.Abs(expected[row]))
				require.Equal(t, bounds[row] <= 2, mask>>row&1 == 1)
			}
		}
	})
}

func BenchmarkKernels(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	var table CodeTable
	var bounds [ScanRows]float32
	var scores [TileRows]float32
	table.Build(generateFloats(random, 128))
	data, tile, query := make([]byte, ScanRows*24+ScanPadding), &NewTiles(TileRows, 128)[0], generateInt8(random, 128)
	for l := levelPortable; l <= activeLevel; l++ {
		b.Run("scan64rows/"+l.String(), func(b *testing.B) {
			for b.Loop() {
				l.scanCodes(&table, data, ScanRows, 0, &CodeScan{}, &bounds)
			}
		})
		b.Run("score128centroids/"+l.String(), func(b *testing.B) {
			for b.Loop() {
				l.scoreTile(tile, query, 1, &scores)
			}
		})
	}
}

func TestMaskRangeSelectsTheClosedRange(t *testing.T) {
	runAtEachLevel(t, func(t *testing.T, l level, random *rand.Rand) {
		values := make([]byte, 192)
		for range 200 {
			low := random.IntN(256)
			high := low + random.IntN(256-low)
			expected, expectedCount, masks := make([]uint64, 3), 0, make([]uint64, 3)
			for index := range values {
				if values[index] = byte(random.Uint32()); int(values[index]) >= low && int(values[index]) <= high {
					expected[index/64] |= 1 << (index % 64)
					expectedCount++
				}
			}
			require.Equal(t, expectedCount, l.maskRange(values, masks, byte(low), byte(high-low)))
			require.Equal(t, expected, masks)
		}
	})
}

func TestQuantizeRootsTruncatesAndSaturates(t *testing.T) {
	runAtEachLevel(t, func(t *testing.T, l level, _ *rand.Rand) {
		levels := make([]byte, 8)
		l.quantizeRoots([]float32{1, 2.9, 3, 32259, 1e30, float32(math.Inf(1)), float32(math.NaN()), 0}, levels, 1, 2)
		require.Equal(t, []byte{0, 1, 2, 254, 255, 255, 255, 255}, levels)
	})
}
