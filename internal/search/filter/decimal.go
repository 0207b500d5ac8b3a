package filter

import (
	"cmp"
	"math"
	"slices"
	"strconv"
	"strings"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/jsonvalue"
	"github.com/segue-db/segue/internal/model/schema"
)

// A number of formDecimal has the bits of its nearest float64, and its exact value as text. It is a JSON number or a
// constant for which jsonvalue.IsLongNumber holds. Beside it, a float stands for its shortest decimal, so that
// 0.10000000000000000001 > 0.1.
//
// An Expression has such a constant in ValueSet.floats, and its text in a PathStep with the same index. A release before
// 0.8.0 ignores the steps, and compares the floats.

// decimal is sign * 0.digits * 10^exponent. digits neither starts nor ends with 0, and is empty for zero.
type decimal struct {
	sign     int
	digits   string
	exponent int64
}

// parseDecimal takes a number that strconv.ParseFloat accepts.
func parseDecimal(text string) decimal {
	mantissa, exponentText, _ := strings.Cut(strings.ToLower(text), "e")
	// An exponent that overflows saturates.
	exponent, _ := strconv.ParseInt(exponentText, 10, 48)
	integer, fraction, _ := strings.Cut(strings.TrimLeft(mantissa, "+-"), ".")
	digits := strings.TrimLeft(integer+fraction, "0")
	parsed := decimal{1, strings.TrimRight(digits, "0"), exponent + int64(len(digits)-len(fraction))}
	switch {
	case parsed.digits == "":
		return decimal{}
	case strings.HasPrefix(mantissa, "-"):
		parsed.sign = -1
	}
	return parsed
}

// formatText returns a JSON number for which jsonvalue.IsLongNumber holds. Equal decimals have one text.
func (d decimal) formatText() string {
	padding := strings.Repeat("0", max(jsonvalue.MaxDoubleDigitCount+1-len(d.digits), 0))
	text := "0." + d.digits + padding + "e" + strconv.FormatInt(d.exponent, 10)
	if d.sign < 0 {
		return "-" + text
	}
	return text
}

// toInteger returns null unless d is a 64-bit integer.
func (d decimal) toInteger() value {
	const maxDigitCount = 20
	if d.exponent < int64(len(d.digits)) || d.exponent > maxDigitCount {
		return value{}
	}
	magnitude, err := strconv.ParseUint("0"+d.digits+strings.Repeat("0", int(d.exponent)-len(d.digits)), 10, 64)
	switch {
	case err != nil || d.sign < 0 && magnitude > 1<<63:
		return value{}
	case d.sign < 0:
		return makeInteger(int64(-magnitude))
	}
	return makeUnsigned(magnitude)
}

// makeNumber returns the number with the given text, whose nearest float64 is float.
func makeNumber(text string, float float64) value {
	number := makeFloat(float)
	if !jsonvalue.IsLongNumber(text) || math.IsInf(float, 0) {
		return number
	}
	if exact := parseDecimal(text); exact != number.toDecimal() {
		number.form, number.text = formDecimal, exact.formatText()
	}
	return number
}

func (v value) toDecimal() decimal {
	if v.form == formDecimal {
		return parseDecimal(v.text)
	}
	if v = v.normalize(); v.form == formFloat {
		return parseDecimal(strconv.FormatFloat(v.toFloat(), 'e', -1, 64))
	}
	return parseDecimal(v.toBigInteger().String())
}

// compareDecimals compares two finite numbers.
func compareDecimals(left, right value) int {
	x, y := left.toDecimal(), right.toDecimal()
	return cmp.Or(
		cmp.Compare(x.sign, y.sign),
		x.sign*cmp.Or(cmp.Compare(x.exponent, y.exponent), strings.Compare(x.digits, y.digits)),
	)
}

// roundDecimal returns any other value as it is.
func (v value) roundDecimal() value {
	if v.kind == kindNumber && v.form == formDecimal {
		return makeFloat(v.toFloat())
	}
	return v
}

// keepsDecimals reports whether a constant that is compared with o keeps its digits. Any other field holds at most those
// of a float64, and arithmetic rounds.
func (o operand) keepsDecimals() bool {
	return o.expression == nil || o.field.GetType() == schema.TypeJSON
}

// encodeDecimals returns the Expression.path for the encodeValues of values.
func encodeDecimals(values ...value) (steps []*seguepb.PathStep) {
	floatCount := uint32(0)
	for _, v := range values {
		if v.kind == kindNumber && v.form == formDecimal {
			steps = append(steps, &seguepb.PathStep{Key: []byte(v.text), Index: floatCount})
		}
		if v.kind == kindNumber && v.isFloat() {
			floatCount++
		}
	}
	return steps
}

// decodeConstants returns the values of expression with their decimals.
func (c *compiler) decodeConstants(expression *seguepb.Expression) []value {
	set := expression.GetValues()
	values, floats := decodeValues(set), set.GetFloats()
	for _, step := range expression.GetPath() {
		index := int(step.GetIndex())
		float, err := strconv.ParseFloat(string(step.GetKey()), 64)
		position := len(set.GetIntegers()) + len(set.GetUnsignedIntegers()) + index
		if err != nil || index >= len(floats) || position >= len(values) || values[position] != makeFloat(float) {
			c.fail("the decimal %.40q is not float %d of its values", step.GetKey(), index)
			break
		}
		values[position] = makeNumber(string(step.GetKey()), float)
	}
	return values
}

// RoundDecimals returns expression as a release before 0.8.0 parses it, except within array constants. It does not modify
// expression.
func RoundDecimals(expression *seguepb.Expression) *seguepb.Expression {
	if !hasDecimals(expression) {
		return expression
	}
	rounded := proto.CloneOf(expression)
	removeDecimals(rounded)
	return rounded
}

func hasDecimals(expression *seguepb.Expression) bool {
	return expression.GetOperator() != operatorField && len(expression.GetPath()) > 0 ||
		slices.ContainsFunc(expression.GetOperands(), hasDecimals)
}

func removeDecimals(expression *seguepb.Expression) {
	if expression.GetOperator() != operatorField {
		expression.Path = nil
	}
	for _, operand := range expression.GetOperands() {
		removeDecimals(operand)
	}
}
