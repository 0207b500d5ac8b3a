package milvusapi

import (
	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// This file gives a client of the public port the server's own conversions and validation.

const (
	// MaxInitialShardCount bounds the shards of a new collection. Splits can exceed it.
	MaxInitialShardCount = maxShardCount
	// MetricInfoPrefix precedes a vector field's name in the key of its metric, in the extra_info of the status
	// that DescribeCollection returns.
	MetricInfoPrefix = "segue.metric."
)

// DecodeSchema validates the Milvus schema of a collection of any release, and returns its internal form.
func DecodeSchema(source *schemapb.CollectionSchema) (*seguepb.Schema, error) {
	return decodeStoredSchema(source)
}

// CheckProperty returns the error of setting a property on a collection with collectionSchema.
func CheckProperty(collectionSchema *seguepb.Schema, property *commonpb.KeyValuePair) error {
	return addProperties(map[string][]byte{}, collectionSchema, []*commonpb.KeyValuePair{property})
}

// CheckIndexParameter returns the error of passing a parameter to CreateIndex.
func CheckIndexParameter(key, value string) error { return checkIndexParameter(key, value) }

// CheckIndexName returns the error of passing a name to CreateIndex, which refuses some names that it generates.
func CheckIndexName(name string) error { return checkName("index", name) }

// EncodeMetrics returns a successful status with the metric of each field. No other response has the metric that a
// field keeps after DropIndex.
func EncodeMetrics(collectionSchema *seguepb.Schema) *commonpb.Status {
	status := &commonpb.Status{ExtraInfo: map[string]string{}}
	for _, field := range collectionSchema.GetFields() {
		if metric := field.GetMetric(); metric > 0 && int(metric) < len(metricNames) {
			status.ExtraInfo[MetricInfoPrefix+field.GetName()] = metricNames[metric]
		}
	}
	return status
}

// EncodeRows returns the Milvus form of rows, which it may alias.
func EncodeRows(collectionSchema *seguepb.Schema, rows column.Batch) (fieldsData []*schemapb.FieldData, err error) {
	fieldsData = make([]*schemapb.FieldData, len(rows))
	for index := range rows {
		if fieldsData[index], err = encodeColumn(
			schema.FindField(collectionSchema, rows[index].FieldID),
			&rows[index],
		); err != nil {
			return nil, err
		}
	}
	return fieldsData, nil
}
