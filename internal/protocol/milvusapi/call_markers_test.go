package milvusapi

import (
	"context"
	"sync"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
)

func (*memoryBackend) FindCall(context.Context, *WriteRequest, string) (bool, error) {
	return false, nil
}

func (b *memoryBackend) RecordRowCount(_ context.Context, _ *Collection, callHash uint64, rowCount int) {
	b.rowCounts.Store(callHash, rowCount)
}

func (b *memoryBackend) FindRowCount(_ context.Context, _ *Collection, callHash uint64) (int, bool, error) {
	stored, isFound := b.rowCounts.Load(callHash)
	rowCount, _ := stored.(int)
	return rowCount, isFound, nil
}

// markerBackend keeps the CallHash of each write. It delivers no response.
type markerBackend struct {
	movedAliasBackend
	mutex      sync.Mutex
	callHashes []uint64
}

func (b *markerBackend) Write(_ context.Context, request *WriteRequest) (WriteResult, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	b.callHashes = append(b.callHashes, request.CallHash)
	return WriteResult{}, nil
}

func (b *markerBackend) FindCall(_ context.Context, request *WriteRequest, _ string) (bool, error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return b.callHashes[0] == request.CallHash, nil
}

// schemaVersion has, as text messages, what a schema and an upsert have beyond the key and the vector.
type schemaVersion struct{ schemaText, requestText string }

func makeDynamicVersion(object string) schemaVersion {
	return schemaVersion{
		`enable_dynamic_field: true`, `fields_data {is_dynamic: true scalars {json_data {data: '` + object + `'}}}`,
	}
}

func makePriceVersion(dataType, scalarsText string) schemaVersion {
	return schemaVersion{
		`fields {name: "price" data_type: ` + dataType + `}`,
		`fields_data {field_name: "price" scalars {` + scalarsText + `}}`,
	}
}

// moveName gives the name "live" to a new collection of version, and returns an upsert that is built for it.
func moveName(t *testing.T, backend *markerBackend, version schemaVersion) *milvuspb.UpsertRequest {
	backend.mutex.Lock()
	defer backend.mutex.Unlock()
	collectionSchema, request := &schemapb.CollectionSchema{}, &milvuspb.UpsertRequest{}
	require.NoError(t, prototext.Unmarshal([]byte(version.schemaText), collectionSchema))
	collectionSchema.Fields = append(collectionSchema.Fields, makeSchema().Fields[:2]...)
	_, backend.memoryBackend = newTestServer(t, collectionSchema)
	target := proto.CloneOf(backend.collection)
	target.Alias = "live"
	if backend.byName == nil {
		backend.byName, backend.isLogged = map[string]*Collection{"former": target}, map[chunk.RequestID]bool{}
	} else {
		target.Collection.Id++
	}
	backend.byName["live"] = target
	require.NoError(t, prototext.Unmarshal([]byte(`collection_name: "live" num_rows: 1
		fields_data {field_name: "id" scalars {long_data {data: 1}}} `+version.requestText), request))
	request.FieldsData, request.SchemaTimestamp = append(
		request.FieldsData,
		makeVectors(2, 1, 1),
	), getSchemaTimestamp(
		target,
	)
	return request
}

func TestResendThatAnSDKHasRebuiltForAnotherSchemaIsFoundInTheFormerTarget(t *testing.T) {
	versions := []schemaVersion{
		{}, makeDynamicVersion(`{"z":null,"price":7.0}`), makePriceVersion("Int32", `int_data {data: 7}`),
		makePriceVersion("Double", `double_data {data: 7}`), makePriceVersion("Float", `float_data {data: 7}`),
	}
	for _, key := range []string{"a", ""} {
		for index, former := range versions {
			backend := &markerBackend{}
			sendUpsert := func(ctx context.Context, client sdkClient, request *milvuspb.UpsertRequest) error {
				return getMutationError(client.Upsert(ctx, request))
			}
			ctx := metadata.AppendToOutgoingContext(t.Context(), "idempotency-key", key)
			request := moveName(t, backend, former)
			require.NoError(t, sendUpsert(ctx, dialSDK(t, NewServer(backend), "grpc-python"), request))

			request = moveName(t, backend, versions[(index+1)%len(versions)])
			client := dialSDK(t, NewServer(backend), "grpc-python")
			require.Equal(
				t,
				codes.DeadlineExceeded,
				status.Code(sendUpsert(ctx, client, request)),
				"%q %v",
				key,
				former,
			)
			// Only the repetition of a call without a key applies.
			assert.Equal(t, key == "", sendUpsert(ctx, client, request) == nil, "%q %v", key, former)

			request.FieldsData[len(request.FieldsData)-1] = makeVectors(2, 1, 2)
			if key != "" {
				ctx = metadata.AppendToOutgoingContext(t.Context(), "idempotency-key", "b")
			}
			assert.NoError(t, sendUpsert(ctx, dialSDK(t, NewServer(backend), "grpc-python"), request), "another call")
		}
	}
}

func TestOnlyTheFirstPageOfAKeyedDeleteHasItsCallHash(t *testing.T) {
	_, memory := newTestServer(t, makeSchema())
	fullPage := column.Batch{{FieldID: 101, Width: 8, Data: make([]byte, 8*deletePageRows)}}
	memory.mutations = []record.Mutation{{Rows: fullPage}}
	backend := &pageBackend{loggedWriteBackend: loggedWriteBackend{memory}}
	request := &milvuspb.DeleteRequest{CollectionName: testCollectionName, Expr: "id > 0"}
	_, err := NewServer(backend).Delete(addHeaders(t, "idempotency-key=a"), request)
	require.NoError(t, err)
	assert.Equal(t, []bool{true, false}, backend.hasCallHash)
}

// pageBackend reads only the first page of a delete.
type pageBackend struct {
	loggedWriteBackend
	hasCallHash []bool
}

func (b *pageBackend) Write(ctx context.Context, request *WriteRequest) (WriteResult, error) {
	b.hasCallHash = append(b.hasCallHash, request.CallHash != 0)
	_, err := request.ReadRows(ctx)
	b.mutations = nil
	return WriteResult{}, err
}
