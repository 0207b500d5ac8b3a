package milvusapi

import (
	"errors"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/encoding/prototext"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/format/chunk"
)

// schemaVersion has, as text messages, what a schema and an upsert have beyond the key and the vector.
type schemaVersion struct{ schemaText, requestText string }

func makePriceVersion(dataType, columnText string) schemaVersion {
	return schemaVersion{
		`fields {name: "price" nullable: true data_type: ` + dataType + `}`,
		`fields_data {field_name: "price" type: ` + dataType + ` ` + columnText + `}`,
	}
}

func makeDynamicVersion(object string) schemaVersion {
	return schemaVersion{
		`enable_dynamic_field: true`, `fields_data {is_dynamic: true scalars {json_data {data: '` + object + `'}}}`,
	}
}

// isRepetitionApplied sends one keyed upsert to a collection of each version, under one name.
func isRepetitionApplied(t *testing.T, userAgent string, former, current schemaVersion) bool {
	backend := &movedAliasBackend{byName: map[string]*Collection{}, isLogged: map[chunk.RequestID]bool{}}
	for index, version := range []schemaVersion{former, current} {
		collectionSchema, request := &schemapb.CollectionSchema{}, &milvuspb.UpsertRequest{}
		require.NoError(t, prototext.Unmarshal([]byte(version.schemaText), collectionSchema))
		collectionSchema.Fields = append(collectionSchema.Fields, makeSchema().Fields[:2]...)
		_, backend.memoryBackend = newTestServer(t, collectionSchema)
		target, err := backend.memoryBackend.FindCachedCollection(t.Context(), testCollectionName)
		require.NoError(t, err)
		target = proto.CloneOf(target)
		target.Collection.Id += uint64(index)
		if backend.byName["live"] = target; index == 0 {
			backend.byName["former"] = target
		}
		require.NoError(t, prototext.Unmarshal([]byte(`collection_name: "live" num_rows: 1
			fields_data {field_name: "id" scalars {long_data {data: 1}}} `+version.requestText), request))
		request.FieldsData = append(request.FieldsData, makeVectors(2, 1, 1))
		ctx := addHeaders(t, "idempotency-key=a client-request-unixmsec=1 user-agent="+userAgent)
		if _, err := NewServer(backend).Upsert(ctx, request); err != nil {
			require.Equal(t, 1, index, err)
			require.ErrorIs(t, err, ErrOutcomeUnknown)
		}
	}
	return len(backend.isLogged) == 2
}

func TestResendThatAnSDKHasRebuiltForAnotherSchemaIsFoundInTheFormerTarget(t *testing.T) {
	int8Price := makePriceVersion("Int8", `scalars {int_data {data: 7}}`)
	int32Price := makePriceVersion("Int32", `scalars {int_data {data: 7}}`)
	int64Price := makePriceVersion("Int64", `scalars {long_data {data: 7}}`)
	floatPrice := makePriceVersion("Float", `scalars {float_data {data: 0.1}}`)
	for _, test := range []struct {
		userAgent       string
		former, current schemaVersion
		isOtherRow      bool
	}{
		{"grpc-python", schemaVersion{}, makePriceVersion("Int64", `valid_data: false`), false},
		{"grpc-python", schemaVersion{}, makeDynamicVersion(`{}`), false},
		{"grpc-python", int8Price, int32Price, false},
		{"grpc-python", int32Price, int64Price, false},
		{"grpc-python", int64Price, int32Price, false},
		{"grpc-python", floatPrice, makePriceVersion("Double", `scalars {double_data {data: 0.1}}`), false},
		{"grpc-go", schemaVersion{}, int64Price, true},
		{"grpc-python", schemaVersion{}, int64Price, true},
		{"grpc-python", schemaVersion{}, makeDynamicVersion(`{"price":7}`), true},
		{"grpc-python", int32Price, makePriceVersion("Int64", `scalars {long_data {data: 4294967303}}`), true},
	} {
		assert.Equal(t, test.isOtherRow, isRepetitionApplied(t, test.userAgent, test.former, test.current), test)
	}
}

func TestKnownBugResendWhoseDynamicKeyHasBecomeAFieldIsAppliedToTheNewTarget(t *testing.T) {
	former, current := makeDynamicVersion(`{"price":7}`), makePriceVersion("Int64", `scalars {long_data {data: 7}}`)
	var violation error
	if isRepetitionApplied(t, "grpc-python", former, current) {
		violation = errors.New("the resend has written to the new target too")
	}
	knownbug.ExpectFailure(t, "BUG-124", violation)
}
