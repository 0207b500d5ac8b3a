package milvusapi

import (
	"bytes"
	"encoding/json"
	"errors"
	"fmt"
	"strconv"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/jsonvalue"
	"github.com/segue-db/segue/internal/search/filter"
)

const (
	// decodedJSONValueBytes is the memory of a value in a JSON template, before and after its conversion.
	decodedJSONValueBytes = 96
	// maxJSONValueCount is the highest result of countJSONValues for filter.MaxValues elements, which can be empty lists.
	maxJSONValueCount = 2*filter.MaxValues + 1
)

// parseFilter returns nil for a filter that is blank or always true.
func parseFilter(
	reservation *Reservation, collection *Collection, text string, templates map[string]*schemapb.TemplateValue,
) (*seguepb.Expression, error) {
	return parseFilterForSchema(
		reservation,
		getSchema(collection),
		collection.GetCollection().GetAttributes(),
		text,
		templates,
	)
}

func parseFilterForSchema(
	reservation *Reservation,
	collectionSchema *seguepb.Schema,
	attributes map[string][]byte,
	text string,
	templates map[string]*schemapb.TemplateValue,
) (*seguepb.Expression, error) {
	if text == "" {
		return nil, nil
	}
	jsonValueCount := 0
	for _, template := range templates {
		jsonValueCount += countJSONValues(template.GetArrayVal())
	}
	if jsonValueCount > maxJSONValueCount {
		return nil, newInvalidError("the filter templates exceed the limit of %d list elements", filter.MaxValues)
	}
	templateMemory := expansion{reservation: reservation}
	if err := templateMemory.setSize(jsonValueCount * decodedJSONValueBytes); err != nil {
		return nil, err
	}
	values := make(map[string]any, len(templates))
	for name, template := range templates {
		value, err := decodeTemplate(template)
		if err != nil {
			return nil, newInvalidError("filter template %.255q: %v", name, err)
		}
		values[name] = value
	}
	memory := expansion{reservation: reservation}
	expression, err := filter.ParseWithReservation(collectionSchema, attributes, text, values, memory.setSize)
	if errors.Is(err, ErrUnavailable) {
		return nil, err
	}
	if err != nil {
		return nil, newInvalidError("%v", err)
	}
	return expression, nil
}

func isBlank(text string) bool { return strings.TrimSpace(text) == "" }

func decodeTemplate(template *schemapb.TemplateValue) (any, error) {
	switch value := template.GetVal().(type) {
	case *schemapb.TemplateValue_BoolVal:
		return value.BoolVal, nil
	case *schemapb.TemplateValue_Int64Val:
		return value.Int64Val, nil
	case *schemapb.TemplateValue_FloatVal:
		return value.FloatVal, nil
	case *schemapb.TemplateValue_StringVal:
		return value.StringVal, nil
	case *schemapb.TemplateValue_ArrayVal:
		return decodeTemplateArray(value.ArrayVal)
	}
	return nil, errors.New("the value has no type, expected a boolean, a number, a string or a list")
}

func decodeTemplateArray(array *schemapb.TemplateArrayValue) (any, error) {
	switch data := array.GetData().(type) {
	case *schemapb.TemplateArrayValue_BoolData:
		return data.BoolData.GetData(), nil
	case *schemapb.TemplateArrayValue_LongData:
		return data.LongData.GetData(), nil
	case *schemapb.TemplateArrayValue_DoubleData:
		return data.DoubleData.GetData(), nil
	case *schemapb.TemplateArrayValue_StringData:
		return data.StringData.GetData(), nil
	case *schemapb.TemplateArrayValue_ArrayData:
		return convertElements(data.ArrayData.GetData(), decodeTemplateArray)
	case *schemapb.TemplateArrayValue_JsonData:
		return convertElements(data.JsonData.GetData(), decodeJSONTemplate)
	}
	// The SDKs send an empty list without an element type. checkKnownFields has refused an unknown one.
	return []any{}, nil
}

func convertElements[Element any](elements []Element, convert func(Element) (any, error)) (any, error) {
	values := make([]any, len(elements))
	for index, element := range elements {
		var err error
		if values[index], err = convert(element); err != nil {
			return nil, err
		}
	}
	return values, nil
}

// countJSONValues returns an upper bound of the number of values that are nested in the JSON texts of array.
func countJSONValues(array *schemapb.TemplateArrayValue) (count int) {
	for _, nested := range array.GetArrayData().GetData() {
		count += countJSONValues(nested)
	}
	for _, text := range array.GetJsonData().GetData() {
		for index, isInString := 0, false; index < len(text); index++ {
			switch character := text[index]; {
			case character == '\\':
				index++
			case character == '"':
				isInString = !isInString
			case !isInString && (character == ',' || character == '[' || character == ':'):
				count++
			}
		}
	}
	return count
}

// decodeJSONTemplate converts JSON text to a template value of package filter. Integers stay exact.
func decodeJSONTemplate(text []byte) (any, error) {
	if err := jsonvalue.Check(text); err != nil {
		return nil, err
	}
	// A decoder allocates about a kilobyte, and REST passes each element of a list alone.
	switch trimmed := bytes.TrimSpace(text); trimmed[0] {
	case '"':
		content, err := jsonvalue.ParseString(trimmed)
		return string(content), err
	case '-', '0', '1', '2', '3', '4', '5', '6', '7', '8', '9':
		return convertJSONValue(json.Number(trimmed))
	}
	decoder := json.NewDecoder(bytes.NewReader(text))
	decoder.UseNumber()
	var value any
	if err := decoder.Decode(&value); err != nil {
		return nil, err
	}
	return convertJSONValue(value)
}

func convertJSONValue(value any) (any, error) {
	switch typed := value.(type) {
	case bool, string:
		return value, nil
	case json.Number:
		if integer, err := typed.Int64(); err == nil {
			return integer, nil
		}
		if unsigned, err := strconv.ParseUint(typed.String(), 10, 64); err == nil {
			return unsigned, nil
		}
		return jsonvalue.ParseDouble(typed.String())
	case []any:
		return convertElements(typed, convertJSONValue)
	}
	return nil, fmt.Errorf("a value has type %T, expected a boolean, a number, a string or a list", value)
}
