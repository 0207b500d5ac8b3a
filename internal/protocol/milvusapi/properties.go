package milvusapi

import (
	"bytes"
	"slices"
	"strconv"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/jsonvalue"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
)

const (
	isolationProperty   = "partitionkey.isolation"
	descriptionProperty = "collection.description"
	consistencyProperty = "consistency_level"
)

// originalPrefix precedes the name of a property in overriddenKeys. The value is the JSON string that it has replaced.
const originalPrefix = "milvus.original."

var (
	// overriddenKeys has the attribute that a property replaces.
	overriddenKeys = map[string]string{descriptionProperty: descriptionKey, consistencyProperty: consistencyKey}
	// switchPrefixes start the properties of unsupported features, which can only be turned off.
	switchPrefixes = []string{"collection.ttl", "ttl_field", "cipher.", "namespace."}
	// reservedPrefixes start the other names that Milvus or Segue interprets. Any remaining name is a label.
	reservedPrefixes = []string{
		"collection.", "database.", "partition", "dynamicfield", "replicate.", "index.", "field.", "mmap.", "lazyload.",
		"warmup", "query_mode", "allow_insert", "segue.",
	}
)

// addProperties validates properties for a collection with collectionSchema, and stores them in attributes.
func addProperties(
	attributes map[string][]byte, collectionSchema *seguepb.Schema, properties []*commonpb.KeyValuePair,
) error {
	for _, property := range properties {
		name, value := property.GetKey(), property.GetValue()
		encoded, err := encodeAttribute(name, value)
		if err != nil {
			return err
		}
		switch name {
		case descriptionProperty:
			attributes[descriptionKey] = []byte(value)
		case consistencyProperty:
			attributes[consistencyKey], err = encodeConsistencyLevel(value)
		default:
			attributes[propertyPrefix+name], err = encoded, checkProperty(collectionSchema, name, value)
		}
		if err != nil {
			return err
		}
	}
	return nil
}

// planPropertyChange returns the attributes that remove the properties removedNames, and then set properties.
func planPropertyChange(
	collection *Collection, removedNames []string, properties []*commonpb.KeyValuePair,
) (attributes map[string][]byte, err error) {
	attributes, originals := map[string][]byte{}, decodeAttributes[string](collection, originalPrefix)
	for _, name := range removedNames {
		attributes[propertyPrefix+name] = nil
		if overriddenKeys[name] != "" {
			// If collection is outdated and lacks the original, the leader then finds a change, and checks the revision.
			attributes[originalPrefix+name] = nil
		}
		if original, isOverridden := originals[name]; isOverridden {
			attributes[overriddenKeys[name]] = []byte(original)
		}
	}
	for name := range toMap(properties) {
		if key := overriddenKeys[name]; key != "" {
			original, isOverridden := originals[name]
			if !isOverridden {
				original = string(getAttribute(collection, key))
			}
			attributes[originalPrefix+name] = jsonvalue.AppendString(nil, original)
		}
	}
	return attributes, addProperties(attributes, getSchema(collection), properties)
}

// dependsOnOriginals reports whether a result of planPropertyChange holds only for the record that it was planned on.
func dependsOnOriginals(attributes map[string][]byte) bool {
	for attribute := range attributes {
		if strings.HasPrefix(attribute, originalPrefix) {
			return true
		}
	}
	return false
}

// IsLabelProperty reports whether neither Milvus nor Segue interprets the property with name.
func IsLabelProperty(name string) bool {
	isPrefix := func(prefix string) bool { return strings.HasPrefix(strings.ToLower(name), prefix) }
	return name != consistencyProperty && !ignoredProperties[name] &&
		!slices.ContainsFunc(slices.Concat(switchPrefixes, reservedPrefixes), isPrefix)
}

// encodeConsistencyLevel converts the name or the number of a level to the value of consistencyKey.
func encodeConsistencyLevel(value string) ([]byte, error) {
	for number, name := range commonpb.ConsistencyLevel_name {
		if value == name || value == strconv.Itoa(int(number)) {
			return []byte(name), nil
		}
	}
	return nil, newInvalidError(
		"%s is %.64q, expected Strong, Session, Bounded or Eventually",
		consistencyProperty,
		value,
	)
}

func checkProperty(collectionSchema *seguepb.Schema, name, value string) error {
	isTrue := strings.EqualFold(value, "true")
	isPrefix := func(prefix string) bool { return strings.HasPrefix(strings.ToLower(name), prefix) }
	var isSupported bool
	switch {
	case name == isolationProperty && isTrue && findPartitionKey(collectionSchema) == nil:
		return newInvalidError("the property %s needs a field with is_partition_key", name)
	case name == isolationProperty || name == "allow_insert_auto_id" || name == "segue.deduplicate_by_request_id":
		if !isTrue && !isOff(value) {
			return newInvalidError("the property %s is %.64q, expected true or false", name, value)
		}
		return nil
	case name == "collection.autocompaction.enabled":
		isSupported = isTrue
	case name == "dynamicfield.enabled":
		isSupported = isTrue == (schema.FindDynamicField(collectionSchema) != nil)
	case slices.ContainsFunc(switchPrefixes, isPrefix):
		isSupported = isSwitchedOff(value)
	default:
		isSupported = ignoredProperties[name] || IsLabelProperty(name)
	}
	if !isSupported {
		return newUnsupportedError("the collection property %.255q with the value %.64q", name, value)
	}
	return nil
}

func isSwitchedOff(value string) bool { return isOff(value) || value == "0" || value == "-1" }

func isPropertyEnabled(collection *Collection, name string) bool {
	return isAttributeTrue(collection, propertyPrefix+name)
}

func isAttributeTrue(collection *Collection, key string) bool {
	return bytes.EqualFold(getAttribute(collection, key), []byte(`"true"`))
}

func findPartitionKey(collectionSchema *seguepb.Schema) *seguepb.Field {
	for _, field := range collectionSchema.GetFields() {
		if field.GetPartitionKey() {
			return field
		}
	}
	return nil
}

// checkIsolation refuses the filter of a search that can match several partition keys of an isolated collection.
func checkIsolation(collection *Collection, expression *seguepb.Expression) error {
	if !isAttributeTrue(collection, propertyPrefix+isolationProperty) {
		return nil
	}
	field := findPartitionKey(getSchema(collection))
	if field == nil || filter.SelectsOneValue(expression, field.GetId()) {
		return nil
	}
	return newInvalidError("the collection has %s, so the filter of a search must be `%s == VALUE`, "+
		"alone or joined to other conditions by `and`", isolationProperty, field.GetName())
}
