package milvusapi

import (
	"encoding/json"
	"maps"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
)

// The keys of CollectionRecord.attributes. They and their values are stored: never change one.
const (
	descriptionKey = "milvus.description"
	// consistencyKey holds the name of a commonpb.ConsistencyLevel.
	consistencyKey = "milvus.consistency"
	// loadStateKey holds loadedValue or releasedValue.
	loadStateKey  = "milvus.load_state"
	loadedValue   = "loaded"
	releasedValue = "released"
	// lastRenameKey holds the old and the new name of the last attempted rename, with a space between them.
	lastRenameKey = "milvus.last_rename"
	// propertyPrefix precedes a property name. The value is a JSON string.
	propertyPrefix = "milvus.property."
	// indexPrefix precedes an index name. The value is an indexDefinition in JSON.
	indexPrefix = "milvus.index."
	// fieldSettingsPrefix precedes a field name. The value is a partial schemapb.FieldSchema.
	fieldSettingsPrefix = "milvus.field."
	// exactPrefix precedes the name of a vector field whose index type promises exact results.
	exactPrefix = "milvus.exact."
)

// indexDefinition is what a client asked for in CreateIndex. Only its metric affects storage.
type indexDefinition struct {
	Name       string            `json:"-"`
	FieldName  string            `json:"field"`
	Parameters map[string]string `json:"parameters"`
}

func getAttribute(collection *Collection, key string) []byte {
	return collection.GetCollection().GetAttributes()[key]
}

// decodeAttributes returns the JSON attributes whose key starts with prefix, by the rest of the key.
func decodeAttributes[Value any](collection *Collection, prefix string) map[string]Value {
	values := map[string]Value{}
	for key, encoded := range collection.GetCollection().GetAttributes() {
		var value Value
		if name, matches := strings.CutPrefix(key, prefix); matches && json.Unmarshal(encoded, &value) == nil {
			values[name] = value
		}
	}
	return values
}

func encodeAttribute(name string, value any) ([]byte, error) {
	encoded, err := json.Marshal(value)
	if size := len(name) + len(encoded); size > maxAttributeBytes {
		return nil, newInvalidError("%.255q has %d bytes, and the limit is %d", name, size, maxAttributeBytes)
	}
	return encoded, err
}

// listIndexes returns the index definitions in name order.
func listIndexes(collection *Collection) []indexDefinition {
	byName := decodeAttributes[indexDefinition](collection, indexPrefix)
	var indexes []indexDefinition
	for _, name := range slices.Sorted(maps.Keys(byName)) {
		index := byName[name]
		index.Name = name
		indexes = append(indexes, index)
	}
	return indexes
}

func getConsistencyLevel(collection *Collection) commonpb.ConsistencyLevel {
	if level, known := commonpb.ConsistencyLevel_value[string(getAttribute(collection, consistencyKey))]; known {
		return commonpb.ConsistencyLevel(level)
	}
	return commonpb.ConsistencyLevel_Bounded
}

func toMap(pairs []*commonpb.KeyValuePair) map[string]string {
	values := make(map[string]string, len(pairs))
	for _, pair := range pairs {
		values[pair.GetKey()] = pair.GetValue()
	}
	return values
}

func toPairs(values map[string]string) []*commonpb.KeyValuePair {
	pairs := make([]*commonpb.KeyValuePair, 0, len(values))
	for _, key := range slices.Sorted(maps.Keys(values)) {
		pairs = append(pairs, &commonpb.KeyValuePair{Key: key, Value: values[key]})
	}
	return pairs
}
