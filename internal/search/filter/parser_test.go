package filter

import (
	"fmt"
	"math"
	"strings"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/fuzztest"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

var exampleRows = []testRow{
	{
		"id":    0,
		"age":   10,
		"price": 1.5,
		"ratio": float64(float32(0.1)),
		"name":  "apple",
		"flag":  true,
		"tags":  []any{1, 2, 3},
		"weights": []any{
			0.1,
			2,
		},
		"document": testRow{"a": testRow{"b": []any{1, "x", []any{1, 2}}}, "n": 1 << 60, "": 1},
		"$meta":    testRow{"color": "red"},
	},
	{
		"id":    1,
		"age":   20,
		"price": 20.0,
		"ratio": 0.5,
		"name":  "50%_é😀",
		"flag":  false,
		"tags":  []any{},
		"weights": []any{
			float64(float32(0.1)),
		},
		"document": testRow{"a": nil, "n": 1<<60 + 1, "a.b": true},
		"$meta":    testRow{"color": 7},
	},
	{"id": 2},
	{
		"id":       math.MaxInt64,
		"age":      -7,
		"price":    math.Copysign(0, -1),
		"name":     `it's "q"`,
		"tags":     []any{3, 3},
		"document": []any{5, 6.0},
		"$meta":    testRow{},
	},
}

var exampleTemplates = map[string]any{
	"low": int64(10), "ages": []int64{20, -7}, "text": "apple", "empty": []any{}, "yes": true, "real": 1.5,
	"names": []string{"apple"}, "nested": []any{[]any{int64(1), int64(2)}}, "invalid": math.NaN(), "object": struct{}{},
}

var exampleFilters = map[string][]uint32{
	`age > 5 or age < 0 and flag == false`:     {0, 1},
	`(age > 5 || age < 0) && !(flag == True)`:  {1},
	`age + 2 * 5 == 20`:                        {0},
	`age - 5 - 5 == 0`:                         {0},
	`age == -2 ** 2 - 3`:                       {3},
	`age > 2 ** 2 ** 2`:                        {1},
	`price == 2 ** -1 * 3`:                     {0},
	`age / 3 == -2 and age % 3 == -1`:          {3},
	`age / 4.0 == 2.5`:                         {0},
	`-age == +7`:                               {3},
	`10 <= age < 20`:                           {0},
	`20 >= age > 10`:                           {1},
	`9.5 < age < 1e1 + .5`:                     {0},
	`age in [0xA, 0b10100, 0o7,]`:              {0, 1},
	`age in [10.0, 20.5]`:                      {0},
	`age NOT IN [10]`:                          {1, 3},
	`age != 10`:                                {1, 3},
	`not (age == 10 and id == 0)`:              {1, 2, 3},
	`age == price`:                             {1},
	`age is null`:                              {2},
	`flag IS NOT NULL`:                         {0, 1},
	`not flag`:                                 {1},
	`price == 0`:                               {3},
	`ratio == 0.1`:                             {0},
	`ratio > 0.1`:                              {1},
	`id + 1 > 0`:                               {0, 1, 2},
	`10 / id == 10`:                            {1},
	`id > 9223372036854775807`:                 {},
	`id >= -9223372036854775808`:               {0, 1, 2, 3},
	`id < 9223372036854775808.0`:               {0, 1, 2, 3},
	`name == 'it\'s "q"'`:                      {3},
	`name == "it's \"q\""`:                     {3},
	`name == "50%_\u00e9\ud83d\ude00"`:         {1},
	`name like "a%"`:                           {0},
	`name LIKE "%p_e"`:                         {0},
	`name like "50\%\___"`:                     {1},
	`name like "%\\%%"`:                        {1},
	`not name like "a%"`:                       {1, 3},
	`name not like "a%"`:                       {1, 3},
	`"a" < name <= "apple"`:                    {0},
	`tags[2] == 3`:                             {0},
	`tags == [1, 2, 3.0]`:                      {0},
	`tags != []`:                               {0, 3},
	`array_length(tags) < 3`:                   {1, 3},
	`ARRAY_CONTAINS(tags, 3)`:                  {0, 3},
	`array_contains_all(tags, [3, 1, 1])`:      {0},
	`array_contains_all(tags, [])`:             {0, 1, 3},
	`not array_contains_any(tags, [1, 9])`:     {1, 3},
	`array_contains(weights, 0.1)`:             {0, 1},
	`weights[0] == 0.1`:                        {0, 1},
	`weights == [0.1]`:                         {1},
	`document["a"]['b'][1] == "x"`:             {0},
	`document["a.b"]`:                          {1},
	`document[""] == 1`:                        {0},
	`document[1] == 6`:                         {3},
	`document["1"] == 6`:                       {},
	`document["n"] > 1152921504606846976`:      {1},
	`document["n"] > 1152921504606846976.0`:    {1},
	`exists document["a"]`:                     {0},
	`not exists color`:                         {2, 3},
	`json_contains(document["a"]["b"], [1,2])`: {0},
	`json_contains_all(document["a"]["b"], [[1,2],[1,2.0],"x"])`: {0},
	`json_contains_any(document["a"]["b"], {nested})`:            {0},
	`color == "red"`:                       {0},
	`color != "red"`:                       {},
	`color != "blue"`:                      {0},
	`color not in [8, 9.5]`:                {1},
	`color not in ["blue", 8]`:             {},
	`not ($meta["color"] > 100)`:           {1},
	`color in ["red", 7]`:                  {0, 1},
	`age >= {low} and name == {text}`:      {0},
	`age in {ages} or name in {names}`:     {0, 1, 3},
	`age in {empty}`:                       {},
	`flag == {yes} and price <= {real}`:    {0},
	`1 > 2 or "a" like "b" or 3 in [1, 2]`: {},
}

func TestExamplesMatchWithAndWithoutIndexes(t *testing.T) {
	for text, expected := range exampleFilters {
		table, program := makeTable(t, exampleRows), compileText(t, text, exampleTemplates)
		assert.Equal(t, expected, selectRows(program, table), text)
		buildIndexes(program, table)
		assert.Equal(t, expected, selectRows(program, table), text)
	}
}

func TestErrorsNameTheOffsetAndTheCause(t *testing.T) {
	staticSchema := &seguepb.Schema{Fields: append(testSchema.Fields[:9:9], testSchema.Fields[10])}
	for text, expected := range map[string]string{
		`age > 1 and colour == 2`:      `offset 12: field "colour" does not exist`,
		`vector == 1`:                  `offset 0: field "vector" is a vector field`,
		`age == "1"`:                   `offset 4: "==" cannot compare field "age" of type number with a constant of type string`,
		`age in [1, "a"]`:              `offset 7: element 1 has type string`,
		`age in [id]`:                  `offset 8: a list element must be a constant`,
		`age in 3`:                     `"in" needs a list`,
		`age >`:                        `offset 5: expected a field, a constant or an expression, found the end`,
		`(age > 1`:                     `expected ")"`,
		`age > 1 And id > 1`:           `offset 8: expected an operator or the end of the filter, found "And"`,
		`age = 1`:                      `use "=="`,
		`age & 1 == 0`:                 `bitwise operator "&" is not supported`,
		`age << 1 == 0`:                `bitwise operator "<<" is not supported`,
		`text_match(name, "a")`:        `needs a VarChar field with enable_match`,
		`name == "a`:                   `offset 8: the string has no closing quote`,
		`name == "a\q"`:                `offset 10: invalid escape sequence`,
		`age > 18446744073709551616`:   `not a valid 64-bit integer`,
		`age > -9223372036854775809`:   `not a valid 64-bit integer`,
		"tags == ['\xff']":             `element 0 of the list is not valid UTF-8`,
		`age > 1e999`:                  `not a valid 64-bit floating-point number`,
		`age > 9223372036854775807 +1`: `the result of "+" is not a 64-bit number`,
		`age % 0 == 1`:                 `the divisor of "%" is zero`,
		`1 < age > 3`:                  `a chained range cannot combine "<" and ">"`,
		`age + 1`:                      `expected a condition`,
		`not age > 1`:                  `"not" binds more tightly`,
		`age like "1"`:                 `"like" needs an operand of type string, found field "age"`,
		`flag > true`:                  `needs numbers or strings`,
		`age > 1 == true`:              `cannot take a condition`,
		`age == null`:                  `use "is null"`,
		`age["a"] == 1`:                `does not accept this subscript`,
		`tags[-1] == 1`:                `a subscript must be`,
		`array_contains(age, 1)`:       `needs an operand of type array`,
		`array_contains(tags, "a")`:    `needs type number`,
		`age > {high}`:                 `offset 7: template "high" has no value`,
		`age > {invalid}`:              `not a finite number`,
		`age > {object}`:               `unsupported type`,
		`age > 1 é`:                    `unexpected character "é"`,

		strings.Repeat("(", 1<<20):                           "nesting exceeds",
		strings.Repeat("[", 1<<20):                           "nesting exceeds",
		strings.Repeat("!", 1<<20):                           "nesting exceeds",
		"age" + strings.Repeat("+1", 1000):                   "nesting exceeds",
		strings.Repeat("flag or ", MaxTerms) + "flag":        "field references",
		"id in [" + strings.Repeat("1,", MaxValues+1) + "]":  "list elements",
		strings.Repeat(" ", MaxLength+1):                     "exceeds the limit",
		`name like "` + strings.Repeat("%a", 1<<12) + `end"`: "the pattern of",
	} {
		_, err := Parse(staticSchema, text, exampleTemplates)
		var parseError *Error
		if assert.ErrorAs(t, err, &parseError, "%.40s", text) {
			assert.ErrorContains(t, err, expected)
		}
	}
}

func TestAlwaysTrueFiltersFoldToNil(t *testing.T) {
	for _, text := range []string{"", " \n", "true", "1 == 1", "age not in []", "age > 3 or 2 > 1", "id is not null", "not false"} {
		expression, err := Parse(testSchema, text, nil)
		require.NoError(t, err)
		assert.Nil(t, expression, text)
	}
	for _, text := range []string{"false", "id >= 0", "age is not null"} {
		expression, err := Parse(testSchema, text, nil)
		require.NoError(t, err)
		assert.False(t, IsAlwaysTrue(expression), text)
	}
}

func TestSplitKeysFindsOnlyConjuncts(t *testing.T) {
	for _, test := range []struct {
		text, remainder string
		keys            []int64
	}{
		{"id == 4", "", []int64{4}},
		{"id in [3, -1, 3, 2.0, 2.5]", "", []int64{-1, 2, 3}},
		{"age > 1 and (flag and 7 == id)", "age > 1 and flag", []int64{7}},
		{"id in [1] and id in [2]", "id == 2", []int64{1}},
		{"id == 1 or flag", "id == 1 or flag", nil},
		{"id not in [1]", "id not in [1]", nil},
		{"age in [1]", "age in [1]", nil},
	} {
		expression, err := Parse(testSchema, test.text, nil)
		require.NoError(t, err)
		expected, err := Parse(testSchema, test.remainder, nil)
		require.NoError(t, err)
		original := proto.Clone(expression)
		keys, remainder, found := SplitKeys(testSchema, expression)
		assert.Equal(t, test.keys != nil, found, test.text)
		assert.Equal(t, test.keys, column.Cast[int64](keys.Data), test.text)
		assert.True(t, proto.Equal(expected, remainder), test.text)
		assert.True(t, proto.Equal(original, expression), test.text)
	}
}

func TestBuildersEqualTheirText(t *testing.T) {
	table := makeTable(t, exampleRows)
	for text, built := range map[string]*seguepb.Expression{
		`age in [10, 20, -7]`: MatchValues(schema.FindFieldByName(testSchema, "age"), table.Columns.Find(100)),
		`name > "b" and id > 1`: And(nil, MatchGreater(schema.FindFieldByName(testSchema, "name"), []byte("b")),
			MatchGreater(schema.FindPrimaryKey(testSchema), table.Columns.Keys().Bytes(1))),
	} {
		expected, err := Parse(testSchema, text, nil)
		require.NoError(t, err)
		assert.True(t, proto.Equal(expected, built), text)
	}
}

func TestCompileRefusesUnknownOperatorsAndFields(t *testing.T) {
	testNull := func(subject *seguepb.Expression) *seguepb.Expression {
		return &seguepb.Expression{Operator: operatorIsNull, Operands: []*seguepb.Expression{subject}}
	}
	for _, expression := range []*seguepb.Expression{
		{}, {Operator: 999}, {Operator: operatorNot}, {Operator: operatorLess}, {Operator: operatorLiteral},
		testNull(&seguepb.Expression{Operator: operatorField, FieldId: 5}),
		testNull(&seguepb.Expression{Operator: operatorField, FieldId: 110}),
	} {
		_, err := Compile(testSchema, expression)
		assert.ErrorIs(t, err, ErrInvalidExpression, expression.String())
	}
}

func checkIndexesAgreeWithScan(t *testing.T, program *Program) {
	// Index ranges are used only if they are a small part of the table.
	rows := append([]testRow{}, exampleRows...)
	for range 10 * scanRatio {
		rows = append(rows, testRow{"id": 5})
	}
	table := makeTable(t, rows)
	expected := selectRows(program, table)
	buildIndexes(program, table)
	require.Equal(t, expected, selectRows(program, table))
}

func FuzzParse(f *testing.F) {
	for text := range exampleFilters {
		f.Add(text)
	}
	f.Fuzz(func(t *testing.T, text string) {
		fuzztest.LimitAllocation(t, len(text))
		if _, err := Parse(testSchema, text, exampleTemplates); err != nil {
			var parseError *Error
			require.ErrorAs(t, err, &parseError)
			require.True(t, parseError.Offset >= 0 && parseError.Offset <= len(text), "offset %d", parseError.Offset)
			return
		}
		checkIndexesAgreeWithScan(t, compileText(t, text, exampleTemplates))
	})
}

func FuzzCompile(f *testing.F) {
	for text := range exampleFilters {
		expression, err := Parse(testSchema, text, exampleTemplates)
		require.NoError(f, err)
		encoded, err := proto.Marshal(expression)
		require.NoError(f, err)
		f.Add(encoded)
	}
	f.Fuzz(func(t *testing.T, encoded []byte) {
		fuzztest.LimitAllocation(t, len(encoded))
		expression := &seguepb.Expression{}
		if proto.Unmarshal(encoded, expression) != nil {
			return
		}
		SplitKeys(testSchema, expression)
		program, err := Compile(testSchema, expression)
		if err != nil {
			require.ErrorIs(t, err, ErrInvalidExpression)
			return
		}
		checkIndexesAgreeWithScan(t, program)
	})
}

func BenchmarkParse(b *testing.B) {
	var keys strings.Builder
	for key := range 100_000 {
		fmt.Fprintf(&keys, "%d,", key*7919%1_000_003)
	}
	for name, text := range map[string]string{"simple": `10 <= age < 20 and name == "a"`, "100k keys": "id in [" + keys.String() + "]"} {
		b.Run(name, func(b *testing.B) {
			b.ReportAllocs()
			for b.Loop() {
				if _, err := Parse(testSchema, text, nil); err != nil {
					b.Fatal(err)
				}
			}
		})
	}
}
