package filter

import (
	"fmt"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

var textSchema = &seguepb.Schema{Fields: []*seguepb.Field{
	{Id: 100, Name: "id", Type: schema.TypeInt64, PrimaryKey: true},
	{Id: 101, Name: "title", Type: schema.TypeString, Nullable: true, EnableMatch: true, Analyzer: &seguepb.Analyzer{}},
	{Id: 102, Name: "brand", Type: schema.TypeString, Nullable: true},
}}

func TestTextMatchSelectsTheSameRowsWithAndWithoutItsIndex(t *testing.T) {
	const rowCount = 2000
	random := rand.New(rand.NewPCG(5, 6))
	generateWords := func(maxCount int) (words []string) {
		for range random.IntN(maxCount + 1) {
			words = append(words, fmt.Sprint("w", random.IntN(1+random.IntN(200))))
		}
		return words
	}
	table, titles := &Table{Columns: schema.NewBatch(textSchema), Indexes: &Indexes{}}, make([][]string, rowCount)
	indexed := &Table{Columns: table.Columns, Indexes: &Indexes{}}
	target, err := NewIndexTarget(textSchema, 101, nil, true)
	require.NoError(t, err)
	for row := range titles {
		if table.Columns[0].AppendInt64(int64(row)); row%10 == 0 {
			table.Columns[1].AppendNull()
		} else {
			titles[row] = generateWords(8)
			table.Columns[1].Append([]byte(strings.Join(titles[row], "-")))
		}
		if row == rowCount*9/10 {
			indexed.BuildIndex(target, nil)
		}
	}
	for range 150 {
		words, minCount, isNegated := generateWords(4), 1+random.IntN(5)/2, random.IntN(4) == 0
		text := fmt.Sprintf("TEXT_MATCH(title, '%s', minimum_should_match = %d)", strings.Join(words, " "), minCount)
		if isNegated {
			text = "not " + text
		}
		slices.Sort(words)
		words = slices.Compact(words)
		expected := []uint32{}
		for row, title := range titles {
			absent := slices.DeleteFunc(
				slices.Clone(words),
				func(word string) bool { return slices.Contains(title, word) },
			)
			if row%10 != 0 && (len(words)-len(absent) >= minCount) != isNegated {
				expected = append(expected, uint32(row))
			}
		}
		expression, err := Parse(textSchema, text, nil)
		require.NoError(t, err)
		program, err := Compile(textSchema, expression)
		require.NoError(t, err)
		for _, searched := range []*Table{table, indexed} {
			var selection Selection
			selection.Bind(program, searched, rowCount, nil)
			require.Equal(
				t,
				expected,
				append([]uint32{}, slices.Sorted(slices.Values(selection.AppendRows(nil)))...),
				text,
			)
			if searched == indexed && !isNegated && minCount == 1 && len(words) > 0 {
				require.Less(t, selection.EstimateScannedRows(), rowCount/5, text)
			}
		}
	}
}

func TestInvalidTextMatchNamesItsCause(t *testing.T) {
	for text, expected := range map[string]string{
		`text_match(brand, "a")`:                            "field with enable_match",
		`text_match(missing, "a")`:                          "does not exist",
		`text_match(title, 1)`:                              "needs a string constant",
		`text_match(title, brand)`:                          "needs a string constant",
		`text_match(title, "a", 2)`:                         "expected minimum_should_match=N",
		`text_match(title, "a", minimum_should_match=0)`:    "positive integer",
		`text_match(title, "a", minimum_should_match=1.5)`:  "positive integer",
		`text_match(title, "a", minimum_should_match == 1)`: "invalid filter",
		`text_match(title, "a"`:                             `expected ")"`,
	} {
		_, err := Parse(textSchema, text, nil)
		require.ErrorContains(t, err, expected, text)
	}
}
