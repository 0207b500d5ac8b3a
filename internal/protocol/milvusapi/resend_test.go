package milvusapi

import (
	"cmp"
	"context"
	"strings"
	"testing"
	"time"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/metadata"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

// addHeaders returns a context with headers, which has the form "name=value name=value".
func addHeaders(t *testing.T, headers string) context.Context {
	pairs := strings.FieldsFunc(headers, func(character rune) bool { return character == ' ' || character == '=' })
	return metadata.NewIncomingContext(t.Context(), metadata.Pairs(pairs...))
}

func enableProperty(backend *memoryBackend, name string) {
	backend.collection.Collection.Attributes[propertyPrefix+name] = []byte(`"true"`)
}

const nodeHeaders = "user-agent=grpc-node-js/1.14 identifier=4294967296 client-request-unixmsec="

func TestOnlyARecognizedResendIsDropped(t *testing.T) {
	for name, test := range map[string]struct {
		firstHeaders, secondHeaders string
		hasProperty, isAutomatic    bool
		expectedWriteCount          int
	}{
		"no header":               {"", "", true, false, 2},
		"same key":                {"idempotency-key=a", "idempotency-key=a client-request-id=b", true, false, 1},
		"same key, automatic IDs": {"idempotency-key=a", "idempotency-key=a", false, true, 1},
		"other key":               {"idempotency-key=a", "idempotency-key=b", false, false, 2},
		"trace ID":                {"client-request-id=a", "client-request-id=a", false, false, 2},
		"request ID":              {"client-request-id=a", "client-request-id=a", true, true, 1},
		"Java's request ID":       {"client_request_id=a", "client-request-id=a", true, true, 1},
		"Java's trace ID":         {"client_request_id=a", "client_request_id=a", false, true, 2},
		"Node's resend":           {nodeHeaders + "1", nodeHeaders + "1", false, false, 1},
		"Node's later call":       {nodeHeaders + "1", nodeHeaders + "2", false, false, 2},
		"Node, automatic IDs":     {nodeHeaders + "1", nodeHeaders + "1", false, true, 2},
		"Node, shared identifier": {strings.Replace(nodeHeaders, "96", "95", 1) + "1", "", false, false, 2},
		"pair of another SDK":     {strings.Replace(nodeHeaders, "node", "java", 1) + "1", "", false, false, 2},
	} {
		collectionSchema, request := makeSchema(), makeInsert()
		if test.isAutomatic {
			collectionSchema.Fields[1].AutoID, request.FieldsData = true, request.FieldsData[1:]
		}
		server, backend := newTestServer(t, collectionSchema)
		if test.hasProperty {
			enableProperty(backend, requestIDProperty)
		}
		for _, headers := range []string{test.firstHeaders, cmp.Or(test.secondHeaders, test.firstHeaders)} {
			_, err := server.Insert(addHeaders(t, headers), request)
			require.NoError(t, err, name)
		}
		assert.Len(t, backend.mutations, test.expectedWriteCount, name)
	}
}

// The mock has no markers, like an owner of d58eb88. Even then, a reused key must lose no write.
func TestCallsThatShareAKeyButNotTheirPayloadHaveDifferentIDs(t *testing.T) {
	server, backend := newTestServer(t, makeSchema())
	ctx, changed := addHeaders(t, "idempotency-key=a"), makeInsert()
	changed.FieldsData[1] = makeVectors(2, 1, 2, 3, 5)
	for range 2 {
		for _, request := range []*milvuspb.InsertRequest{makeInsert(), changed} {
			_, err := server.Insert(ctx, request)
			require.NoError(t, err)
		}
		_, err := server.Upsert(
			ctx,
			&milvuspb.UpsertRequest{CollectionName: testCollectionName, NumRows: 2, FieldsData: changed.FieldsData},
		)
		require.NoError(t, err)
		_, err = server.Delete(ctx, &milvuspb.DeleteRequest{CollectionName: testCollectionName, Expr: "id in [1, 2]"})
		require.NoError(t, err)
		assert.Len(t, backend.mutations, 4)
	}
	backend.collection.Collection.Id++
	_, err := server.Insert(ctx, changed)
	require.NoError(t, err)
	assert.Len(t, backend.mutations, 5)
}

func TestResendReturnsTheAutomaticKeysOfOneLogAlsoAfterASplit(t *testing.T) {
	makeShards := func(shardCount uint64) (shards []*seguepb.Shard) {
		for index := range shardCount {
			hashRange := &seguepb.HashRange{
				Start: schema.HashSpace / shardCount * index,
				End:   schema.HashSpace / shardCount * (index + 1),
			}
			shards = append(shards, &seguepb.Shard{Log: uint32(index * 8 / shardCount % 4), Range: hashRange})
		}
		return shards
	}
	for _, keyType := range []schemapb.DataType{schemapb.DataType_Int64, schemapb.DataType_VarChar} {
		collectionSchema := &schemapb.CollectionSchema{Fields: makeSchema().Fields[:2]}
		collectionSchema.Fields[1].AutoID, collectionSchema.Fields[1].DataType = true, keyType
		if keyType == schemapb.DataType_VarChar {
			collectionSchema.Fields[1].TypeParams = makePairs("max_length", "20")
		}
		server, backend := newTestServer(t, collectionSchema)
		request := &milvuspb.InsertRequest{
			CollectionName: testCollectionName,
			NumRows:        100,
			FieldsData:     []*schemapb.FieldData{makeVectors(2, make([]float32, 200)...)},
		}
		backend.collection.Collection.Shards = makeShards(8)
		first, err := server.Insert(addHeaders(t, "idempotency-key=a"), request)
		require.NoError(t, err)
		backend.collection.Collection.Shards = makeShards(16)
		second, err := server.Insert(addHeaders(t, "idempotency-key=a"), request)
		require.NoError(t, err)

		require.Len(t, backend.mutations, 1)
		keys, logs := backend.mutations[0].Rows.Keys(), map[uint64]bool{}
		require.Equal(t, 100, keys.Len())
		for row := range keys.Len() {
			logs[schema.HashKey(keys.Bytes(row))*8/schema.HashSpace%4] = true
		}
		assert.Len(t, logs, 1)
		assert.True(t, proto.Equal(encodeKeys(keys), first.IDs))
		assert.True(t, proto.Equal(first.IDs, second.IDs))
	}
}

func TestClientsOfDifferentProxiesGetDifferentIdentifiers(t *testing.T) {
	identifiers := map[int64]bool{}
	for range 100 {
		response, err := NewServer(nil).Connect(t.Context(), &milvuspb.ConnectRequest{})
		require.NoError(t, err)
		require.GreaterOrEqual(t, response.Identifier, int64(minClientIdentifier))
		identifiers[response.Identifier] = true
	}
	assert.Len(t, identifiers, 100)
}

func TestUnaryCallIsHandledWithoutTheEndOfItsStream(t *testing.T) {
	server, _ := newTestServer(t, makeSchema())
	ctx, cancel := context.WithTimeout(t.Context(), time.Minute)
	defer cancel()
	stream, err := connectClient(t, server).NewStream(ctx, &grpc.StreamDesc{ClientStreams: true}, MethodPrefix+"Insert")
	require.NoError(t, err)
	require.NoError(t, stream.SendMsg(makeInsert()))
	result := &milvuspb.MutationResult{}
	require.NoError(t, stream.RecvMsg(result))
	assert.EqualValues(t, 2, result.InsertCnt)
}
