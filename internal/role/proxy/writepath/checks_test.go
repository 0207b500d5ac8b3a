package writepath

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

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

// insertIfUnused inserts the value 1 unless one of keys has a row. It calls afterCheck after each check.
func (f *logFixture) insertIfUnused(w *Writer, afterCheck func(), keys ...int64) error {
	_, err := w.Write(f.Context(), &milvusapi.WriteRequest{
		Collection: f.Collection,
		Mutation:   record.Mutation{Operation: record.Insert, Rows: writetest.MakeRows(1, keys...)},
		CheckKeys: func(_ context.Context, keys *column.Column) error {
			defer afterCheck()
			if slices.ContainsFunc(
				column.Cast[int64](keys.Data),
				func(key int64) bool { return f.ReadValue(key) != 0 },
			) {
				return milvusapi.ErrAlreadyExists
			}
			return nil
		},
	})
	return err
}

func TestCheckedInsertKeepsARowThatIsWrittenAfterItsCheck(t *testing.T) {
	f := startLogFixture(t)
	w := f.addWriter()
	isFirstCheck := true
	err := f.insertIfUnused(w, func() {
		if isFirstCheck {
			isFirstCheck = false
			assert.NoError(t, f.upsertRows(w, 2, 7))
		}
	}, 7)
	require.ErrorIs(t, err, milvusapi.ErrAlreadyExists)
	assert.EqualValues(t, 2, f.ReadValue(7))
}

func TestRepeatedKeyCheckOmitsTheKeysOfLoggedParts(t *testing.T) {
	logs := &memoryLogs{appendErrors: [2][]error{nil, {wal.ErrConflict, nil}}}
	var checkedCounts []int
	_, err := newTestWriter(logs, 2).Write(t.Context(), &milvusapi.WriteRequest{
		Collection: writetest.MakeCollection(2), Mutation: makeMutation(),
		CheckKeys: func(_ context.Context, keys *column.Column) error {
			checkedCounts = append(checkedCounts, keys.Len())
			return nil
		},
	})
	require.NoError(t, err)
	assert.Equal(t, []int{60, logs.records[1][0].RowCount}, checkedCounts)
	assert.Len(t, logs.records[0], 1)
}

func TestAbandonedInsertDoesNotFollowALaterDeleteByFilter(t *testing.T) {
	f := startLogFixture(t)
	delayed, deleter := f.addWriter(), f.addWriter()
	isAbandoned := false
	delayed.confirmCaller = func(context.Context) error {
		if isAbandoned {
			return context.Canceled
		}
		isAbandoned = true
		return f.writeAfterRead(deleter, record.Delete, func() column.Batch { return nil })
	}
	require.ErrorIs(t, f.upsertRows(delayed, 1, 7), milvusapi.ErrUnavailable)
	assert.Zero(t, f.ReadValue(7))
}

func TestWriteWithAnExcludedContentHashOfAnyLogWritesNothing(t *testing.T) {
	f := startLogFixture(t)
	w := f.addWriter()
	insertRow := func(key int64, contentHash uint64, excludedHashes ...uint64) error {
		_, err := w.Write(t.Context(), &milvusapi.WriteRequest{
			Collection:            f.Collection,
			Mutation:              record.Mutation{Operation: record.Insert, Rows: writetest.MakeRows(1, key)},
			ContentHash:           contentHash,
			ExcludedContentHashes: excludedHashes,
		})
		return err
	}
	require.NoError(t, insertRow(0, 5))
	for key := int64(1); key <= 20; key++ {
		require.ErrorIs(t, insertRow(key, 0, 4, 5), milvusapi.ErrEqualWrite)
		require.Zero(t, f.ReadValue(key))
	}
	require.NoError(t, insertRow(1, 5))
	require.NoError(t, insertRow(2, 0, 6))
	assert.Equal(t, []float32{1, 1}, []float32{f.ReadValue(1), f.ReadValue(2)})
}

func TestEqualWriteErrorNamesTheLogsThatHaveOne(t *testing.T) {
	f := startLogFixture(t)
	w, shards := f.addWriter(), f.Collection.GetCollection().GetShards()
	var keys [2]int64
	for key := range int64(20) {
		keys[shards[schema.FindShardIndex(shards, column.Cast[byte]([]int64{key}))].GetLog()] = key
	}
	upsertRows := func(excludedHashes []uint64, keys ...int64) error {
		_, err := w.Write(t.Context(), &milvusapi.WriteRequest{
			Collection:            f.Collection,
			Mutation:              record.Mutation{Operation: record.Upsert, Rows: writetest.MakeRows(1, keys...)},
			ContentHash:           5,
			ExcludedContentHashes: excludedHashes,
		})
		return err
	}
	require.NoError(t, upsertRows(nil, keys[1]))
	require.Equal(t, &milvusapi.EqualWriteError{Logs: []uint32{1}}, upsertRows([]uint64{5}, keys[:]...))
	require.NoError(t, upsertRows(nil, keys[0]))
	require.Equal(t, &milvusapi.EqualWriteError{Logs: []uint32{0, 1}}, upsertRows([]uint64{5}, keys[:]...))
}

func TestKeyedDeleteFindsAFirstAttemptThatIsLoggedDuringItsRead(t *testing.T) {
	f := startLogFixture(t)
	w, other := f.addWriter(), f.addWriter()
	deleteRow := func(w *Writer, afterRead func()) error {
		_, err := w.Write(t.Context(), &milvusapi.WriteRequest{
			Collection: f.Collection, Mutation: record.Mutation{Operation: record.Delete},
			ContentHash: 5, ExcludedContentHashes: []uint64{5},
			ReadRows: func(context.Context) (column.Batch, error) {
				afterRead()
				return writetest.MakeRows(0, 7)[:1], nil
			},
		})
		return err
	}
	err := deleteRow(w, sync.OnceFunc(func() {
		assert.NoError(t, deleteRow(other, func() {}))
		assert.NoError(t, f.upsertRows(other, 2, 7))
	}))
	require.ErrorIs(t, err, milvusapi.ErrEqualWrite)
	assert.EqualValues(t, 2, f.ReadValue(7))
}

