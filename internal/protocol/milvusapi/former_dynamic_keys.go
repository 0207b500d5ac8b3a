package milvusapi

import (
	"encoding/json"
	"math"
	"slices"
	"strconv"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/jsonvalue"
	"github.com/segue-db/segue/internal/model/schema"
)

// A value can be a dynamic key in one schema and a field in another. A request ID hashes the SDK's JSON text, whose
// order of keys and notation of values a field does not retain, so a lookup tries one likely text. It has the values
// of the request, so it matches no write of other values.

// jsonMember is a member of a JSON object. quotedKey and value are JSON text.
type jsonMember struct{ key, quotedKey, value string }

func splitObject(object []byte) (members []jsonMember) {
	for key, value := range gjson.ParseBytes(object).ForEach {
		members = append(members, jsonMember{key.Str, key.Raw, value.Raw})
	}
	return members
}

func joinMembers(members []jsonMember) []byte {
	object := []byte{'{'}
	for index, member := range members {
		if index > 0 {
			object = append(object, ',')
		}
		object = append(append(append(object, member.quotedKey...), ':'), member.value...)
	}
	return append(object, '}')
}

// dynamicRows is a request whose dynamic column is separate from the others.
type dynamicRows struct {
	fieldsData []*schemapb.FieldData
	objects    [][]byte
}

// splitDynamicColumn requires a valid rowCount. It substitutes an empty object for an absent one.
func splitDynamicColumn(fieldsData []*schemapb.FieldData, rowCount int) (rows dynamicRows, isValid bool) {
	var dynamicData *schemapb.FieldData
	for _, data := range fieldsData {
		if data.GetIsDynamic() || data.GetFieldName() == dynamicFieldName {
			dynamicData = data
		} else {
			rows.fieldsData = append(rows.fieldsData, data)
		}
	}
	objects, err := decodeColumn(&seguepb.Field{Type: schema.TypeJSON, Dynamic: true}, dynamicData, rowCount)
	if err != nil {
		return rows, false
	}
	rows.objects = mapRows(&objects, objects.Bytes)
	return rows, !slices.ContainsFunc(rows.objects, func(object []byte) bool { return len(object) > schema.MaxJSONBytes })
}

func (r *dynamicRows) joinColumns(objects [][]byte) []*schemapb.FieldData {
	dynamicData := &schemapb.FieldData{IsDynamic: true, Field: &schemapb.FieldData_Scalars{Scalars: wrapJSON(objects)}}
	return append(slices.Clip(r.fieldsData), dynamicData)
}

// moveKeysToColumns skips a field unless a row has its name as a key, and every such value has its type.
func (r *dynamicRows) moveKeysToColumns(fields []*seguepb.Field) {
	if len(fields) == 0 {
		return
	}
	isFieldName, isMoved := map[string]bool{}, map[string]bool{}
	for _, field := range fields {
		isFieldName[field.GetName()] = true
	}
	// The memory reservation covers only the members that have the name of a field.
	membersByRow := make([][]jsonMember, len(r.objects))
	for row, object := range r.objects {
		for _, member := range splitObject(object) {
			if isFieldName[member.key] {
				membersByRow[row] = append(membersByRow[row], member)
			}
		}
	}
	for _, field := range fields {
		if data := buildKeyColumn(field, membersByRow); data != nil {
			r.fieldsData, isMoved[field.GetName()] = append(r.fieldsData, data), true
		}
	}
	for row, object := range r.objects {
		members := splitObject(object)
		kept := slices.DeleteFunc(members, func(member jsonMember) bool { return isMoved[member.key] })
		if len(kept) < len(members) {
			r.objects[row] = joinMembers(kept)
		}
	}
}

// buildKeyColumn returns nil if no row has the name of field as a key, or one has a value of another type.
func buildKeyColumn(field *seguepb.Field, membersByRow [][]jsonMember) *schemapb.FieldData {
	data := &schemapb.FieldData{FieldName: field.GetName(), ValidData: make([]bool, len(membersByRow))}
	hasKey := false
	var values []string
	for row, members := range membersByRow {
		index := slices.IndexFunc(members, func(member jsonMember) bool { return member.key == field.GetName() })
		if index < 0 {
			continue
		}
		hasKey = true
		if data.ValidData[row] = members[index].value != "null"; data.ValidData[row] {
			values = append(values, members[index].value)
		}
	}
	scalars, err := parseScalars(field, values)
	if err != nil || !hasKey {
		return nil
	}
	data.Field = &schemapb.FieldData_Scalars{Scalars: scalars}
	return data
}

