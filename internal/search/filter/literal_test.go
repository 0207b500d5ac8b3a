package filter

import (
	"math/rand/v2"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestScanByALiteralFindsTheRowsThatMatchOneByOne(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 2))
	generateText := func(maxLength int, parts ...string) string {
		var text strings.Builder
		for range random.IntN(maxLength + 1) {
			text.WriteString(pickOne(random, parts...))
		}
		return text.String()
	}
	rows := make([]testRow, 2*chunkRows+77)
	for index := range rows {
		rows[index] = testRow{"id": index, "age": index % 4}
		if index%11 != 0 {
			rows[index]["name"] = generateText(
				pickOne(random, 3, 3, 20, 20, 300)+index%100/99*2*chunkRows,
				"a",
				"b",
				"c",
				"é",
				"%",
				"_",
				`\`,
			)
		}
	}
	table, testedCount := makeTable(t, rows), 0
	for range 150 {
		pattern := "%" + generateText(
			7,
			"a",
			"a",
			"b",
			"c",
			"é",
			"%",
			"_",
			`\%`,
			`\_`,
			`\\`,
			`\a`,
		) + pickOne(
			random,
			"%",
			"",
		)
		text := pickOne(random, "name like {pattern}", "age > 0 and name like {pattern}", "not name like {pattern}")
		program := compileText(t, text, map[string]any{"pattern": pattern})
		buildIndexes(program, table)
		var selection Selection
		selection.Bind(program, table, len(rows), nil)
		expected := []uint32{}
		for row := range uint32(len(rows)) {
			if selection.Matches(row) {
				expected = append(expected, row)
			}
		}
		require.Equal(t, expected, selectRows(program, table), "%s with %q", text, pattern)
		if program.literalTest != nil && len(expected) > 0 {
			testedCount++
		}
	}
	require.Greater(t, testedCount, 50)
}

func TestScanByARareLiteralEvaluatesFewRows(t *testing.T) {
	rows := make([]testRow, 5000)
	for index := range rows {
		rows[index] = testRow{"id": index, "name": "boots by Brand1"}
	}
	rows[4321]["name"] = "boots by Brand2"
	program, table := compileText(t, `name like "%by_Brand2%"`, nil), makeTable(t, rows)
	counter := &countingPredicate{predicate: program.root}
	program.root = counter
	require.Equal(t, []uint32{4321}, selectRows(program, table))
	require.Equal(t, 1, counter.callCount)
}

type countingPredicate struct {
	predicate
	callCount int
}

func (c *countingPredicate) matchesRow(e *evaluator, row int) bool {
	c.callCount++
	return c.predicate.matchesRow(e, row)
}
