package bulk

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"

	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// maxPartitionChangeCount bounds the repetitions of one read.
const maxPartitionChangeCount = 100

// partitionList is empty for a collection that has only the default partition.
type partitionList struct {
	names []string
	ids   []int64
}

// selectPartitions makes source read the partition with name, or every partition if name is empty.
func (c *client) selectPartitions(ctx context.Context, source *collection, name string) error {
	if source.partitionName = name; name != "" {
		return nil
	}
	partitions, err := c.readPartitionList(ctx, source)
	source.allPartitions.Store(partitions)
	return err
}

// listPartitions returns the latest names of an export of several partitions, and otherwise nil.
func (c *collection) listPartitions() []string {
	if partitions := c.allPartitions.Load(); partitions != nil && len(partitions.names) > 1 {
		return partitions.names
	}
	return nil
}

// readPartitionList needs the privilege to list partitions only for a collection that has several.
func (c *client) readPartitionList(ctx context.Context, source *collection) (*partitionList, error) {
	name := source.description.GetCollectionName()
	description, err := callWithRetry(
		ctx,
		c,
		c.service.DescribeCollection,
		&milvuspb.DescribeCollectionRequest{CollectionName: name},
	)
	if err != nil || description.GetNumPartitions() <= 1 {
		return &partitionList{}, err
	}
	response, err := callWithRetry(
		ctx,
		c,
		c.service.ShowPartitions,
		&milvuspb.ShowPartitionsRequest{CollectionName: name},
	)
	return &partitionList{response.GetPartitionNames(), response.GetPartitionIDs()}, err
}

// queryPartitions names the partitions, because a read that names none omits the released ones. It repeats a read
// after which they differ, because an upsert may have moved a row into a new one.
func (c *client) queryPartitions(
	ctx context.Context, source *collection, request *milvuspb.QueryRequest,
) (*milvuspb.QueryResults, error) {
	named := source.allPartitions.Load()
	if named == nil {
		if source.partitionName != "" {
			request.PartitionNames = []string{source.partitionName}
		}
		return callWithRetry(ctx, c, c.service.Query, request)
	}
	for range maxPartitionChangeCount {
		request.PartitionNames = named.names
		response, queryError := callWithRetry(ctx, c, c.service.Query, request)
		if queryError != nil && !isRefusal(queryError, milvusapi.ErrPartitionNotFound) {
			return nil, queryError
		}
		current, err := c.readPartitionList(ctx, source)
		if err != nil || slices.Equal(current.ids, named.ids) {
			return response, cmp.Or(queryError, err)
		}
		named = current
		source.allPartitions.Store(current)
	}
	return nil, fmt.Errorf(
		"the partitions changed during each of %d reads; export each with --partition",
		maxPartitionChangeCount,
	)
}

// countRows reads strongly.
func (c *client) countRows(ctx context.Context, source *collection, filter string) (int64, error) {
	response, err := c.queryPartitions(ctx, source, &milvuspb.QueryRequest{
		CollectionName: source.description.GetCollectionName(),
		Expr:           filter, OutputFields: []string{"count(*)"}, ConsistencyLevel: commonpb.ConsistencyLevel_Strong,
	})
	if err != nil {
		return 0, err
	}
	return response.GetFieldsData()[0].GetScalars().GetLongData().GetData()[0], nil
}
