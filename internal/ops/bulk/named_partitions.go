package bulk

import (
	"context"
	"fmt"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/segue-db/segue/internal/model/schema"
)

// A file has neither the partition of a row nor a dynamic key that an added field masks. An export says so.

// selectPartitions makes source read the partition with name, or every partition if name is empty. A read that names
// none would omit the released ones.
func (c *client) selectPartitions(ctx context.Context, source *collection, name string) error {
	if name != "" {
		source.partitionNames = []string{name}
		return nil
	}
	if source.description.GetNumPartitions() <= 1 {
		return nil
	}
	request := &milvuspb.ShowPartitionsRequest{CollectionName: source.description.GetCollectionName()}
	response, err := callWithRetry(ctx, c, c.service.ShowPartitions, request)
	if err != nil {
		return err
	}
	source.partitionNames = response.GetPartitionNames()
	c.reportNotice("the file has the rows of %d partitions without their names; to keep them apart, "+
		"export and import each with --partition", len(source.partitionNames))
	return nil
}

// countRows reads strongly.
func (c *client) countRows(ctx context.Context, source *collection, filter string) (int64, error) {
	response, err := callWithRetry(ctx, c, c.service.Query, &milvuspb.QueryRequest{
		CollectionName: source.description.GetCollectionName(), PartitionNames: source.partitionNames,
		Expr: filter, OutputFields: []string{"count(*)"}, ConsistencyLevel: commonpb.ConsistencyLevel_Strong,
	})
	if err != nil {
		return 0, err
	}
	return response.GetFieldsData()[0].GetScalars().GetLongData().GetData()[0], nil
}

// reportMaskedKeys reports each added field whose name is a dynamic key of older rows.
func (c *client) reportMaskedKeys(ctx context.Context, source *collection) error {
	described := source.description.GetSchema()
	for index, field := range described.GetFields() {
		// The dynamic field has the first ID after those of the original fields.
		if !described.GetEnableDynamicField() || field.GetFieldID() <= int64(schema.FirstFieldID+index) {
			continue
		}
		key := fmt.Sprintf("%s[%q]", dynamicFieldName, field.GetName())
		rowCount, err := c.countRows(ctx, source, "exists "+key)
		if err != nil {
			return err
		}
		if rowCount > 0 {
			c.reportNotice("the file omits %s of %d rows, because a field has that name; "+
				"to keep those values, first copy them into the field", key, rowCount)
		}
	}
	return nil
}

// preparePartition creates the partition of an import with --create.
func (i *importer) preparePartition(ctx context.Context) error {
	if i.options.Partition == "" || !i.options.Create {
		return nil
	}
	_, err := callWithRetry(ctx, i.client, i.client.service.CreatePartition, &milvuspb.CreatePartitionRequest{
		CollectionName: i.options.Collection, PartitionName: i.options.Partition,
	})
	return err
}
