package main

import (
	"context"

	"github.com/milvus-io/milvus/client/v2/milvusclient"
	"google.golang.org/grpc/metadata"
)

// runKeyedWrites runs the writes that ../python/keyed_writes.py describes.
func runKeyedWrites(address, collection string) {
	ctx := context.Background()
	client := requireSuccess(NewKeyedClient(ctx, milvusclient.ClientConfig{Address: address}))
	makeRow := func(label string) map[string]any { return map[string]any{"vector": []float32{1, 2}, "label": label} }
	for range 2 {
		requireSuccess(client.Insert(ctx, milvusclient.NewRowBasedInsertOption(collection, makeRow("separate"))))
		requireSuccess(client.Insert(metadata.AppendToOutgoingContext(ctx, "idempotency-key", "order-1"),
			milvusclient.NewRowBasedInsertOption(collection, makeRow("repeated"))))
	}
	requireSuccess(
		client.Upsert(ctx, milvusclient.NewColumnBasedInsertOption(collection).WithInt64Column("id", []int64{1}).
			WithFloatVectorColumn("vector", 2, [][]float32{{1, 2}}).WithVarcharColumn("label", []string{"upserted"})),
	)
	requireSuccess(client.Delete(ctx, milvusclient.NewDeleteOption(collection).WithInt64IDs("id", []int64{2})))
}
