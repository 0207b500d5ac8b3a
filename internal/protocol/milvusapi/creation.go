package milvusapi

import (
	"bytes"
	"maps"
	"slices"
	"strings"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/text"
)

// checkCreationIsSatisfied returns ErrAlreadyExists unless existing has the schema and each setting of creation.
func checkCreationIsSatisfied(creation *seguepb.CreateCollectionRequest, existing *Collection) error {
	existingSchema := &seguepb.Schema{Fields: schema.ListDefinedFields(getSchema(existing))}
	for _, field := range existingSchema.GetFields() {
		field.Metric = seguepb.Metric_METRIC_UNSPECIFIED
	}
	if !proto.Equal(existingSchema, creation.GetSchema()) {
		return NewError(ErrAlreadyExists, "collection %q has a different schema", creation.GetName())
	}
	if ttlSeconds := getSchema(
		existing,
	).GetTtlSeconds(); creation.GetTtlSeconds() > 0 &&
		creation.GetTtlSeconds() != ttlSeconds {
		return NewError(ErrAlreadyExists, "collection %q has another value of %q; alter its properties instead",
			creation.GetName(), TTLProperty)
	}
	if shardCount := max(len(existing.GetCollection().GetShards()), 1); int(creation.GetShardCount()) > shardCount {
		return NewError(ErrAlreadyExists, "collection %q has %d shards, but shards_num is %d",
			creation.GetName(), shardCount, creation.GetShardCount())
	}
	// fe14de3 stored the description and the level of a creation's properties as labels.
	labels := map[string][]byte{}
	for name, value := range decodeAttributes[string](existing, propertyPrefix) {
		_ = addProperties(labels, existingSchema, []*commonpb.KeyValuePair{{Key: name, Value: value}})
	}
	for _, key := range slices.Sorted(maps.Keys(creation.GetAttributes())) {
		requested, stored := creation.GetAttributes()[key], getAttribute(existing, key)
		name := strings.TrimPrefix(strings.TrimPrefix(key, propertyPrefix), "milvus.")
		// The SDKs send Bounded if the application gives no level.
		isDefaultLevel := key == consistencyKey && string(requested) == commonpb.ConsistencyLevel_Bounded.String()
		hasNoEffect := ignoredProperties[name] || strings.HasPrefix(key, fieldSettingsPrefix) ||
			strings.HasPrefix(key, originalPrefix)
		// A stored field keeps its terms.
		isRevision := strings.HasPrefix(key, text.RevisionPrefix)
		isStored := bytes.Equal(requested, stored) || labels[key] != nil && bytes.Equal(requested, labels[key])
		isAlreadyOff := stored == nil && !IsLabelProperty(name) && bytes.EqualFold(requested, []byte(`"false"`))
		if !isDefaultLevel && !hasNoEffect && !isRevision && !isStored && !isAlreadyOff {
			return NewError(ErrAlreadyExists, "collection %q has another value of %.255q; alter its properties instead",
				creation.GetName(), name)
		}
	}
	return nil
}
