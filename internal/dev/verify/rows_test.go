package verify

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/history"
)

func TestDecodeRowsDetectsFieldsOfAnotherRow(t *testing.T) {
	source, rows := table{keyType: int64Key}, []history.Row{{Slot: 4, Version: 10}, {Slot: 5, Version: 11}}
	decoded, err := source.decodeRows([]int64{4, 5}, nil, source.encodeRows(rows))
	require.NoError(t, err)
	require.Equal(t, rows, decoded)
	for i, column := range source.encodeRows([]history.Row{rows[1], rows[0]})[:4] {
		columns := source.encodeRows(rows)
		columns[i] = column
		_, err := source.decodeRows([]int64{4, 5}, nil, columns)
		require.ErrorIs(t, err, errWrongContent, column.GetFieldName())
	}
}

func TestCheckScoresRequiresExactSortedDistances(t *testing.T) {
	query, rows := getVector(1), []history.Row{{Version: 1}, {Version: 1}}
	require.NoError(t, checkScores(query, rows, []float32{0, 0}, getVector))
	for _, scores := range [][]float32{{0}, {0, 0.1}, {1e-4, 0}} {
		require.ErrorIs(t, checkScores(query, rows, scores, getVector), errWrongContent)
	}
}
