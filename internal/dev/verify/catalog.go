package verify

import (
	"context"

	"github.com/milvus-io/milvus-proto/go-api/v2/commonpb"
	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"google.golang.org/protobuf/proto"
)

// createCollection is idempotent.
func (c *client) createCollection(ctx context.Context, t table, shardCount int) error {
	schema, err := proto.Marshal(t.buildSchema())
	if err != nil {
		return err
	}
	_, err = callMethod(ctx, c, nil, milvuspb.MilvusServiceClient.CreateCollection, &milvuspb.CreateCollectionRequest{
		CollectionName: t.name, Schema: schema, ShardsNum: int32(shardCount),
		ConsistencyLevel: commonpb.ConsistencyLevel_Bounded,
	})
	if err != nil {
		return err
	}
	if t.hasFeatures {
		if err := c.createIndex(ctx, t, halfField); err != nil {
			return err
		}
	}
	return c.createIndex(ctx, t, vectorField)
}

func (c *client) createIndex(ctx context.Context, t table, fieldName string) error {
	_, err := callMethod(ctx, c, nil, milvuspb.MilvusServiceClient.CreateIndex, &milvuspb.CreateIndexRequest{
		CollectionName: t.name,
		FieldName:      fieldName,
		ExtraParams: []*commonpb.KeyValuePair{
			{Key: "index_type", Value: "AUTOINDEX"},
			{Key: "metric_type", Value: "L2"},
		},
	})
	return err
}

func (c *client) dropCollection(ctx context.Context, name string) error {
	request := &milvuspb.DropCollectionRequest{CollectionName: name}
	_, err := callMethod(ctx, c, nil, milvuspb.MilvusServiceClient.DropCollection, request)
	return err
}

func (c *client) flushCollection(ctx context.Context, name string) error {
	request := &milvuspb.FlushRequest{CollectionNames: []string{name}}
	_, err := callMethod(ctx, c, nil, milvuspb.MilvusServiceClient.Flush, request)
	return err
}

func (c *client) listCollections(ctx context.Context) ([]string, error) {
	request := &milvuspb.ShowCollectionsRequest{}
	response, err := callMethod(ctx, c, nil, milvuspb.MilvusServiceClient.ShowCollections, request)
	return response.GetCollectionNames(), err
}

func (c *client) getShardCount(ctx context.Context, name string) (int, error) {
	request := &milvuspb.DescribeCollectionRequest{CollectionName: name}
	response, err := callMethod(ctx, c, nil, milvuspb.MilvusServiceClient.DescribeCollection, request)
	return int(response.GetShardsNum()), err
}

func (c *client) createAlias(ctx context.Context, alias, collectionName string) error {
	request := &milvuspb.CreateAliasRequest{Alias: alias, CollectionName: collectionName}
	_, err := callMethod(ctx, c, nil, milvuspb.MilvusServiceClient.CreateAlias, request)
	return err
}

func (c *client) alterAlias(ctx context.Context, alias, collectionName string) error {
	request := &milvuspb.AlterAliasRequest{Alias: alias, CollectionName: collectionName}
	_, err := callMethod(ctx, c, nil, milvuspb.MilvusServiceClient.AlterAlias, request)
	return err
}

func (c *client) dropAlias(ctx context.Context, alias string) error {
	_, err := callMethod(ctx, c, nil, milvuspb.MilvusServiceClient.DropAlias, &milvuspb.DropAliasRequest{Alias: alias})
	return err
}

// dropAliases drops every alias of a collection.
func (c *client) dropAliases(ctx context.Context, collectionName string) error {
	request := &milvuspb.ListAliasesRequest{CollectionName: collectionName}
	response, err := callMethod(ctx, c, nil, milvuspb.MilvusServiceClient.ListAliases, request)
	if err != nil {
		return err
	}
	for _, alias := range response.GetAliases() {
		if err := c.dropAlias(ctx, alias); err != nil {
			return err
		}
	}
	return nil
}
