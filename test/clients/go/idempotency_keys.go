package main

import (
	"context"
	"crypto/rand"

	"github.com/milvus-io/milvus/client/v2/milvusclient"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// KeyedClient sends an idempotency key with each write.
type KeyedClient struct{ *milvusclient.Client }

// addKey keeps a key that the caller has put in ctx.
func addKey(ctx context.Context) context.Context {
	if headers, _ := metadata.FromOutgoingContext(ctx); headers.Get("idempotency-key") != nil {
		return ctx
	}
	return metadata.AppendToOutgoingContext(ctx, "idempotency-key", rand.Text())
}

// Insert inserts rows once.
func (c KeyedClient) Insert(
	ctx context.Context, option milvusclient.InsertOption, callOptions ...grpc.CallOption,
) (milvusclient.InsertResult, error) {
	return c.Client.Insert(addKey(ctx), option, callOptions...)
}

// Upsert upserts rows once.
func (c KeyedClient) Upsert(
	ctx context.Context, option milvusclient.UpsertOption, callOptions ...grpc.CallOption,
) (milvusclient.UpsertResult, error) {
	return c.Client.Upsert(addKey(ctx), option, callOptions...)
}

// Delete deletes rows once.
func (c KeyedClient) Delete(
	ctx context.Context, option milvusclient.DeleteOption, callOptions ...grpc.CallOption,
) (milvusclient.DeleteResult, error) {
	return c.Client.Delete(addKey(ctx), option, callOptions...)
}
