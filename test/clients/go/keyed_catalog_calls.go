package main

import (
	"context"

	"github.com/milvus-io/milvus/client/v2/milvusclient"
)

// runKeyedCatalogCalls runs the calls that ../python/keyed_catalog_calls.py describes.
func runKeyedCatalogCalls(address, collection string) {
	ctx := context.Background()
	client := requireSuccess(NewKeyedClient(ctx, milvusclient.ClientConfig{Address: address}))
	requireNoError(client.CreateAlias(ctx, milvusclient.NewCreateAliasOption(collection, collection+"_alias")))
	requireNoError(client.DropAlias(ctx, milvusclient.NewDropAliasOption(collection+"_alias")))
	requireNoError(client.CreatePartition(ctx, milvusclient.NewCreatePartitionOption(collection, "de")))
	requireNoError(client.DropPartition(ctx, milvusclient.NewDropPartitionOption(collection, "de")))
}
