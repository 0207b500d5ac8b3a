package bulk

import (
	"cmp"
	"fmt"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/tidwall/gjson"
	"google.golang.org/protobuf/encoding/protojson"

	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// adaptDefinition changes what an existing collection can have and a new one cannot: more shards after splits, and
// the settings that fe14de3 stored without applying them.
func (i *importer) adaptDefinition(target *definition) error {
	target.ShardCount = cmp.Or(i.options.ShardCount, min(target.ShardCount, milvusapi.MaxInitialShardCount))
	stored, err := target.decodeMilvusSchema()
	if err != nil {
		return err
	}
	hasPartitionKey := false
	for _, field := range stored.GetFields() {
		if err := i.renameRefusedField(field, target.Indexes); err != nil {
			return err
		}
		if field.GetIsPartitionKey() && hasPartitionKey {
			field.IsPartitionKey = false
			i.reportOmission(fmt.Errorf("field %q as a second partition key", field.GetName()))
		}
		hasPartitionKey = hasPartitionKey || field.GetIsPartitionKey()
	}
	decoded, err := milvusapi.DecodeSchema(stored)
	if err != nil {
		return err
	}
	stored.Properties = slices.DeleteFunc(stored.Properties, func(property *commonpb.KeyValuePair) bool {
		err := milvusapi.CheckProperty(decoded, property)
		if err != nil && property.GetKey() == milvusapi.TTLProperty {
			i.client.reportNotice(
				"the collection has no TTL; to restore it, set %s to %s",
				property.GetKey(),
				property.GetValue(),
			)
			return true
		}
		return i.reportOmission(err)
	})
	// A dynamic key can have had several indexes before it became a field.
	isIndexed := map[string]bool{}
	target.Indexes = slices.DeleteFunc(target.Indexes, func(entry indexDefinition) bool {
		field := schema.FindFieldByName(decoded, entry.Field)
		if field != nil && field.GetType() != schema.TypeJSON && isIndexed[entry.Field] {
			return i.reportOmission(fmt.Errorf("index %q as a second one of field %q", entry.Name, entry.Field))
		}
		isIndexed[entry.Field] = true
		return false
	})
	for index := range target.Indexes {
		entry := &target.Indexes[index]
		entry.Parameters = i.omitRefusedParameters(entry.Parameters)
		if milvusapi.CheckScalarIndex(decoded, entry.Field, entry.Parameters) != nil {
			// Every scalar type selects the same index, and the last index_type applies.
			entry.Parameters = append(entry.Parameters, &commonpb.KeyValuePair{Key: "index_type", Value: "INVERTED"})
		}
	}
	target.Schema, err = protojson.Marshal(stored)
	return err
}

// reportOmission reports a setting that the cluster refuses with err, and returns whether err is not nil.
func (i *importer) reportOmission(err error) bool {
	if err != nil {
		i.client.reportNotice("omitting a stored setting that has no effect: %v", err)
	}
	return err != nil
}

func (i *importer) renameRefusedField(field *schemapb.FieldSchema, indexes []indexDefinition) error {
	oldName := field.GetName()
	err := milvusapi.CheckNewFieldName(oldName)
	if err == nil {
		return nil
	}
	if field.Name = i.options.Renames[oldName]; field.Name == "" {
		return fmt.Errorf("%w; pass --rename %s=NAME", err, oldName)
	}
	for index := range indexes {
		if indexes[index].Field == oldName {
			indexes[index].Field = field.Name
		}
	}
	return nil
}

// omitRefusedParameters also examines the members of the JSON parameter "params".
func (i *importer) omitRefusedParameters(parameters []*commonpb.KeyValuePair) []*commonpb.KeyValuePair {
	for _, parameter := range parameters {
		nested := gjson.Parse(parameter.GetValue())
		if parameter.GetKey() != "params" || !nested.IsObject() {
			continue
		}
		var members []string
		for key, value := range nested.ForEach {
			if !i.reportOmission(milvusapi.CheckIndexParameter(key.Str, value.String())) {
				members = append(members, key.Raw+":"+value.Raw)
			}
		}
		if len(members) < len(nested.Map()) {
			parameter.Value = "{" + strings.Join(members, ",") + "}"
		}
	}
	return slices.DeleteFunc(parameters, func(parameter *commonpb.KeyValuePair) bool {
		return i.reportOmission(milvusapi.CheckIndexParameter(parameter.GetKey(), parameter.GetValue()))
	})
}