func TestEqualWriteIsFoundWithoutARevocation(t *testing.T) {
	f := startLogFixture(t)
	w, revocation := f.addWriter(), milvusapi.NewTokenRevocation()
	require.NoError(t, revocation.RevokeOnce(t.Context(), func() error { return nil }))
	upsertRow := func(value float32, contentHash uint64) error {
		_, err := w.Write(t.Context(), &milvusapi.WriteRequest{
			Collection:            f.Collection,
			Mutation:              record.Mutation{Operation: record.Upsert, Rows: writetest.MakeRows(value, 7)},
			ContentHash:           contentHash,
			ExcludedContentHashes: []uint64{contentHash - 1, contentHash},
			Revocation:            revocation,
		})
		return err
	}
	require.NoError(t, upsertRow(1, 5))
	require.ErrorIs(t, upsertRow(2, 5), milvusapi.ErrEqualWrite)
	require.ErrorIs(t, upsertRow(2, 6), milvusapi.ErrEqualWrite)
	require.EqualValues(t, 1, f.ReadValue(7))
	require.NoError(t, upsertRow(3, 7))
	assert.EqualValues(t, 3, f.ReadValue(7))
}

func TestFindWriteRequiresEveryPartAndWritesNothing(t *testing.T) {
	f := startLogFixture(t)
	w := f.addWriter()
	makeRequest := func(firstAutomaticID int64, keys ...int64) *milvusapi.WriteRequest {
		return &milvusapi.WriteRequest{
			Collection:       f.Collection,
			Mutation:         record.Mutation{Operation: record.Insert, Rows: writetest.MakeRows(1, keys...)},
			ResendID:         chunk.RequestID{1},
			FirstAutomaticID: firstAutomaticID,
		}
	}
	_, err := w.FindWrite(t.Context(), makeRequest(7, 7), "live")
	require.ErrorIs(t, err, milvusapi.ErrWriteNotFound)
	require.Zero(t, f.ReadValue(7))
	_, err = w.Write(t.Context(), makeRequest(7, 7))
	require.NoError(t, err)
	require.EqualValues(t, 1, f.ReadValue(7))
	result, err := w.FindWrite(t.Context(), makeRequest(8, 7), "live")
	require.NoError(t, err)
	assert.EqualValues(t, 7, result.FirstAutomaticID)
	_, err = w.FindWrite(t.Context(), makeRequest(7, 1, 2, 3, 4, 5, 6, 7, 8, 9), "live")
	assert.ErrorIs(t, err, milvusapi.ErrOutcomeUnknown, "one of two logs has the ID")
}

// revocationLogs counts the revocations of tokens, each of which takes 100 ms. The first failureCount of them fail.
type revocationLogs struct {
	LogAppender
	failureCount                 int64
	startedCount, succeededCount atomic.Int64
	earlyLookupCount             atomic.Int64
}

func (l *revocationLogs) AcquireToken(ctx context.Context, request *wal.Request) error {
	if !request.RevokesTokens {
		return l.LogAppender.AcquireToken(ctx, request)
	}
	mustFail := l.startedCount.Add(1) <= l.failureCount
	if time.Sleep(100 * time.Millisecond); mustFail {
		return wal.ErrNoOwner
	}
	defer l.succeededCount.Add(1)
	return l.LogAppender.AcquireToken(ctx, request)
}

func (l *revocationLogs) RuleOutRequests(ctx context.Context, lookups []*wal.Request, precedesBatch bool) []bool {
	if l.succeededCount.Load() < 2 {
		l.earlyLookupCount.Add(1)
	}
	return l.LogAppender.RuleOutRequests(ctx, lookups, precedesBatch)
}

func TestConcurrentWritesOfAConnectionShareOneRevocation(t *testing.T) {
	const writeCount, logCount = 20, 2
	for name, test := range map[string]struct {
		revocation                                  *milvusapi.TokenRevocation
		failureCount, expectedCount, expectedErrors int64
	}{
		"shared":              {milvusapi.NewTokenRevocation(), 0, logCount, 0},
		"the first one fails": {milvusapi.NewTokenRevocation(), logCount, 2 * logCount, 1},
		"marked resends":      {nil, 0, writeCount * logCount, 0},
	} {
		t.Run(name, func(t *testing.T) {
			f := startLogFixture(t)
			logs := &revocationLogs{LogAppender: f.AddClient(), failureCount: test.failureCount}
			w := newTestWriter(logs, 2)
			var writes sync.WaitGroup
			var errorCount atomic.Int64
			for key := int64(1); key <= writeCount; key++ {
				writes.Go(func() {
					_, err := w.Write(t.Context(), &milvusapi.WriteRequest{
						Collection: f.Collection, Revocation: test.revocation,
						Mutation:    record.Mutation{Operation: record.Insert, Rows: writetest.MakeRows(1, key)},
						ContentHash: uint64(key), ExcludedContentHashes: []uint64{uint64(key)},
					})
					if err != nil {
						errorCount.Add(1)
						assert.ErrorIs(t, err, milvusapi.ErrUnavailable)
					}
				})
			}
			writes.Wait()
			assert.Equal(t, test.expectedErrors, errorCount.Load())
			assert.Equal(t, test.expectedCount, logs.startedCount.Load())
			assert.Zero(t, logs.earlyLookupCount.Load(), "lookups before the revocation of both logs")
		})
	}
}
