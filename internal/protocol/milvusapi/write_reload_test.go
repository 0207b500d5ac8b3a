package milvusapi

import (
	"cmp"
	"context"
	"slices"
	"testing"

	"github.com/milvus-io/milvus-proto/go-api/v2/milvuspb"
	"github.com/milvus-io/milvus-proto/go-api/v2/schemapb"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
)

func makeFieldAddition(name string) *seguepb.SchemaChange {
	field := &seguepb.Field{Name: name, Type: schema.TypeInt64, Nullable: true}
	return &seguepb.SchemaChange{Change: &seguepb.SchemaChange_AddedField{AddedField: field}}
}

func makePartitionCreation(name string) *seguepb.SchemaChange {
	return &seguepb.SchemaChange{Change: &seguepb.SchemaChange_CreatedPartition{CreatedPartition: name}}
}

func makePartitionDrop(name string) *seguepb.SchemaChange {
	return &seguepb.SchemaChange{Change: &seguepb.SchemaChange_DroppedPartition{DroppedPartition: name}}
}

// changingBackend applies changes during a write, after its first read, and then reloads the collection as a Writer does.
type changingBackend struct {
	*memoryBackend
	changes []*seguepb.SchemaChange
	// reloadedRows is the result of the reload, and mergedRows that of MergeRows after it.
	reloadedRows, mergedRows column.Batch
}

func newChangingBackend(t *testing.T, earlierChanges, changes []*seguepb.SchemaChange) *changingBackend {
	_, memory := newTestServer(t, makeSchema())
	backend := &changingBackend{memoryBackend: memory, changes: earlierChanges}
	require.NoError(t, backend.applyChanges())
	backend.changes = changes
	return backend
}

func (b *changingBackend) applyChanges() error {
	b.collection = proto.CloneOf(b.collection)
	for _, change := range b.changes {
		if err := schema.ApplyChange(b.collection.Collection, change, 1); err != nil {
			return err
		}
	}
	b.changes = nil
	return nil
}

func (b *changingBackend) Write(ctx context.Context, request *WriteRequest) (result WriteResult, err error) {
	if request.ReadRows != nil {
		_, err = request.ReadRows(ctx)
	}
	if err = cmp.Or(err, b.applyChanges()); err != nil {
		return result, err
	}
	var current *Collection
	switch current, b.reloadedRows = request.ReloadCollection(ctx); {
	case current == nil:
		err = ErrOutcomeUnknown
	case request.ReadRows != nil:
		_, err = request.ReadRows(ctx)
	case request.CheckKeys != nil:
		err = request.CheckKeys(ctx, request.Rows.Keys())
	case request.MergeRows != nil:
		b.mergedRows, err = request.MergeRows(ctx, request.Rows.Keys())
	}
	return result, err
}

func (b *changingBackend) Query(
	ctx context.Context, collection *Collection, options ReadOptions,
) (column.Batch, error) {
	if getSchema(collection).GetEpoch() != getSchema(b.collection).GetEpoch() {
		return nil, ErrStaleName
	}
	return b.memoryBackend.Query(ctx, collection, options)
}

func makeUpsert(partitionName string, isPartial bool) *milvuspb.UpsertRequest {
	return &milvuspb.UpsertRequest{
		CollectionName: testCollectionName, PartitionName: partitionName, PartialUpdate: isPartial,
		NumRows: 2, FieldsData: makeInsert().GetFieldsData(),
	}
}

