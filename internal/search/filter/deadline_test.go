package filter

import (
	"context"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestListsOfArraysAndArithmeticStopWithinOneRow(t *testing.T) {
	table := makeTable(t, []testRow{{"id": 1, "$meta": testRow{"pair": []any{0, 0}, "pairs": []any{[]any{1, 2}}}}})
	pairs := "[" + strings.Repeat("[1, 2], ", 5000) + "[1, 2]]"
	for _, text := range []string{
		"pair in " + pairs,
		"json_contains_any(pairs, " + strings.ReplaceAll(pairs, "2", "3") + ")",
		"json_contains_all(pairs, " + pairs + ")",
		strings.Repeat("id"+strings.Repeat(" + 1", 100)+" == 0 or ", 500) + "id == 0",
	} {
		checkpoint := newCountingCheckpoint(t, 3)
		var selection Selection
		selection.Bind(compileText(t, text, nil), table, 1, checkpoint)
		selection.Matches(0)
		require.ErrorIs(t, checkpoint.Err(), context.Canceled, text[:20])
	}
}

func TestFoldingOfConstantsIsBounded(t *testing.T) {
	for _, text := range []string{
		"'" + strings.Repeat("a", 2000) + "' like '%" + strings.Repeat("a", 1000) + "b'",
		"[" + strings.Repeat("1, ", 1000) + "1] in [" + strings.Repeat("[1], ", 1000) + "[1]]",
	} {
		_, err := Parse(nil, text, nil)
		require.ErrorContains(t, err, "between constants exceed the limit")
	}
}
