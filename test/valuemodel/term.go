package valuemodel

import (
	"fmt"
	"math"
	"math/big"
	"slices"
)

// term is an operand of a condition.
type term struct {
	text string
	// field has the static type. That of arithmetic is Int64, and that of a path is JSON.
	field Field
	// hasFloat is set if the term has a float constant, or a Float or Double field or element.
	hasFloat bool
	// evaluate reads the JSON numbers of arithmetic as floats if readsFloats is set.
	evaluate func(row Row, readsFloats bool) any
}

func makePath(text string, field Field, steps ...any) term {
	hasFloat := !field.IsArray && (field.Type == "Float" || field.Type == "Double")
	return term{text, field, hasFloat, func(row Row, _ bool) any {
		var current any = row
		for _, step := range steps {
			object, _ := current.(map[string]any)
			array, _ := current.([]any)
			current = nil
			if key, isKey := step.(string); isKey {
				current = object[key]
			} else if index := step.(int); index < len(array) {
				current = array[index]
			}
		}
		return current
	}}
}

func (g *Generator) generateJSONPath() term {
	field := Field{Type: "JSON"}
	return pickOne(
		g,
		makePath(
			"first",
			field,
			"first",
		),
		makePath(`$meta["first"]`, field, "first"),
		makePath("second", field, "second"),
		makePath("second[0]", field, "second", 0),
		makePath("document", field, "document"),
		makePath(`document["a"]`, field, "document", "a"),
		makePath(`document['é']["a"]`, field, "document", "é", "a"),
	)
}

// generateReference returns a JSON path, a field or an array element whose static type satisfies isAccepted.
func (g *Generator) generateReference(isAccepted func(Field) bool) term {
	for {
		field := pickOne(g, ListFields()...)
		result := makePath(field.Name, field, field.Name)
		if field.IsArray && g.IntN(2) == 0 {
			index := g.IntN(2)
			result = makePath(fmt.Sprintf("%s[%d]", field.Name, index), Field{Type: field.Type}, field.Name, index)
		}
		if g.IntN(5) < 2 {
			result = g.generateJSONPath()
		}
		if result.field.Type == "JSON" || isAccepted(result.field) {
			return result
		}
	}
}

func isNumberField(field Field) bool {
	return !field.IsArray && !slices.Contains([]string{"Bool", "VarChar", "JSON"}, field.Type)
}
func isStringField(field Field) bool { return !field.IsArray && field.Type == "VarChar" }
func isArrayField(field Field) bool  { return field.IsArray }

// formatConstant returns a literal or a template. The protocol has no scalar template for an unsigned integer.
func (g *Generator) formatConstant(constant any) string {
	if integer, isInteger := constant.(*big.Int); g.IntN(3) > 0 || isInteger && !integer.IsInt64() {
		return g.FormatJSON(constant)
	}
	name := fmt.Sprint("value", len(g.templates))
	g.templates[name] = constant
	return "{" + name + "}"
}

// makeConstant returns a constant that is compared with subject.
func (g *Generator) makeConstant(constant any, subject term) term {
	result := makeValueTerm(constant, subject)
	result.text = g.formatConstant(constant)
	return result
}

func makeValueTerm(constant any, subject term) term {
	_, isFloat := constant.(float64)
	if subject.field.Type == "Float" {
		constant = mapLeaves(constant, roundToFloat32)
	}
	return term{hasFloat: isFloat, evaluate: func(Row, bool) any { return constant }}
}

// generateNumberTerm returns a term that is a number or null, or a JSON path.
func (g *Generator) generateNumberTerm(depth int) term {
	number := Field{Type: "Int64"}
	switch choice := g.IntN(8); {
	case depth == 0 || choice < 3:
		return g.generateReference(isNumberField)
	case choice == 3:
		subject := g.generateReference(isArrayField)
		return term{"array_length(" + subject.text + ")", number, false, func(row Row, _ bool) any {
			if array, isArray := subject.evaluate(row, false).([]any); isArray {
				return big.NewInt(int64(len(array)))
			}
			return nil
		}}
	}
	left, right := g.generateNumberTerm(depth-1), g.generateNumberTerm(0)
	if constant := g.generateNumber(); g.IntN(4) > 0 && getExactNumber(constant).Sign() != 0 {
		right = g.makeConstant(constant, term{})
	}
	operator := pickOne(g, "+", "-", "*", "/", "/", "%", "**")
	text := fmt.Sprintf("(%s %s %s)", left.text, operator, right.text)
	return term{text, number, left.hasFloat || right.hasFloat, func(row Row, readsFloats bool) any {
		evaluateOperand := func(operand term) any {
			if readsFloats && operand.field.Type == "JSON" {
				return convertToFloat(operand.evaluate(row, readsFloats))
			}
			return operand.evaluate(row, readsFloats)
		}
		return calculate(operator, evaluateOperand(left), evaluateOperand(right))
	}}
}

func calculate(operator string, left, right any) any {
	leftInteger, isLeftInteger := left.(*big.Int)
	rightInteger, isRightInteger := right.(*big.Int)
	if isLeftInteger && isRightInteger && operator != "**" {
		return calculateIntegers(operator, leftInteger, rightInteger)
	}
	x, isLeftNumber := convertToFloat(left).(float64)
	y, isRightNumber := convertToFloat(right).(float64)
	result := map[string]float64{
		"+": x + y, "-": x - y, "*": x * y, "/": x / y, "%": math.Mod(x, y), "**": math.Pow(x, y),
	}[operator]
	if !isLeftNumber || !isRightNumber || math.IsNaN(result) || math.IsInf(result, 0) {
		return nil
	}
	return result
}

func calculateIntegers(operator string, x, y *big.Int) any {
	if y.Sign() == 0 && (operator == "/" || operator == "%") {
		return nil
	}
	result := map[string]func(z, x, y *big.Int) *big.Int{
		"+": (*big.Int).Add, "-": (*big.Int).Sub, "*": (*big.Int).Mul, "/": (*big.Int).Quo, "%": (*big.Int).Rem,
	}[operator](new(big.Int), x, y)
	if hasUnsignedOperand := !x.IsInt64() || !y.IsInt64(); result.IsInt64() || result.IsUint64() && hasUnsignedOperand {
		return result
	}
	return nil
}
