package ivf

import (
	"fmt"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

func makeScoreKeys(keyCount int, drawScore func() float32) []uint64 {
	keys := make([]uint64, keyCount)
	for index := range keys {
		keys[index] = makeScoreKey(drawScore(), uint32(keyCount-index))
	}
	return keys
}

func TestSortKeysEqualsAComparisonSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	var sorter keySorter
	for name, drawScore := range map[string]func() float32{
		"both signs": func() float32 { return float32(random.NormFloat64()) },
		"equal":      func() float32 { return 3 },
		"few values": func() float32 { return float32(random.IntN(3)) },
		"outliers":   func() float32 { return 1 + float32(math.Pow(random.Float64(), -8))/1e6 },
		"any bits":   func() float32 { return math.Float32frombits(random.Uint32()) },
	} {
		for _, keyCount := range []int{0, 1, 16, 17, 130, 3000, 40} {
			keys := makeScoreKeys(keyCount, drawScore)
			expected := slices.Clone(keys)
			slices.Sort(expected)
			sorter.sortKeys(keys)
			require.Equal(t, expected, keys, "%s, keyCount %d", name, keyCount)
		}
	}
}

func BenchmarkSortKeys(b *testing.B) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, keyCount := range []int{36, 140, 1100} {
		source := makeScoreKeys(1000*keyCount, func() float32 { return 10 - 5*float32(random.ExpFloat64()) })
		for name, sort := range map[string]func([]uint64){"comparison": slices.Sort[[]uint64], "buckets": new(keySorter).sortKeys} {
			b.Run(fmt.Sprintf("%s/%d", name, keyCount), func(b *testing.B) {
				keys := make([]uint64, keyCount)
				for index := 0; b.Loop(); index++ {
					copy(keys, source[index%1000*keyCount:])
					sort(keys)
				}
			})
		}
	}
}
