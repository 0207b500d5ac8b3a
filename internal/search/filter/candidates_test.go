package filter

import (
	"context"
	"fmt"
	"math/bits"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/preempt"
)

// requireConsistentCandidates checks everything that a search derives from the scalar indexes.
func requireConsistentCandidates(t *testing.T, program *Program, table *Table, expected []uint32, text string) {
	var selection Selection
	selection.Bind(program, table, table.Columns.Len(), nil)
	if selection.EstimateCandidateCount() >= 0 {
		candidates := selection.AppendCandidates(nil)
		if selection.HasCandidateRanks() {
			leading, _, _ := selection.FindLeadingBuckets()
			require.Same(t, &selection.getLeader().index.sketch, leading, text)
			sortedRows, rows := selection.getLeader().index.rows, selection.AppendCandidateRanks(nil)
			for index, rank := range rows {
				rows[index] = sortedRows[rank]
			}
			require.True(t, slices.Equal(candidates, rows), text)
			if first, end := selection.FindCandidateRanks(); first < end {
				require.Equal(t, sortedRows[first:end], candidates, text)
			}
		}
		slices.Sort(candidates)
		require.True(t, !selection.AreCandidatesExact() || slices.Equal(expected, candidates), text)
		require.Len(t, slices.Compact(slices.Clone(candidates)), len(candidates), text)
		require.False(
			t,
			slices.ContainsFunc(candidates, func(row uint32) bool { return int(row) >= table.Columns.Len() }),
			text,
		)
		require.False(t, slices.ContainsFunc(expected, func(row uint32) bool {
			_, found := slices.BinarySearch(candidates, row)
			return !found
		}), text)
	}
	if targets := program.AppendIndexTargets(nil); len(targets) > 0 && !targets[0].source.key.isElements {
		sorted, _ := selection.FindSortedCandidates(targets[0])
		require.False(t, slices.ContainsFunc(sorted, func(row uint32) bool {
			return selection.MatchesSortedCandidate(row) != selection.Matches(row)
		}), text)
	}
	// The odd size gives unaligned ranges.
	const stepRows = 333
	for first := 0; first < table.Columns.Len(); first += stepRows {
		end := min(first+stepRows, table.Columns.Len())
		masks := selection.MaskRows(uint32(first), uint32(end))
		require.LessOrEqual(t, 64*len(masks)-bits.LeadingZeros64(masks[len(masks)-1]), end-first, text)
		require.False(t, slices.ContainsFunc(expected, func(row uint32) bool {
			offset := int(row) - first
			return offset >= 0 && int(row) < end && masks[offset/64]>>(offset%64)&1 == 0
		}), text)
	}
	matching := []uint32{}
	for row := range uint32(table.Columns.Len()) {
		if selection.PrefetchRow(row); selection.Matches(row) {
			matching = append(matching, row)
		}
	}
	require.True(t, slices.Equal(expected, matching), text)
}

// requireEqualResultsWithCovers checks what makes a search independent of the covers that a replica has.
func requireEqualResultsWithCovers(t *testing.T, program *Program, table *Table, text string) {
	describeSelection := func() []any {
		var selection Selection
		selection.Bind(program, table, table.Columns.Len(), nil)
		return []any{selection.EstimateCount(), selection.EstimateMaskedCount(), selection.AppendCandidates(nil)}
	}
	targets := program.AppendIndexTargets(nil)
	for _, target := range targets {
		table.CoverIndexes([]IndexTarget{target}, nil)
	}
	expected := describeSelection()
	table.CoverIndexes(targets, nil)
	require.Equal(t, expected, describeSelection(), text)
}

func TestConjunctionOfFrequentValuesNeedsNoColumn(t *testing.T) {
	rows := make([]testRow, 8000)
	for index := range rows {
		rows[index] = testRow{"id": index, "age": index % 7, "name": fmt.Sprint("n", index%48), "flag": index%5 > 0}
	}
	table, program := makeTable(t, rows), compileText(t, "name in ['n1', 'n17'] and flag and age >= 3", nil)
	expected := selectRows(program, table)
	buildIndexes(program, table)
	table.CoverIndexes(program.AppendIndexTargets(nil), nil)
	var selection Selection
	selection.Bind(program, &Table{Indexes: table.Indexes}, len(rows), nil)
	require.ElementsMatch(t, expected, selection.AppendCandidates(nil))
	require.ElementsMatch(t, expected, selection.AppendRows(nil))
	require.InEpsilon(t, len(expected), selection.EstimateCount(), 0.1)
}

// countingYielder cancels at its maxCount-th call.
type countingYielder struct{ count, maxCount int }

func (y *countingYielder) Yield(context.Context) error {
	y.count++
	if y.count >= y.maxCount {
		return context.Canceled
	}
	return nil
}

func newCountingCheckpoint(t *testing.T, maxCount int) *preempt.Checkpoint {
	checkpoint := preempt.NewCheckpoint(
		context.WithValue(t.Context(), preempt.YielderKey{}, &countingYielder{maxCount: maxCount}),
	)
	return &checkpoint
}

func TestEvaluationStopsWithinOneRow(t *testing.T) {
	table := makeTable(t, []testRow{{"id": 1, "name": strings.Repeat("a", 2000) + "b"}})
	program := compileText(t, "name like '%"+strings.Repeat("a", 1000)+"b'", nil)
	require.Len(t, selectRows(program, table), 1)
	checkpoint := newCountingCheckpoint(t, 3)
	var selection Selection
	selection.Bind(program, table, 1, checkpoint)
	require.Empty(t, selection.AppendRows(nil))
	require.ErrorIs(t, checkpoint.Err(), context.Canceled)
}

func TestStoppedBuildLeavesNoIndex(t *testing.T) {
	rows := make([]testRow, 20_000)
	for index := range rows {
		rows[index] = testRow{"id": index, "name": fmt.Sprint(index), "flag": index%2 == 0, "tags": []any{index % 9}}
	}
	table := makeTable(t, rows)
	for _, text := range []string{"id > 0", "name == '1'", "flag", "array_contains(tags, 1)"} {
		target := compileText(t, text, nil).AppendIndexTargets(nil)[0]
		maxCount := 1
		for ; table.CountIndexedRows(target) == 0; maxCount *= 2 {
			checkpoint := newCountingCheckpoint(t, maxCount)
			table.BuildIndex(target, checkpoint)
			require.Equal(t, checkpoint.Err() != nil, table.CountIndexedRows(target) == 0, text)
		}
		require.Greater(t, maxCount, 4, text)
	}
}

func TestCandidatesAndSketchesIncludeEveryMatch(t *testing.T) {
	const rowCount = 6000
	random := rand.New(rand.NewPCG(3, 4))
	rows := make([]testRow, rowCount+500)
	for index := range rows {
		rows[index] = testRow{
			"id":    1<<60 + index,
			"age":   random.IntN(3000) - 1500,
			"name":  fmt.Sprintf("product-%04d", random.IntN(2000)),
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
				fmt.Sprintf("size in [%d, 4, 'text'] and age < %d and name not in ['product-%04d']", low%5, width-1500, low),
			} {
				program := compileText(t, text, nil)
				for _, target := range program.AppendIndexTargets(nil) {
					if indexed.CountIndexedRows(target) == 0 {
						indexed.BuildIndex(target, nil)
					}
				}
				expected := selectRows(program, plain)
				require.True(t, slices.Equal(expected, selectRows(program, table)), text)
				requireConsistentCandidates(t, program, table, expected, text)
				requireEqualResultsWithCovers(t, program, table, text)
			}
		}
	}
}
