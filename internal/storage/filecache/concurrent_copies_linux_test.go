package filecache

import (
	"bytes"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/preempt"
)

func TestConcurrentCopiesOfOverlappingRangesCountEachChunkOnceAndKeepTheLimit(t *testing.T) {
	for _, limitChunks := range []int64{2, 100} {
		f := openResidentFile(t)
		f.limitBytes.Store(limitChunks * chunkBytes)
		var ranges []*Range
		for _, bounds := range [][2]int{{0, 2}, {2, 4}, {1, 3}, {0, 2}, {3, 4}} {
			ranges = append(ranges, f.useRange(IndexPriority, f.getChunks(bounds[0], bounds[1])))
		}
		ctx := preempt.WithConcurrency(t.Context(), len(ranges))
		checkpoint := preempt.NewCheckpoint(ctx)
		checkpoint.RunRanges(len(ranges), func(index, _ int, _ *preempt.Checkpoint) { ranges[index].MakeResident(ctx) })
		require.LessOrEqual(t, f.residency.GetResidentBytes(), limitChunks*chunkBytes)
		if limitChunks > 4 {
			require.EqualValues(t, 4*chunkBytes, f.residency.GetResidentBytes())
			require.NotContains(
				t,
				[]bool{ranges[0].IsResident(), ranges[1].IsResident(), ranges[2].IsResident()},
				false,
			)
		}
		require.True(t, bytes.Equal(f.expected, f.Data))
		f.residency.EvictDownTo(0)
		require.Zero(t, f.residency.GetResidentBytes()+f.residency.copyingBytes)
	}
}
