package valuemodel

import (
	"fmt"
	"regexp"
	"slices"
	"strings"
)

// truth is ordered so that "and" is min, "or" is max and "not" is negation.
type truth int

const (
	truthFalse truth = iota - 1
	truthUnknown
	truthTrue
)

func makeTruth(isTrue bool) truth {
	if isTrue {
		return truthTrue
	}
	return truthFalse
}

type condition struct {
	text     string
	evaluate func(Row) truth
}

// Filter is a filter expression with the values of its templates.
type Filter struct {
	Text      string
	Templates map[string]any
	// Matches reports whether the filter is true for a row.
	Matches func(Row) bool
}

// GenerateFilter returns a valid filter for the keys with numbers in [firstNumber, endNumber). If endNumber is 0, the
// filter has no condition on the key.
func (g *Generator) GenerateFilter(firstNumber, endNumber int) Filter {
	g.templates = map[string]any{}
	root := g.generateCondition(pickOne(g, 0, 0, 1, 1, 2, 3))
	if key := makePath("id", Field{}, "id"); endNumber > 0 {
		root = makeAnd(root, makeAnd(
			makeComparison(key, ">=", g.makeConstant(g.MakeKey(firstNumber), key)),
			makeComparison(key, "<", g.makeConstant(g.MakeKey(endNumber), key))))
	}
	return Filter{root.text, g.templates, func(row Row) bool { return root.evaluate(row) == truthTrue }}
}

func makeAnd(left, right condition) condition {
	return condition{"(" + left.text + ") and (" + right.text + ")", func(row Row) truth {
		return min(left.evaluate(row), right.evaluate(row))
	}}
}

func (g *Generator) generateCondition(depth int) condition {
	if depth == 0 {
		return pickOne(g,
			g.generateEquality, g.generateEquality, g.generateOrdering, g.generateMembership, g.generateContainment,
			g.generateTwoTermComparison, pickOne(g, g.generateRange, g.generateLike, g.generateFieldTest))()
	}
	left := g.generateCondition(depth - 1)
	if g.IntN(2) == 0 {
		return condition{"not (" + left.text + ")", func(row Row) truth { return -left.evaluate(row) }}
	}
	right := g.generateCondition(g.IntN(depth))
	return pickOne(g, makeAnd(left, right), condition{left.text + " or " + right.text, func(row Row) truth {
		return max(left.evaluate(row), right.evaluate(row))
	}})
}

// getKind returns the same name for values that can be equal.
func getKind(value any) string {
	return fmt.Sprintf("%T", convertToFloat(value))
}

// areEqual compares two values or two elements of arrays. An object equals nothing.
func areEqual(left, right any) bool {
	if getKind(left) != getKind(right) {
		return false
	}
	switch typed := left.(type) {
	case nil, bool, string:
		return left == right
	case []any:
		return slices.EqualFunc(typed, right.([]any), areEqual)
	case map[string]any:
		return false
	}
	return getExactNumber(left).Cmp(getExactNumber(right)) == 0
}

func compareValues(left any, operator string, right any) truth {
	_, isObject := left.(map[string]any)
	text, isString := left.(string)
	var order int
	switch {
	case left == nil || isObject || getKind(left) != getKind(right):
		return truthUnknown
	case operator == "==" || operator == "!=":
		return makeTruth(areEqual(left, right) == (operator == "=="))
	case isString:
		order = strings.Compare(text, right.(string))
	case getExactNumber(left) != nil:
		order = getExactNumber(left).Cmp(getExactNumber(right))
	default:
		return truthUnknown
	}
	return makeTruth(strings.Contains(operator, []string{"<", "=", ">"}[order+1]))
}

func makeComparison(left term, operator string, right term) condition {
	hasFloat := left.hasFloat || right.hasFloat
	return condition{left.text + " " + operator + " " + right.text, func(row Row) truth {
		return compareValues(left.evaluate(row, hasFloat), operator, right.evaluate(row, hasFloat))
	}}
}

// generateComparable returns a constant that a field or its elements may be compared with.
func (g *Generator) generateComparable(field Field) any {
	element := Field{Type: field.Type}
	switch {
	case field.IsArray || field.Type == "JSON" && g.IntN(6) == 0:
		return g.generateList(func() any { return g.generateScalar(field.Type) })
	case isNumberField(element) && g.IntN(2) == 0:
		return g.generateNumber()
	}
	return g.generateScalar(field.Type)
}

func (g *Generator) generateAnyTerm() term {
	if g.IntN(3) == 0 {
		return g.generateNumberTerm(2)
	}
	return g.generateReference(func(Field) bool { return true })
}

