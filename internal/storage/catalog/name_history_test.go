package catalog

import (
	"fmt"
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func TestNameHistoryKeepsEachLatestReleaseOnceWithinItsLimit(t *testing.T) {
	history := &seguepb.NameHistory{}
	// Three such releases fit.
	schema := &seguepb.Schema{Fields: []*seguepb.Field{{Name: strings.Repeat("a", maxNameHistoryBytes/4)}}}
	for _, collectionID := range []uint64{1, 2, 3, 1, 4, 4} {
		record := &seguepb.CollectionRecord{Id: collectionID, Schema: schema}
		require.NoError(t, addNameRelease(history, newNameRelease("items", record)))
	}
	var collectionIDs []uint64
	for _, release := range history.GetReleases() {
		collectionIDs = append(collectionIDs, release.GetCollection().GetId())
	}
	require.Equal(t, []uint64{4, 1, 3}, collectionIDs)
}

func TestNameReleasePassesOnTheKeysOfEarlierCollections(t *testing.T) {
	var predecessors []*seguepb.CollectionRecord
	var record *seguepb.CollectionRecord
	for _, keyName := range []string{"id", "sku", "code"} {
		record = &seguepb.CollectionRecord{
			Schema: &seguepb.Schema{Fields: []*seguepb.Field{{Name: keyName, PrimaryKey: true}}},
		}
		_ = AddPredecessors(record, "items", predecessors)
		predecessors = []*seguepb.CollectionRecord{newNameRelease("items", record).GetCollection()}
	}
	require.Equal(t, []string{"id", "sku"}, ListPreviousKeys(record, "items"))
}

func TestRecordKeepsTheFormerTargetsOfALimitedNumberOfNames(t *testing.T) {
	record := &seguepb.CollectionRecord{Id: 2}
	for index := range 2 * maxFormerTargetNameCount {
		name := fmt.Sprint("alias_", index)
		require.NoError(t, AddPredecessors(record, name, []*seguepb.CollectionRecord{{Id: 1}}))
		require.Equal(t, []uint64{1}, ListFormerTargets(record, name))
	}
	require.Len(t, record.GetAttributes(), maxFormerTargetNameCount)
}

func TestNameReleaseHasTheWholeRecordOnlySoonAfterItsDrop(t *testing.T) {
	record := &seguepb.CollectionRecord{Id: 1, Shards: []*seguepb.Shard{{Log: 1}}}
	require.Empty(t, newNameRelease("items", record).GetCollection().GetShards())
	SetDropTime(record, time.Now())
	require.Len(t, newNameRelease("items", record).GetCollection().GetShards(), 1)
	SetDropTime(record, time.Now().Add(-purgedRecordRetention))
	require.Empty(t, newNameRelease("items", record).GetCollection().GetShards())
}

func TestRecordOfARecentPurgeIsNeverEvicted(t *testing.T) {
	history := &seguepb.NameHistory{}
	addRecord := func(collectionID uint64, dropTime time.Time) error {
		record := &seguepb.CollectionRecord{
			Id: collectionID, Shards: []*seguepb.Shard{{Log: 1}},
			Schema: &seguepb.Schema{Fields: []*seguepb.Field{{Name: strings.Repeat("a", maxNameHistoryBytes/3)}}},
		}
		SetDropTime(record, dropTime)
		return addNameRelease(history, newNameRelease("items", record))
	}
	require.NoError(t, addRecord(1, time.Now()))
	for collectionID := range uint64(5) {
		require.NoError(t, addRecord(2+collectionID, time.Now().Add(-purgedRecordRetention)))
	}
	require.Len(t, history.GetReleases(), 2)
	require.True(t, isWholeRecord(history.GetReleases()[1]))
	require.ErrorIs(t, addRecord(9, time.Now()), ErrPurgeTooEarly)
}

func TestNameThatReturnsListsTheFieldsAddedWithoutIt(t *testing.T) {
	for _, hasDynamicField := range []bool{false, true} {
		record := &seguepb.CollectionRecord{Id: 1, Schema: &seguepb.Schema{Fields: []*seguepb.Field{
			{Name: "id", PrimaryKey: true}, {Name: "other", Dynamic: hasDynamicField},
			{Name: "price", Nullable: true, AddedUnixMs: 1},
		}}}
		for _, predecessor := range []*seguepb.CollectionRecord{record, newNameRelease("live", record).GetCollection()} {
			successor := &seguepb.CollectionRecord{Id: 1, Schema: record.GetSchema()}
			_ = AddPredecessors(successor, "live", []*seguepb.CollectionRecord{predecessor})
			require.Equal(t, !hasDynamicField, len(ListAddedFields(successor, "live")) == 1)
		}
	}
}

func TestFieldAddedBeforeACollectionTookANameIsNotListedForItsSuccessors(t *testing.T) {
	fields := []*seguepb.Field{{Name: "id", PrimaryKey: true}, {Name: "price", Nullable: true, AddedUnixMs: 1}}
	first := &seguepb.CollectionRecord{Id: 1, Schema: &seguepb.Schema{Fields: fields}}
	require.NoError(t, AddPredecessors(first, "live", nil))
	require.Empty(t, ListAddedFields(first, "live"))
	// This one is added after the collection has lost the name.
	first.Schema.Fields = append(fields, &seguepb.Field{Name: "stock", Nullable: true, AddedUnixMs: 2})
	for _, predecessor := range []*seguepb.CollectionRecord{first, newNameRelease("live", first).GetCollection()} {
		successor := &seguepb.CollectionRecord{Id: 2, Schema: first.GetSchema()}
		require.NoError(t, AddPredecessors(successor, "live", []*seguepb.CollectionRecord{predecessor}))
		require.Equal(t, []string{"stock"}, ListAddedFields(successor, "live"))
	}
	require.NoError(t, AddPredecessors(first, "live", []*seguepb.CollectionRecord{first}))
	require.Equal(t, []string{"stock"}, ListAddedFields(first, "live"))
}
