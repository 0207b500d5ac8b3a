package simd

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestExpandFieldsFillsTheBytesOfTheMask(t *testing.T) {
	runAtEachLevel(t, func(t *testing.T, l level, random *rand.Rand) {
		for trial := range 2000 {
			mask := [...]uint64{0, 1<<64 - 1, random.Uint64(), random.Uint64() & random.Uint64()}[trial%4]
			width, start := random.UintN(9), random.UintN(20)
			base, position, data := random.UintN(257-1<<width), start, make([]byte, 80)
			var expected, values [64]byte
			for index := range expected {
				if expected[index] = 255; mask>>index&1 != 0 {
					field := random.UintN(1 << width)
					expected[index] = byte(base + field)
					for bit := range width {
						data[position/8] |= byte(field >> bit & 1 << (position % 8))
						position++
					}
				}
			}
			l.expandFields(&values, mask, data[:position/8+8], start, width, byte(base))
			require.Equal(t, expected, values)
		}
	})
}
