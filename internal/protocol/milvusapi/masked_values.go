package milvusapi

import (
	"encoding/json"
	"slices"
	"strings"
	"unicode/utf8"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

// adaptedPut is a request with other columns.
type adaptedPut struct {
	putRequest
	fieldsData []*schemapb.FieldData
}

func (p adaptedPut) GetFieldsData() []*schemapb.FieldData { return p.fieldsData }

// moveMaskedValues returns request as an SDK builds it for collectionSchema: each dynamic key that has become a field
// is a column. It returns request and false if a value does not fit its field.
func moveMaskedValues(collectionSchema *seguepb.Schema, request putRequest) (adapted putRequest, isAdapted bool) {
	fieldsData := slices.Clone(request.GetFieldsData())
	if findAddedFieldAsKey(collectionSchema, fieldsData) == nil {
		return request, true
	}
	fields, dynamicIndex := listAddedFields(collectionSchema), findDynamicColumn(collectionSchema, fieldsData)
	dynamic := fieldsData[dynamicIndex]
	objects, valuesByField, isValid := splitObjects(dynamic.GetScalars().GetJsonData().GetData(), fields)
	if !isValid || len(objects) != int(request.GetNumRows()) || len(dynamic.GetValidData()) > 0 {
		return request, false
	}
	fieldsData[dynamicIndex] = &schemapb.FieldData{
		IsDynamic: true, Field: &schemapb.FieldData_Scalars{Scalars: wrapJSON(objects)},
	}
	for index, values := range valuesByField {
		if len(values) == 0 {
			continue
		}
		data := &schemapb.FieldData{FieldName: fields[index].GetName(), ValidData: make([]bool, len(objects))}
		var texts []string
		for _, value := range values {
			if value.text != "null" {
				data.ValidData[value.row], texts = true, append(texts, value.text)
			}
		}
		scalars := parseScalars(fields[index], texts)
		// A partial upsert cannot keep the stored value of a column in only some rows.
		if scalars == nil || request.GetPartialUpdate() && len(values) < len(objects) {
			return request, false
		}
		data.Field = &schemapb.FieldData_Scalars{Scalars: scalars}
		fieldsData = append(fieldsData, data)
	}
	return adaptedPut{request, fieldsData}, true
}

// maskedValue is the JSON text of a dynamic key in one row.
type maskedValue struct {
	row  int
	text string
}

// splitObjects returns objects without the members that have the names of fields, and the values of each field.
func splitObjects(
	objects [][]byte, fields []*seguepb.Field,
) (remainders [][]byte, valuesByField [][]maskedValue, isValid bool) {
	valuesByField = make([][]maskedValue, len(fields))
	for row, object := range objects {
		parsed := gjson.ParseBytes(object)
		if !json.Valid(object) || !parsed.IsObject() {
			return nil, nil, false
		}
		var members []string
		for key, value := range parsed.ForEach {
			index := slices.IndexFunc(fields, func(field *seguepb.Field) bool { return field.GetName() == key.Str })
			if index < 0 {
				members = append(members, key.Raw+":"+value.Raw)
				continue
			}
			values := valuesByField[index]
			if len(values) > 0 && values[len(values)-1].row == row {
				return nil, nil, false
			}
			valuesByField[index] = append(values, maskedValue{row, value.Raw})
		}
		remainders = append(remainders, []byte("{"+strings.Join(members, ",")+"}"))
	}
	return remainders, valuesByField, true
}

// parseScalars returns nil unless each of texts is a JSON value of the type of field.
func parseScalars(field *seguepb.Field, texts []string) *schemapb.ScalarField {
	switch field.GetType() {
	case schema.TypeBool:
		return parseJSONValues(texts, wrapBools)
	case schema.TypeInt8, schema.TypeInt16, schema.TypeInt32:
		return parseJSONValues(texts, wrapInt32s)
	case schema.TypeInt64:
		return parseJSONValues(texts, wrapInt64s)
	case schema.TypeFloat:
		return parseJSONValues(texts, wrapFloat32s)
	case schema.TypeDouble:
		return parseJSONValues(texts, wrapFloat64s)
	case schema.TypeString:
		scalars := parseJSONValues(texts, wrapStrings)
		// json.Unmarshal replaces invalid UTF-8 and unpaired surrogates.
		isReplaced := func(value string) bool { return strings.ContainsRune(value, utf8.RuneError) }
		if !slices.ContainsFunc(scalars.GetStringData().GetData(), isReplaced) {
			return scalars
		}
	case schema.TypeJSON:
		values := make([][]byte, len(texts))
		for index, text := range texts {
			values[index] = []byte(text)
		}
		return wrapJSON(values)
	case schema.TypeArray:
		return parseArrays(schema.GetElementField(field), texts)
	}
	return nil
}

func parseJSONValues[Value any](texts []string, wrap func([]Value) *schemapb.ScalarField) *schemapb.ScalarField {
	values := make([]Value, len(texts))
	for index, text := range texts {
		if text == "null" || json.Unmarshal([]byte(text), &values[index]) != nil {
			return nil
		}
	}
	return wrap(values)
}

func parseArrays(elementField *seguepb.Field, texts []string) *schemapb.ScalarField {
	arrays := &schemapb.ArrayArray{}
	for _, text := range texts {
		parsed := gjson.Parse(text)
		var elementTexts []string
		for _, element := range parsed.ForEach {
			elementTexts = append(elementTexts, element.Raw)
		}
		elements := parseScalars(elementField, elementTexts)
		if elements == nil || !parsed.IsArray() {
			return nil
		}
		arrays.Data = append(arrays.Data, elements)
	}
	return &schemapb.ScalarField{Data: &schemapb.ScalarField_ArrayData{ArrayData: arrays}}
}
