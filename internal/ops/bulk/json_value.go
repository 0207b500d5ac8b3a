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
	"github.com/segue-db/segue/internal/model/jsonvalue"
	"github.com/segue-db/segue/internal/model/schema"
)

// appendJSONValue converts the valid JSON text of one value to the type of output's field.
func (b *rowBuilder) appendJSONValue(output *target, text string) error {
	switch field := output.field; {
	case field.GetDynamic():
		return b.addDynamicObject(string(jsonvalue.UnwrapDocument([]byte(text))))
	case field.GetType() == schema.TypeJSON:
		output.values.Append([]byte(text))
		return nil
	case field.GetType() == schema.TypeVector:
		return appendJSONVector(output, text)
	case field.GetType() == schema.TypeSparse:
		// Parquet and CSV files hold the JSON text in a string.
		vector, err := schema.ParseSparseJSON(jsonvalue.UnwrapDocument([]byte(text)))
		output.values.Append(vector)
		return err
	case field.GetType() == schema.TypeArray:
		return appendJSONArray(output, text)
	}
	return appendJSONScalar(output.values, output.field.GetType(), text)
}

func newTypeError(text string, dataType seguepb.DataType) error {
	return fmt.Errorf("the value is %.64s, expected type %s", text, schema.GetTypeProperties(dataType).Name)
}

// appendJSONScalar converts a value. schema.CheckRows checks its limits.
func appendJSONScalar(values *column.Column, dataType seguepb.DataType, text string) error {
	isNumber := text[0] == '-' || '0' <= text[0] && text[0] <= '9'
	switch {
	case dataType == schema.TypeBool && (text == "true" || text == "false"):
		values.AppendBool(text == "true")
		return nil
	case dataType == schema.TypeString && text[0] == '"':
		value, err := jsonvalue.ParseString([]byte(text))
		values.Append(value)
		return err
	case schema.GetTypeProperties(dataType).IntegerBits > 0 && isNumber:
		value, err := jsonvalue.ParseInt64(text)
		values.AppendInt64(value)
		return err
	case dataType == schema.TypeDouble && isNumber:
		value, err := jsonvalue.ParseDouble(text)
		values.AppendFloat64(value)
		return err
	case dataType == schema.TypeFloat && isNumber:
		value, err := strconv.ParseFloat(text, 32)
		if err != nil {
			return fmt.Errorf("the value %.64s is outside the range of Float", text)
		}
		values.AppendFloat64(value)
		return nil
	}
	return newTypeError(text, dataType)
}

func appendJSONArray(output *target, text string) error {
	if text[0] != '[' {
		return newTypeError(text, schema.TypeArray)
	}
	elements := schema.NewColumn(schema.GetElementField(output.field))
	for index, element := range gjson.Parse(text).Array() {
		if err := appendJSONScalar(&elements, output.field.GetElementType(), element.Raw); err != nil {
			return fmt.Errorf("element %d: %w", index, err)
		}
	}
	encoded, err := schema.FormatArray(output.field, &elements)
	output.values.Append(encoded)
	return err
}

func appendJSONVector(output *target, text string) error {
	if text[0] != '[' {
		components, splitError := splitEncodedVector(text)
		return appendComponents(output, text, components, splitError)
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
		output.values.Data, remaining = binary.LittleEndian.AppendUint32(
			output.values.Data,
			math.Float32bits(value),
		), rest
	}
	return checkDimension(output.field, dimension)
}

// cutShortDecimal parses the first element of a valid JSON list if it has at most 15 digits and no
// exponent, with the result of strconv.ParseFloat. See journal/protocol/bulk-import.md.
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
	return float32(
			quotient,
		), text[min(index+1, len(text)):], digitCount > 0 &&
			math.Float64bits(quotient)&(1<<29-1) != 1<<28
}

// formatJSONValue appends the JSON text of a row that is not null. Each float parses back to the same bits.
func formatJSONValue(output []byte, dataType seguepb.DataType, values *column.Column, row int) []byte {
	switch dataType {
	case schema.TypeJSON, schema.TypeArray:
		return appendSingleLine(output, string(values.Bytes(row)))
	case schema.TypeSparse:
		return schema.AppendSparseJSON(output, values.Bytes(row))
	case schema.TypeVector:
		separator := byte('[')
		for _, value := range column.Cast[float32](values.Bytes(row)) {
			output, separator = jsonvalue.AppendFloat(append(output, separator), float64(value), 32), ','
		}
		return append(output, ']')
	}
	return schema.AppendScalarJSON(output, dataType, values, row)
}

// appendSingleLine appends JSON text. A line break in it is white space, since a string cannot hold one.
func appendSingleLine(output []byte, text string) []byte {
	return append(output, strings.ReplaceAll(strings.ReplaceAll(text, "\n", " "), "\r", " ")...)
}
