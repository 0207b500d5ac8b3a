package simd

import (
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// computeSmallFloat returns the value of a 16-bit number with the given number of fraction bits.
func computeSmallFloat(bits uint16, fractionBits int) float64 {
	maxExponent := 1<<(15-fractionBits) - 1
	exponent, fraction := int(bits&0x7fff)>>fractionBits, float64(bits&(1<<fractionBits-1))
	sign := 1 - 2*float64(bits>>15)
	switch {
	case exponent == maxExponent && fraction != 0:
		return math.NaN()
	case exponent == maxExponent:
		return math.Inf(int(sign))
	case exponent > 0:
		fraction += float64(int(1) << fractionBits)
	}
	return sign * math.Ldexp(fraction, max(exponent, 1)-maxExponent/2-fractionBits)
}

func TestWideningIsExactForEveryValue(t *testing.T) {
	source := make([]uint16, 1<<16)
	for index := range source {
		source[index] = uint16(index)
	}
	runAtEachLevel(t, func(t *testing.T, l level, random *rand.Rand) {
		for fractionBits, widen := range map[int]func([]float32, []uint16){10: l.widenFloat16, 7: l.widenBFloat16} {
			for remaining := source; len(remaining) > 0; {
				part := remaining[:min(random.IntN(100), len(remaining))]
				remaining = remaining[len(part):]
				destination := slices.Repeat([]float32{-1}, len(part)+1)
				widen(destination, part)
				require.EqualValues(t, -1, destination[len(part)])
				for index, bits := range part {
					expected, actual := computeSmallFloat(bits, fractionBits), float64(destination[index])
					if math.Float64bits(expected) != math.Float64bits(actual) {
						require.True(t, math.IsNaN(expected) && math.IsNaN(actual), "%#x is %v", bits, actual)
					}
				}
			}
		}
	})
}

func BenchmarkWidenFloat16(b *testing.B) {
	destination, source := make([]float32, 768), make([]uint16, 768)
	for b.Loop() {
		WidenFloat16(destination, source)
	}
}
