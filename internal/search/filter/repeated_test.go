package filter

import (
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/model/column"
)

func TestRepeatedIntegersAreSortedAndScannedLikeStoredOnes(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	for range 200 {
		stored, repeated := column.Column{Width: 8}, column.Column{Width: 8}
		equalCount, rowCount := 1+random.IntN(50), 50+random.IntN(3)*25
		for row := range rowCount {
			switch value := random.Int64N(6); {
			case row > 0 && row < equalCount:
				stored.AppendRow(&stored, 0)
			case value == 0:
				stored.AppendNull()
			default:
				stored.AppendInt64(value)
			}
			repeated.AppendCompressed(&stored, row)
		}
		require.GreaterOrEqual(t, repeated.RepeatCount, equalCount-1)
		require.NoError(t, repeated.Validate(rowCount))
		checkpoint := preempt.NewCheckpoint(t.Context())
		require.Equal(t, sortIntegerRows(&stored, &checkpoint), sortIntegerRows(&repeated, &checkpoint))
		interval, first := &integerInterval{minimum: 0, maximum: random.Int64N(6)}, random.IntN(rowCount)
		end := first + random.IntN(rowCount-first+1)
		require.Equal(t, interval.appendRows(nil, column.Batch{stored}, first, end),
			interval.appendRows(nil, column.Batch{repeated}, first, end))
	}
}
