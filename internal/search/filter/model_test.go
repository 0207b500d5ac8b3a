package filter

import (
	"cmp"
	"encoding/json"
	"fmt"
	"maps"
	"math/rand/v2"
	"regexp"
	"slices"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

// The model generates a filter's text together with a closure that evaluates it on Go values. It
// shares no code with the implementation.

// truth is ordered so that "and" is min, "or" is max and "not" is negation.
type truth int

const (
	truthFalse   truth = -1
	truthUnknown truth = 0
	truthTrue    truth = 1
)

func makeTruth(isTrue bool) truth {
	if isTrue {
		return truthTrue
	}
	return truthFalse
}

type modelCondition struct {
	text     string
	evaluate func(testRow) truth
}

type modelTerm struct {
	text     string
	evaluate func(testRow) any
	// generateConstant returns a constant that the term may be compared with.
	generateConstant func() any
}

type modelGenerator struct{ *rand.Rand }

func (g modelGenerator) generateInteger() any { return g.IntN(60) - 10 }
func (g modelGenerator) generateBoolean() any { return g.IntN(2) == 0 }
func (g modelGenerator) generateFloat() any   { return float64(g.IntN(240)-40) / 4 }
func (g modelGenerator) generateNumber() any {
	return pickOne(g.Rand, g.generateInteger, g.generateFloat)()
}

func (g modelGenerator) generateString() any {
	text := ""
	for range g.IntN(4) {
		text += pickOne(g.Rand, "a", "b", "é", "<")
	}
	return text
}

func (g modelGenerator) generateScalar() any {
	return pickOne(g.Rand, g.generateNumber, g.generateNumber, g.generateString, g.generateBoolean)()
}

func (g modelGenerator) generateList(generate func() any, minimumLength int) []any {
	list := []any{}
	for range minimumLength + g.IntN(pickOne(g.Rand, 3, 14)) {
		list = append(list, generate())
	}
	return list
}

func (g modelGenerator) generateRow(id int) testRow {
	generateJSON := func() any {
		return pickOne(
			g.Rand,
			g.generateScalar(),
			g.generateScalar(),
			g.generateScalar(),
			nil,
			any(g.generateList(g.generateScalar, 0)),
			any(testRow{}),
		)
	}
	row := testRow{
		"age":   g.generateInteger(),
		"price": g.generateFloat(),
		"ratio": g.generateFloat(),
		"name":  g.generateString(),
		"flag":  g.generateBoolean(),
		"tags":  g.generateList(g.generateInteger, 0),
		"document": testRow{
			"a": testRow{"b": generateJSON()},
		},
		"$meta": testRow{pickOne(g.Rand, "color", "color", "other"): generateJSON()},
	}
	for _, name := range slices.Sorted(maps.Keys(row)) {
		if g.IntN(10) == 0 {
			delete(row, name)
		}
	}
	row["id"] = id * 37 % 1009 * 4099
	return row
}

func readPath(path ...any) func(testRow) any {
	return func(row testRow) any {
		current := any(row)
		for _, step := range path {
			object, _ := current.(testRow)
			array, _ := current.([]any)
			current = nil
			if key, isKey := step.(string); isKey {
				current = object[key]
			} else if step.(int) < len(array) {
				current = array[step.(int)]
			}
		}
		return current
	}
}

func convertToFloat(cell any) (float64, bool) {
	if integer, isInteger := cell.(int); isInteger {
		return float64(integer), true
	}
	float, isFloat := cell.(float64)
	return float, isFloat
}

func (g modelGenerator) generateNumberTerm() modelTerm {
	age := readPath("age")
	divisor := 1 + g.IntN(5)
	return pickOne(g.Rand,
		modelTerm{"age", age, g.generateNumber},
		modelTerm{"age", age, g.generateInteger},
		modelTerm{"id", readPath("id"), func() any { return g.IntN(1009) * 4099 }},
		modelTerm{"price", readPath("price"), g.generateNumber},
		modelTerm{"ratio", readPath("ratio"), g.generateNumber},
		modelTerm{"tags[1]", readPath("tags", 1), g.generateNumber},
		modelTerm{fmt.Sprintf("-age / %d + age %% %d * 3", divisor, divisor), func(row testRow) any {
			if integer, isInteger := age(row).(int); isInteger {
				return -integer/divisor + integer%divisor*3
			}
			return nil
		}, g.generateNumber},
		modelTerm{"color * 2 - 0.5", func(row testRow) any {
			if float, isNumber := convertToFloat(readPath("$meta", "color")(row)); isNumber {
				return float*2 - 0.5
			}
			return nil
		}, g.generateNumber},
		modelTerm{"array_length(color)", func(row testRow) any {
			if array, isArray := readPath("$meta", "color")(row).([]any); isArray {
				return len(array)
			}
			return nil
		}, g.generateNumber},
	)
}

func (g modelGenerator) generateJSONTerm() modelTerm {
	generate := pickOne(g.Rand, g.generateNumber, g.generateString)
	return pickOne(g.Rand,
		modelTerm{"color", readPath("$meta", "color"), generate},
		modelTerm{`document["a"]['b']`, readPath("document", "a", "b"), generate},
		modelTerm{`$meta["color"][0]`, readPath("$meta", "color", 0), generate},
	)
}

func (g modelGenerator) generateStringTerm() modelTerm {
	return modelTerm{"name", readPath("name"), g.generateString}
}

func formatConstant(constant any) string {
	text, _ := json.Marshal(constant)
	return string(text)
}

func compareInModel(operator string, left, right any) truth {
	if left == nil || right == nil {
		return truthUnknown
	}
	leftFloat, isLeftNumber := convertToFloat(left)
	rightFloat, isRightNumber := convertToFloat(right)
	leftText, isLeftString := left.(string)
	rightText, isRightString := right.(string)
	var order int
	_, isLeftBoolean := left.(bool)
	_, isRightBoolean := right.(bool)
	_, isLeftArray := left.([]any)
	_, isRightArray := right.([]any)
	hasOnlyEquality := isLeftBoolean && isRightBoolean || isLeftArray && isRightArray
	switch {
	case isLeftNumber && isRightNumber:
		order = cmp.Compare(leftFloat, rightFloat)
	case isLeftString && isRightString:
		order = cmp.Compare(leftText, rightText)
	case operator != "==" && operator != "!=" || !hasOnlyEquality:
		return truthUnknown
	case formatConstant(left) != formatConstant(right):
		order = 1
	}
	return makeTruth(
		order < 0 && strings.ContainsAny(operator, "<!") || order > 0 && strings.ContainsAny(operator, ">!") ||
			order == 0 && operator != "!=" && strings.Contains(operator, "="),
	)
}

func containsInModel(list []any, cell any) bool {
	return slices.ContainsFunc(list, func(element any) bool { return compareInModel("==", cell, element) == truthTrue })
}

func (g modelGenerator) generateLeaf() modelCondition {
	subject := pickOne(g.Rand, g.generateNumberTerm, g.generateNumberTerm, g.generateJSONTerm, g.generateStringTerm)()
	operator := pickOne(g.Rand, "==", "==", "!=", "<", "<=", ">", ">=")
	first, second := subject.generateConstant(), subject.generateConstant()
	switch g.IntN(10) {
	case 0:
		return modelCondition{formatConstant(first) + operator + subject.text, func(row testRow) truth {
			return compareInModel(operator, first, subject.evaluate(row))
		}}
	case 1, 2:
		lower, upper := pickOne(g.Rand, "<", "<="), pickOne(g.Rand, "<", "<=")
		return modelCondition{
			formatConstant(first) + lower + subject.text + upper + formatConstant(second),
			func(row testRow) truth {
				return min(
					compareInModel(lower, first, subject.evaluate(row)),
					compareInModel(upper, subject.evaluate(row), second),
				)
			},
		}
	case 3:
		generateTerms := []func() modelTerm{g.generateNumberTerm, g.generateJSONTerm}
		left, right := pickOne(g.Rand, generateTerms...)(), pickOne(g.Rand, generateTerms...)()
		return modelCondition{left.text + operator + right.text, func(row testRow) truth {
			return compareInModel(operator, left.evaluate(row), right.evaluate(row))
		}}
	case 4:
		list, keyword := g.generateList(subject.generateConstant, 1), pickOne(g.Rand, " in ", " in ", " not in ")
		return modelCondition{subject.text + keyword + formatConstant(list), func(row testRow) truth {
			result := truthFalse
			for _, element := range list {
				result = max(result, compareInModel("==", subject.evaluate(row), element))
			}
			return result * makeTruth(keyword == " in ")
		}}
	case 5:
		subject = pickOne(g.Rand, g.generateJSONTerm, g.generateStringTerm)()
		pattern := g.generateString().(string) + pickOne(g.Rand, "", "%", "%", "_", "%a", "%_b%", "_%%é")
		expression := regexp.MustCompile("^" + strings.NewReplacer("%", ".*", "_", ".").Replace(pattern) + "$")
		return modelCondition{subject.text + " like '" + pattern + "'", func(row testRow) truth {
			if text, isString := subject.evaluate(row).(string); isString {
				return makeTruth(expression.MatchString(text))
			}
			return truthUnknown
		}}
	case 6:
		subject = pickOne(
			g.Rand,
			g.generateJSONTerm(),
			g.generateStringTerm(),
			modelTerm{text: "age", evaluate: readPath("age")},
		)
		form := pickOne(g.Rand, "%s is null", "%s is not null", "exists %s")
		return modelCondition{fmt.Sprintf(form, subject.text), func(row testRow) truth {
			return makeTruth(subject.evaluate(row) == nil == (form == "%s is null"))
		}}
	case 7:
		subject = pickOne(
			g.Rand,
			modelTerm{"tags", readPath("tags"), g.generateNumber},
			modelTerm{"color", readPath("$meta", "color"), g.generateScalar},
		)
		list, function := g.generateList(
			subject.generateConstant,
			0,
		), pickOne(
			g.Rand,
			"json_contains_any",
			"array_contains_all",
		)
		return modelCondition{
			fmt.Sprintf("%s(%s, %s)", function, subject.text, formatConstant(list)),
			func(row testRow) truth {
				array, isArray := subject.evaluate(row).([]any)
				if !isArray {
					return truthUnknown
				}
				if function == "json_contains_any" {
					return makeTruth(
						slices.ContainsFunc(list, func(element any) bool { return containsInModel(array, element) }),
					)
				}
				return makeTruth(
					!slices.ContainsFunc(list, func(element any) bool { return !containsInModel(array, element) }),
				)
			},
		}
	case 8:
		subject = pickOne(g.Rand, subject, subject, modelTerm{"flag", readPath("flag"), g.generateBoolean})
		operator, first = pickOne(g.Rand, "==", "!="), subject.generateConstant()
	}
	return modelCondition{subject.text + operator + formatConstant(first), func(row testRow) truth {
		return compareInModel(operator, subject.evaluate(row), first)
	}}
}

func (g modelGenerator) generateCondition(depth int) modelCondition {
	if depth == 0 {
		return g.generateLeaf()
	}
	left, right, third := g.generateCondition(depth-1), g.generateCondition(g.IntN(depth)), g.generateLeaf()
	return pickOne(
		g.Rand,
		modelCondition{"not (" + left.text + ")", func(row testRow) truth { return -left.evaluate(row) }},
		modelCondition{
			"(" + left.text + ") and (" + right.text + ")",
			func(row testRow) truth { return min(left.evaluate(row), right.evaluate(row)) },
		},
		modelCondition{
			left.text + " || " + right.text,
			func(row testRow) truth { return max(left.evaluate(row), right.evaluate(row)) },
		},
		modelCondition{left.text + " OR (" + right.text + ") && " + third.text, func(row testRow) truth {
			return max(left.evaluate(row), min(right.evaluate(row), third.evaluate(row)))
		}},
	)
}

func TestFiltersAgreeWithBruteForceModel(t *testing.T) {
	for seed := range uint64(4) {
		generator := modelGenerator{rand.New(rand.NewPCG(seed, 1))}
		var rows []testRow
		for id := range 500 {
			rows = append(rows, generator.generateRow(id))
		}
		// Each case is a table and the prefix or extension of its rows that its indexes cover.
		cases := map[string][2]*Table{}
		for name, rowCounts := range map[string][2]int{"none": {400, 0}, "all": {400, 400}, "fewer": {400, 300}, "more": {400, 500}} {
			table, indexed := makeTable(t, rows[:rowCounts[0]]), makeTable(t, rows[:rowCounts[1]])
			if name != "none" {
				table.Indexes = indexed.Indexes
			}
			cases[name] = [2]*Table{table, indexed}
		}
		for range 600 {
			condition := generator.generateCondition(generator.IntN(4))
			expected := []uint32{}
			for index, row := range rows[:400] {
				if condition.evaluate(row) == truthTrue {
					expected = append(expected, uint32(index))
				}
			}
			program := compileText(t, condition.text, nil)
			for name, tables := range cases {
				buildIndexes(program, tables[1])
				var selection Selection
				selection.Bind(program, tables[0], tables[0].Columns.Len(), nil)
				require.InDelta(
					t,
					len(expected),
					selection.EstimateCount(),
					200,
					"seed %d, indexes %s: %s",
					seed,
					name,
					condition.text,
				)
				require.Equal(
					t,
					expected,
					selectRows(program, tables[0]),
					"seed %d, indexes %s: %s",
					seed,
					name,
					condition.text,
				)
				requireConsistentCandidates(t, program, tables[0], expected, condition.text)
			}
		}
	}
}

func TestIndexedConditionHasExactCountAndReadsOnlyItsRange(t *testing.T) {
	rows := make([]testRow, 5000)
	for index := range rows {
		rows[index] = testRow{
			"id":    index,
			"age":   index % 1000,
			"name":  fmt.Sprint("n", index%500),
			"$meta": testRow{"size": index % 250},
			"flag":  index%100 > 0,
			"tags":  []any{index % 200, index % 200, -1},
		}
	}
	table := makeTable(t, rows)
	for text, expected := range map[string]int{
		"age >= 7 and age < 9": 10, "name in ['n1', 'n2']": 20, "name like 'n49%'": 110, "size == 3": 20,
		"not flag": 50, "size != 3": 4980, "array_contains(tags, 7)": 25, "array_contains_all(tags, [-1, 7])": 25, "array_contains_any(tags, [7, 8])": 50,
	} {
		program := compileText(t, text, nil)
		buildIndexes(program, table)
		var selection Selection
		selection.Bind(program, table, table.Columns.Len(), nil)
		require.Equal(t, expected, selection.EstimateCount(), text)
		require.Equal(t, expected, countRows(selection.spans), text)
		require.LessOrEqual(t, selection.EstimateScannedRows(), expected, text)
		require.Len(t, selection.AppendRows(nil), expected, text)
	}
	table.Indexes.Retain(nil)
	require.Zero(t, table.CountIndexedRows(GetFieldTarget(testSchema, 100)))
}