func (g *Generator) generateEquality() condition {
	subject := g.generateAnyTerm()
	return makeComparison(subject, pickOne(g, "==", "!="), g.makeConstant(g.generateComparable(subject.field), subject))
}

// generateOrdered returns a term, and a function that generates bounds for it.
func (g *Generator) generateOrdered() (term, func() term) {
	if g.IntN(4) == 0 {
		subject := g.generateReference(isStringField)
		return subject, func() term { return g.makeConstant(g.generateString(), subject) }
	}
	subject := g.generateNumberTerm(2)
	return subject, func() term { return g.makeConstant(g.generateNumber(), subject) }
}

func (g *Generator) generateOrdering() condition {
	subject, generateBound := g.generateOrdered()
	bound, operator := generateBound(), pickOne(g, "<", "<=", ">", ">=")
	return pickOne(g, makeComparison(subject, operator, bound), makeComparison(bound, operator, subject))
}

func (g *Generator) generateRange() condition {
	subject, generateBound := g.generateOrdered()
	lower, upper := makeComparison(generateBound(), "<=", subject), generateBound()
	return condition{lower.text + " < " + upper.text, makeAnd(lower, makeComparison(subject, "<", upper)).evaluate}
}

func (g *Generator) generateTwoTermComparison() condition {
	if g.IntN(2) == 0 {
		return makeComparison(g.generateNumberTerm(1), pickOne(g, "==", "!=", "<", ">="), g.generateNumberTerm(1))
	}
	other := g.generateReference(func(field Field) bool { return field.Type != "Float" })
	return makeComparison(g.generateJSONPath(), pickOne(g, "==", "!="), other)
}

func (g *Generator) generateMembership() condition {
	subject := g.generateAnyTerm()
	elementField := subject.field
	if subject.field.Type == "JSON" {
		elementField.Type = pickOne(g, "JSON", "Int64", "VarChar", "Bool")
	}
	list := g.generateList(func() any { return g.generateComparable(elementField) })
	operator := pickOne(g, " in ", " not in ")
	return condition{subject.text + operator + g.formatConstant(list), func(row Row) truth {
		result := truthFalse
		for _, element := range list {
			result = max(result, makeComparison(subject, "==", makeValueTerm(element, subject)).evaluate(row))
		}
		return result * makeTruth(operator == " in ")
	}}
}

func (g *Generator) generateContainment() condition {
	subject := g.generateReference(isArrayField)
	generateElement := func() any { return g.generateComparable(Field{Type: subject.field.Type}) }
	suffix, list := pickOne(g, "", "_any", "_all"), g.generateList(generateElement)
	var argument any = list
	if suffix == "" {
		list = []any{generateElement()}
		argument = list[0]
	}
	text := fmt.Sprintf(
		"%s_contains%s(%s, %s)",
		pickOne(g, "array", "json"),
		suffix,
		subject.text,
		g.formatConstant(argument),
	)
	return condition{text, func(row Row) truth {
		array, isArray := subject.evaluate(row, false).([]any)
		foundCount := 0
		for _, expected := range makeValueTerm(list, subject).evaluate(row, false).([]any) {
			if slices.ContainsFunc(array, func(element any) bool { return areEqual(element, expected) }) {
				foundCount++
			}
		}
		if !isArray {
			return truthUnknown
		}
		return makeTruth(suffix == "_all" && foundCount == len(list) || suffix != "_all" && foundCount > 0)
	}}
}

func (g *Generator) generateLike() condition {
	subject := g.generateReference(isStringField)
	pattern := pickOne(g, "", "", "%", "_") + pickOne(g, "", "a", "é", "😀") + pickOne(g, "", "%", "%", "_")
	expression := regexp.MustCompile("(?s)^" + strings.NewReplacer("%", ".*", "_", ".").Replace(pattern) + "$")
	return condition{subject.text + " like " + g.formatConstant(pattern), func(row Row) truth {
		if text, isString := subject.evaluate(row, false).(string); isString {
			return makeTruth(expression.MatchString(text))
		}
		return truthUnknown
	}}
}

// generateFieldTest returns a null test, or a boolean as a condition.
func (g *Generator) generateFieldTest() condition {
	if g.IntN(2) == 0 {
		subject := g.generateReference(func(field Field) bool { return !field.IsArray && field.Type == "Bool" })
		return condition{"not " + subject.text, makeComparison(subject, "==", makeValueTerm(false, subject)).evaluate}
	}
	subject := g.generateReference(func(Field) bool { return true })
	form := pickOne(g, "%s is null", "%s is not null", "exists %s")
	return condition{fmt.Sprintf(form, subject.text), func(row Row) truth {
		return makeTruth((subject.evaluate(row, false) == nil) == (form == "%s is null"))
	}}
}
