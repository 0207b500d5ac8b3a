package milvusapi

import (
	"context"
	"sync/atomic"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/metadata"
	"google.golang.org/grpc/status"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// sheddingBackend refuses one write for overload.
type sheddingBackend struct {
	*rowBackend
	// remainingWriteCount includes the refused write.
	remainingWriteCount    atomic.Int32
	ignoresDeliveryNotices atomic.Bool
}

func (b *sheddingBackend) Write(ctx context.Context, request *WriteRequest) (WriteResult, error) {
	b.ignoresDeliveryNotices.Store(request.IgnoresDeliveryNotices)
	if b.remainingWriteCount.Add(-1) == 0 {
		return WriteResult{}, ErrUnavailable
	}
	return b.rowBackend.Write(ctx, request)
}

func TestResendThatIsShedAfterItsLookupIsLookedUpAgain(t *testing.T) {
	for _, userAgent := range []string{"grpc-python", "grpc-java"} {
		_, rows := newRowServer(t, false)
		backend := &sheddingBackend{rowBackend: rows}
		server := NewServer(backend)
		require.NoError(t, dialSDK(t, server, userAgent).upsertRow(1))
		require.NoError(t, dialSDK(t, server, userAgent).upsertRow(2))
		backend.remainingWriteCount.Store(2)
		client := dialSDK(t, server, userAgent)
		// The proxy itself retries for Java.
		if userAgent == "grpc-python" {
			require.Equal(t, codes.Unavailable, status.Code(client.upsertRow(1)))
		}
		assert.Equal(t, codes.DeadlineExceeded, status.Code(client.upsertRow(1)), userAgent)
		assert.Equal(t, 1, backend.countRows(2), userAgent)
		require.NoError(t, client.upsertRow(1), "the application repeats the call")
	}
}

func TestGoResendCountsDeliveredWritesUnlessItsConnectionHasRefusedEachAttempt(t *testing.T) {
	_, rows := newRowServer(t, false)
	backend := &sheddingBackend{rowBackend: rows}
	client := dialSDK(t, NewServer(backend), "grpc-go")
	for index, attempt := range []struct {
		number                      string
		isShed, expectedStrictCheck bool
	}{
		{"", true, false}, {"1", true, false}, {"2", false, false},
		// The response of attempt 2 was lost.
		{"3", true, true}, {"4", false, true},
		// One call is abandoned after its refusal, and the response of an equal one is lost.
		{"", true, false}, {"", false, false}, {"1", false, true},
	} {
		sender := sdkClient{client, metadata.AppendToOutgoingContext(client.ctx, retryAttemptHeader, attempt.number)}
		if attempt.isShed {
			backend.remainingWriteCount.Store(1)
		}
		rows.rowMutex.Lock()
		clear(rows.contentHashes)
		rows.rowMutex.Unlock()
		require.Equal(t, attempt.isShed, sender.upsertRow(1) != nil, index)
		require.Equal(t, attempt.expectedStrictCheck, backend.ignoresDeliveryNotices.Load(), index)
	}
}

// lookupResultBackend answers each lookup with lookupError.
type lookupResultBackend struct {
	*changingBackend
	lookupError error
}

func (*lookupResultBackend) ListFormerTargets(context.Context, *Collection) ([]*Collection, error) {
	return nil, nil
}

func (b *lookupResultBackend) FindWrite(context.Context, *WriteRequest, string) (WriteResult, error) {
	return WriteResult{}, b.lookupError
}

func (b *lookupResultBackend) Write(ctx context.Context, request *WriteRequest) (WriteResult, error) {
	return b.memoryBackend.Write(ctx, request)
}

func TestOutdatedKeyedPutIsRefusedOnlyIfItsLookupFindsNothing(t *testing.T) {
	for _, test := range []struct {
		addedName                  string
		lookupError, expectedError error
		expectedWriteCount         int
	}{
		{"tier", ErrWriteNotFound, ErrSchemaMismatch, 0},
		{"tier", ErrUnavailable, ErrUnavailable, 0},
		{"tier", nil, nil, 0},
		// Only some logs have the first attempt.
		{"tier", ErrOutcomeUnknown, nil, 1},
		{"color", ErrOutcomeUnknown, ErrOutcomeUnknown, 0},
	} {
		backend := &lookupResultBackend{
			newChangingBackend(t, nil, []*seguepb.SchemaChange{makeFieldAddition(test.addedName)}), test.lookupError,
		}
		request := makeUpsert("", false)
		request.SchemaTimestamp = getSchemaTimestamp(backend.collection)
		require.NoError(t, backend.applyChanges())
		_, err := NewServer(backend).Upsert(addHeaders(t, "idempotency-key=a"), request)
		assert.ErrorIs(t, err, test.expectedError, "%+v", test)
		assert.Len(t, backend.mutations, test.expectedWriteCount, "%+v", test)
	}
}

func TestGoPutThatOmitsAnAddedFieldIsLookedUpBeforeItsRefusal(t *testing.T) {
	_, rows := newRowServer(t, false)
	backend := &lookupResultBackend{&changingBackend{memoryBackend: rows.memoryBackend}, ErrEqualWrite}
	backend.changes = append(backend.changes, makeFieldAddition("tier"))
	require.NoError(t, backend.applyChanges())
	catalog.RecordAddedField(backend.collection.Collection, []string{testCollectionName}, "tier")
	require.ErrorContains(t, dialSDK(t, NewServer(backend), "grpc-go").upsertRow(1), "the request omits the fields")
	require.Equal(t, codes.DeadlineExceeded, status.Code(dialForResend(t, NewServer(backend), "grpc-go").upsertRow(1)))
}

func TestPutThatASecondFieldHasOutdatedIsAdaptedInsteadOfRefusedAgain(t *testing.T) {
	backend := &lookupResultBackend{newChangingBackend(t, nil, nil), ErrWriteNotFound}
	client := dialSDK(t, NewServer(backend), "grpc-python")
	for _, step := range []struct {
		addedName, object string
		expectedCode      int32
	}{{"tier", `{"tier":1,"rank":2,"color":"red"}`, 109}, {"rank", `{"rank":2,"color":"red"}`, 0}} {
		request := makeUpsert("", false)
		request.FieldsData[len(request.FieldsData)-1] = makeJSON("$meta", step.object, "{}")
		backend.rowsMutex.Lock()
		request.SchemaTimestamp = getSchemaTimestamp(backend.collection)
		backend.changes = []*seguepb.SchemaChange{makeFieldAddition(step.addedName)}
		require.NoError(t, backend.applyChanges())
		backend.rowsMutex.Unlock()
		result, err := client.Upsert(client.ctx, request)
		require.NoError(t, err)
		require.Equal(t, step.expectedCode, result.GetStatus().GetCode(), result.GetStatus().GetReason())
	}
	backend.rowsMutex.Lock()
	defer backend.rowsMutex.Unlock()
	require.Len(t, backend.mutations, 1)
	rows, current := backend.mutations[0].Rows, getSchema(backend.collection)
	ranks := rows.Find(schema.FindFieldByName(current, "rank").GetId())
	assert.EqualValues(t, 2, ranks.Int64(0))
	assert.True(t, ranks.IsNull(1))
	assert.JSONEq(t, `{"color":"red"}`, string(rows.Find(schema.FindDynamicField(current).GetId()).Bytes(0)))
}

// Without a dynamic field, the Java SDK discards the value of a field that its cached schema lacks.
func TestOutdatedPutOfJavaWithoutADynamicFieldIsAlwaysRefused(t *testing.T) {
	_, rows := newRowServer(t, false)
	backend := &lookupResultBackend{&changingBackend{memoryBackend: rows.memoryBackend}, ErrWriteNotFound}
	client := dialSDK(t, NewServer(backend), "grpc-java")
	for _, addedName := range []string{"tier", "rank"} {
		request := makeUpsert("", false)
		request.FieldsData = request.FieldsData[:2]
		backend.rowsMutex.Lock()
		request.SchemaTimestamp = getSchemaTimestamp(backend.collection)
		backend.changes = []*seguepb.SchemaChange{makeFieldAddition(addedName)}
		require.NoError(t, backend.applyChanges())
		backend.rowsMutex.Unlock()
		result, err := client.Upsert(client.ctx, request)
		require.NoError(t, err)
		require.EqualValues(t, 109, result.GetStatus().GetCode(), addedName)
	}
}

func (b *lookupResultBackend) FindCachedCollection(ctx context.Context, name string) (*Collection, error) {
	b.rowsMutex.Lock()
	defer b.rowsMutex.Unlock()
	return b.FindCollection(ctx, name)
}

func TestMaskedValueIsMovedOnlyIfItFitsItsField(t *testing.T) {
	for _, test := range []struct {
		dataType  seguepb.DataType
		object    string
		isPartial bool
		// expected is nil if the value must stay.
		expected *schemapb.ScalarField
	}{
		{schema.TypeInt64, `{"tier":9007199254740993}`, false, wrapInt64s([]int64{9007199254740993})},
		{schema.TypeInt64, `{"tier":null}`, false, wrapInt64s([]int64{})},
		{schema.TypeInt64, `{"tier":1.5}`, false, nil},
		{schema.TypeInt64, `{"tier":"1"}`, false, nil},
		{schema.TypeInt64, `{"tier":1,"tier":2}`, false, nil},
		{schema.TypeInt64, `{"tier":1,`, false, nil},
		{schema.TypeInt64, `{"tier":1}`, true, nil},
		{schema.TypeInt32, `{"tier":5000000000}`, false, nil},
		{schema.TypeDouble, `{"tier":0.1}`, false, wrapFloat64s([]float64{0.1})},
		{schema.TypeBool, `{"tier":true}`, false, wrapBools([]bool{true})},
		{schema.TypeString, `{"tier":"a\"\u00e9"}`, false, wrapStrings([]string{`a"é`})},
		{schema.TypeString, `{"tier":"\ud800"}`, false, nil},
		{schema.TypeJSON, `{"tier":{"a":1}}`, false, wrapJSON([][]byte{[]byte(`{"a":1}`)})},
		{schema.TypeArray, `{"tier":[1,2]}`, false, makeArrays(wrapInt64s([]int64{1, 2})).GetScalars()},
		{schema.TypeArray, `{"tier":[1,null]}`, false, nil},
		{schema.TypeArray, `{"tier":1}`, false, nil},
	} {
		addition := makeFieldAddition("tier")
		addition.GetAddedField().Type, addition.GetAddedField().ElementType = test.dataType, schema.TypeInt64
		backend, request := newChangingBackend(
			t,
			[]*seguepb.SchemaChange{addition},
			nil,
		), makeUpsert(
			"",
			test.isPartial,
		)
		request.FieldsData = []*schemapb.FieldData{makeJSON("$meta", test.object, "{}")}
		adapted, isAdapted := moveMaskedValues(getSchema(backend.collection), request)
		if assert.Equal(t, test.expected != nil, isAdapted, test.object) && isAdapted {
			assert.True(t, proto.Equal(test.expected, adapted.GetFieldsData()[1].GetScalars()), test.object)
			assert.Equal(t, "{}", string(adapted.GetFieldsData()[0].GetScalars().GetJsonData().GetData()[0]))
		}
	}
}

func TestInsertWithAnEmptyKeyColumnGetsAutomaticKeys(t *testing.T) {
	for _, hasAutomaticKeys := range []bool{false, true} {
		server, backend := newRowServer(t, hasAutomaticKeys)
		fields := []*schemapb.FieldData{makeScalars("id", wrapInt64s(nil)), makeVectors(2, 1, 1)}
		_, err := server.Upsert(t.Context(),
			&milvuspb.UpsertRequest{CollectionName: testCollectionName, NumRows: 1, FieldsData: fields})
		require.ErrorIs(t, err, ErrInvalid)
		_, err = server.Insert(t.Context(),
			&milvuspb.InsertRequest{CollectionName: testCollectionName, NumRows: 1, FieldsData: fields})
		assert.Equal(t, hasAutomaticKeys, err == nil, err)
		assert.Equal(t, hasAutomaticKeys, backend.countRows(1) == 1)
	}
}

func (*lookupResultBackend) GetRouting() *seguepb.Routing { return nil }
