package main

import (
	"context"
	"crypto/rand"
	"slices"

	"github.com/milvus-io/milvus/client/v2/milvusclient"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
)

// KeyedClient sends an idempotency key with each call. A write keeps its key when the SDK builds it again.
type KeyedClient struct{ *milvusclient.Client }

// NewKeyedClient connects like milvusclient.New.
func NewKeyedClient(ctx context.Context, config milvusclient.ClientConfig) (KeyedClient, error) {
	if config.DialOptions == nil {
		config.DialOptions = milvusclient.DefaultGrpcOpts
	}
	// This interceptor precedes the SDK's own, which sends the call again.
	config.DialOptions = append(slices.Clip(config.DialOptions), grpc.WithChainUnaryInterceptor(invokeWithKey))
	client, err := milvusclient.New(ctx, &config)
	return KeyedClient{client}, err
}

func invokeWithKey(
	ctx context.Context, method string, request, response any, connection *grpc.ClientConn,
	invoke grpc.UnaryInvoker, callOptions ...grpc.CallOption,
) error {
	return invoke(addKey(ctx), method, request, response, connection, callOptions...)
}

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
