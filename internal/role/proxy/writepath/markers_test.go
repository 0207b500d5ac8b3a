package writepath

import (
	"context"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/writetest"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/wal"
)

// makeMarkedUpsert returns a keyed call whose ResendID depends on key.
func (f *logFixture) makeMarkedUpsert(callHash uint64, key int64) *milvusapi.WriteRequest {
	return &milvusapi.WriteRequest{
		Collection: f.Collection, Mutation: record.Mutation{Operation: record.Upsert, Rows: writetest.MakeRows(1, key)},
		CallHash: callHash, ResendID: chunk.RequestID{1, byte(key)},
	}
}

func (f *logFixture) findCall(w *Writer, callHash uint64, needsDeliveryNotice bool) bool {
	lookup := &milvusapi.WriteRequest{
		Collection:          f.Collection,
		CallHash:            callHash,
		NeedsDeliveryNotice: needsDeliveryNotice,
	}
	isLogged, err := w.FindCall(f.Context(), lookup, "former")
	require.NoError(f, err)
	return isLogged
}

func TestKeyOfALoggedWriteIsRefusedForOtherRowsOfAnyLog(t *testing.T) {
	f := startLogFixture(t)
	w := f.addWriter()
	for range 2 {
		_, err := w.Write(t.Context(), f.makeMarkedUpsert(5, 0))
		require.NoError(t, err)
		for key := int64(1); key <= 20; key++ {
			_, err := w.Write(t.Context(), f.makeMarkedUpsert(5, key))
			require.ErrorIs(t, err, milvusapi.ErrKeyReused)
			require.Zero(t, f.ReadValue(key))
		}
	}
	assert.True(t, f.findCall(w, 5, false))
	assert.False(t, f.findCall(w, 6, false))
}

func TestKeyOfARefusedAttemptRemainsUnused(t *testing.T) {
	f := startLogFixture(t)
	w, other := f.addWriter(), f.addWriter()
	isAbandoned := false
	w.confirmCaller = func(context.Context) error {
		if isAbandoned {
			return context.Canceled
		}
		isAbandoned = true
		return f.upsertRows(other, 2, 7)
	}
	_, err := w.Write(t.Context(), f.makeMarkedUpsert(5, 7))
	require.ErrorIs(t, err, milvusapi.ErrUnavailable)
	assert.False(t, f.findCall(other, 5, false))
	_, err = other.Write(t.Context(), f.makeMarkedUpsert(5, 8))
	require.NoError(t, err)
	assert.True(t, f.findCall(other, 5, false))
}

func TestUnkeyedCallIsFoundOnlyUntilItsDeliveryNotice(t *testing.T) {
	f := startLogFixture(t)
	w, request := f.addWriter(), f.makeMarkedUpsert(5, 7)
	request.ContentHash, request.NeedsDeliveryNotice = 9, true
	_, err := w.Write(t.Context(), request)
	require.NoError(t, err)
	require.True(t, f.findCall(w, 5, true))

	shards := f.Collection.Collection.Shards
	log := shards[schema.FindShardIndex(shards, request.Rows.Keys().Bytes(0))].Log
	w.logs.ForgetRequestPrefix(&wal.Request{Log: log, ID: chunk.RequestID{9}, CollectionID: f.Collection.Collection.Id})
	assert.False(t, f.findCall(w, 5, true))
}

func TestKeyIsUsedOnceAfterRefusedAttemptsWithSeveralContents(t *testing.T) {
	f := startLogFixture(t)
	f.Collection = writetest.MakeCollection(1)
	w, unlisted := f.addWriter(), writetest.MakeCollection(1)
	unlisted.Name = "unlisted"
	for key := int64(1); key <= 3; key++ {
		request := f.makeMarkedUpsert(5, key)
		request.Collection = unlisted
		_, err := w.Write(t.Context(), request)
		require.ErrorIs(t, err, milvusapi.ErrStaleName)
	}
	for index, expected := range []error{nil, milvusapi.ErrKeyReused, milvusapi.ErrKeyReused} {
		_, err := w.Write(t.Context(), f.makeMarkedUpsert(5, int64(index+1)))
		require.ErrorIs(t, err, expected)
	}
	assert.True(t, f.findCall(w, 5, false))
}