func TestWriteContinuesAfterASchemaChangeOnlyWithTheSameMeaning(t *testing.T) {
	type changeList = []*seguepb.SchemaChange
	summer := changeList{makePartitionCreation("summer"), makePartitionCreation("winter")}
	ttl := &seguepb.SchemaChange{Change: &seguepb.SchemaChange_TtlSeconds{TtlSeconds: 60}}
	calls := []string{"upsert", "partial upsert", "import", "delete by keys", "delete by filter"}
	for name, test := range map[string]struct {
		partitionName           string
		earlierChanges, changes changeList
		expectedUnknownCalls    []string
	}{
		"other field": {changes: changeList{makeFieldAddition("tier")}},
		// Only one row has that key.
		"masking field": {
			changes:              changeList{makeFieldAddition("weight")},
			expectedUnknownCalls: []string{"partial upsert", "delete by filter"},
		},
		"masking field of another type": {changes: changeList{makeFieldAddition("color")}, expectedUnknownCalls: calls[:3]},
		"first TTL":                     {changes: changeList{ttl}},
		"first partition":               {changes: summer},
		"first partition, _default":     {defaultPartition, nil, summer, calls[3:]},
		"other partition dropped":       {"summer", summer, changeList{makePartitionDrop("winter")}, nil},
		"own partition dropped":         {"summer", summer, changeList{makePartitionDrop("summer")}, calls},
		"own partition created anew":    {"summer", summer, changeList{makePartitionDrop("summer"), summer[0]}, calls},
	} {
		for _, call := range calls {
			server, ctx := NewServer(newChangingBackend(t, test.earlierChanges, test.changes)), t.Context()
			deletion := &milvuspb.DeleteRequest{CollectionName: testCollectionName, PartitionName: test.partitionName}
			var err error
			switch call {
			case "import":
				_, err = server.Upsert(
					addHeaders(t, KeepStoredRowsHeader+"=true"),
					makeUpsert(test.partitionName, false),
				)
			case "upsert", "partial upsert":
				_, err = server.Upsert(ctx, makeUpsert(test.partitionName, call != "upsert"))
			case "delete by keys":
				deletion.Expr = "id in [1, 2]"
				_, err = server.Delete(ctx, deletion)
			case "delete by filter":
				deletion.Expr = "weight == 5"
				_, err = server.Delete(ctx, deletion)
			}
			if slices.Contains(test.expectedUnknownCalls, call) {
				assert.ErrorIs(t, err, ErrOutcomeUnknown, "%s: %s", name, call)
			} else {
				assert.NoError(t, err, "%s: %s", name, call)
			}
		}
	}
}

func TestInsertWithAutomaticKeysChecksThemUnderTheReloadedSchema(t *testing.T) {
	_, rows := newRowServer(t, true)
	backend := &changingBackend{memoryBackend: rows.memoryBackend}
	backend.changes = append(backend.changes, makeFieldAddition("tier"))
	fields := []*schemapb.FieldData{makeVectors(2, 1, 1)}
	request := &milvuspb.InsertRequest{CollectionName: testCollectionName, NumRows: 1, FieldsData: fields}
	result, err := NewServer(backend).Insert(t.Context(), request)
	require.NoError(t, err)
	assert.Equal(t, result.GetIDs().GetIntId().GetData(), column.Cast[int64](backend.reloadedRows.Keys().Data))
}

func TestDynamicKeyThatBecomesAFieldDuringAWriteIsStoredInThatField(t *testing.T) {
	for _, isPartial := range []bool{false, true} {
		backend := newChangingBackend(t, nil, []*seguepb.SchemaChange{makeFieldAddition("tier")})
		request := makeUpsert("", isPartial)
		request.FieldsData[len(request.FieldsData)-1] = makeJSON("$meta", `{"tier":1}`, `{"tier":2}`)
		_, err := NewServer(backend).Upsert(t.Context(), request)
		require.NoError(t, err)
		rows := backend.reloadedRows
		if isPartial {
			rows = backend.mergedRows
		}
		tiers := rows.Find(schema.FindFieldByName(getSchema(backend.collection), "tier").GetId())
		assert.Equal(t, []int64{1, 2}, column.Cast[int64](tiers.Data))
	}
}

func TestPartialUpsertSetsTheHiddenFieldsThatAreAddedDuringIt(t *testing.T) {
	ttl := &seguepb.SchemaChange{Change: &seguepb.SchemaChange_TtlSeconds{TtlSeconds: 60}}
	backend := newChangingBackend(t, nil, []*seguepb.SchemaChange{makePartitionCreation("summer"), ttl})
	_, err := NewServer(backend).Upsert(t.Context(), makeUpsert(defaultPartition, true))
	require.NoError(t, err)
	for _, kind := range []seguepb.HiddenField{schema.PartitionField, schema.WriteTimeField} {
		fieldID := schema.FindHiddenField(getSchema(backend.collection), kind).GetId()
		assert.NotContains(t, backend.queries[0].OutputFieldIDs, fieldID, "the stored value is replaced")
		assert.Equal(t, 2, backend.mergedRows.Find(fieldID).Len())
	}
}

func TestDeleteByFilterReadsOnlyTheKeysOfItsPageAfterAReload(t *testing.T) {
	backend := newChangingBackend(t,
		[]*seguepb.SchemaChange{makePartitionCreation("summer")}, []*seguepb.SchemaChange{makePartitionDrop("summer")})
	backend.mutations = []record.Mutation{{Rows: column.Batch{{FieldID: 101, Width: 8, Data: make([]byte, 8)}}}}
	request := &milvuspb.DeleteRequest{CollectionName: testCollectionName, Expr: "weight == 5"}
	_, err := NewServer(backend).Delete(t.Context(), request)
	require.NoError(t, err)
	require.Len(t, backend.queries, 2)
	_, _, listsKeys := filter.SplitKeys(getSchema(backend.collection), backend.queries[1].Filter)
	assert.True(t, listsKeys)
}
