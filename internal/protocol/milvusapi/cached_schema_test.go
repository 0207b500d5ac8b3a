package milvusapi

import (
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

func TestGoWriteThatOmitsAnAddedDynamicFieldGetsASchemaMismatch(t *testing.T) {
	_, previous := newTestServer(t, &schemapb.CollectionSchema{Fields: makeSchema().Fields[:2]})
	server, backend := newTestServer(
		t,
		&schemapb.CollectionSchema{Fields: makeSchema().Fields[:2], EnableDynamicField: true},
	)
	_ = catalog.AddPredecessors(
		backend.collection.Collection, testCollectionName, []*seguepb.CollectionRecord{previous.collection.Collection})
	ctx := addHeaders(t, "client-request-unixmsec=1 identifier=1 user-agent=grpc-go")
	request := &milvuspb.UpsertRequest{
		CollectionName: testCollectionName, NumRows: 1,
		FieldsData: []*schemapb.FieldData{makeScalars("id", wrapInt64s([]int64{1})), makeVectors(2, 1, 1)},
	}
	_, err := server.Upsert(ctx, request)
	require.ErrorIs(t, err, ErrSchemaMismatch)

	// The Go client does not name that column.
	dynamicData := makeScalars("", wrapJSON([][]byte{[]byte(`{"color":"red"}`)}))
	dynamicData.IsDynamic = true
	request.FieldsData = append(request.FieldsData, dynamicData)
	_, err = server.Upsert(ctx, request)
	require.NoError(t, err)
}

func TestCollectionWithoutDynamicKeysAcceptsOnlyAnEmptyDynamicColumn(t *testing.T) {
	server, _ := newTestServer(t, &schemapb.CollectionSchema{Fields: makeSchema().Fields[:2]})
	for object, expected := range map[string]error{`{}`: nil, `{"color":"red"}`: ErrInvalid} {
		dynamicData := makeScalars("", wrapJSON([][]byte{[]byte("{}"), []byte(object)}))
		dynamicData.IsDynamic = true
		_, err := server.Upsert(t.Context(), &milvuspb.UpsertRequest{
			CollectionName: testCollectionName,
			NumRows:        2,
			FieldsData: []*schemapb.FieldData{
				makeScalars("id", wrapInt64s([]int64{1, 2})),
				makeVectors(2, 1, 1, 2, 2),
				dynamicData,
			},
		})
		require.ErrorIs(t, err, expected, object)
	}
}

func TestGoWriteIsRefusedIfAReloadWouldDiscardAValue(t *testing.T) {
	for isDynamic, expected := range map[bool]error{false: ErrInvalid, true: ErrSchemaMismatch} {
		_, previous := newTestServer(t, &schemapb.CollectionSchema{Fields: makeSchema().Fields[:2]})
		server, backend := newTestServer(
			t,
			&schemapb.CollectionSchema{Fields: makeSchema().Fields[:3], EnableDynamicField: isDynamic},
		)
		require.NoError(t, catalog.AddPredecessors(
			backend.collection.Collection,
			testCollectionName,
			[]*seguepb.CollectionRecord{previous.collection.Collection},
		))
		_, err := server.Upsert(
			addHeaders(t, "client-request-unixmsec=1 identifier=1 user-agent=grpc-go"),
			&milvuspb.UpsertRequest{
				CollectionName: testCollectionName, NumRows: 1,
				FieldsData: []*schemapb.FieldData{
					makeScalars(
						"id",
						wrapInt64s([]int64{1}),
					),
					makeVectors(2, 1, 1),
					makeScalars("removed", wrapInt64s([]int64{1})),
				},
			},
		)
		require.ErrorIs(t, err, expected, "dynamic: %v", isDynamic)
	}
}

func TestGoWriteReloadsIfEachDynamicKeyHasBecomeAField(t *testing.T) {
	for object, expected := range map[string]error{`{"stock":1}`: ErrSchemaMismatch, `{"stock":1,"color":2}`: ErrInvalid} {
		_, previous := newTestServer(
			t,
			&schemapb.CollectionSchema{Fields: makeSchema().Fields[:2], EnableDynamicField: true},
		)
		server, backend := newTestServer(t, &schemapb.CollectionSchema{Fields: makeSchema().Fields[:3]})
		require.NoError(t, catalog.AddPredecessors(
			backend.collection.Collection,
			testCollectionName,
			[]*seguepb.CollectionRecord{previous.collection.Collection},
		))
		dynamicData := makeScalars("", wrapJSON([][]byte{[]byte(object)}))
		dynamicData.IsDynamic = true
		_, err := server.Upsert(
			addHeaders(t, "client-request-unixmsec=1 identifier=1 user-agent=grpc-go"),
			&milvuspb.UpsertRequest{
				CollectionName: testCollectionName,
				NumRows:        1,
				FieldsData: []*schemapb.FieldData{
					makeScalars("id", wrapInt64s([]int64{1})),
					makeVectors(2, 1, 1),
					dynamicData,
				},
			},
		)
		require.ErrorIs(t, err, expected, object)
	}
}
