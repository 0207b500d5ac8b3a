package column

import (
	"math"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestEncodeRoundsToTheNearestValueAndTiesToEven(t *testing.T) {
	for encoding, infinity := range map[Encoding]uint16{Float16: 0x7c00, BFloat16: 0x7f80} {
		for lower := range infinity - 1 {
			bounds := encoding.AppendDecoded(nil, Cast[byte]([]uint16{lower, lower + 1}))
			middle := bounds[0] + (bounds[1]-bounds[0])/2
			values := []float32{
				bounds[0], -bounds[0], math.Nextafter32(middle, 0), middle, math.Nextafter32(middle, math.MaxFloat32),
			}
			expected := [5]uint16{lower, lower | 0x8000, lower, lower + lower&1, lower + 1}
			if actual := [5]uint16(Cast[uint16](encoding.Encode(values))); actual != expected {
				require.Equal(t, expected, actual, "encoding %d of %v", encoding, values)
			}
		}
		extremes := []float32{math.MaxFloat32, math.Float32frombits(0x7f800001), math.Float32frombits(0xffffffff)}
		decoded := encoding.AppendDecoded(nil, encoding.Encode(extremes))
		require.True(t, math.IsInf(float64(decoded[0]), 1))
		require.True(t, math.IsNaN(float64(decoded[1])) && math.IsNaN(float64(decoded[2])))
	}
}
