package proxy

import (
	"time"

	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/search/filter"
)

// omitExpiredRows restricts the filter of options to the rows whose TTL has not ended.
func omitExpiredRows(collection *milvusapi.Collection, options milvusapi.ReadOptions) milvusapi.ReadOptions {
	if collectionSchema := collection.GetCollection().GetSchema(); collectionSchema.GetTtlSeconds() > 0 {
		field := schema.FindHiddenField(collectionSchema, schema.WriteTimeField)
		bound := schema.EncodeInt64(time.Now().UnixMilli() - 1000*collectionSchema.GetTtlSeconds())
		options.Filter = filter.And(options.Filter, filter.MatchGreater(field, bound))
	}
	return options
}
