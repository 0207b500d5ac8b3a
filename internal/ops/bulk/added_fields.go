package bulk

import (
	"context"
	"fmt"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/tidwall/gjson"

	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// upsertAcrossAddedFields sends request again after a field has been added. The columns and the idempotency key stay
// the same, so the cluster still recognizes an earlier attempt.
func (i *importer) upsertAcrossAddedFields(ctx context.Context, request *milvuspb.UpsertRequest) error {
	upsert := limitResends(i.client.service)
	for {
		if latest := i.latestCollection.Load(); latest != nil {
			if name := findKeyWithField(request, latest); name != "" {
				return fmt.Errorf(
					"the dynamic key %q has become a field during the import; run the command again",
					name,
				)
			}
			request.SchemaTimestamp = latest.description.GetUpdateTimestamp()
		}
		_, refusal := callWithRetry(ctx, i.client, upsert, request)
		if !isRefusal(refusal, milvusapi.ErrSchemaMismatch) {
			return refusal
		}
		latest, err := i.client.describeCollection(ctx, request.GetCollectionName())
		if err != nil {
			return err
		}
		if latest.description.GetCollectionID() != i.collection.description.GetCollectionID() ||
			latest.description.GetUpdateTimestamp() == request.GetSchemaTimestamp() {
			return refusal
		}
		i.latestCollection.Store(latest)
	}
}

// findKeyWithField returns a dynamic key of request that names a field of latest, or "".
func findKeyWithField(request *milvuspb.UpsertRequest, latest *collection) string {
	for _, data := range request.GetFieldsData() {
		if !data.GetIsDynamic() {
			continue
		}
		for _, object := range data.GetScalars().GetJsonData().GetData() {
			for key := range gjson.ParseBytes(object).ForEach {
				if schema.FindFieldByName(latest.schema, key.Str) != nil {
					return key.Str
				}
			}
		}
	}
	return ""
}
