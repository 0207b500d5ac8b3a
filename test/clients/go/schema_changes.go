package main

import (
	"context"
	"encoding/json"
	"log"
	"os"

	"github.com/milvus-io/milvus/client/v2/entity"
	"github.com/milvus-io/milvus/client/v2/milvusclient"
)

// runSchemaChanges makes the changes that ../python/test_sdk_schema_changes.py describes.
func runSchemaChanges(ctx context.Context, address, collection string) {
	config := milvusclient.ClientConfig{Address: address}
	client, earlier := requireSuccess(milvusclient.New(ctx, &config)), requireSuccess(milvusclient.New(ctx, &config))
	newColumnInsert := func(id int64) milvusclient.InsertOption {
		return milvusclient.NewColumnBasedInsertOption(collection).WithInt64Column("id", []int64{id}).
			WithFloatVectorColumn("vector", 2, [][]float32{{1, 2}})
	}
	newRowInsert := func(id int64, tier, partition string) milvusclient.InsertOption {
		option := milvusclient.NewRowBasedInsertOption(collection,
			map[string]any{"id": id, "vector": []float32{1, 2}, "tier": tier})
		option.WithPartition(partition)
		return option
	}
	requireSuccess(earlier.Insert(ctx, newColumnInsert(1)))
	requireNoError(client.AddCollectionField(ctx, milvusclient.NewAddCollectionFieldOption(collection,
		entity.NewField().WithName("tier").WithDataType(entity.FieldTypeVarChar).WithMaxLength(16).
			WithNullable(true).WithDefaultValueString("standard"))))
	requireSuccess(earlier.Insert(ctx, newRowInsert(3, "gold", "")))
	requireSuccess(earlier.Insert(ctx, newColumnInsert(2)))
	for index, partition := range []string{"kept", "dropped"} {
		requireNoError(client.CreatePartition(ctx, milvusclient.NewCreatePartitionOption(collection, partition)))
		requireSuccess(client.Insert(ctx, newRowInsert(4+int64(index), partition, partition)))
	}
	requireNoError(client.DropPartition(ctx, milvusclient.NewDropPartitionOption(collection, "dropped")))
	requireNoError(client.AlterCollectionProperties(ctx,
		milvusclient.NewAlterCollectionPropertiesOption(collection).WithProperty("collection.ttl.seconds", 3600)))
	results := requireSuccess(earlier.Search(ctx,
		milvusclient.NewSearchOption(collection, 9, []entity.Vector{entity.FloatVector{1, 2}}).
			WithPartitions("kept").WithOutputFields("tier")))[0]
	if results.ResultCount != 1 {
		log.Panicf("the search has %d hits, expected 1", results.ResultCount)
	}
	requireNoError(json.NewEncoder(os.Stdout).Encode(map[string]any{
		"partitions": requireSuccess(client.ListPartitions(ctx, milvusclient.NewListPartitionOption(collection))),
		"tiers":      []string{requireSuccess(results.GetColumn("tier").GetAsString(0))},
	}))
}
