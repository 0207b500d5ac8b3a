package filter

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"
)

// requireConsistentCandidates checks everything that a search derives from the scalar indexes.
func requireConsistentCandidates(t *testing.T, program *Program, table *Table, expected []uint32, text string) {
	var selection Selection
	selection.Bind(program, table, table.Columns.Len())
	if selection.EstimateCandidateCount() >= 0 {
		candidates := selection.AppendCandidates(nil)
		slices.Sort(candidates)
		require.Len(t, slices.Compact(slices.Clone(candidates)), len(candidates), text)
		require.False(t, slices.ContainsFunc(candidates, func(row uint32) bool { return int(row) >= table.Columns.Len() }), text)
		require.False(t, slices.ContainsFunc(expected, func(row uint32) bool {
			_, found := slices.BinarySearch(candidates, row)
			return !found
		}), text)
	}
	values, low, high := selection.GetSketch()
	require.False(t, slices.ContainsFunc(expected, func(row uint32) bool { return int(row) < len(values) && (values[row] < low || values[row] > high) }), text)
	matching := []uint32{}
	for row := range uint32(table.Columns.Len()) {
		if selection.PrefetchRow(row); selection.Matches(row) {
			matching = append(matching, row)
		}
	}
	require.True(t, slices.Equal(expected, matching), text)
}

func TestCandidatesAndSketchesIncludeEveryMatch(t *testing.T) {
	const rowCount = 6000
	random := rand.New(rand.NewPCG(3, 4))
	rows := make([]testRow, rowCount+500)
	for index := range rows {
		rows[index] = testRow{
			"id": 1<<60 + index, "age": random.IntN(3000) - 1500, "name": fmt.Sprintf("product-%04d", random.IntN(2000)),
			"$meta": testRow{"size": []any{random.IntN(5), random.Float64() * 5, "text", nil}[random.IntN(4)]},
		}
	}
	plain := makeTable(t, rows[:rowCount])
	for _, indexedCount := range []int{rowCount - 500, rowCount, rowCount + 500} {
		table, indexed := makeTable(t, rows[:rowCount]), makeTable(t, rows[:indexedCount])
		table.Indexes = indexed.Indexes
		for range 60 {
			low, width := random.IntN(3000), 1<<random.IntN(12)
			for _, text := range []string{
				fmt.Sprintf("%d <= age < %d", low-1500, low+width-1500), fmt.Sprintf("age > %d and name < 'product-%04d'", low-1500, width),
				fmt.Sprintf("%d < id <= %d", 1<<60+low, 1<<60+low+width), fmt.Sprintf("name like 'product-%d%%'", width),
				fmt.Sprintf("'a' < name < 'product-%04d'", low), fmt.Sprintf("'product-%04d' <= name < 'z'", low),
				fmt.Sprintf("size >= %d", low%5), fmt.Sprintf("size == %d", low%5), fmt.Sprintf("age < %d or size < 1", width-1500),
			} {
				program := compileText(t, text, nil)
				for _, target := range program.AppendIndexTargets(nil) {
					if indexed.CountIndexedRows(target) == 0 {
						indexed.BuildIndex(target)
					}
				}
				expected := selectRows(program, plain)
				require.True(t, slices.Equal(expected, selectRows(program, table)), text)
				requireConsistentCandidates(t, program, table, expected, text)
			}
		}
	}
}