func TestKeyedAttemptInTransitIsNotLoggedAfterALookupWithARevocation(t *testing.T) {
	f := startLogFixture(t)
	isAbandoned := false
	w := newTestWriter(&delayedLogs{f.AddClient(), func() {
		lookup := f.makeMarkedUpsert(5, 7)
		lookup.Revocation, isAbandoned = milvusapi.NewTokenRevocation(), true
		_, err := f.addWriter().FindWrite(t.Context(), lookup, "")
		assert.ErrorIs(t, err, milvusapi.ErrWriteNotFound)
	}}, 2)
	w.confirmCaller = func(context.Context) error {
		if isAbandoned {
			return context.Canceled
		}
		return nil
	}
	_, err := w.Write(t.Context(), f.makeMarkedUpsert(5, 7))
	require.ErrorIs(t, err, milvusapi.ErrUnavailable)
	assert.Zero(t, f.ReadValue(7))
}

func TestConcurrentCallsWithOneKeyDoNotBothWriteARow(t *testing.T) {
	for _, checksKeys := range []bool{false, true} {
		f := startLogFixture(t)
		late := f.makeMarkedUpsert(5, 7)
		late.Rows, late.ResendID = writetest.MakeRows(2, 7), chunk.RequestID{2}
		if checksKeys {
			late.CheckKeys = func(context.Context, *column.Column) error { return nil }
			// The marker of a refused attempt precedes that of the other call.
			refused := *late
			refused.Collection = &milvusapi.Collection{Name: "unlisted", Collection: f.Collection.Collection}
			_, err := f.addWriter().Write(t.Context(), &refused)
			require.ErrorIs(t, err, milvusapi.ErrStaleName)
		}
		w := newTestWriter(&delayedLogs{f.AddClient(), func() {
			_, err := f.addWriter().Write(t.Context(), f.makeMarkedUpsert(5, 7))
			assert.NoError(t, err)
		}}, 2)
		_, err := w.Write(t.Context(), late)
		require.ErrorIs(t, err, milvusapi.ErrKeyReused)
		assert.EqualValues(t, 1, f.ReadValue(7))
	}
}

func TestWholeUpsertIsNotAcknowledgedAsTheResendOfAPartialOne(t *testing.T) {
	f := startLogFixture(t)
	w, partial := f.addWriter(), f.makeMarkedUpsert(5, 7)
	partial.MergeRows = func(context.Context, *column.Column) (column.Batch, error) { return partial.Rows, nil }
	for range 2 {
		_, err := w.Write(t.Context(), partial)
		require.NoError(t, err)
	}
	_, err := w.Write(t.Context(), f.makeMarkedUpsert(5, 7))
	require.ErrorContains(t, err, "a partial upsert had its idempotency key")
}

func TestKeyedDeleteIsComparedWithTheFilterHashOfTheLoggedAttempt(t *testing.T) {
	// A FilterHash of 0 stands for a proxy of an earlier release.
	for _, test := range []struct {
		firstHash, secondHash uint64
		expected              error
	}{
		{1, 1, milvusapi.ErrEqualWrite},
		{1, 2, milvusapi.ErrKeyReused},
		{0, 1, milvusapi.ErrEqualWrite},
		{1, 0, milvusapi.ErrEqualWrite},
	} {
		for _, firstKeys := range [][]int64{{7}, nil} {
			f := startLogFixture(t)
			w := f.addWriter()
			deleteRows := func(collection *milvusapi.Collection, filterHash uint64, keys ...int64) error {
				_, err := w.Write(t.Context(), &milvusapi.WriteRequest{
					Collection: collection, Mutation: record.Mutation{Operation: record.Delete},
					CallHash: 4, ContentHash: 5, ExcludedContentHashes: []uint64{5}, FilterHash: filterHash,
					ReadRows: func(context.Context) (column.Batch, error) {
						return writetest.MakeRows(0, keys...)[:1], nil
					},
				})
				return err
			}
			unlisted := &milvusapi.Collection{Name: "unlisted", Collection: f.Collection.Collection}
			require.ErrorIs(t, deleteRows(unlisted, 3, 7), milvusapi.ErrStaleName)
			require.NoError(t, deleteRows(f.Collection, test.firstHash, firstKeys...))
			require.NoError(t, f.upsertRows(w, 2, 8))
			require.ErrorIs(t, deleteRows(f.Collection, test.secondHash, 8), test.expected, "%v", test)
			assert.EqualValues(t, 2, f.ReadValue(8))
		}
	}
}
