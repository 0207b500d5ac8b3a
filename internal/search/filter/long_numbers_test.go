package filter

import (
	"encoding/json"
	"fmt"
	"math/big"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

func makeAmountTable(t *testing.T, amounts []string) *Table {
	rows := make([]testRow, len(amounts))
	for row, amount := range amounts {
		rows[row] = testRow{"id": row, "document": json.RawMessage(`{"amount":` + amount + `,"list":[` + amount + `]}`)}
	}
	return makeTable(t, rows)
}

func TestLongJSONNumbersAreComparedByAllOfTheirDigits(t *testing.T) {
	amounts := []string{
		"0",
		"0.1",
		"0.10000000000000000001",
		"0.09999999999999999999",
		"1.00000000000000000010e-1",
		"0.100000000000000000000",
		"0.12345678901234567891",
		"0.12345678901234567892",
		"0.12345678901234568",
		"-0.12345678901234567891",
		"-0.12345678901234567892",
		"9007199254740993",
		"9007199254740993.000",
		"9007199254740992.001",
		"9007199254740992",
		"18446744073709551615",
		"18446744073709551615.0",
		"18446744073709551616",
		"-9223372036854775808.0",
		"-9223372036854775809",
		"-9223372036854775808",
		"100000000000000000000001",
		"100000000000000000000000",
		"1e23",
		"1.00000000000000000001e-400",
		"0.300000000000000030",
		"0.30000000000000004",
	}
	// The second table has a dictionary.
	for _, copyCount := range []int{1, 2 * minDictionaryRows} {
		random, stored := rand.New(rand.NewPCG(1, 2)), amounts
		for len(stored) < copyCount*len(amounts) {
			stored = append(stored, amounts[random.IntN(len(amounts))])
		}
		scanned, indexed := makeAmountTable(t, stored), makeAmountTable(t, stored)
		for _, constant := range amounts {
			if _, err := Parse(testSchema, "id == "+constant, nil); err != nil {
				constant += ".0" // An integer literal has at most 64 bits.
			}
			for format, isSelected := range map[string]func(order int) bool{
				`document["amount"] == %s`:                      func(order int) bool { return order == 0 },
				`document["amount"] != %s`:                      func(order int) bool { return order != 0 },
				`document["amount"] < %s`:                       func(order int) bool { return order < 0 },
				`%s <= document["amount"]`:                      func(order int) bool { return order >= 0 },
				`document["amount"] in [7, 2.5, %s, "a"]`:       func(order int) bool { return order == 0 },
				`json_contains(document["list"], %s)`:           func(order int) bool { return order == 0 },
				`document["list"] == [%s]`:                      func(order int) bool { return order == 0 },
				`not json_contains_all(document["list"], [%s])`: func(order int) bool { return order != 0 },
			} {
				expected := []uint32{}
				for row, amount := range stored {
					left, _ := new(big.Rat).SetString(amount)
					right, _ := new(big.Rat).SetString(constant)
					if isSelected(left.Cmp(right)) {
						expected = append(expected, uint32(row))
					}
				}
				text := fmt.Sprintf(format, constant)
				program := compileText(t, text, nil)
				require.Equal(t, expected, selectRows(program, scanned), text)
				buildIndexes(program, indexed)
				require.Equal(t, expected, selectRows(program, indexed), "%s, with an index", text)
			}
		}
	}
}

func TestLongConstantIsRoundedForOtherFieldsAndInArithmetic(t *testing.T) {
	const long = 0.12345678901234567891
	table := makeTable(t, []testRow{{
		"id": 0, "price": long, "ratio": float64(float32(long)), "weights": []float32{long}, "sizes": []float64{long},
		"document": json.RawMessage(`{"amount":0.12345678901234567892}`),
	}})
	for _, format := range []string{
		"price == %s", "price in [%s]", "%[1]s <= price <= %[1]s", "ratio == %s", "sizes == [%s]", "weights == [%s]",
		"array_contains(sizes, %s)", "sizes[0] == %s", `document["amount"] + 0 == %s`, `document["amount"] != %s`,
	} {
		for _, constant := range []string{"0.12345678901234567891", "{long}"} {
			text := fmt.Sprintf(format, constant)
			program := compileText(t, text, map[string]any{"long": json.Number("0.12345678901234567891")})
			require.Equal(t, []uint32{0}, selectRows(program, table), text)
		}
	}
}

func TestLongConstantIsItsFloatForAnEarlierRelease(t *testing.T) {
	const format = `document["a"] in [1, %[1]s] or document["b"] > %[1]s`
	exact, err := Parse(testSchema, fmt.Sprintf(format, "0.10000000000000000001"), nil)
	require.NoError(t, err)
	rounded, err := Parse(testSchema, fmt.Sprintf(format, "0.1"), nil)
	require.NoError(t, err)
	require.True(t, proto.Equal(rounded, RoundDecimals(exact)))
	require.False(t, proto.Equal(rounded, exact))

	exact.GetOperands()[0].GetPath()[0].Index = 1
	_, err = Compile(testSchema, exact)
	require.ErrorIs(t, err, ErrInvalidExpression)
}

func TestKnownBugJSONNumbersOf17DigitsWithOneDoubleAreEqual(t *testing.T) {
	table := makeAmountTable(t, []string{"0.1", "0.10000000000000001"})
	const text = `document["amount"] == 0.1`
	rows := selectRows(compileText(t, text, nil), table)
	require.Contains(t, rows, uint32(0))
	var violation error
	if len(rows) > 1 {
		violation = fmt.Errorf("%s selects the rows %v, expected [0]", text, rows)
	}
	knownbug.ExpectFailure(t, "BUG-2818", violation)
}
