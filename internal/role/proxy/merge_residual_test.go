package proxy

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
)

func TestMergeOrdersEqualDistancesByResidualBeforeKey(t *testing.T) {
	makeCursor := func(key int64, residuals ...float32) *cursor {
		rows := column.Batch{{Width: 8, Data: column.Cast[byte]([]int64{key})}}
		return &cursor{rows: rows, distances: []float32{1}, residuals: residuals, end: 1}
	}
	require.True(t, makeCursor(2, 1e-9).isBefore(makeCursor(1, 2e-9)))
	require.True(t, makeCursor(2, -1e-9).isBefore(makeCursor(1)))
	require.True(t, makeCursor(1, 1e-9).isBefore(makeCursor(2, 1e-9)))
}

func TestHitsAreSelectedByResidualAndReturnedByKey(t *testing.T) {
	answer := &call{rows: column.Batch{{Width: 8, Data: column.Cast[byte]([]int64{9, 8, 7, 6})}}}
	*answer.getResponse() = seguepb.ReadResponse{
		Distances: []float32{0, 1, 1, 1}, DistanceResiduals: []float32{0, -1e-9, 0, 1e-9}, HitCounts: []uint32{4},
	}
	plan := readPlan{search: &seguepb.Search{}, queryCount: 1, layout: column.Batch{{Width: 8}}}
	plan.options.Limit = 3
	require.Equal(t, []int64{9, 7, 8}, column.Cast[int64](mergeAnswers(&plan, []*call{answer}).Rows[0].Data))
}
