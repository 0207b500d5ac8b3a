package milvusapi

import (
	"errors"
	"fmt"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// decodeRows converts and validates the columns of a write.
func decodeRows(
	reservation *Reservation, collectionSchema *seguepb.Schema, fieldsData []*schemapb.FieldData, rowCount int,
) (column.Batch, error) {
	omittedBytes := countOmittedBytes(collectionSchema, fieldsData, rowCount)
	memory := expansion{reservation: reservation}
	if err := memory.setSize(rowCopyCount * omittedBytes); err != nil {
		return nil, err
	}
	rows, err := ConvertRows(collectionSchema, fieldsData, rowCount)
	if err != nil {
		return nil, err
	}
	if invalid := schema.CheckRows(collectionSchema, rows); invalid != nil {
		return nil, newInvalidError("%v", invalid)
	}
	return rows, memory.setSize(rowCopyCount * (omittedBytes + countArrayBytes(collectionSchema, rows)))
}

// ConvertRows returns Milvus columns in the order of schema.NewBatch, without schema.CheckRows.
// An absent automatic key leaves the first column empty. Vector columns alias fieldsData.
func ConvertRows(
	collectionSchema *seguepb.Schema,
	fieldsData []*schemapb.FieldData,
	rowCount int,
) (column.Batch, error) {
	if rowCount < 1 || rowCount > MaxWriteRows {
		return nil, newInvalidError("num_rows is %d, outside [1, %d]", rowCount, MaxWriteRows)
	}
	dataByField := make(map[uint32]*schemapb.FieldData, len(fieldsData))
	for _, data := range fieldsData {
		field := findWrittenField(collectionSchema, data)
		if field == nil && isEmptyDynamicColumn(data) {
			continue
		}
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
		// With allow_insert_auto_id, the Node SDK sends a key column without values for rows that omit the key.
		if field.GetAutoId() && (data == nil || isEmptyKeyColumn(data)) {
			continue
		}
		var err error
		rows[index], err = decodeColumn(field, data, rowCount)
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
		if field := schema.FindField(collectionSchema, uint32(data.GetFieldId())); !schema.IsHidden(field) {
			return field
		}
	}
	return schema.FindFieldByName(collectionSchema, data.GetFieldName())
}

func isEmptyKeyColumn(data *schemapb.FieldData) bool {
	scalars := data.GetScalars()
	return len(data.GetValidData()) == 0 &&
		(scalars.GetLongData() != nil && len(scalars.GetLongData().GetData()) == 0 ||
			scalars.GetStringData() != nil && len(scalars.GetStringData().GetData()) == 0)
}

func checkWriteBytes(size int) error {
	if size > maxWriteBytes {
		return newInvalidError("the rows exceed the limit of %d bytes with nulls and defaults filled in", maxWriteBytes)
	}
	return nil
}

// decodeColumn returns rowCount values of field. data is nil if the request omits the field.
func decodeColumn(field *seguepb.Field, data *schemapb.FieldData, rowCount int) (column.Column, error) {
	if schema.IsVector(field) {
		return decodeVectors(field, data, rowCount)
	}
	decoded := schema.NewColumn(field)
	if declared, expected := data.GetType(), milvusTypes[field.GetType()]; declared != schemapb.DataType_None &&
		declared != expected &&
		(declared != schemapb.DataType_String || expected != schemapb.DataType_VarChar) {
		return decoded, newInvalidError("the data has type %s, expected %s", declared, expected)
	}
	if schema.IsSparse(field) {
		return decodeSparseVectors(field, data, rowCount)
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
		return decoded, newInvalidError(
			"the data has %d values of type %s, expected %d",
			source.count,
			milvusTypes[field.GetType()],
			validCount,
		)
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
				return decoded, newInvalidError("row %d: %v", row, err)
			}
		case !appendOmittedValue(&decoded, field):
			return decoded, newInvalidError(
				"row %d has no value, and the field is not nullable and has no default",
				row,
			)
		}
		if isValid || source.count == rowCount {
			nextValue++
		}
	}
	return decoded, nil
}

// appendOmittedValue appends what field has in a row that omits it, and reports whether a row may.
func appendOmittedValue(target *column.Column, field *seguepb.Field) (isOptional bool) {
	switch {
	case field.DefaultValue != nil || schema.IsFunctionOutput(field):
		target.Append(field.DefaultValue)
	case field.GetDynamic():
		target.Append([]byte("{}"))
	case field.GetNullable():
		target.AppendNull()
	default:
		return false
	}
	return true
}

var errEmptyJSON = errors.New(`the value is not valid JSON, but empty. The Node SDK sends null, false, 0 and "" so; ` +
	"omit the field to store null")

// valueSource gives access to the values of a request that have the type of a field.
type valueSource struct {
	count int
	// appendValue appends the value at index to target.
	appendValue func(target *column.Column, index int) error
}

func newSource[Value any](values []Value, appendValue func(*column.Column, Value)) valueSource {
	return valueSource{len(values), func(target *column.Column, index int) error {
		appendValue(target, values[index])
		return nil
	}}
}

func newValueSource(field *seguepb.Field, scalars *schemapb.ScalarField) (valueSource, error) {
	switch field.GetType() {
	case schema.TypeBool:
		return newSource(scalars.GetBoolData().GetData(), (*column.Column).AppendBool), nil
	case schema.TypeInt8, schema.TypeInt16, schema.TypeInt32:
		return newSource(scalars.GetIntData().GetData(), func(target *column.Column, value int32) {
			target.AppendInt64(int64(value))
		}), nil
	case schema.TypeInt64:
		return newSource(scalars.GetLongData().GetData(), (*column.Column).AppendInt64), nil
	case schema.TypeFloat:
		return newSource(scalars.GetFloatData().GetData(), func(target *column.Column, value float32) {
			target.AppendFloat64(float64(value))
		}), nil
	case schema.TypeDouble:
		return newSource(scalars.GetDoubleData().GetData(), (*column.Column).AppendFloat64), nil
	case schema.TypeString:
		return newSource(scalars.GetStringData().GetData(), func(target *column.Column, value string) {
			target.Append([]byte(value))
		}), nil
	case schema.TypeJSON:
		values := scalars.GetJsonData().GetData()
		return valueSource{len(values), func(target *column.Column, index int) error {
			if len(values[index]) == 0 {
				return errEmptyJSON
			}
			target.Append(values[index])
			return nil
		}}, nil
	case schema.TypeArray:
		arrays := scalars.GetArrayData().GetData()
		return valueSource{len(arrays), func(target *column.Column, index int) error {
			text, err := formatArray(field, arrays[index])
			target.Append(text)
			return err
		}}, nil
	}
	return valueSource{}, newUnsupportedError("data type %s", field.GetType())
}

// formatArray returns the column encoding of one row of an array field.
func formatArray(field *seguepb.Field, array *schemapb.ScalarField) ([]byte, error) {
	elementField := schema.GetElementField(field)
	source, err := newValueSource(elementField, array)
	if err != nil {
		return nil, err
	}
	// An empty list of any type is a tag and a length of zero.
	const emptyListBytes = 2
	if source.count == 0 && proto.Size(array) > emptyListBytes {
		return nil, fmt.Errorf("the array elements must have type %s", milvusTypes[field.GetElementType()])
	}
	elements := schema.NewColumn(elementField)
	elements.Data = make([]byte, 0, source.count*elements.Width)
	for index := range source.count {
		if err := source.appendValue(&elements, index); err != nil {
			return nil, err
		}
	}
	return schema.FormatArray(field, &elements)
}
