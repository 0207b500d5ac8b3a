package milvusapi

import (
	"encoding/json"
	"fmt"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

func wrapBools(values []bool) *schemapb.ScalarField {
	return &schemapb.ScalarField{Data: &schemapb.ScalarField_BoolData{BoolData: &schemapb.BoolArray{Data: values}}}
}

func wrapInt32s(values []int32) *schemapb.ScalarField {
	return &schemapb.ScalarField{Data: &schemapb.ScalarField_IntData{IntData: &schemapb.IntArray{Data: values}}}
}

func wrapInt64s(values []int64) *schemapb.ScalarField {
	return &schemapb.ScalarField{Data: &schemapb.ScalarField_LongData{LongData: &schemapb.LongArray{Data: values}}}
}

func wrapFloat32s(values []float32) *schemapb.ScalarField {
	return &schemapb.ScalarField{Data: &schemapb.ScalarField_FloatData{FloatData: &schemapb.FloatArray{Data: values}}}
}

func wrapFloat64s(values []float64) *schemapb.ScalarField {
	return &schemapb.ScalarField{
		Data: &schemapb.ScalarField_DoubleData{DoubleData: &schemapb.DoubleArray{Data: values}},
	}
}

func wrapStrings(values []string) *schemapb.ScalarField {
	return &schemapb.ScalarField{
		Data: &schemapb.ScalarField_StringData{StringData: &schemapb.StringArray{Data: values}},
	}
}

func wrapJSON(values [][]byte) *schemapb.ScalarField {
	return &schemapb.ScalarField{Data: &schemapb.ScalarField_JsonData{JsonData: &schemapb.JSONArray{Data: values}}}
}

func mapRows[Value any](values *column.Column, getValue func(row int) Value) []Value {
	mapped := make([]Value, values.Len())
	for row := range mapped {
		mapped[row] = getValue(row)
	}
	return mapped
}

func copyStrings(values *column.Column) []string {
	// The strings share one allocation.
	text := string(values.Data)
	return mapRows(values, func(row int) string {
		end := int(values.Offsets[row+1])
		return text[end-len(values.Bytes(row)) : end]
	})
}

func encodeKeys(keys *column.Column) *schemapb.IDs {
	if keys.Width > 0 {
		return &schemapb.IDs{
			IdField: &schemapb.IDs_IntId{IntId: &schemapb.LongArray{Data: column.Cast[int64](keys.Data)}},
		}
	}
	return &schemapb.IDs{IdField: &schemapb.IDs_StrId{StrId: &schemapb.StringArray{Data: copyStrings(keys)}}}
}

// encodeColumn returns the Milvus form of values, with a placeholder for each null. It may alias values.
func encodeColumn(field *seguepb.Field, values *column.Column) (*schemapb.FieldData, error) {
	data := &schemapb.FieldData{
		Type:      milvusTypes[field.GetType()],
		FieldName: field.GetName(),
		FieldId:   int64(field.GetId()),
		IsDynamic: field.GetDynamic(),
	}
	if field.GetNullable() {
		data.ValidData = mapRows(values, func(row int) bool { return !values.IsNull(row) })
	}
	var scalars *schemapb.ScalarField
	switch field.GetType() {
	case schema.TypeVector, schema.TypeFloat16Vector, schema.TypeBFloat16Vector:
		data.Field = &schemapb.FieldData_Vectors{Vectors: encodeVectors(field, values)}
		return data, nil
	case schema.TypeSparse:
		data.Field = &schemapb.FieldData_Vectors{Vectors: encodeSparseVectors(values)}
		return data, nil
	case schema.TypeBool:
		scalars = wrapBools(mapRows(values, func(row int) bool { return values.Data[row] != 0 }))
	case schema.TypeInt8, schema.TypeInt16, schema.TypeInt32:
		scalars = wrapInt32s(mapRows(values, func(row int) int32 { return int32(values.Int64(row)) }))
	case schema.TypeInt64:
		scalars = wrapInt64s(column.Cast[int64](values.Data))
	case schema.TypeFloat:
		scalars = wrapFloat32s(mapRows(values, func(row int) float32 { return float32(values.Float64(row)) }))
	case schema.TypeDouble:
		scalars = wrapFloat64s(column.Cast[float64](values.Data))
	case schema.TypeString:
		scalars = wrapStrings(copyStrings(values))
	case schema.TypeJSON:
		scalars = wrapJSON(mapRows(values, func(row int) []byte {
			if values.IsNull(row) {
				return []byte("null")
			}
			return values.Bytes(row)
		}))
	case schema.TypeArray:
		arrays := &schemapb.ArrayArray{
			ElementType: milvusTypes[field.GetElementType()],
			Data:        make([]*schemapb.ScalarField, values.Len()),
		}
		for row := range arrays.Data {
			var err error
			if arrays.Data[row], err = parseArray(field.GetElementType(), values.Bytes(row)); err != nil {
				return nil, fmt.Errorf("field %q: parse the stored array: %w", field.GetName(), err)
			}
		}
		scalars = &schemapb.ScalarField{Data: &schemapb.ScalarField_ArrayData{ArrayData: arrays}}
	}
	data.Field = &schemapb.FieldData_Scalars{Scalars: scalars}
	return data, nil
}

// parseArray returns the elements of one row. text is empty for a null.
func parseArray(elementType seguepb.DataType, text []byte) (*schemapb.ScalarField, error) {
	switch elementType {
	case schema.TypeBool:
		return parseElements(text, wrapBools)
	case schema.TypeInt64:
		return parseElements(text, wrapInt64s)
	case schema.TypeFloat:
		return parseElements(text, wrapFloat32s)
	case schema.TypeDouble:
		return parseElements(text, wrapFloat64s)
	case schema.TypeString:
		return parseElements(text, wrapStrings)
	}
	return parseElements(text, wrapInt32s)
}

func parseElements[Value any](text []byte, wrap func([]Value) *schemapb.ScalarField) (*schemapb.ScalarField, error) {
	var values []Value
	if len(text) > 0 {
		if err := json.Unmarshal(text, &values); err != nil {
			return nil, err
		}
	}
	return wrap(values), nil
}
