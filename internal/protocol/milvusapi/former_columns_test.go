package milvusapi

import (
	"context"
	"errors"
	"fmt"
	"slices"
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

// countingBackend lists its former target formerTargetCount times, and counts the lookups.
type countingBackend struct {
	movedAliasBackend
	formerTargetCount, lookupCount int
}

func (b *countingBackend) ListFormerTargets(ctx context.Context, collection *Collection) ([]*Collection, error) {
	targets, err := b.movedAliasBackend.ListFormerTargets(ctx, collection)
	return slices.Repeat(targets, b.formerTargetCount), err
}

func (b *countingBackend) FindWrite(ctx context.Context, request *WriteRequest, formerName string) (WriteResult, error) {
	b.lookupCount++
	return b.movedAliasBackend.FindWrite(ctx, request, formerName)
}

func isRepetitionApplied(t *testing.T, userAgent string, former, current schemaVersion) bool {
	return len(repeatUpsert(t, userAgent, 1, former, current).isLogged) == 2
}

// repeatUpsert sends one keyed upsert to a collection of each version, under one name.
func repeatUpsert(t *testing.T, userAgent string, formerTargetCount int, former, current schemaVersion) *countingBackend {
	backend := &countingBackend{formerTargetCount: formerTargetCount}
	backend.byName, backend.isLogged = map[string]*Collection{}, map[chunk.RequestID]bool{}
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
	return backend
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

func makeFieldVersion(name, dataType, scalarsText string) schemaVersion {
	return schemaVersion{
		`fields {name: "` + name + `" nullable: true data_type: ` + dataType + `}`,
		`fields_data {field_name: "` + name + `" scalars {` + scalarsText + `}}`,
	}
}

func mergeVersions(versions ...schemaVersion) (merged schemaVersion) {
	for _, version := range versions {
		merged = schemaVersion{merged.schemaText + " " + version.schemaText, merged.requestText + " " + version.requestText}
	}
	return merged
}

func TestResendIsFoundAfterADynamicKeyHasBecomeAFieldOrTheReverse(t *testing.T) {
	price := makePriceVersion("Int64", `scalars {long_data {data: 7}}`)
	nullPrice := makePriceVersion("Int64", `valid_data: false`)
	title := makeFieldVersion("title", `VarChar type_params {key: "max_length" value: "9"}`, `string_data {data: "<é\""}`)
	sizes := makeFieldVersion("sizes", `Array element_type: Int32 type_params {key: "max_capacity" value: "9"}`,
		`array_data {data {int_data {data: [1, 2]}}}`)
	for _, test := range []struct {
		userAgent, object string
		withFields        schemaVersion
		isOtherRow        bool
	}{
		{"grpc-python", `{"price":7}`, price, false},
		{"grpc-python", `{}`, nullPrice, false},
		{"grpc-python", `{"price":7.0}`, makePriceVersion("Double", `scalars {double_data {data: 7}}`), false},
		{"grpc-node", `{"price":7}`, makePriceVersion("Double", `scalars {double_data {data: 7}}`), false},
		{"grpc-python", `{"price":1e-05}`, makePriceVersion("Double", `scalars {double_data {data: 1e-5}}`), false},
		{"grpc-python", `{"price":19.99}`, makePriceVersion("Float", `scalars {float_data {data: 19.99}}`), false},
		{"grpc-python", `{"price":true}`, makePriceVersion("Bool", `scalars {bool_data {data: true}}`), false},
		{"grpc-python", `{"price":{"a":1}}`, makePriceVersion("JSON", `scalars {json_data {data: '{"a":1}'}}`), false},
		{"grpc-python", `{"sizes":[1,2]}`, sizes, false},
		{"grpc-python", `{"z":1,"price":7,"title":"<é\\""}`, mergeVersions(price, title, makeDynamicVersion(`{"z":1}`)), false},
		{"grpc-go", `{"price":7,"q":1,"title":"\\u003cé\\""}`, mergeVersions(title, price, makeDynamicVersion(`{"q":1}`)), false},
		{"grpc-python", `{"price":8}`, price, true},
		{"grpc-python", `{"price":7.5}`, price, true},
		{"grpc-python", `{"price":"7"}`, price, true},
		{"grpc-python", `{"cost":7}`, price, true},
		{"grpc-python", `{"price":7}`, nullPrice, true},
		{"grpc-go", `{}`, price, true},
		{"grpc-go", `{"price":7,"z":1}`, price, true},
		{"grpc-python", `{"price":7,"z":1}`, mergeVersions(price, makeDynamicVersion(`{"z":2}`)), true},
	} {
		withKeys := makeDynamicVersion(test.object)
		assert.Equal(t, test.isOtherRow, isRepetitionApplied(t, test.userAgent, withKeys, test.withFields), test)
		assert.Equal(t, test.isOtherRow, isRepetitionApplied(t, test.userAgent, test.withFields, withKeys), "reverse: %v", test)
	}
}

func TestResendIsFoundAfterFieldsHaveBecomeDynamicKeysInAnyOrder(t *testing.T) {
	current := makeDynamicVersion(`{"k0":1}`)
	for _, name := range []string{"k1", "k2", "k3"} {
		current = mergeVersions(current, makeFieldVersion(name, "Int64", `long_data {data: 1}`))
	}
	for digits := range 256 {
		order := []int{digits & 3, digits >> 2 & 3, digits >> 4 & 3, digits >> 6}
		if slices.Equal(slices.Sorted(slices.Values(order)), []int{0, 1, 2, 3}) {
			object := fmt.Sprintf(`{"k%d":1,"k%d":1,"k%d":1,"k%d":1}`, order[0], order[1], order[2], order[3])
			assert.False(t, isRepetitionApplied(t, "grpc-python", current, makeDynamicVersion(object)), object)
		}
	}
}

func TestNewWriteIsConvertedOnceForAllFormerTargetsWithDynamicKeys(t *testing.T) {
	current := makeDynamicVersion(`{"z":1}`)
	for _, name := range []string{"a", "b", "c"} {
		current = mergeVersions(current, makeFieldVersion(name, "Double", `double_data {data: 1}`))
	}
	backend := repeatUpsert(t, "grpc-python", 8, makeDynamicVersion(`{"z":2}`), current)
	assert.Len(t, backend.isLogged, 2)
	assert.Equal(t, 1, backend.lookupCount)
}

func TestKnownBugResendWhoseDynamicKeysHadAnotherOrderOrANullIsAppliedToTheNewTarget(t *testing.T) {
	withFields := mergeVersions(
		makeFieldVersion("a", "Int64", `long_data {data: 1}`), makeFieldVersion("b", "Int64", `long_data {data: 1}`),
		makePriceVersion("Int64", `valid_data: false`), makeDynamicVersion(`{"z":1}`))
	require.False(t, isRepetitionApplied(t, "grpc-python", makeDynamicVersion(`{"z":1,"a":1,"b":1}`), withFields))
	for _, object := range []string{`{"z":1,"b":1,"a":1}`, `{"a":1,"b":1,"z":1}`, `{"z":1,"a":1,"b":1,"price":null}`} {
		t.Run(object, func(t *testing.T) {
			require.False(t, isRepetitionApplied(t, "grpc-python", withFields, makeDynamicVersion(object)), "reverse")
			var violation error
			if isRepetitionApplied(t, "grpc-python", makeDynamicVersion(object), withFields) {
				violation = errors.New("the resend has written to the new target too")
			}
			knownbug.ExpectFailure(t, "BUG-124", violation)
		})
	}
}
