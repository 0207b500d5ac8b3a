package bulk

import (
	"errors"
	"fmt"
	"math/big"
	"strconv"
	"time"
	"unicode/utf8"

	"github.com/apache/arrow-go/v18/arrow"
	"github.com/apache/arrow-go/v18/arrow/array"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/x448/float16"

	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/jsonvalue"
	"github.com/segue-db/segue/internal/model/schema"
)

func isArrowNumber(dataType arrow.DataType) bool {
	return arrow.IsFloating(dataType.ID()) || arrow.IsInteger(dataType.ID()) || arrow.IsDecimal(dataType.ID())
}

func isArrowNull(values arrow.Array, row int) bool {
	return values.IsNull(row) || values.DataType().ID() == arrow.NULL
}

// The highest precisions at which an Int64 and a Double give back every decimal.
const (
	maxInt64Digits  = 18
	maxDoubleDigits = 15
)

// inferArrowType returns a field type that holds every value of dataType. JSON keeps the digits of any number.
func inferArrowType(dataType arrow.DataType) schemapb.DataType {
	decimal, isDecimal := dataType.(arrow.DecimalType)
	switch id := dataType.ID(); {
	case isDecimal && decimal.GetScale() == 0 && decimal.GetPrecision() <= maxInt64Digits:
		return schemapb.DataType_Int64
	case isDecimal && decimal.GetPrecision() > maxDoubleDigits || id == arrow.UINT64:
		return schemapb.DataType_JSON
	case id == arrow.NULL:
		return schemapb.DataType_None
	case id == arrow.BOOL:
		return schemapb.DataType_Bool
	case arrow.IsInteger(id):
		return schemapb.DataType_Int64
	case id == arrow.FLOAT16 || id == arrow.FLOAT32:
		return schemapb.DataType_Float
	case isArrowNumber(dataType):
		return schemapb.DataType_Double
	case arrow.IsNested(id):
		return schemapb.DataType_JSON
	}
	return schemapb.DataType_VarChar
}

// findArrowText returns a row of a column of strings or bytes.
func findArrowText(values arrow.Array, row int) (text string, isText bool) {
	switch values := values.(type) {
	case *array.String:
		return values.Value(row), true
	case *array.Binary:
		return values.ValueString(row), true
	}
	return "", false
}

// appendArrowValue converts a value that is not null. The frequent types are copied, and the others
// take the path of JSON Lines.
func (b *rowBuilder) appendArrowValue(output *target, values arrow.Array, types *leafTypes, row int) error {
	dataType := output.field.GetType()
	if text, isText := findArrowText(values, row); isText {
		switch {
		case output.field.GetDynamic():
			return b.addDynamicObject(text)
		case dataType == schema.TypeString || dataType == schema.TypeJSON:
			output.values.Append([]byte(text))
			return nil
		}
	}
	switch values := values.(type) {
	case *array.Int64:
		if schema.GetTypeProperties(dataType).IntegerBits > 0 {
			output.values.AppendInt64(values.Value(row))
			return nil
		}
	case *array.List:
		start, end := values.ValueOffsets(row)
		if dataType == schema.TypeVector && arrow.IsFloating(values.ListValues().DataType().ID()) {
			return appendArrowVector(output, values.ListValues(), int(start), int(end))
		}
		elements, isUint8 := values.ListValues().(*array.Uint8)
		if isUint8 && elements.NullN() == 0 && b.isByteForm(output.field, int(end-start)) {
			output.values.Append(column.Cast[byte](decodeByteForm(b, output.field, elements.Uint8Values()[start:end])))
			return nil
		}
	}
	text, err := formatArrowValue(nil, values, types, row)
	if err != nil {
		return err
	}
	return b.appendJSONValue(output, string(text))
}

func appendArrowVector(output *target, elements arrow.Array, start, end int) error {
	if err := checkDimension(output.field, end-start); err != nil {
		return err
	}
	for index := start; index < end && elements.NullN() > 0; index++ {
		if elements.IsNull(index) {
			return fmt.Errorf("component %d is null or NaN, expected a finite number", index-start)
		}
	}
	offset := len(output.values.Data)
	output.values.Data = append(output.values.Data, make([]byte, output.values.Width)...)
	vector := column.Cast[float32](output.values.Data[offset:])
	switch elements := elements.(type) {
	case *array.Float32:
		copy(vector, elements.Float32Values()[start:end])
	case *array.Float64:
		for index, value := range elements.Float64Values()[start:end] {
			vector[index] = float32(value)
		}
	case *array.Float16:
		for index, value := range elements.Values()[start:end] {
			vector[index] = float16.Frombits(value.Uint16()).Float32()
		}
	}
	return nil
}

