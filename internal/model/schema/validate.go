package schema

import (
	"errors"
	"fmt"
	"math"
	"strconv"
	"sync"
	"unicode/utf8"

	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/jsonvalue"
)

const (
	// MaxJSONBytes bounds the text of a JSON value.
	MaxJSONBytes = 65536
	// maxVectorNorm keeps every distance, and sums of many, in the range of float32.
	maxVectorNorm = 1e15
)

var componentBuffers = sync.Pool{New: func() any { return new([]float32) }}

// ValueError is a value that a write must not store.
type ValueError struct {
	FieldName string
	// Row counts from 0.
	Row int
	Err error
}

func (e *ValueError) Error() string {
	return fmt.Sprintf("field %q: row %d: %v", e.FieldName, e.Row, e.Err)
}

// CheckRows is the validation of every write path. It returns the invalid value of the lowest row, or nil. The values
// of an array column must come from FormatArray.
func CheckRows(collection *seguepb.Schema, rows column.Batch) *ValueError {
	var first *ValueError
	for index := range rows {
		values := &rows[index]
		field := FindField(collection, values.FieldID)
		for row := 0; row < values.Len() && (first == nil || row < first.Row); row++ {
			err := CheckValue(field, values, row)
			if err == nil && field.GetDynamic() {
				err = checkDynamicKeys(collection, values.Bytes(row))
			}
			if err != nil {
				first = &ValueError{field.GetName(), row, err}
			}
		}
	}
	return first
}

// CheckValue checks one value against the type and the limits of field. A null is valid.
func CheckValue(field *seguepb.Field, values *column.Column, row int) error {
	if values.IsNull(row) {
		return nil
	}
	switch field.GetType() {
	case TypeInt8, TypeInt16, TypeInt32:
		properties, value := GetTypeProperties(field.GetType()), values.Int64(row)
		if limit := int64(1) << (properties.IntegerBits - 1); value < -limit || value >= limit {
			return fmt.Errorf("the value %d is outside the range of %s", value, properties.Name)
		}
	case TypeFloat, TypeDouble:
		return CheckFinite(values.Float64(row))
	case TypeString:
		return checkString(values.Bytes(row), int(field.GetMaxLength()))
	case TypeJSON:
		if size := len(values.Bytes(row)); size > MaxJSONBytes {
			return fmt.Errorf("the JSON value has %d bytes, and the limit is %d", size, MaxJSONBytes)
		}
		return jsonvalue.CheckForStorage(values.Bytes(row))
	case TypeVector:
		return CheckVector(column.Cast[float32](values.Bytes(row)))
	case TypeFloat16Vector, TypeBFloat16Vector:
		buffer := componentBuffers.Get().(*[]float32)
		defer componentBuffers.Put(buffer)
		return CheckVector(GetEncoding(field).Decode(values.Bytes(row), buffer))
	case TypeSparse:
		return CheckSparseVector(values.Bytes(row))
	}
	return nil
}

// CheckFinite refuses NaN and the infinities.
func CheckFinite(value float64) error {
	if math.IsNaN(value) || math.IsInf(value, 0) {
		return fmt.Errorf("the value is %v, expected a finite number", value)
	}
	return nil
}

// CheckVector checks a written vector or a query vector.
func CheckVector(vector []float32) error {
	if simd.Dot(vector, vector) < maxVectorNorm*maxVectorNorm {
		return nil
	}
	norm := 0.0
	for index, component := range vector {
		if CheckFinite(float64(component)) != nil {
			return fmt.Errorf("component %d is %v, expected a finite number", index, component)
		}
		norm = math.Hypot(norm, float64(component))
	}
	return fmt.Errorf("the vector's norm is %.3g, expected below %g", norm, maxVectorNorm)
}

// EncodeVectors returns the column of a vector field for float32 rows, which it can alias. It fails for a finite
// component beyond the range of the field's type; CheckRows finds the other invalid ones.
func EncodeVectors(field *seguepb.Field, components []float32) (column.Column, *ValueError) {
	values, encoding, dimension := NewColumn(field), GetEncoding(field), int(field.GetDimension())
	values.Data = encoding.Encode(components)
	var buffer []float32
	for row := 0; encoding != column.Float32 && row < values.Len(); row++ {
		for index, rounded := range encoding.Decode(values.Bytes(row), &buffer) {
			if original := components[row*dimension+index]; !simd.IsFinite(rounded) && simd.IsFinite(original) {
				return values, &ValueError{
					field.GetName(),
					row,
					fmt.Errorf("component %d is %v, outside the range of %s",
						index, original, GetTypeProperties(field.GetType()).Name),
				}
			}
		}
	}
	return values, nil
}

func checkString(value []byte, maxLength int) error {
	if len(value) > maxLength {
		return fmt.Errorf("the string has %d bytes, and max_length is %d", len(value), maxLength)
	}
	if !utf8.Valid(value) {
		return errors.New("the string is not valid UTF-8")
	}
	return nil
}

// checkDynamicKeys checks that valid JSON text is an object in which no key is the name of a field.
func checkDynamicKeys(collection *seguepb.Schema, text []byte) error {
	object := gjson.ParseBytes(text)
	if !object.IsObject() {
		return errors.New("the value is not a JSON object")
	}
	for key := range object.ForEach {
		if FindFieldByName(collection, key.Str) != nil {
			return fmt.Errorf("the dynamic key %q is the name of a field", key.Str)
		}
	}
	return nil
}

// FormatArray checks the elements of one row of an array field, and returns the row's column encoding.
func FormatArray(field *seguepb.Field, elements *column.Column) ([]byte, error) {
	if elements.Len() > int(field.GetMaxCapacity()) {
		return nil, fmt.Errorf(
			"the array has %d elements, and max_capacity is %d",
			elements.Len(),
			field.GetMaxCapacity(),
		)
	}
	elementField := GetElementField(field)
	text := append(make([]byte, 0, len(elements.Data)+3*elements.Len()+2), '[')
	for index := range elements.Len() {
		if err := CheckValue(elementField, elements, index); err != nil {
			return nil, fmt.Errorf("element %d: %w", index, err)
		}
		if index > 0 {
			text = append(text, ',')
		}
		text = AppendScalarJSON(text, field.GetElementType(), elements, index)
	}
	return append(text, ']'), nil
}

// AppendScalarJSON appends the JSON text of a valid boolean, number or string. It parses back to the same value.
func AppendScalarJSON(output []byte, dataType seguepb.DataType, values *column.Column, row int) []byte {
	switch dataType {
	case TypeBool:
		return strconv.AppendBool(output, values.Data[row] != 0)
	case TypeFloat, TypeDouble:
		return jsonvalue.AppendFloat(output, values.Float64(row), GetTypeProperties(dataType).FloatBits)
	case TypeString:
		return jsonvalue.AppendString(output, values.Bytes(row))
	}
	return strconv.AppendInt(output, values.Int64(row), 10)
}
