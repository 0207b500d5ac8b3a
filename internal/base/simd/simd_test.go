package simd

import (
	"encoding/binary"
	"maps"
	"math"
	"math/bits"
	"math/rand/v2"
	"slices"
	"testing"
	"unsafe"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/paging"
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
			left, right, codes := generateFloats(
				random,
				count,
			), generateFloats(
				random,
				count,
			), generateInt8(
				random,
				count,
			)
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
			values, factors, expected := generateFloats(
				random,
				count,
			), generateFloats(
				random,
				count,
			), make(
				[]float32,
				count,
			)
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

// generateSlice returns a slice of random codes, and the exact bounds of its rows.
func generateSlice(random *rand.Rand, query []float32, base float32) (slice CodeSlice, expected []float64) {
	wordCount, start := len(query)/32, random.Uint32N(9)
	end := start + 1 + random.Uint32N(1<<random.IntN(7))
	data := make([]byte, (int(end)+GroupRows-1)/GroupRows*GroupRows*4*(wordCount+1))
	slice.Base, slice.Margin = base, 1
	slice.SetRows(data, 4*(wordCount+1), start, end)
	for row := start; row < end; row++ {
		sum, words := 0.0, data[4*GetRowOffset(row, wordCount+1):]
		for word := range wordCount {
			code := random.Uint32() | -(row % 2)
			binary.LittleEndian.PutUint32(words[4*GroupRows*word:], code)
			for bit := range 32 {
				sum += float64(query[32*word+bit]) * (2*float64(code>>bit&1) - 1)
			}
		}
		binary.LittleEndian.PutUint32(words[4*GroupRows*wordCount:], PackFactors(float32(row), 2))
		expected = append(expected, float64(base)+float64(row)-2*(sum+1))
	}
	return slice, expected
}

// collectBounds returns the bounds of output by their slice's index and their position.
func collectBounds(t *testing.T, output *ScanOutput, scanned []CodeSlice) map[[2]uint32]float32 {
	bounds := map[[2]uint32]float32{}
	for index, bound := range output.Bounds {
		slice, position := output.LocateRow(scanned, index)
		bounds[[2]uint32{slice, position}] = bound
	}
	require.Len(t, bounds, len(output.Bounds), "a row is repeated")
	return bounds
}

func TestScanCodesEstimatesSignedSums(t *testing.T) {
	require.EqualValues(t, 40, unsafe.Sizeof(CodeSlice{}))
	runAtEachLevel(t, func(t *testing.T, l level, random *rand.Rand) {
		for trial := range 100 {
			wordCount := []int{1, 2, 4, 7, 24, 65, 1024}[trial%7]
			query, scanned := generateFloats(random, 32*wordCount), make([]CodeSlice, 1+random.IntN(1+600/wordCount))
			if trial%2 == 0 {
				// Equal magnitudes give the largest table entries.
				for index := range query {
					query[index] = 1
				}
			}
			var table, portableTable CodeTable
			table.buildAtLevel(l, query)
			portableTable.buildAtLevel(levelPortable, query)
			var expected []float64
			for index := range scanned {
				slice, bounds := generateSlice(random, query, float32(index%8))
				scanned[index], expected = slice, append(expected, bounds...)
			}
			var all, portable, passed ScanOutput
			table.Scan(scanned, 0, math.MaxFloat32, &all)
			portableTable.Scan(scanned, 0, math.MaxFloat32, &portable)
			bounds, portableBounds := collectBounds(t, &all, scanned), collectBounds(t, &portable, scanned)
			require.Len(t, bounds, len(expected))
			cutoff, rowIndex := all.Bounds[random.IntN(len(expected))], 0
			for index := range scanned {
				for position := scanned[index].start; position < scanned[index].end; position++ {
					row := [2]uint32{uint32(index), position}
					require.InDelta(t, portableBounds[row], bounds[row], 1e-4*float64(wordCount))
					maxError := 10*math.Sqrt(float64(table.GetErrorVariance())) + 0.01*math.Abs(expected[rowIndex])
					require.InDelta(t, expected[rowIndex], bounds[row], maxError)
					rowIndex++
				}
			}
			for first := 0; first < len(scanned); first += 3 {
				table.Scan(scanned[:min(first+3, len(scanned))], first, cutoff, &passed)
			}
			maps.DeleteFunc(bounds, func(_ [2]uint32, bound float32) bool { return bound > cutoff })
			require.Equal(t, bounds, collectBounds(t, &passed, scanned))
			all.RetainAtMost(cutoff)
			require.Equal(t, bounds, collectBounds(t, &all, scanned))
		}
	})
}

func TestPackFactorsKeepsTheScaleAndRoundsTheBiasDown(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 10_000 {
		bias, scale := float32(
			random.NormFloat64()*math.Exp(20*random.NormFloat64()/4),
		), float32(
			math.Exp(40*random.Float64()-20),
		)
		require.InEpsilon(t, scale, RoundScale(scale), 1.0/64)
		word := PackFactors(bias, RoundScale(scale))
		require.Equal(t, RoundScale(scale), math.Float32frombits(word%(1<<scaleBits)<<scaleShift))
		require.LessOrEqual(t, math.Float32frombits(word), bias)
		require.InEpsilon(t, bias, math.Float32frombits(word), 0.001)
	}
}

func TestScanCodesClampsBoundsToTheFiniteRange(t *testing.T) {
	runAtEachLevel(t, func(t *testing.T, l level, random *rand.Rand) {
		var table CodeTable
		table.buildAtLevel(l, generateFloats(random, 32))
		for base, expected := range map[float64]float32{math.NaN(): -math.MaxFloat32, math.Inf(-1): -math.MaxFloat32, math.Inf(1): math.MaxFloat32} {
			scanned, output := []CodeSlice{{ListTerms: ListTerms{Base: float32(base)}}}, new(ScanOutput)
			scanned[0].SetRows(make([]byte, 8*GroupRows), 8, 0, 1)
			table.Scan(scanned, 0, math.MaxFloat32, output)
			require.Equal(t, []float32{expected}, output.Bounds)
		}
	})
}

// BenchmarkScanFromMemory scans lists of about 100 rows of 128 dimensions that are not in the cache.
func BenchmarkScanFromMemory(b *testing.B) {
	const rowCount, rowSize = 20_000_000, 20
	random, data := rand.New(rand.NewPCG(1, 2)), paging.Allocate[byte](rowCount*rowSize)
	for index := 0; index < len(data); index += 4096 {
		data[index] = 1
	}
	var table CodeTable
	var scanned [25]CodeSlice
	var output ScanOutput
	table.Build(generateFloats(random, 128))
	for b.Loop() {
		for index := range scanned {
			start := random.Uint32N(rowCount - 200)
			scanned[index].SetRows(data, rowSize, start, start+40+random.Uint32N(120))
		}
		table.Scan(scanned[:], 0, -1, &output)
	}
	b.ReportMetric(float64(b.Elapsed())/float64(b.N*100*len(scanned)), "ns/row")
}

func BenchmarkKernels(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	var table CodeTable
	var scanned [8]CodeSlice
	var output ScanOutput
	var scores [TileRows]float32
	data, tile, query := make([]byte, 1024*20), &NewTiles(TileRows, 128)[0], generateInt8(random, 128)
	for index := range uint32(len(scanned)) {
		scanned[index].SetRows(data, 20, 128*index, 128*(index+1))
	}
	for l := levelPortable; l <= activeLevel; l++ {
		table.buildAtLevel(l, generateFloats(random, 128))
		b.Run("scan1024rows/"+l.String(), func(b *testing.B) {
			for b.Loop() {
				table.Scan(scanned[:], 0, -1, &output)
			}
		})
		b.Run("score128centroids/"+l.String(), func(b *testing.B) {
			for b.Loop() {
				l.scoreTile(tile, query, 1, &scores)
			}
		})
	}
}

func TestRankKeysCountsTheLowerKeys(t *testing.T) {
	runAtEachLevel(t, func(t *testing.T, l level, random *rand.Rand) {
		for count := range MaxRankedKeys + 1 {
			var keys, ranks [MaxRankedKeys]int32
			for index := range keys {
				keys[index] = int32(random.Uint32())
			}
			l.rankKeys(&keys, &ranks, count)
			for rank, key := range slices.Sorted(slices.Values(keys[:count])) {
				require.EqualValues(t, rank, ranks[slices.Index(keys[:], key)])
			}
		}
	})
}

func TestCountAtMostCountsEachLength(t *testing.T) {
	runAtEachLevel(t, func(t *testing.T, l level, random *rand.Rand) {
		var values []byte
		for range 300 {
			limit := byte(random.Uint32())
			expected := slices.DeleteFunc(slices.Clone(values), func(value byte) bool { return value > limit })
			require.Len(t, expected, l.countAtMost(values, limit))
			values = append(values, byte(random.Uint32()))
		}
	})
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
