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
		addNameRelease(history, newNameRelease("items", &seguepb.CollectionRecord{Id: collectionID, Schema: schema}))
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
