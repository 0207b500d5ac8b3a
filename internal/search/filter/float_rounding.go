package filter

import (
	"cmp"
	"math"
	"math/bits"
	"slices"
	"strconv"

	"github.com/tidwall/gjson"
)

// A writer rounds a number to a Float either directly from its text, as REST does, or through float64, as Python does.
// The results differ if the float64 is the midpoint of two float32 values, as for 7.038531e-26. A filter cannot know the
// writer, so such a constant equals both.

// maxAlternativeCount bounds the Float arrays that one constant stands for.
const maxAlternativeCount = 256

// makeFloatLiteral keeps the text of a literal that may be a midpoint or a long number.
func makeFloatLiteral(float float64, text string) value {
	literal := makeFloat(float)
	if literal.text = text; len(text) <= maxDoubleDigitCount {
		literal.text = literal.getMidpointText()
	}
	return literal
}

// getMidpointText returns the text of a literal that may be a midpoint, whose mantissa has at most 25 bits, if a writer
// can have sent that text. It returns "" otherwise.
func (v value) getMidpointText() string {
	float := v.toFloat()
	if bits.TrailingZeros64(math.Float64bits(float)) >= 28 && float64(float32(float)) != float && gjson.Valid(v.text) {
		return v.text
	}
	return ""
}

// roundToFloat32 returns the values that a Float field can hold for a number. Any other value is returned twice.
func (v value) roundToFloat32() (lower, upper value) {
	float := v.toFloat()
	if v.kind != kindNumber || math.Abs(float) >= math.MaxFloat32*(1+0x1p-25) {
		return v, v
	}
	var direct float64
	switch v.form {
	case formSigned:
		direct = float64(float32(v.bits))
	case formUnsigned:
		direct = float64(float32(uint64(v.bits)))
	default:
		direct, _ = strconv.ParseFloat(cmp.Or(v.getMidpointText(), strconv.FormatFloat(float, 'e', -1, 64)), 32)
	}
	indirect := float64(float32(float))
	return makeFloat(min(direct, indirect)), makeFloat(max(direct, indirect))
}

// getBounds returns the lowest and the highest value of subject that equals constant.
func (o operand) getBounds(constant value) (lower, upper value) {
	if isFloat32(o.field) {
		return constant.roundToFloat32()
	}
	return constant, constant
}

// appendAlternatives appends each value of subject that equals constant.
func (p *parser) appendAlternatives(values []value, subject operand, constant value) []value {
	if constant.kind != kindArray || !isFloat32(subject.field) {
		lower, upper := subject.getBounds(constant)
		if values = append(values, lower); upper != lower {
			values = append(values, upper)
		}
		return values
	}
	arrays := [][]value{nil}
	gjson.Parse(constant.text).ForEach(func(_, literal gjson.Result) bool {
		element := convertJSON(&literal, formSigned)
		if element.form == formFloat {
			element = makeFloatLiteral(literal.Num, literal.Raw)
		}
		lower, upper := element.roundToFloat32()
		for index, array := range arrays {
			if arrays[index] = append(array, lower); upper != lower {
				arrays = append(arrays, append(slices.Clone(array), upper))
			}
		}
		return len(arrays) <= maxAlternativeCount
	})
	if len(arrays) > maxAlternativeCount {
		p.fail(
			subject.offset,
			"a list has too many numbers that are halfway between two values of %s",
			subject.describe(),
		)
	}
	for _, array := range arrays {
		values = append(values, makeArray(array))
	}
	return values
}
