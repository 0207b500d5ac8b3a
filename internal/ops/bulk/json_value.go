package bulk

import (
	"encoding/binary"
	"fmt"
	"math"
	"strconv"
	"strings"

	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
)

// maxExactInteger bounds the integers that a float64 represents without gaps.
const maxExactInteger = 1 << 53

// appendJSONValue converts the valid JSON text of one value to the type of output's field.
func (b *rowBuilder) appendJSONValue(output *target, text string) error {
	switch field := output.field; {
	case field.GetDynamic() && text[0] == '"':
		return b.addDynamicObject(gjson.Parse(text).Str)
	case field.GetDynamic():
		return b.addDynamicObject(text)
	case field.GetType() == typeJSON:
		output.values.Append([]byte(text))
		return nil
	case field.GetType() == typeVector:
		return appendJSONVector(output, text)
	case field.GetType() == typeArray:
		return appendJSONArray(output, text)
	}
	return appendJSONScalar(output.values, output.field.GetType(), text)
}

func newTypeError(text string, dataType seguepb.DataType) error {
	return fmt.Errorf("the value is %.64s, expected type %s", text, formatType(dataType))
}

func appendJSONScalar(values *column.Column, dataType seguepb.DataType, text string) error {
	isNumber := text[0] == '-' || '0' <= text[0] && text[0] <= '9'
	switch {
	case dataType == typeBool && text == "true":
		values.Append([]byte{1})
	case dataType == typeBool && text == "false":
		values.Append([]byte{0})
	case dataType == typeString && text[0] == '"':
		values.Append([]byte(gjson.Parse(text).Str))
	case isInteger(dataType) && isNumber:
		value, err := strconv.ParseInt(text, 10, 64)
		if err != nil {
			// pandas stores an integer column with nulls as floats.
			number, _ := strconv.ParseFloat(text, 64)
			if number != math.Trunc(number) || math.Abs(number) >= maxExactInteger {
				return fmt.Errorf("the value %.64s is not an exact integer in the range of %s", text, formatType(dataType))
			}
			value = int64(number)
		}
		values.AppendInt64(value)
		return checkIntegerRange(dataType, value)
	case (dataType == typeFloat || dataType == typeDouble) && isNumber:
		value, err := strconv.ParseFloat(text, getFloatBits(dataType))
		if err != nil {
			return fmt.Errorf("the value %.64s is outside the range of %s", text, formatType(dataType))
		}
		values.AppendFloat64(value)
	default:
		return newTypeError(text, dataType)
	}
	return nil
}

func getFloatBits(dataType seguepb.DataType) int {
	if dataType == typeFloat {
		return 32
	}
	return 64
}

// appendJSONArray checks each element, and stores the canonical text of the array.
func appendJSONArray(output *target, text string) error {
	if text[0] != '[' {
		return newTypeError(text, typeArray)
	}
	elementType := output.field.GetElementType()
	elements, canonical := column.Column{}, []byte{'['}
	for index, element := range gjson.Parse(text).Array() {
		elements.Data, elements.Offsets = elements.Data[:0], elements.Offsets[:0]
		if err := appendJSONScalar(&elements, elementType, element.Raw); err != nil {
			return fmt.Errorf("element %d: %w", index, err)
		}
		if index > 0 {
			canonical = append(canonical, ',')
		}
		canonical = formatJSONValue(canonical, elementType, &elements, 0)
	}
	output.values.Append(append(canonical, ']'))
	return nil
}

func appendJSONVector(output *target, text string) error {
	if text[0] != '[' {
		return fmt.Errorf("the value is %.64s, expected a list of %d numbers", text, output.field.GetDimension())
	}
	dimension := 0
	for remaining := strings.TrimSpace(text[1 : len(text)-1]); remaining != ""; dimension++ {
		value, rest, isParsed := cutShortDecimal(remaining)
		if !isParsed {
			var number string
			number, rest, _ = strings.Cut(remaining, ",")
			number = strings.TrimSpace(number)
			parsed, err := strconv.ParseFloat(number, 32)
			if value = float32(parsed); err != nil {
				return fmt.Errorf("component %d is %.64s, expected a number in the range of float", dimension, number)
			}
		}
		output.values.Data, remaining = binary.LittleEndian.AppendUint32(output.values.Data, math.Float32bits(value)), rest
	}
	return checkDimension(output.field, dimension)
}

// cutShortDecimal parses the first element of a valid JSON list if it has at most 15 digits and no
// exponent, with the result of strconv.ParseFloat. See journal/bulk-import.md.
func cutShortDecimal(text string) (value float32, rest string, isParsed bool) {
	const maxDigitCount = 15
	text, isNegative := strings.CutPrefix(strings.TrimPrefix(text, " "), "-")
	mantissa, digitCount, pointIndex, index := int64(0), 0, -1, 0
	for ; index < len(text) && text[index] != ','; index++ {
		if digit := text[index] - '0'; digit <= 9 && digitCount < maxDigitCount {
			mantissa, digitCount = 10*mantissa+int64(digit), digitCount+1
		} else if text[index] == '.' {
			pointIndex = index
		} else {
			return 0, "", false
		}
	}
	// Both operands are exact, so the quotient is correctly rounded. Rounding it again differs from
	// rounding once only if it is halfway between two float32 values.
	quotient := float64(mantissa)
	if pointIndex >= 0 {
		quotient /= math.Pow10(index - pointIndex - 1)
	}
	if isNegative {
		quotient = -quotient
	}
	return float32(quotient), text[min(index+1, len(text)):], digitCount > 0 && math.Float64bits(quotient)&(1<<29-1) != 1<<28
}

// formatJSONValue appends the JSON text of a row that is not null. Each float parses back to the same bits.
func formatJSONValue(output []byte, dataType seguepb.DataType, values *column.Column, row int) []byte {
	switch dataType {
	case typeBool:
		return strconv.AppendBool(output, values.Data[row] != 0)
	case typeFloat, typeDouble:
		return formatJSONFloat(output, values.Float64(row), getFloatBits(dataType))
	case typeString:
		return appendJSONString(output, string(values.Bytes(row)))
	case typeJSON, typeArray:
		return appendSingleLine(output, string(values.Bytes(row)))
	case typeVector:
		separator := byte('[')
		for _, value := range column.Cast[float32](values.Bytes(row)) {
			output, separator = formatJSONFloat(append(output, separator), float64(value), 32), ','
		}
		return append(output, ']')
	}
	return strconv.AppendInt(output, values.Int64(row), 10)
}

// formatJSONFloat always writes a fraction or an exponent, so that other programs read a float, and keep the sign of -0.
func formatJSONFloat(output []byte, value float64, bits int) []byte {
	if value == math.Trunc(value) && math.Abs(value) < 1e15 {
		if value == 0 && math.Signbit(value) {
			output = append(output, '-')
		}
		return append(strconv.AppendInt(output, int64(value), 10), ".0"...)
	}
	return strconv.AppendFloat(output, value, 'g', -1, bits)
}

// appendSingleLine appends JSON text. A line break in it is white space, since a string cannot hold one.
func appendSingleLine(output []byte, text string) []byte {
	return append(output, strings.ReplaceAll(strings.ReplaceAll(text, "\n", " "), "\r", " ")...)
}
