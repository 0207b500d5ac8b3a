package milvusapi

import (
	"maps"
	"strconv"

	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

// pymilvus compares an application's schema with the described one, so a collection keeps what decodeSchema omits or
// converts: the field settings without effect, and a numeric default in the type that it was sent in.

// addFieldSettings stores those parts of source, which has been decoded to decoded, in attributes.
func addFieldSettings(attributes map[string][]byte, source *schemapb.CollectionSchema, decoded *seguepb.Schema) error {
	for _, sent := range source.GetFields() {
		if sent.GetIsDynamic() {
			continue
		}
		described := encodeField(schema.FindFieldByName(decoded, sent.GetName()))
		parameters := toMap(sent.GetTypeParams())
		for _, parameter := range described.GetTypeParams() {
			delete(parameters, parameter.GetKey())
		}
		maps.DeleteFunc(parameters, isUnparsableParameter)
		settings := &schemapb.FieldSchema{TypeParams: toPairs(parameters), IsClusteringKey: sent.GetIsClusteringKey()}
		isComparable := described.GetDefaultValue() != nil && sent.GetDataType() != schemapb.DataType_JSON
		if isComparable && !proto.Equal(described.GetDefaultValue(), sent.GetDefaultValue()) {
			settings.DefaultValue = sent.GetDefaultValue()
		}
		encoded, err := proto.Marshal(settings)
		if err != nil {
			return newInvalidError("field %q: %v", sent.GetName(), err)
		}
		if len(encoded) > 0 {
			attributes[fieldSettingsPrefix+sent.GetName()] = encoded
		}
	}
	return nil
}

// isUnparsableParameter reports whether pymilvus could fail to parse a description with this type parameter.
func isUnparsableParameter(key, value string) bool {
	_, err := strconv.Atoi(value)
	return isUnset(value) || err != nil && !ignoredFieldParameters[key] && key != "enable_match"
}

// mergeFieldSettings adds what addFieldSettings has stored for field.
func mergeFieldSettings(field *schemapb.FieldSchema, collection *Collection) {
	settings := &schemapb.FieldSchema{}
	if proto.Unmarshal(getAttribute(collection, fieldSettingsPrefix+field.GetName()), settings) == nil {
		proto.Merge(field, settings)
	}
}
