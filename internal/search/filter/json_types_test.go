package filter

import (
	"encoding/json"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
)

// checkStoredText stores each text in a row of a field, and checks the rows of each filter with and without indexes.
func checkStoredText(t *testing.T, fieldName string, texts []string, filters map[string][]uint32) {
	rows := make([]testRow, len(texts))
	for index, text := range texts {
		rows[index] = testRow{"id": index, "price": 19.5, fieldName: json.RawMessage(text)}
	}
	templates := map[string]any{"single": float64(float32(7.038531e-26)), "hashes": []any{uint64(1<<64 - 2)}}
	for text, expected := range filters {
		table, program := makeTable(t, rows), compileText(t, text, templates)
		assert.Equal(t, expected, selectRows(program, table), text)
		buildIndexes(program, table)
		assert.Equal(t, expected, selectRows(program, table), text)
	}
}

func TestEqualityWithAnotherTypeIsUnknown(t *testing.T) {
	checkStoredText(t, "$meta", []string{
		`{"a":true,"b":false}`, `{"a":false,"b":0}`, `{"a":1,"b":2}`, `{"a":"yes","b":1}`, `{"a":[1],"b":[2]}`,
		`{"a":{},"b":{}}`, `{"a":null}`, `{}`, `{"a":"","b":"x"}`, `{"a":-1e999,"b":[]}`,
	}, map[string][]uint32{
		`not a`:                       {1},
		`a != false`:                  {0},
		`a not in [true, false]`:      {},
		`a != 2`:                      {2, 9},
		`a != "no"`:                   {3, 8},
		`a != [2]`:                    {4},
		`a not in [2, "no"]`:          {},
		`not (a not in [1, "yes"])`:   {2, 3},
		`a != b`:                      {0, 2, 4, 8},
		`a != id`:                     {2, 9},
		`not (a == 2 and id == 3)`:    {0, 1, 2, 4, 5, 6, 7, 8, 9},
		`not json_contains(a, "yes")`: {4},
	})
}

func TestARepeatedKeyHasItsLastValue(t *testing.T) {
	checkStoredText(t, "$meta", []string{
		`{"a":1,"b":0,"a":2}`, `{"a":1,"\u0061":2}`, `{"\u0061":1,"a":2}`, `{"a":1,"b":{"a":2}}`, `{"a":1,"a":null}`,
		`{"b":{"c":1},"b":{"c":0,"c":3,"d":"c"}}`,
	}, map[string][]uint32{`a == 2`: {0, 1, 2}, `a < 2`: {3}, `a is null`: {4, 5}, `b["c"] == 3`: {5}})
}

func TestEvery64BitIntegerIsExact(t *testing.T) {
	checkStoredText(t, "document", []string{
		`[9223372036854775807]`, `[9223372036854775808]`, `[9223372036854775809]`, `[18446744073709551614]`,
		`[18446744073709551615]`, `[1.8446744073709552e19]`,
	}, map[string][]uint32{
		`document[0] == 9223372036854775809`:        {2},
		`document[0] == 9223372036854775808.0`:      {1},
		`document[0] > 18446744073709551615`:        {5},
		`document[0] < 18446744073709551616.0`:      {0, 1, 2, 3, 4},
		`document[0] in {hashes}`:                   {3},
		`json_contains_any(document, {hashes})`:     {3},
		`document == [18446744073709551615]`:        {4},
		`document[0] % 10 == 9`:                     {2},
		`document[0] - 1 == 9223372036854775807`:    {1},
		`document[0] + 1 > 0`:                       {1, 2, 3, 5},
		`id < 9223372036854775808 and id > 4`:       {5},
		`id in [18446744073709551615, 1] or id < 0`: {1},
	})
}

func TestJSONArithmeticIsInFloatsIfTheComparisonHasAFloat(t *testing.T) {
	checkStoredText(t, "$meta", []string{`{"cents":1999}`, `{"cents":1999.0}`, `{"cents":1900}`}, map[string][]uint32{
		`cents / 100 < 19.5`:          {2},
		`cents / 100 > price`:         {0, 1},
		`cents / 100 == 19`:           {0, 2},
		`cents / 100.0 == 19`:         {2},
		`cents / 100 in [19.99, 7]`:   {0, 1},
		`19 < cents / 100 < 20.5`:     {1},
		`cents / 100 not in [19, .5]`: {1},
	})
}

func TestArrayElementsHaveTheTypeOfTheField(t *testing.T) {
	// This is the text that fe14de3 stored for whole numbers.
	checkStoredText(t, "sizes", []string{`[5]`, `[4]`, `[4611686018427388000]`}, map[string][]uint32{
		`sizes[0] / 2 <= 2`:                          {1},
		`sizes[0] * 10 > 100`:                        {2},
		`sizes[0] == 4611686018427387904`:            {2},
		`sizes == [4611686018427387904]`:             {2},
		`array_contains(sizes, 4611686018427387904)`: {2},
		`array_contains(sizes, 4611686018427388000)`: {},
	})
	checkStoredText(t, "weights", []string{`[7.038531e-26]`}, map[string][]uint32{`weights[0] == {single}`: {0}})
}

func TestArraysCompareTheirObjectsByMembers(t *testing.T) {
	nested := strings.Repeat("[", 2*MaxDepth) + "1" + strings.Repeat("]", 2*MaxDepth)
	checkStoredText(t, "$meta", []string{
		`{"a":[{"k":5}],"b":[{"k":5}]}`,
		`{"a":[{"k":5,"l":[{},null]}],"b":[{"l":[{ },null],"\u006b":5.0}]}`,
		`{"a":[{"k":1,"k":5}],"b":[{"k":5}]}`,
		`{"a":` + nested + `,"b":` + nested + `}`,
		`{"a":[{"k":5}],"b":[{"k":6}]}`,
		`{"a":[{"k":5}],"b":[{"k":5,"l":null}]}`,
		`{"a":[{"k":null}],"b":[{"l":null}]}`,
		`{"a":[{}],"b":[[]]}`,
		`{"a":{"k":5},"b":{"k":5}}`,
	}, map[string][]uint32{
		`a == b`: {0, 1, 2, 3},
		`b == a`: {0, 1, 2, 3},
		`a != b`: {4, 5, 6, 7},
		`a != a`: {},
	})
}
