package rest

import (
	"encoding/json"
	"fmt"
	"slices"
	"strconv"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/internal/model/jsonvalue"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// reservationStepBytes is how much decoded data may accumulate before it is added to the reservation.
const reservationStepBytes = 64 << 10

var errDifferentFields = newInvalidError("all rows of a partial upsert must have the same fields of the schema")

// rowDecoder converts JSON rows to the columns of a write. It checks types; milvusapi checks the values.
type rowDecoder struct {
	scanner
	reservation *milvusapi.Reservation
	// unreservedBytes is the decoded data that the reservation does not cover yet.
	unreservedBytes int
	columns         []*columnBuilder
	columnsByName   map[string]*columnBuilder
	// dynamicRows is nil if the collection has no dynamic field.
	dynamicRows *schemapb.JSONArray
	rowCount    int
	// isPartial leaves out the fields that the first row omits. The other rows must omit the same.
	isPartial bool
}

// columnBuilder collects the values of one field that are not null.
type columnBuilder struct {
	field         *schemapb.FieldSchema
	dimension     int
	vectors       []float32
	sparseVectors [][]byte
	scalars       *schemapb.ScalarField
	validFlags    []bool
}

// decodeRows decodes an array of row objects, or a single one.
func decodeRows(
	schema *schemapb.CollectionSchema,
	text []byte,
	reservation *milvusapi.Reservation,
	isPartial bool,
) ([]*schemapb.FieldData, int, error) {
	decoder := &rowDecoder{
		scanner:       scanner{text: text},
		reservation:   reservation,
		isPartial:     isPartial,
		columnsByName: map[string]*columnBuilder{},
	}
	for _, field := range schema.GetFields() {
		builder := &columnBuilder{
			field:     field,
			scalars:   newScalars(field.GetDataType()),
			dimension: getDimension(field),
		}
		decoder.columns, decoder.columnsByName[field.GetName()] = append(decoder.columns, builder), builder
	}
	if schema.GetEnableDynamicField() {
		decoder.dynamicRows = &schemapb.JSONArray{}
	}
	var err error
	if decoder.peekByte() == '{' {
		err = decoder.readRow()
	} else {
		err = decoder.readArray(decoder.readRow)
	}
	if err == nil {
		err = decoder.checkEnd()
	}
	if err != nil {
		return nil, 0, fmt.Errorf("data: row %d: %w", decoder.rowCount, err)
	}
	return decoder.buildColumns(), decoder.rowCount, nil
}

func (d *rowDecoder) readRow() error {
	if d.rowCount == milvusapi.MaxWriteRows {
		return newInvalidError("a write has at most %d rows", milvusapi.MaxWriteRows)
	}
	rowStart := d.position
	// Each undeclared member is appended with a comma before it.
	var dynamicMembers []byte
	err := d.readObject(func(key []byte, keyPosition int) error {
		if builder := d.columnsByName[string(key)]; builder != nil {
			if err := d.readField(builder); err != nil {
				return fmt.Errorf("field %q: %w", key, err)
			}
			return nil
		}
		if d.dynamicRows == nil {
			return newInvalidError("field %.255q is not in the schema", key)
		}
		_, err := d.skipValue()
		dynamicMembers = append(append(dynamicMembers, ','), d.text[keyPosition:d.position]...)
		return err
	})
	if err != nil {
		return err
	}
	for _, builder := range d.columns {
		if len(builder.validFlags) > d.rowCount || d.isPartial && len(builder.validFlags) == 0 {
			continue
		}
		if d.isPartial {
			return fmt.Errorf("field %q: %w", builder.field.GetName(), errDifferentFields)
		}
		if builder.dimension > 0 {
			return newInvalidError("field %q has no value", builder.field.GetName())
		}
		builder.validFlags = append(builder.validFlags, false)
	}
	if d.dynamicRows != nil {
		object := []byte("{}")
		if len(dynamicMembers) > 0 {
			object = append(dynamicMembers, '}')
			object[0] = '{'
		}
		d.dynamicRows.Data = append(d.dynamicRows.Data, object)
	}
	if d.rowCount++; d.rowCount == 1 {
		d.growVectors(len(d.text) / (d.position - rowStart))
	}
	return d.addDecodedBytes(milvusapi.DecodedStringBytes * len(d.columns))
}

// growVectors allocates the vector columns once. A component takes at least 2 bytes of text, so they are at
// most twice as large as the text.
func (d *rowDecoder) growVectors(estimatedRowCount int) {
	for _, builder := range d.columns {
		// The first row has a vector of each field that the write includes.
		builder.vectors = slices.Grow(builder.vectors, (estimatedRowCount-1+estimatedRowCount/16)*len(builder.vectors))
	}
}

func (d *rowDecoder) addDecodedBytes(byteCount int) error {
	if d.unreservedBytes += byteCount; d.unreservedBytes < reservationStepBytes {
		return nil
	}
	byteCount, d.unreservedBytes = d.unreservedBytes, 0
	return d.reservation.Grow(byteCount)
}

func (d *rowDecoder) readField(builder *columnBuilder) (err error) {
	if len(builder.validFlags) > d.rowCount {
		return newInvalidError("the row has the field twice")
	}
	if len(builder.validFlags) < d.rowCount {
		return errDifferentFields
	}
	if builder.dimension > 0 {
		builder.validFlags = append(builder.validFlags, true)
		builder.vectors, err = d.readFieldVector(builder.vectors, builder.field.GetDataType())
		if dimension := len(
			builder.vectors,
		) - d.rowCount*builder.dimension; err == nil &&
			dimension != builder.dimension {
			return newInvalidError("the dimension is %d, expected %d", dimension, builder.dimension)
		}
		return err
	}
	isNull := d.consumeLiteral("null")
	if builder.validFlags = append(builder.validFlags, !isNull); isNull {
		return nil
	}
	if builder.field.GetDataType() == schemapb.DataType_SparseFloatVector {
		vector, err := d.readSparseVector()
		builder.sparseVectors, d.unreservedBytes = append(builder.sparseVectors, vector), d.unreservedBytes+len(vector)
		return err
	}
	arrays := builder.scalars.GetArrayData()
	if arrays == nil {
		return d.readScalar(builder.scalars)
	}
	elements := newScalars(builder.field.GetElementType())
	arrays.Data, d.unreservedBytes = append(arrays.Data, elements), d.unreservedBytes+milvusapi.DecodedMessageBytes
	return d.readArray(func() error {
		if err := d.readScalar(elements); err != nil {
			return err
		}
		return d.addDecodedBytes(milvusapi.DecodedStringBytes / 2)
	})
}

func (d *rowDecoder) buildColumns() []*schemapb.FieldData {
	var columns []*schemapb.FieldData
	for _, builder := range d.columns {
		// An absent column has no valid row. It is left out, as an automatic key must be. A partial upsert stores nulls.
		if len(builder.validFlags) == 0 || !d.isPartial && !slices.Contains(builder.validFlags, true) {
			continue
		}
		data := &schemapb.FieldData{
			FieldName: builder.field.GetName(),
			ValidData: builder.validFlags,
			Field:     &schemapb.FieldData_Scalars{Scalars: builder.scalars},
		}
		if builder.dimension > 0 {
			data.Field = &schemapb.FieldData_Vectors{Vectors: &schemapb.VectorField{
				Dim: int64(
					builder.dimension,
				),
				Data: &schemapb.VectorField_FloatVector{FloatVector: &schemapb.FloatArray{Data: builder.vectors}},
			}}
		}
		if builder.sparseVectors != nil {
			data.Field = &schemapb.FieldData_Vectors{Vectors: &schemapb.VectorField{
				Data: &schemapb.VectorField_SparseFloatVector{
					SparseFloatVector: &schemapb.SparseFloatArray{Contents: builder.sparseVectors},
				},
			}}
		}
		columns = append(columns, data)
	}
	if d.dynamicRows != nil {
		scalars := &schemapb.ScalarField{Data: &schemapb.ScalarField_JsonData{JsonData: d.dynamicRows}}
		columns = append(
			columns,
			&schemapb.FieldData{IsDynamic: true, Field: &schemapb.FieldData_Scalars{Scalars: scalars}},
		)
	}
	return columns
}

// newScalars returns an empty list of values of dataType.
func newScalars(dataType schemapb.DataType) *schemapb.ScalarField {
	scalars := &schemapb.ScalarField{}
	switch dataType {
	case schemapb.DataType_Bool:
		scalars.Data = &schemapb.ScalarField_BoolData{BoolData: &schemapb.BoolArray{}}
	case schemapb.DataType_Int8, schemapb.DataType_Int16, schemapb.DataType_Int32:
		scalars.Data = &schemapb.ScalarField_IntData{IntData: &schemapb.IntArray{}}
	case schemapb.DataType_Int64:
		scalars.Data = &schemapb.ScalarField_LongData{LongData: &schemapb.LongArray{}}
	case schemapb.DataType_Float:
		scalars.Data = &schemapb.ScalarField_FloatData{FloatData: &schemapb.FloatArray{}}
	case schemapb.DataType_Double:
		scalars.Data = &schemapb.ScalarField_DoubleData{DoubleData: &schemapb.DoubleArray{}}
	case schemapb.DataType_VarChar:
		scalars.Data = &schemapb.ScalarField_StringData{StringData: &schemapb.StringArray{}}
	case schemapb.DataType_JSON:
		scalars.Data = &schemapb.ScalarField_JsonData{JsonData: &schemapb.JSONArray{}}
	case schemapb.DataType_Array:
		scalars.Data = &schemapb.ScalarField_ArrayData{ArrayData: &schemapb.ArrayArray{}}
	}
	return scalars
}

// readScalar appends the next value to scalars, whose type it must have.
func (s *scanner) readScalar(scalars *schemapb.ScalarField) error {
	switch data := scalars.GetData().(type) {
	case *schemapb.ScalarField_BoolData:
		value, err := s.readBool()
		data.BoolData.Data = append(data.BoolData.Data, value)
		return err
	case *schemapb.ScalarField_IntData:
		value, err := s.readInteger(32)
		data.IntData.Data = append(data.IntData.Data, int32(value))
		return err
	case *schemapb.ScalarField_LongData:
		value, err := s.readInteger(64)
		data.LongData.Data = append(data.LongData.Data, value)
		return err
	case *schemapb.ScalarField_FloatData:
		value, err := s.readFloat32()
		data.FloatData.Data = append(data.FloatData.Data, value)
		return err
	case *schemapb.ScalarField_DoubleData:
		value, err := s.readFloat64()
		data.DoubleData.Data = append(data.DoubleData.Data, value)
		return err
	case *schemapb.ScalarField_StringData:
		value, err := s.readString()
		data.StringData.Data = append(data.StringData.Data, string(value))
		return err
	case *schemapb.ScalarField_JsonData:
		value, err := s.skipValue()
		data.JsonData.Data = append(data.JsonData.Data, jsonvalue.UnwrapDocument(value))
		return err
	}
	return newInvalidError("the field's type takes no value here")
}

// decodeDefaultValue converts the defaultValue of a field definition.
func decodeDefaultValue(dataType schemapb.DataType, text json.RawMessage) (*schemapb.ValueField, error) {
	input, scalars := scanner{text: text}, newScalars(dataType)
	if len(text) == 0 || input.consumeLiteral("null") {
		return nil, nil
	}
	if err := input.readScalar(scalars); err != nil {
		return nil, fmt.Errorf("defaultValue: %w", err)
	}
	value := &schemapb.ValueField{}
	switch data := scalars.GetData().(type) {
	case *schemapb.ScalarField_BoolData:
		value.Data = &schemapb.ValueField_BoolData{BoolData: data.BoolData.Data[0]}
	case *schemapb.ScalarField_IntData:
		value.Data = &schemapb.ValueField_IntData{IntData: data.IntData.Data[0]}
	case *schemapb.ScalarField_LongData:
		value.Data = &schemapb.ValueField_LongData{LongData: data.LongData.Data[0]}
	case *schemapb.ScalarField_FloatData:
		value.Data = &schemapb.ValueField_FloatData{FloatData: data.FloatData.Data[0]}
	case *schemapb.ScalarField_DoubleData:
		value.Data = &schemapb.ValueField_DoubleData{DoubleData: data.DoubleData.Data[0]}
	case *schemapb.ScalarField_StringData:
		value.Data = &schemapb.ValueField_StringData{StringData: data.StringData.Data[0]}
	case *schemapb.ScalarField_JsonData:
		value.Data = &schemapb.ValueField_BytesData{BytesData: data.JsonData.Data[0]}
	}
	return value, nil
}

// getDimension returns 0 unless field has dense vectors. Any other field can keep a parameter "dim" without effect.
func getDimension(field *schemapb.FieldSchema) (dimension int) {
	isDense := slices.Contains([]schemapb.DataType{
		schemapb.DataType_FloatVector, schemapb.DataType_Float16Vector, schemapb.DataType_BFloat16Vector,
	}, field.GetDataType())
	for _, parameter := range field.GetTypeParams() {
		if isDense && parameter.GetKey() == "dim" {
			dimension, _ = strconv.Atoi(parameter.GetValue())
		}
	}
	return dimension
}
