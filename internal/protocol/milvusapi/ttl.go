package milvusapi

import (
	"slices"
	"strconv"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"

	"github.com/segue-db/segue/internal/model/clustertime"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// TTLProperty is the collection property with the TTL. A positive one is stored in the schema. An attribute with this
// name has no effect, also with the positive value that fe14de3 could store.
const TTLProperty = "collection.ttl.seconds"

// extractTTL returns the positive TTL that properties set, or 0, and the properties that become attributes.
func extractTTL(properties []*commonpb.KeyValuePair) (ttlSeconds int64, others []*commonpb.KeyValuePair, err error) {
	text := toMap(properties)[TTLProperty]
	if isSwitchedOff(text) {
		return 0, properties, nil
	}
	parsed, err := parseInteger(TTLProperty, text, 0, schema.MaxTTLSeconds)
	return int64(parsed), slices.DeleteFunc(slices.Clone(properties), isTTLProperty), err
}

func isTTLProperty(property *commonpb.KeyValuePair) bool { return property.GetKey() == TTLProperty }

// listProperties returns the properties that DescribeCollection shows.
func listProperties(collection *Collection) []*commonpb.KeyValuePair {
	properties := decodeAttributes[string](collection, propertyPrefix)
	if ttlSeconds := getSchema(collection).GetTtlSeconds(); ttlSeconds > 0 {
		properties[TTLProperty] = strconv.FormatInt(ttlSeconds, 10)
	}
	return toPairs(properties)
}

// ReadClusterTime returns the Unix milliseconds by which the rows of collection are stamped and expire.
func ReadClusterTime(collection *Collection) int64 {
	if originUnixMs := collection.GetClockOriginUnixMs(); originUnixMs != 0 {
		return originUnixMs + clustertime.ReadMonotonicMs()
	}
	return time.Now().UnixMilli()
}

// setWriteTime gives rowCount rows the current time, if the collection has ever had a TTL.
func setWriteTime(collection *Collection, rows column.Batch, rowCount int) column.Batch {
	field := schema.FindHiddenField(getSchema(collection), schema.WriteTimeField)
	// A row of a proxy whose clock is far behind would otherwise be removed at once.
	writeUnixMs := max(ReadClusterTime(collection), collection.GetCollection().GetRowRemoval().GetClockUnixMs())
	return setHiddenColumn(rows, field, rowCount, writeUnixMs)
}
