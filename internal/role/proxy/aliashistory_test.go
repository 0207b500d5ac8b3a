package proxy

import (
	"context"
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/wal"
)

var aliasedCollections = map[string]uint64{"first": 1, "second": 2}

func (f *nameFixture) moveAlias(revision uint64, collections map[string]uint64, target uint64) {
	f.storeDirectory(revision, collections, target)
	require.NoError(f, f.source.ReadNames(f.Context()))
}

func listTargets(t *testing.T, history *aliasHistory, collection *milvusapi.Collection) []*milvusapi.Collection {
	targets, err := history.ListFormerTargets(t.Context(), collection)
	require.NoError(t, err)
	return targets
}

func listFormerNames(t *testing.T, history *aliasHistory) (names []string) {
	for _, target := range listTargets(t, history, history.routes.table.Load().byName["live"]) {
		names = append(names, target.GetName())
	}
	return names
}

func TestFormerTargetsOfAnAliasAreRecent(t *testing.T) {
	f := newNameFixture(t)
	history := newAliasHistory(f.source.router, nil)
	assert.Empty(t, listFormerNames(t, history))
	f.moveAlias(2, aliasedCollections, 2)
	assert.Equal(t, []string{"first"}, listFormerNames(t, history))
	f.moveAlias(3, aliasedCollections, 1)
	assert.Equal(t, []string{"second"}, listFormerNames(t, history))
	history.changeTimes[aliasTarget{"live", 2}] = time.Now().Add(-2 * wal.ResendWindow)
	assert.Empty(t, listFormerNames(t, history))
	f.moveAlias(4, map[string]uint64{"second": 2}, 2)
	assert.Equal(t, []string{"first"}, listFormerNames(t, history), "the logs of a dropped target still have its IDs")
}

func TestProxyThatStartsAfterAnAliasChangeFindsTheFormerTargetInTheRecord(t *testing.T) {
	f := newNameFixture(t)
	f.moveAlias(2, aliasedCollections, 2)
	history := newAliasHistory(f.source.router, nil)
	current := &milvusapi.Collection{Name: "second", Alias: "live", Collection: &seguepb.CollectionRecord{Id: 2}}
	require.NoError(t, catalog.AddPredecessors(current.Collection, "live", []*seguepb.CollectionRecord{{Id: 1}}))
	require.Len(t, listTargets(t, history, current), 1)
	assert.Equal(t, "first", listTargets(t, history, current)[0].GetName())
}

func TestOldProxyFindsAFormerTargetThatItsTablesNeverHad(t *testing.T) {
	f := newNameFixture(t)
	current := &milvusapi.Collection{Name: "first", Alias: "live", Collection: &seguepb.CollectionRecord{Id: 1}}
	require.NoError(t, catalog.AddPredecessors(current.Collection, "live", []*seguepb.CollectionRecord{{Id: 2}}))
	bubble.RunTest(t, func(t *testing.T) {
		history := newAliasHistory(f.source.router, nil)
		time.Sleep(2 * wal.ResendWindow)
		require.Len(t, listTargets(t, history, current), 1)
	})
}

func TestProxyThatStartsAfterTheDropOfAFormerTargetReadsItsRecord(t *testing.T) {
	f := newNameFixture(t)
	f.moveAlias(2, map[string]uint64{catalog.FormatReservedName(1, "first"): 1, "second": 2}, 2)
	current := &milvusapi.Collection{Name: "second", Alias: "live", Collection: &seguepb.CollectionRecord{Id: 2}}
	var dropped []*seguepb.CollectionRecord
	for index := range 20 {
		dropped = append(dropped, &seguepb.CollectionRecord{Id: uint64(10 + index), Schema: &seguepb.Schema{}})
		catalog.SetDropTime(dropped[index], time.Now().Add(time.Duration(index-19)*time.Hour))
	}
	require.NoError(t, catalog.AddPredecessors(current.Collection, "live", dropped))
	history, readError := newAliasHistory(f.source.router, nil), errors.New("injected failure")
	f.source.router.readRecord = func(_ context.Context, collectionID uint64) (*seguepb.CollectionRecord, error) {
		return dropped[collectionID-10], readError
	}
	_, err := history.ListFormerTargets(t.Context(), current)
	require.ErrorIs(t, err, milvusapi.ErrUnavailable)
	for _, readError = range []error{nil, errors.New("a cached record needs no read")} {
		targets := listTargets(t, history, current)
		require.Len(t, targets, 1)
		require.EqualValues(t, 29, targets[0].GetCollection().GetId())
	}
}

func TestRenamedCollectionIsAFormerTargetOfItsPreviousName(t *testing.T) {
	f := newNameFixture(t)
	history := newAliasHistory(f.source.router, nil)
	f.moveAlias(2, map[string]uint64{"previous": 1, "first": 2}, 1)
	targets := listTargets(t, history, history.routes.table.Load().byName["first"])
	require.Len(t, targets, 1)
	assert.Equal(t, "previous", targets[0].GetName())
}
