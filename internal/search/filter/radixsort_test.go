package filter

import (
	"cmp"
	"math"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/model/column"
)

func TestIntegerSortEqualsAStableSort(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for _, test := range []struct {
		name        string
		drawInteger func() int64
	}{
		{"constant", func() int64 { return -7 }},
		{"one digit", func() int64 { return random.Int64N(2048) - 1000 }},
		{"uniform", func() int64 { return random.Int64N(1e9) }},
		{"all bits", func() int64 { return int64(random.Uint64()) }},
		{"skewed", func() int64 { return random.Int64() >> random.IntN(64) }},
		{"extremes", func() int64 { return []int64{math.MinInt64, -1, 0, 1, math.MaxInt64}[random.IntN(5)] }},
	} {
		for index, rowCount := range []int{0, 1, 2, 40, 40, 3000, sortBlockRows + 5} {
			values, expected := &column.Column{Width: 8}, make([]uint32, rowCount)
			for row := range expected {
				if expected[row] = uint32(row); index%2 == 0 && random.IntN(1+index) == 0 {
					values.AppendNull()
				} else {
					values.AppendInt64(test.drawInteger())
				}
			}
			slices.SortStableFunc(expected, func(left, right uint32) int {
				isLeftNull, isRightNull := values.IsNull(int(left)), values.IsNull(int(right))
				if isLeftNull || isRightNull {
					return map[bool]int{true: 1}[isRightNull] - map[bool]int{true: 1}[isLeftNull]
				}
				return cmp.Compare(values.Int64(int(left)), values.Int64(int(right)))
			})
			checkpoint := preempt.NewCheckpoint(preempt.WithConcurrency(t.Context(), 3))
			for _, used := range []*preempt.Checkpoint{nil, &checkpoint} {
				require.True(
					t,
					slices.Equal(expected, sortIntegerRows(values, used)),
					"%s, %d rows",
					test.name,
					rowCount,
				)
			}
		}
	}
}