// formatArrowValue appends the JSON text of one value.
func formatArrowValue(output []byte, values arrow.Array, types *leafTypes, row int) (_ []byte, err error) {
	if isArrowNull(values, row) {
		return append(output, "null"...), nil
	}
	if text, isText := findArrowText(values, row); isText {
		switch {
		case !utf8.ValidString(text):
			return nil, errors.New("the value is not valid UTF-8")
		case !types.hasJSON():
			return jsonvalue.AppendString(output, text), nil
		case !isValidJSON(text):
			return nil, errors.New("the value is not valid JSON")
		}
		return append(output, text...), nil
	}
	switch values := values.(type) {
	case *array.Float16:
		return formatFiniteFloat(output, float64(float16.Frombits(values.Value(row).Uint16()).Float32()))
	case *array.Float32:
		return formatFiniteFloat(output, float64(values.Value(row)))
	case *array.Float64:
		return formatFiniteFloat(output, values.Value(row))
	case *array.Boolean:
		return strconv.AppendBool(output, values.Value(row)), nil
	case *array.Decimal128:
		return formatDecimal(output, values.Value(row).BigInt(), values.DataType()), nil
	case *array.Decimal256:
		return formatDecimal(output, values.Value(row).BigInt(), values.DataType()), nil
	case *array.Map:
		start, end := values.ValueOffsets(row)
		entryTypes := types.getChild(0)
		return formatArrowMembers(output, "{}", int(end-start), func(output []byte, index int) ([]byte, error) {
			key, isText := findArrowText(values.Keys(), int(start)+index)
			if !isText {
				if key, err = formatArrowKey(values.Keys(), entryTypes.getChild(0), int(start)+index); err != nil {
					return nil, err
				}
			}
			if !utf8.ValidString(key) {
				return nil, fmt.Errorf("the map key %.64q is not valid UTF-8", key)
			}
			output = append(jsonvalue.AppendString(output, key), ':')
			return formatArrowValue(output, values.Items(), entryTypes.getChild(1), int(start)+index)
		})
	case *array.List:
		start, end := values.ValueOffsets(row)
		return formatArrowMembers(output, "[]", int(end-start), func(output []byte, index int) ([]byte, error) {
			return formatArrowValue(output, values.ListValues(), types.getChild(0), int(start)+index)
		})
	case *array.Struct:
		return formatArrowMembers(output, "{}", values.NumField(), func(output []byte, index int) ([]byte, error) {
			output = append(
				jsonvalue.AppendString(output, values.DataType().(*arrow.StructType).Field(index).Name),
				':',
			)
			return formatArrowValue(output, values.Field(index), types.getChild(index), row)
		})
	}
	if isArrowNumber(values.DataType()) {
		return append(output, values.ValueStr(row)...), nil
	}
	text, err := formatArrowScalar(values, types, row)
	return jsonvalue.AppendString(output, text), err
}

// formatArrowKey returns the text of a map key that is no string.
func formatArrowKey(keys arrow.Array, types *leafTypes, row int) (string, error) {
	if id := keys.DataType().ID(); !arrow.IsNested(id) && id != arrow.FLOAT16 {
		return formatArrowScalar(keys, types, row)
	}
	text, err := formatArrowValue(nil, keys, types, row)
	return string(text), err
}

// formatArrowScalar returns the text of a value or of a map key, or an error if no text has its meaning.
func formatArrowScalar(values arrow.Array, types *leafTypes, row int) (string, error) {
	if types.hasInt96() {
		return formatInt96(values.(*array.FixedSizeBinary).Value(row))
	}
	text := values.ValueStr(row)
	switch values := values.(type) {
	case *array.Date32:
		return text, checkYear(values.Value(row).ToTime())
	case *array.Timestamp:
		return text, checkYear(values.Value(row).ToTime(values.DataType().(*arrow.TimestampType).Unit))
	case *array.Time32:
		return correctTimeOfDay(text, int64(values.Value(row)), values.DataType().(*arrow.Time32Type).Unit)
	case *array.Time64:
		return correctTimeOfDay(text, int64(values.Value(row)), values.DataType().(*arrow.Time64Type).Unit)
	}
	return text, nil
}

// correctTimeOfDay takes the library's text for unitCount units after midnight, which is modulo 24 hours.
func correctTimeOfDay(text string, unitCount int64, unit arrow.TimeUnit) (string, error) {
	switch unitsPerDay := int64(24 * time.Hour / unit.Multiplier()); {
	case unitCount < 0 || unitCount > unitsPerDay:
		return "", fmt.Errorf("the time is %d %s after midnight, outside 00:00:00 to 24:00:00", unitCount, unit)
	case unitCount == unitsPerDay:
		return "24" + text[len("00"):], nil
	}
	return text, nil
}

// checkYear refuses a time that has no RFC 3339 text, such as DuckDB's infinity.
func checkYear(value time.Time) error {
	if year := value.Year(); year < 0 || year > 9999 {
		return fmt.Errorf("the time is in the year %d, outside the years 0 to 9999", year)
	}
	return nil
}

// formatDecimal writes every digit, and a whole number as an integer.
func formatDecimal(output []byte, unscaled *big.Int, dataType arrow.DataType) []byte {
	scale := dataType.(arrow.DecimalType).GetScale()
	value := new(big.Rat).SetFrac(unscaled, new(big.Int).Exp(big.NewInt(10), big.NewInt(int64(scale)), nil))
	if value.IsInt() {
		return value.Num().Append(output, 10)
	}
	return append(output, value.FloatString(int(scale))...)
}

func formatFiniteFloat(output []byte, value float64) ([]byte, error) {
	if err := schema.CheckFinite(value); err != nil {
		return nil, err
	}
	return jsonvalue.AppendFloat(output, value, 64), nil
}

func formatArrowMembers(
	output []byte,
	brackets string,
	count int,
	formatMember func(output []byte, index int) ([]byte, error),
) (_ []byte, err error) {
	output = append(output, brackets[0])
	for index := range count {
		if index > 0 {
			output = append(output, ',')
		}
		if output, err = formatMember(output, index); err != nil {
			return nil, err
		}
	}
	return append(output, brackets[1]), nil
}
