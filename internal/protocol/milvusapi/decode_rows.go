package milvusapi

import (
	"bytes"
	"encoding/json"
	"fmt"
	"math"
	"unicode/utf8"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// decodeRows validates the columns of a write and returns them in the order of schema.NewBatch.
// An absent automatic key leaves the first column empty. Vector columns alias fieldsData.
func decodeRows(collectionSchema *seguepb.Schema, fieldsData []*schemapb.FieldData, rowCount int) (column.Batch, error) {
	if rowCount < 1 || rowCount > MaxWriteRows {
		return nil, newInvalidError("num_rows is %d, outside [1, %d]", rowCount, MaxWriteRows)
	}
	dataByField := make(map[uint32]*schemapb.FieldData, len(fieldsData))
	for _, data := range fieldsData {
		field := findWrittenField(collectionSchema, data)
		if field == nil {
			return nil, newInvalidError("field %.255q is not in the schema", data.GetFieldName())
		}
		if dataByField[field.GetId()] != nil {
			return nil, newInvalidError("field %q occurs twice", field.GetName())
		}
		dataByField[field.GetId()] = data
	}
	rows, totalBytes := schema.NewBatch(collectionSchema), 0
	for index := range rows {
		field := schema.FindField(collectionSchema, rows[index].FieldID)
		data := dataByField[field.GetId()]
		if data == nil && field.GetAutoId() {
			continue
		}
		var err error
		rows[index], err = decodeColumn(field, data, rowCount)
		if err == nil && field.GetDynamic() {
			err = checkDynamicRows(collectionSchema, &rows[index])
		}
		if totalBytes += len(rows[index].Data); err == nil {
			err = checkWriteBytes(totalBytes)
		}
		if err != nil {
			return nil, fmt.Errorf("field %q: %w", field.GetName(), err)
		}
	}
	return rows, nil
}

func findWrittenField(collectionSchema *seguepb.Schema, data *schemapb.FieldData) *seguepb.Field {
	switch {
	case data.GetIsDynamic():
		return schema.FindDynamicField(collectionSchema)
	case data.GetFieldName() == "":
		return schema.FindField(collectionSchema, uint32(data.GetFieldId()))
	}
	return schema.FindFieldByName(collectionSchema, data.GetFieldName())
}

func checkWriteBytes(size int) error {
	if size > maxWriteBytes {
		return newInvalidError("the rows exceed the limit of %d bytes with nulls and defaults filled in", maxWriteBytes)
	}
	return nil
}

// decodeColumn returns rowCount values of field. data is nil if the request omits the field.
func decodeColumn(field *seguepb.Field, data *schemapb.FieldData, rowCount int) (column.Column, error) {
	decoded := schema.NewColumn(field)
	if declared, expected := data.GetType(), milvusTypes[field.GetType()]; declared != schemapb.DataType_None && declared != expected &&
		(declared != schemapb.DataType_String || expected != schemapb.DataType_VarChar) {
		return decoded, newInvalidError("the data has type %s, expected %s", declared, expected)
	}
	if schema.IsVector(field) {
		return decodeVectors(field, data, rowCount)
	}
	source, err := newValueSource(field, data.GetScalars())
	if err != nil {
		return decoded, err
	}
	validFlags, validCount := data.GetValidData(), rowCount
	if data == nil {
		validFlags = make([]bool, rowCount)
	}
	if len(validFlags) != 0 && len(validFlags) != rowCount {
		return decoded, newInvalidError("valid_data has %d flags for %d rows", len(validFlags), rowCount)
	}
	for _, isValid := range validFlags {
		if !isValid {
			validCount--
		}
	}
	// A request holds either one value per row, or only the values that are not null.
	if source.count != rowCount && source.count != validCount {
		return decoded, newInvalidError("the data has %d values of type %s, expected %d", source.count, milvusTypes[field.GetType()], validCount)
	}
	if err := checkWriteBytes((rowCount - validCount) * len(field.DefaultValue)); err != nil {
		return decoded, err
	}
	decoded.Data = make([]byte, 0, rowCount*decoded.Width)
	nextValue := 0
	for row := range rowCount {
		isValid := len(validFlags) == 0 || validFlags[row]
		switch {
		case isValid:
			if err := source.appendValue(&decoded, nextValue); err != nil {
				return decoded, fmt.Errorf("row %d: %w", row, err)
			}
		case field.DefaultValue != nil:
			decoded.Append(field.DefaultValue)
		case field.GetDynamic():
			decoded.Append([]byte("{}"))
		case field.GetNullable():
			decoded.AppendNull()
		default:
			return decoded, newInvalidError("row %d has no value, and the field is not nullable and has no default", row)
		}
		if isValid || source.count == rowCount {
			nextValue++
		}
	}
	return decoded, nil
}

func decodeVectors(field *seguepb.Field, data *schemapb.FieldData, rowCount int) (column.Column, error) {
	decoded, dimension := schema.NewColumn(field), int(field.GetDimension())
	vectors := data.GetVectors()
	values := vectors.GetFloatVector().GetData()
	switch {
	case vectors.GetFloatVector() == nil:
		return decoded, newInvalidError("the request has no FloatVector data")
	case vectors.GetDim() != int64(dimension):
		return decoded, newInvalidError("the dimension is %d, expected %d", vectors.GetDim(), dimension)
	case len(values) != rowCount*dimension:
		return decoded, newInvalidError("the data has %d components, expected %d rows of dimension %d", len(values), rowCount, dimension)
	}
	for row, isValid := range data.GetValidData() {
		if !isValid {
			return decoded, newInvalidError("row %d is null, and the field is not nullable", row)
		}
	}
	if index := findNonFinite(values); index >= 0 {
		return decoded, newInvalidError("row %d: component %d is %v, expected a finite number", index/dimension, index%dimension, values[index])
	}
	decoded.Data = column.Cast[byte](values)
	return decoded, nil
}

// findNonFinite returns the index of the first NaN or infinity, or -1.
func findNonFinite(values []float32) int {
	const exponentMask = 0x7f800000
	for index, bits := range column.Cast[uint32](values) {
		if bits&exponentMask == exponentMask {
			return index
		}
	}
	return -1
}

// valueSource gives access to the values of a request that have the type of a field.
type valueSource struct {
	count int
	// appendValue validates the value at index and appends it to target.
	appendValue func(target *column.Column, index int) error
}

func newSource[Value any](values []Value, appendValue func(*column.Column, Value) error) valueSource {
	return valueSource{len(values), func(target *column.Column, index int) error { return appendValue(target, values[index]) }}
}

func newValueSource(field *seguepb.Field, scalars *schemapb.ScalarField) (valueSource, error) {
	switch field.GetType() {
	case typeBool:
		return newSource(scalars.GetBoolData().GetData(), func(target *column.Column, value bool) error {
			encoded := [1]byte{}
			if value {
				encoded[0] = 1
			}
			target.Append(encoded[:])
			return nil
		}), nil
	case typeInt8, typeInt16, typeInt32:
		return newSource(scalars.GetIntData().GetData(), func(target *column.Column, value int32) error {
			target.AppendInt64(int64(value))
			return checkIntegerRange(field.GetType(), value)
		}), nil
	case typeInt64:
		return newSource(scalars.GetLongData().GetData(), func(target *column.Column, value int64) error {
			target.AppendInt64(value)
			return nil
		}), nil
	case typeFloat:
		return newSource(scalars.GetFloatData().GetData(), appendFloat), nil
	case typeDouble:
		return newSource(scalars.GetDoubleData().GetData(), appendFloat), nil
	case typeString:
		return newSource(scalars.GetStringData().GetData(), func(target *column.Column, value string) error {
			target.Append([]byte(value))
			return checkString(field, value)
		}), nil
	case typeJSON:
		return newSource(scalars.GetJsonData().GetData(), func(target *column.Column, value []byte) error {
			target.Append(value)
			return checkJSON(value)
		}), nil
	case typeArray:
		return newSource(scalars.GetArrayData().GetData(), func(target *column.Column, value *schemapb.ScalarField) error {
			text, err := formatArray(field, value)
			target.Append(text)
			return err
		}), nil
	}
	return valueSource{}, newUnsupportedError("data type %s", field.GetType())
}

func appendFloat[Float float32 | float64](target *column.Column, value Float) error {
	target.AppendFloat64(float64(value))
	return checkFinite(value)
}

func checkFinite[Float float32 | float64](value Float) error {
	if math.IsNaN(float64(value)) || math.IsInf(float64(value), 0) {
		return newInvalidError("the value is %v, expected a finite number", value)
	}
	return nil
}

func checkIntegerRange(dataType seguepb.DataType, value int32) error {
	if !schema.IsIntegerInRange(dataType, int64(value)) {
		return newInvalidError("the value %d is outside the range of %s", value, milvusTypes[dataType])
	}
	return nil
}

func checkString(field *seguepb.Field, value string) error {
	if len(value) > int(field.GetMaxLength()) {
		return newInvalidError("the string has %d bytes, and max_length is %d", len(value), field.GetMaxLength())
	}
	if !utf8.ValidString(value) {
		return newInvalidError("the string is not valid UTF-8")
	}
	return nil
}

func checkJSON(value []byte) error {
	switch {
	case len(value) > maxJSONBytes:
		return newInvalidError("the JSON value has %d bytes, and the limit is %d", len(value), maxJSONBytes)
	case !utf8.Valid(value):
		return newInvalidError("the JSON value is not valid UTF-8")
	case !json.Valid(value):
		return newInvalidError("the value is not valid JSON")
	}
	return nil
}

// formatArray validates the elements of one row and returns their JSON text.
func formatArray(field *seguepb.Field, array *schemapb.ScalarField) ([]byte, error) {
	elementType := field.GetElementType()
	switch data := array.GetData().(type) {
	case nil:
		return []byte("[]"), nil
	case *schemapb.ScalarField_BoolData:
		return formatElements(field, elementType == typeBool, data.BoolData.GetData(), func(bool) error { return nil })
	case *schemapb.ScalarField_IntData:
		hasType := elementType == typeInt8 || elementType == typeInt16 || elementType == typeInt32
		return formatElements(field, hasType, data.IntData.GetData(), func(value int32) error { return checkIntegerRange(elementType, value) })
	case *schemapb.ScalarField_LongData:
		return formatElements(field, elementType == typeInt64, data.LongData.GetData(), func(int64) error { return nil })
	case *schemapb.ScalarField_FloatData:
		return formatElements(field, elementType == typeFloat, data.FloatData.GetData(), checkFinite)
	case *schemapb.ScalarField_DoubleData:
		return formatElements(field, elementType == typeDouble, data.DoubleData.GetData(), checkFinite)
	case *schemapb.ScalarField_StringData:
		return formatElements(field, elementType == typeString, data.StringData.GetData(), func(value string) error { return checkString(field, value) })
	}
	return nil, newInvalidError("the array elements must have type %s", milvusTypes[elementType])
}

func formatElements[Value any](field *seguepb.Field, hasElementType bool, values []Value, checkValue func(Value) error) ([]byte, error) {
	switch {
	case len(values) == 0:
		return []byte("[]"), nil
	case !hasElementType:
		return nil, newInvalidError("the array elements must have type %s", milvusTypes[field.GetElementType()])
	case len(values) > int(field.GetMaxCapacity()):
		return nil, newInvalidError("the array has %d elements, and max_capacity is %d", len(values), field.GetMaxCapacity())
	}
	for index, value := range values {
		if err := checkValue(value); err != nil {
			return nil, fmt.Errorf("element %d: %w", index, err)
		}
	}
	return marshalJSON(values)
}

// marshalJSON is json.Marshal without the escaping of HTML characters.
func marshalJSON(value any) ([]byte, error) {
	var text bytes.Buffer
	encoder := json.NewEncoder(&text)
	encoder.SetEscapeHTML(false)
	err := encoder.Encode(value)
	return bytes.TrimSuffix(text.Bytes(), []byte("\n")), err
}

// checkDynamicRows checks that each row is an object in which no key is the name of a field.
func checkDynamicRows(collectionSchema *seguepb.Schema, values *column.Column) error {
	for row := range values.Len() {
		if string(values.Bytes(row)) == "{}" {
			continue
		}
		var object map[string]json.RawMessage
		if json.Unmarshal(values.Bytes(row), &object) != nil || object == nil {
			return newInvalidError("row %d is not a JSON object", row)
		}
		for key := range object {
			if schema.FindFieldByName(collectionSchema, key) != nil {
				return newInvalidError("row %d: the dynamic key %q is the name of a field", row, key)
			}
		}
	}
	return nil
}
