package filter

import (
	"encoding/json"
	"fmt"
	"math/big"
	"math/rand/v2"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

// Each of longTexts has the nearest float64 of one of shortTexts.
var (
	longTexts = []string{
		"0.10000000000000000001", "0.10000000000000000002", "1.00000000000000000010E-1", "0.09999999999999999999",
		"-0.10000000000000000001", "-0.10000000000000000002", "1.000000000000000000", "1.000000000000000001",
		"0.999999999999999999999", "1.71242492924195616E18", "1712424929241956096.5", "1.23456789012345678E20",
		"1.00000000000000000001e-400", "-1.00000000000000000001e-400", "1.00000005960464477539062500001",
	}
	shortTexts = []string{
		"0.1", "0.10000000000000001", "-0.1", "1", "1.0", "0", "0.5", "1.7124249292419561E18", "1.2345678901234568e20",
		"1.0000000596046448",
	}
	// A stored integer is long only beyond 64 bits, and without its trailing zeros.
	longIntegers  = []string{"123456789012345678901"}
	shortIntegers = []string{"1712424929241956096", "123456789012345680000"}
)

// compareInTextModel is the comparison of rounded values, and that of the texts for a tie of two long ones.
func compareInTextModel(stored, constant string) int {
	parseRounded := func(text string) value { return extractJSON(text, nil, formSigned) }
	order := compareValues(parseRounded(stored), parseRounded(constant))
	isLong := slices.Contains(longTexts, stored) || slices.Contains(longIntegers, stored)
	if order != 0 || !isLong || !slices.Contains(longTexts, constant) {
		return order
	}
	left, _ := new(big.Rat).SetString(stored)
	right, _ := new(big.Rat).SetString(constant)
	return left.Cmp(right)
}

// longNumberRow has the texts of the keys a and list. a is empty if it is no number, and list is nil if it is no array.
type longNumberRow struct {
	a    string
	list []string
}

// generateLongNumberCondition returns a filter, and its result for a row: 1 for true, 0 for unknown, -1 for false.
func generateLongNumberCondition(random *rand.Rand, depth int) (string, func(longNumberRow) int) {
	constants := make([]string, 1+random.IntN(3)*random.IntN(6))
	for index := range constants {
		constants[index] = pickOne(random, pickOne(random, longTexts, longTexts, shortTexts)...)
	}
	list := "[" + strings.Join(constants, ", ") + "]"
	convertTruth := func(isKnown, isTrue bool) int {
		return map[[2]bool]int{{true, true}: 1, {true, false}: -1}[[2]bool{isKnown, isTrue}]
	}
	countEqual := func(stored ...string) (count int) {
		for _, constant := range constants {
			if slices.ContainsFunc(stored, func(text string) bool { return compareInTextModel(text, constant) == 0 }) {
				count++
			}
		}
		return count
	}
	switch choice := random.IntN(6 + 4*min(depth, 1)); choice {
	case 0:
		return "a in " + list, func(row longNumberRow) int { return convertTruth(row.a != "", countEqual(row.a) > 0) }
	case 1:
		return "json_contains_any(list, " + list + ")",
			func(row longNumberRow) int { return convertTruth(row.list != nil, countEqual(row.list...) > 0) }
	case 2:
		return "json_contains_all(list, " + list + ")",
			func(row longNumberRow) int {
				return convertTruth(row.list != nil, countEqual(row.list...) == len(constants))
			}
	case 3, 4, 5:
		operator, sign := pickOne(random, "==", "!=", "<", "<=", ">", ">="), pickOne(random, 1, -1)
		text := map[int]string{1: "a " + operator + " " + constants[0], -1: constants[0] + " " + operator + " a"}[sign]
		orders := map[string][]int{"==": {0}, "!=": {-1, 1}, "<": {-1}, "<=": {-1, 0}, ">": {1}, ">=": {0, 1}}[operator]
		return text, func(row longNumberRow) int {
			return convertTruth(row.a != "", slices.Contains(orders, sign*compareInTextModel(row.a, constants[0])))
		}
	}
	leftText, left := generateLongNumberCondition(random, depth-1)
	rightText, right := generateLongNumberCondition(random, depth-1)
	switch random.IntN(3) {
	case 0:
		return "not (" + leftText + ")", func(row longNumberRow) int { return -left(row) }
	case 1:
		return "(" + leftText + ") and (" + rightText + ")", func(row longNumberRow) int { return min(left(row), right(row)) }
	}
	return "(" + leftText + ") or (" + rightText + ")", func(row longNumberRow) int { return max(left(row), right(row)) }
}

func TestOnlyTwoLongNumbersAreComparedByTheirTexts(t *testing.T) {
	random, texts := rand.New(rand.NewPCG(1, 2)), slices.Concat(longTexts, shortTexts, longIntegers, shortIntegers)
	rows := []testRow{{"id": 0}}
	for _, other := range []string{`{}`, `{"a":null,"list":1}`, `{"a":"0.1","list":{"b":1}}`, `{"a":[0.1],"list":"x"}`} {
		rows = append(rows, testRow{"id": len(rows), "$meta": json.RawMessage(other)})
	}
	modelRows := make([]longNumberRow, len(rows))
	for range 100 {
		row := longNumberRow{pickOne(random, texts...), make([]string, random.IntN(12))}
		for index := range row.list {
			row.list[index] = pickOne(random, texts...)
		}
		document := fmt.Sprintf(`{"a":%s,"list":[%s]}`, row.a, strings.Join(append(row.list, `"x"`), ","))
		rows, modelRows = append(
			rows,
			testRow{"id": len(rows), "$meta": json.RawMessage(document)},
		), append(
			modelRows,
			row,
		)
	}
	plain, indexed := makeTable(t, rows), makeTable(t, rows)
	for range 1000 {
		text, evaluateModel := generateLongNumberCondition(random, 3)
		expected := []uint32{}
		for index, row := range modelRows {
			if evaluateModel(row) > 0 {
				expected = append(expected, uint32(index))
			}
		}
		program := compileText(t, text, nil)
		require.Equal(t, expected, selectRows(program, plain), text)
		buildIndexes(program, indexed)
		require.Equal(t, expected, selectRows(program, indexed), text)
		requireConsistentCandidates(t, program, indexed, expected, text)
	}
}

func TestRoundedFilterIsThatOfTheNearestDoubles(t *testing.T) {
	for _, format := range []string{
		"a == %s", "a != %s", "a not in [1, 2.5, %s]", "0 < a <= %s", "json_contains(a, %s)", "a == [%s]", "a + 1 > %s",
		"price < %s", "ratio == %s", "weights == [%s]", "array_contains(sizes, %s)", "a > 0 and 0.1 in [%s]",
	} {
		long, err := Parse(testSchema, fmt.Sprintf(format, "0.10000000000000000001"), nil)
		require.NoError(t, err)
		rounded, err := Parse(testSchema, fmt.Sprintf(format, "0.1"), nil)
		require.NoError(t, err)
		require.True(t, proto.Equal(rounded, RoundLongNumbers(long)), format)
	}
}

func TestKnownBugJSONNumbersOf17DigitsWithOneNearestDoubleAreEqual(t *testing.T) {
	table := makeTable(t, []testRow{
		{"id": 0, "document": json.RawMessage(`{"amount":0.12345678901234567}`)},
		{"id": 1, "document": json.RawMessage(`{"amount":0.12345678901234566}`)},
	})
	const text = `document["amount"] == 0.12345678901234567`
	rows := selectRows(compileText(t, text, nil), table)
	require.Contains(t, rows, uint32(0))
	var violation error
	if len(rows) > 1 {
		violation = fmt.Errorf("%s selects the rows %v, expected [0]", text, rows)
	}
	knownbug.ExpectFailure(t, "BUG-2818", violation)
}
