package milvusapi

import (
	"encoding/json"
	"iter"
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
// order of keys and notation of values a field does not retain, so a lookup tries several texts. Each has the values
// of the request, so none matches a write of other values.

// maxKeyLayoutCount covers every order of four keys, and every position of one key among 23 others.
const maxKeyLayoutCount = 24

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

// moveKeyToColumn changes nothing unless a row has the name of field as a key, and every such value has its type.
func (r *dynamicRows) moveKeyToColumn(field *seguepb.Field) {
	data := &schemapb.FieldData{FieldName: field.GetName(), ValidData: make([]bool, len(r.objects))}
	objects, hasKey := slices.Clone(r.objects), false
	var values []string
	for row, object := range objects {
		members := splitObject(object)
		index := slices.IndexFunc(members, func(member jsonMember) bool { return member.key == field.GetName() })
		if index < 0 {
			continue
		}
		if data.ValidData[row] = members[index].value != "null"; data.ValidData[row] {
			values = append(values, members[index].value)
		}
		objects[row], hasKey = joinMembers(slices.Delete(members, index, index+1)), true
	}
	if scalars, err := parseScalars(field, values); err == nil && hasKey {
		data.Field = &schemapb.FieldData_Scalars{Scalars: scalars}
		r.fieldsData, r.objects = append(r.fieldsData, data), objects
	}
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

// jsonNotation is how an SDK has serialized the values of an application's rows.
type jsonNotation struct {
	// isGo sorts the keys and escapes HTML characters.
	isGo bool
	// hasPythonFloats selects 7.0 and 1e-05 instead of 7 and 0.00001.
	hasPythonFloats bool
	// hasExplicitNulls selects a null instead of an absent key.
	hasExplicitNulls bool
}

func listNotations(sdk resendingSDK) []jsonNotation {
	if sdk == goSDK {
		return []jsonNotation{{isGo: true}, {isGo: true, hasExplicitNulls: true}}
	}
	return []jsonNotation{{hasPythonFloats: true}, {}, {hasPythonFloats: true, hasExplicitNulls: true}, {hasExplicitNulls: true}}
}

// formatValue returns "" for an absent key.
func (n jsonNotation) formatValue(added *addedColumn, row int) string {
	values, fieldType := &added.values, added.field.GetType()
	switch {
	case values.IsNull(row) && n.hasExplicitNulls:
		return "null"
	case values.IsNull(row):
		return ""
	case fieldType == schema.TypeBool:
		return strconv.FormatBool(values.Data[row] != 0)
	case fieldType == schema.TypeFloat:
		shortest, _ := strconv.ParseFloat(strconv.FormatFloat(values.Float64(row), 'e', -1, 32), 64)
		return n.formatFloat(shortest)
	case fieldType == schema.TypeDouble:
		return n.formatFloat(values.Float64(row))
	case fieldType == schema.TypeString && n.isGo:
		text, _ := json.Marshal(string(values.Bytes(row)))
		return string(text)
	case fieldType == schema.TypeString:
		return string(jsonvalue.AppendString(nil, values.Bytes(row)))
	case fieldType == schema.TypeJSON || fieldType == schema.TypeArray:
		return string(values.Bytes(row))
	}
	return strconv.FormatInt(values.Int64(row), 10)
}

func (n jsonNotation) formatFloat(value float64) string {
	switch magnitude := math.Abs(value); {
	case !n.hasPythonFloats:
		text, _ := json.Marshal(value)
		return string(text)
	case value != 0 && magnitude < 1e-4 || magnitude >= 1e16:
		return strconv.FormatFloat(value, 'e', -1, 64)
	case value == math.Trunc(value):
		return strconv.FormatFloat(value, 'f', 1, 64)
	}
	return strconv.FormatFloat(value, 'f', -1, 64)
}

func (n jsonNotation) hasEqualTexts(other jsonNotation, added []addedColumn) bool {
	for index := range added {
		for row := range added[index].values.Len() {
			if n.formatValue(&added[index], row) != other.formatValue(&added[index], row) {
				return false
			}
		}
	}
	return true
}

// keyInsertion inserts the value of a column into each object, before its last trailingCount members.
type keyInsertion struct {
	*addedColumn
	trailingCount int
}

// listKeyLayouts returns at most maxKeyLayoutCount ways to insert added into an object of memberCount members. Those
// that keep added contiguous and in the schema's order are first.
func listKeyLayouts(added []addedColumn, memberCount int) (layouts [][]keyInsertion) {
	layout := make([]keyInsertion, len(added))
	addLayout := func() {
		if !slices.ContainsFunc(layouts, func(other []keyInsertion) bool { return slices.Equal(other, layout) }) {
			layouts = append(layouts, slices.Clone(layout))
		}
	}
	fillLayout := func(trailingCount int) {
		for index := range added {
			layout[index] = keyInsertion{&added[index], trailingCount}
		}
	}
	fillLayout(0)
	addLayout()
	for leadingCount := range min(memberCount, maxKeyLayoutCount-1) {
		fillLayout(memberCount - leadingCount)
		addLayout()
	}
	// The trailing counts are the digits of a mixed-radix counter.
	for fillLayout(0); len(layouts) < maxKeyLayoutCount; addLayout() {
		index := 0
		for ; index < len(layout) && layout[index].trailingCount == memberCount+index; index++ {
			layout[index].trailingCount = 0
		}
		if index == len(layout) {
			break
		}
		layout[index].trailingCount++
	}
	return layouts
}

func (r *dynamicRows) insertKeys(layout []keyInsertion, notation jsonNotation) [][]byte {
	objects := slices.Clone(r.objects)
	for row, object := range objects {
		members := splitObject(object)
		originalCount := len(members)
		for _, insertion := range layout {
			if key, value := insertion.field.GetName(), notation.formatValue(insertion.addedColumn, row); value != "" {
				index := max(0, len(members)-insertion.trailingCount)
				members = slices.Insert(members, index, jsonMember{key, string(jsonvalue.AppendString(nil, key)), value})
			}
		}
		if notation.isGo {
			slices.SortFunc(members, func(left, right jsonMember) int { return strings.Compare(left.key, right.key) })
		}
		if len(members) > originalCount {
			objects[row] = joinMembers(members)
		}
	}
	return objects
}

// iterateCandidates yields the columns that sdk may have built while added were dynamic keys.
func (r *dynamicRows) iterateCandidates(added []addedColumn, sdk resendingSDK) iter.Seq[[]*schemapb.FieldData] {
	return func(yield func([]*schemapb.FieldData) bool) {
		memberCount := 0
		for _, object := range r.objects {
			memberCount = max(memberCount, len(splitObject(object)))
		}
		notations := listNotations(sdk)
		for index, notation := range notations {
			if slices.ContainsFunc(notations[:index], func(other jsonNotation) bool { return notation.hasEqualTexts(other, added) }) {
				continue
			}
			present := slices.DeleteFunc(slices.Clone(added), func(candidate addedColumn) bool {
				nulls := candidate.values.Nulls
				return !notation.hasExplicitNulls && len(nulls) > 0 && !slices.Contains(nulls, 0)
			})
			for _, layout := range listKeyLayouts(present, memberCount) {
				if !yield(r.joinColumns(r.insertKeys(layout, notation))) {
					return
				}
				if notation.isGo {
					break
				}
			}
		}
	}
}
