package milvusapi

import (
	"context"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

// memberOverheadBytes covers the punctuation of a JSON member and the text of a number.
const memberOverheadBytes = 32

// listDynamicKeyFields returns the scalar fields of fieldSchema whose values are dynamic keys in dynamicSchema.
func listDynamicKeyFields(fieldSchema, dynamicSchema *seguepb.Schema) []*seguepb.Field {
	if schema.FindDynamicField(dynamicSchema) == nil {
		return nil
	}
	return slices.DeleteFunc(slices.Clone(fieldSchema.GetFields()), func(field *seguepb.Field) bool {
		return field.GetDynamic() || schema.IsVector(field) || schema.FindFieldByName(dynamicSchema, field.GetName()) != nil
	})
}

// restoreDynamicKeys returns columns that have the values of request, each as a dynamic key or as a field according to
// formerSchema. It returns nil if the schemas need no conversion, or request is invalid.
func restoreDynamicKeys(
	ctx context.Context, formerSchema, currentSchema *seguepb.Schema, request putRequest,
) ([]*schemapb.FieldData, error) {
	removedFields, rowCount := listDynamicKeyFields(formerSchema, currentSchema), int(request.GetNumRows())
	byteCount := 0
	for _, field := range slices.Concat(removedFields, listDynamicKeyFields(currentSchema, formerSchema)) {
		byteCount += rowCount * (len(field.GetName()) + memberOverheadBytes)
	}
	if byteCount == 0 || byteCount > maxWriteBytes || rowCount > MaxWriteRows {
		return nil, nil
	}
	for _, data := range request.GetFieldsData() {
		byteCount += proto.Size(data.GetScalars())
	}
	if err := findReservation(ctx).reserveExpansion(rowCopyCount * byteCount); err != nil {
		return nil, err
	}
	rows, isValid := splitDynamicColumn(request.GetFieldsData(), rowCount)
	if !isValid {
		return nil, nil
	}
	rows.moveKeysToColumns(removedFields)
	var added []addedColumn
	if schema.FindDynamicField(formerSchema) != nil {
		added = rows.removeAddedColumns(formerSchema, currentSchema)
	}
	return rows.joinColumns(rows.appendKeys(added, identifyResendingSDK(ctx))), nil
}

// restoreFormerColumns returns the columns that an SDK builds for formerSchema from the rows that it has rebuilt as
// fieldsData for a later schema. A column that it cannot restore stays unchanged.
func restoreFormerColumns(formerSchema *seguepb.Schema, fieldsData []*schemapb.FieldData) (restored []*schemapb.FieldData) {
	for _, data := range fieldsData {
		if field := findWrittenField(formerSchema, data); field != nil {
			restored = append(restored, restoreNumericType(field, data))
		} else if hasValues(data) {
			restored = append(restored, data)
		}
	}
	return restored
}

// hasValues is false for the column that an SDK adds for a field that no row has.
func hasValues(data *schemapb.FieldData) bool {
	if data.GetIsDynamic() {
		hasKeys := func(object []byte) bool { return string(object) != "{}" }
		return slices.ContainsFunc(data.GetScalars().GetJsonData().GetData(), hasKeys)
	}
	return len(data.GetValidData()) == 0 || slices.Contains(data.GetValidData(), true)
}

// restoreNumericType converts data to the type of field, if that is an integer type that has all of its values, or
// Float instead of Double.
func restoreNumericType(field *seguepb.Field, data *schemapb.FieldData) *schemapb.FieldData {
	scalars, fieldType := data.GetScalars(), field.GetType()
	isInt32 := fieldType == schema.TypeInt8 || fieldType == schema.TypeInt16 || fieldType == schema.TypeInt32
	overflowsInt32 := func(value int64) bool { return int64(int32(value)) != value }
	switch longs := scalars.GetLongData().GetData(); {
	case isInt32 && scalars.GetIntData() != nil:
	case isInt32 && scalars.GetLongData() != nil && !slices.ContainsFunc(longs, overflowsInt32):
		scalars = wrapInt32s(convertNumbers[int32](longs))
	case fieldType == schema.TypeInt64 && scalars.GetIntData() != nil:
		scalars = wrapInt64s(convertNumbers[int64](scalars.GetIntData().GetData()))
	case fieldType == schema.TypeFloat && scalars.GetDoubleData() != nil:
		scalars = wrapFloat32s(convertNumbers[float32](scalars.GetDoubleData().GetData()))
	default:
		return data
	}
	return &schemapb.FieldData{
		FieldName: field.GetName(), ValidData: data.GetValidData(), Field: &schemapb.FieldData_Scalars{Scalars: scalars},
	}
}

func convertNumbers[Target, Source int32 | int64 | float32 | float64](values []Source) []Target {
	converted := make([]Target, len(values))
	for index, value := range values {
		converted[index] = Target(value)
	}
	return converted
}