// parseScalars converts JSON texts to the values of field.
func parseScalars(field *seguepb.Field, values []string) (*schemapb.ScalarField, error) {
	switch field.GetType() {
	case schema.TypeJSON:
		texts := make([][]byte, len(values))
		for index, value := range values {
			texts[index] = []byte(value)
		}
		return wrapJSON(texts), nil
	case schema.TypeArray:
		arrays := &schemapb.ArrayArray{}
		for _, value := range values {
			elements, err := parseArray(field.GetElementType(), []byte(value))
			if err != nil {
				return nil, err
			}
			arrays.Data = append(arrays.Data, elements)
		}
		return &schemapb.ScalarField{Data: &schemapb.ScalarField_ArrayData{ArrayData: arrays}}, nil
	}
	return parseArray(field.GetType(), []byte("["+strings.Join(values, ",")+"]"))
}

// addedColumn has the values of a field that a former schema lacks.
type addedColumn struct {
	field  *seguepb.Field
	values column.Column
}

// removeAddedColumns removes and returns the valid scalar columns that only currentSchema has.
func (r *dynamicRows) removeAddedColumns(formerSchema, currentSchema *seguepb.Schema) (added []addedColumn) {
	for _, field := range currentSchema.GetFields() {
		index := slices.IndexFunc(r.fieldsData, func(data *schemapb.FieldData) bool { return data.GetFieldName() == field.GetName() })
		if index < 0 || schema.IsVector(field) || schema.FindFieldByName(formerSchema, field.GetName()) != nil {
			continue
		}
		// A default value must not replace a null, since the application's row did not have it.
		field = &seguepb.Field{
			Name: field.GetName(), Type: field.GetType(), ElementType: field.GetElementType(), Nullable: true,
			MaxLength: field.GetMaxLength(), MaxCapacity: field.GetMaxCapacity(),
		}
		if values, err := decodeColumn(field, r.fieldsData[index], len(r.objects)); err == nil {
			added, r.fieldsData = append(added, addedColumn{field, values}), slices.Delete(r.fieldsData, index, index+1)
		}
	}
	return added
}

// formatValue returns the JSON text that sdk sends for a value that is not null.
func (c *addedColumn) formatValue(row int, sdk resendingSDK) string {
	values, fieldType := &c.values, c.field.GetType()
	switch {
	case fieldType == schema.TypeBool:
		return strconv.FormatBool(values.Data[row] != 0)
	case fieldType == schema.TypeFloat:
		shortest, _ := strconv.ParseFloat(strconv.FormatFloat(values.Float64(row), 'e', -1, 32), 64)
		return formatJSONFloat(shortest, sdk)
	case fieldType == schema.TypeDouble:
		return formatJSONFloat(values.Float64(row), sdk)
	case fieldType == schema.TypeString && sdk == goSDK:
		text, _ := json.Marshal(string(values.Bytes(row)))
		return string(text)
	case fieldType == schema.TypeString:
		return string(jsonvalue.AppendString(nil, values.Bytes(row)))
	case fieldType == schema.TypeJSON || fieldType == schema.TypeArray:
		return string(values.Bytes(row))
	}
	return strconv.FormatInt(values.Int64(row), 10)
}

func formatJSONFloat(value float64, sdk resendingSDK) string {
	switch magnitude := math.Abs(value); {
	case sdk != pythonSDK:
		text, _ := json.Marshal(value)
		return string(text)
	case value != 0 && magnitude < 1e-4 || magnitude >= 1e16:
		return strconv.FormatFloat(value, 'e', -1, 64)
	case value == math.Trunc(value):
		return strconv.FormatFloat(value, 'f', 1, 64)
	}
	return strconv.FormatFloat(value, 'f', -1, 64)
}

// appendKeys returns the objects with the values of added that are not null as their last members. Go sorts all keys.
func (r *dynamicRows) appendKeys(added []addedColumn, sdk resendingSDK) [][]byte {
	quotedKeys := make([]string, len(added))
	for index := range added {
		quotedKeys[index] = string(jsonvalue.AppendString(nil, added[index].field.GetName()))
	}
	objects := slices.Clone(r.objects)
	var members []jsonMember
	for row, object := range objects {
		members = append(members[:0], splitObject(object)...)
		originalCount := len(members)
		for index := range added {
			if source := &added[index]; !source.values.IsNull(row) {
				members = append(members, jsonMember{source.field.GetName(), quotedKeys[index], source.formatValue(row, sdk)})
			}
		}
		if sdk == goSDK {
			slices.SortFunc(members, func(left, right jsonMember) int { return strings.Compare(left.key, right.key) })
		}
		if len(members) > originalCount {
			objects[row] = joinMembers(members)
		}
	}
	return objects
}
