package simd

import (
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// Stored codes depend on the exact results of the transform.
func TestHadamardEqualsThePortableCode(t *testing.T) {
	runAtEachLevel(t, func(t *testing.T, l level, random *rand.Rand) {
		for count := 16; count <= 2048; count *= 2 {
			values, factors := generateFloats(random, count), generateFloats(random, count)
			expected := slices.Clone(values)
			transformHadamardPortable(expected, factors)
			l.transformHadamard(values, factors)
			require.Equal(t, expected, values)
		}
	})
}

func TestElementwiseKernelsWriteExactlyTheirElements(t *testing.T) {
	runAtEachLevel(t, func(t *testing.T, l level, random *rand.Rand) {
		for _, count := range []int{0, 5, 8, 27, 128} {
			left, right, codes := generateFloats(random, count), generateFloats(random, count), make([]int8, count)
			differences, sums := make([]float32, count+8), make([]float32, count+8)
			for index := range codes {
				codes[index] = int8(random.Uint32())
				differences[index], sums[index] = left[index]-right[index], left[index]+0.25*float32(codes[index])
			}
			output := make([]float32, count+8)
			l.subtract(output, left, right)
			require.Equal(t, differences, output)
			l.addScaledInt8(output, left, codes, 0.25)
			require.Equal(t, sums, output)
		}
	})
}
