package proxy

import (
	"errors"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/wal"
)

var aliasedCollections = map[string]uint64{"first": 1, "second": 2}

func (f *nameFixture) moveAlias(revision uint64, collections map[string]uint64, target uint64) {
	f.storeDirectory(revision, collections, target)
	require.NoError(f, f.source.ReadNames(f.Context()))
}

func listFormerNames(history *aliasHistory) (names []string) {
	for _, target := range history.ListFormerTargets(history.routes.table.Load().byName["live"]) {
		names = append(names, target.GetName())
	}
	return names
}

func TestFormerTargetsOfAnAliasAreRecentAndNotDropped(t *testing.T) {
	f := newNameFixture(t)
	history := newAliasHistory(f.source.router)
	assert.Empty(t, listFormerNames(history))
	f.moveAlias(2, aliasedCollections, 2)
	assert.Equal(t, []string{"first"}, listFormerNames(history))
	f.moveAlias(3, aliasedCollections, 1)
	assert.Equal(t, []string{"second"}, listFormerNames(history))
	history.changeTimes[aliasTarget{"live", 2}] = time.Now().Add(-2 * wal.ResendWindow)
	assert.Empty(t, listFormerNames(history))
	f.moveAlias(4, map[string]uint64{"second": 2}, 2)
	assert.Empty(t, listFormerNames(history))
}

func TestKnownBugProxyThatStartsAfterAnAliasChangeSendsAResendToTheNewTarget(t *testing.T) {
	f := newNameFixture(t)
	f.moveAlias(2, aliasedCollections, 2)
	var violation error
	if len(listFormerNames(newAliasHistory(f.source.router))) == 0 {
		violation = errors.New("the proxy does not look for the first attempt in the former target")
	}
	knownbug.ExpectFailure(t, "BUG-124", violation)
}

func TestFindWriteRequiresEveryPartAndWritesNothing(t *testing.T) {
	f := startLogFixture(t)
	w := f.addWriter()
	makeRequest := func(firstAutomaticID int64, keys ...int64) *milvusapi.WriteRequest {
		return &milvusapi.WriteRequest{
			Collection: f.collection, Mutation: record.Mutation{Operation: record.Insert, Rows: makeRows(1, keys...)},
			ResendID: chunk.RequestID{1}, FirstAutomaticID: firstAutomaticID,
		}
	}
	_, err := w.FindWrite(t.Context(), makeRequest(7, 7))
	require.ErrorIs(t, err, milvusapi.ErrWriteNotFound)
	require.Zero(t, f.readValue(7))
	_, err = w.Write(t.Context(), makeRequest(7, 7))
	require.NoError(t, err)
	require.EqualValues(t, 1, f.readValue(7))
	result, err := w.FindWrite(t.Context(), makeRequest(8, 7))
	require.NoError(t, err)
	assert.EqualValues(t, 7, result.FirstAutomaticID)
	_, err = w.FindWrite(t.Context(), makeRequest(7, 1, 2, 3, 4, 5, 6, 7, 8, 9))
	assert.ErrorIs(t, err, milvusapi.ErrWriteNotFound, "one of two logs has the ID")
}
