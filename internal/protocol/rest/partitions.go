package rest

import (
	"context"
	"encoding/json"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
)

type partitionParameters struct{ CollectionName, PartitionName string }

func (c *call) listPartitions(ctx context.Context, parameters *collectionParameters) (memberWriter, error) {
	response, err := c.server.ShowPartitions(
		ctx,
		&milvuspb.ShowPartitionsRequest{CollectionName: parameters.CollectionName},
	)
	return returnNames(response.GetPartitionNames(), err)
}

func (c *call) hasPartition(
	ctx context.Context,
	parameters *partitionParameters,
) (memberWriter, error) {
	response, err := c.server.HasPartition(
		ctx,
		&milvuspb.HasPartitionRequest{
			CollectionName: parameters.CollectionName,
			PartitionName:  parameters.PartitionName,
		},
	)
	return returnData(object{"has": response.GetValue()}, err)
}

func (c *call) createPartition(ctx context.Context, parameters *partitionParameters) (memberWriter, error) {
	return returnEmpty(c.server.CreatePartition(ctx, &milvuspb.CreatePartitionRequest{
		CollectionName: parameters.CollectionName, PartitionName: parameters.PartitionName,
	}))
}

func (c *call) dropPartition(ctx context.Context, parameters *partitionParameters) (memberWriter, error) {
	return returnEmpty(c.server.DropPartition(ctx, &milvuspb.DropPartitionRequest{
		CollectionName: parameters.CollectionName, PartitionName: parameters.PartitionName,
	}))
}

func (c *call) loadPartitions(ctx context.Context, parameters *loadStateParameters) (memberWriter, error) {
	return returnEmpty(c.server.LoadPartitions(ctx, &milvuspb.LoadPartitionsRequest{
		CollectionName: parameters.CollectionName, PartitionNames: parameters.PartitionNames,
	}))
}

func (c *call) releasePartitions(ctx context.Context, parameters *loadStateParameters) (memberWriter, error) {
	return returnEmpty(c.server.ReleasePartitions(ctx, &milvuspb.ReleasePartitionsRequest{
		CollectionName: parameters.CollectionName, PartitionNames: parameters.PartitionNames,
	}))
}

func (c *call) getPartitionStatistics(ctx context.Context, parameters *partitionParameters) (memberWriter, error) {
	response, err := c.server.GetPartitionStatistics(ctx, &milvuspb.GetPartitionStatisticsRequest{
		CollectionName: parameters.CollectionName, PartitionName: parameters.PartitionName,
	})
	return returnData(object{"rowCount": json.Number(findValue(response.GetStats(), "row_count"))}, err)
}
