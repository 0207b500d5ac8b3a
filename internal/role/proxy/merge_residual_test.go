package proxy

import (
	"testing"

	"github.com/stretchr/testify/require"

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
