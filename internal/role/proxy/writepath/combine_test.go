package writepath

import (
	"context"
	"math/rand/v2"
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
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/wal"
)

const hotKey = 7

// addition adds amount to the value of each key, so that a lost or repeated patch changes the sum.
type addition struct {
	fixture *logFixture
	amount  float32
	err     error
}

func (a addition) ReadStoredRows(_ context.Context, keys *column.Column) (column.Batch, error) {
	stored := writetest.MakeRows(0)
	for row := range keys.Len() {
		stored[0].AppendRow(keys, row)
		stored[1].Append(column.Cast[byte]([]float32{a.fixture.ReadValue(keys.Int64(row))}))
	}
	return stored, nil
}

func (a addition) PatchRows(keys *column.Column, stored column.Batch) (column.Batch, error) {
	assert.Equal(a.fixture, keys.Data, stored.Keys().Data)
	patched := column.Batch{stored[0], stored[1].Select(nil)}
	for _, value := range column.Cast[float32](stored[1].Data) {
		patched[1].Append(column.Cast[byte]([]float32{value + a.amount}))
	}
	return patched, a.err
}

// makeRequest returns a partial upsert of keys. afterRead follows each read of its own.
func (a addition) makeRequest(afterRead func(), keys ...int64) *milvusapi.WriteRequest {
	return &milvusapi.WriteRequest{
		Collection: a.fixture.Collection, Patch: a,
		Mutation: record.Mutation{Operation: record.Upsert, Rows: writetest.MakeRows(0, keys...)[:1]},
		MergeRows: func(ctx context.Context, keys *column.Column) (column.Batch, error) {
			stored, _ := a.ReadStoredRows(ctx, keys)
			afterRead()
			return a.PatchRows(keys, stored)
		},
	}
}

func (f *logFixture) makeAddition(amount float32, afterRead func()) *milvusapi.WriteRequest {
	return addition{fixture: f, amount: amount}.makeRequest(afterRead, hotKey)
}

func (q *keyQueues) countWaiting() (count int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, entry := range q.byKey {
		count = max(count, len(entry.queue.waiting))
	}
	return count
}

// runChain runs a head that adds 1. After its first read, it queues successors in order, and calls beforeAppend.
func (f *logFixture) runChain(w *Writer, headID chunk.RequestID, beforeAppend func(), successors ...func()) {
	w.keyQueues.timeout = time.Hour
	var group sync.WaitGroup
	head := f.makeAddition(1, sync.OnceFunc(func() {
		for index, runSuccessor := range successors {
			group.Go(runSuccessor)
			require.Eventually(
				f,
				func() bool { return w.keyQueues.countWaiting() > index },
				testTimeout,
				time.Millisecond,
			)
		}
		beforeAppend()
	}))
	head.ResendID = headID
	f.checkWrite(w, head)
	group.Wait()
	assert.Empty(f, w.keyQueues.byKey)
}

func (f *logFixture) checkWrite(w *Writer, request *milvusapi.WriteRequest) {
	result, err := w.Write(f.Context(), request)
	assert.NoError(f, err)
	assert.Equal(f, request.Rows.Len(), result.RowCount)
}

func TestQueuedPatchesShareTheReadOfTheirHead(t *testing.T) {
	f := startLogFixture(t)
	w := f.addWriter()
	w.confirmCaller = func(context.Context) error { return nil }
	var readCount atomic.Int32
	addTen := func() { f.checkWrite(w, f.makeAddition(10, func() { readCount.Add(1) })) }
	f.runChain(w, chunk.RequestID{}, func() {}, addTen, addTen, addTen)
	assert.EqualValues(t, 31, f.ReadValue(hotKey))
	assert.Zero(t, readCount.Load())
}

func TestChainIsComputedAgainAfterAWriteThatFollowsItsRead(t *testing.T) {
	f := startLogFixture(t)
	w, other := f.addWriter(), f.addWriter()
	addTen := func() { f.checkWrite(w, f.makeAddition(10, func() {})) }
	f.runChain(w, chunk.RequestID{}, func() { assert.NoError(t, f.upsertRows(other, 500, hotKey)) }, addTen, addTen)
	assert.EqualValues(t, 521, f.ReadValue(hotKey))
}

func TestWriteOfOtherKeysJoinsOnlyTheSecondAttemptOfAChain(t *testing.T) {
	for conflictCount, expectedReadCount := range map[int]int{1: 0, 2: 1} {
		f := startLogFixture(t)
		w, otherKey := f.addWriter(), f.findKeyOfLog(true, 0)
		w.confirmCaller, w.keyQueues.timeout = func(context.Context) error { return nil }, time.Hour
		var group sync.WaitGroup
		var headReadCount, successorReadCount int
		w.logs = &initialConflicts{w.logs, conflictCount}
		f.checkWrite(w, f.makeAddition(1, func() {
			if headReadCount++; headReadCount == conflictCount+1 {
				request := addition{
					fixture: f,
					amount:  10,
				}.makeRequest(
					func() { successorReadCount++ },
					hotKey,
					otherKey,
				)
				group.Go(func() { f.checkWrite(w, request) })
				require.Eventually(
					t,
					func() bool { return w.keyQueues.countWaiting() > 0 },
					testTimeout,
					time.Millisecond,
				)
			}
		}))
		group.Wait()
		assert.EqualValues(t, 11, f.ReadValue(hotKey))
		assert.EqualValues(t, 10, f.ReadValue(otherKey))
		assert.Equal(t, expectedReadCount, successorReadCount)
	}
}

// initialConflicts refuses the first appends.
type initialConflicts struct {
	LogAppender
	remainingCount int
}

func (i *initialConflicts) AppendInBatches(context.Context, []*wal.Request) bool { return false }

func (i *initialConflicts) AppendIf(ctx context.Context, request *wal.Request) (uint64, error) {
	if i.remainingCount > 0 {
		i.remainingCount--
		return 0, wal.ErrConflict
	}
	return i.LogAppender.AppendIf(ctx, request)
}

func TestResendInAChainIsAppliedOnce(t *testing.T) {
	f := startLogFixture(t)
	w, headID, loggedID := f.addWriter(), wal.NewRequestID(), wal.NewRequestID()
	makeWrite := func(amount float32, id chunk.RequestID) func() {
		return func() {
			request := f.makeAddition(amount, func() {})
			request.ResendID = id
			f.checkWrite(w, request)
		}
	}
	makeWrite(1000, loggedID)()
	addTen := makeWrite(10, chunk.RequestID{})
	f.runChain(w, headID, func() {}, addTen, makeWrite(1000, loggedID), addTen, makeWrite(1, headID), addTen)
	assert.EqualValues(t, 1031, f.ReadValue(hotKey))
	f.runChain(w, headID, func() {}, addTen)
	assert.EqualValues(t, 1041, f.ReadValue(hotKey))
}

func TestChainOmitsAbandonedAndInvalidPatches(t *testing.T) {
	type abandonedKey struct{}
	f := startLogFixture(t)
	w := f.addWriter()
	w.confirmCaller = func(ctx context.Context) error {
		if ctx.Value(abandonedKey{}) != nil {
			return context.Canceled
		}
		return nil
	}
	runAbandoned := func() {
		_, err := w.Write(context.WithValue(t.Context(), abandonedKey{}, true), f.makeAddition(100, func() {}))
		assert.ErrorIs(t, err, milvusapi.ErrUnavailable)
	}
	runInvalid := func() {
		request := addition{f, 1000, milvusapi.ErrInvalid}.makeRequest(func() {}, hotKey)
		_, err := w.Write(t.Context(), request)
		assert.ErrorIs(t, err, milvusapi.ErrInvalid)
	}
	addTen := func() { f.checkWrite(w, f.makeAddition(10, func() {})) }
	f.runChain(w, chunk.RequestID{}, func() {}, runAbandoned, runInvalid, addTen)
	assert.EqualValues(t, 11, f.ReadValue(hotKey))
}

func TestWriteBehindAStalledHeadRunsAlone(t *testing.T) {
	f := startLogFixture(t)
	w := f.addWriter()
	w.keyQueues.timeout = time.Millisecond
	f.checkWrite(w, f.makeAddition(1, sync.OnceFunc(func() { f.checkWrite(w, f.makeAddition(10, func() {})) })))
	assert.EqualValues(t, 11, f.ReadValue(hotKey))
}

// lossyChains loses the response of each chain.
type lossyChains struct{ *wal.Client }

func (l lossyChains) AppendChain(ctx context.Context, head *wal.Request, successors []*wal.Request) int {
	copies := make([]*wal.Request, len(successors))
	for index, successor := range successors {
		copies[index] = new(*successor)
	}
	l.Client.AppendChain(ctx, new(*head), copies)
	return 0
}

func TestConcurrentPatchesOfSeveralProxiesAreEachAppliedOnce(t *testing.T) {
	const callerCount, callCount = 6, 10
	f := startLogFixture(t)
	writers := []*Writer{f.addWriter(), f.addWriter(), newTestWriter(lossyChains{f.AddClient()}, 2)}
	var group sync.WaitGroup
	for caller := range len(writers) * callerCount {
		group.Go(func() {
			for range callCount {
				f.checkWrite(writers[caller%len(writers)], f.makeAddition(1, func() {}))
			}
		})
	}
	group.Wait()
	assert.EqualValues(t, len(writers)*callerCount*callCount, f.ReadValue(hotKey))
}

// findKeyOfLog returns a key other than hotKey and excludedKey that has the log of hotKey, or the other log.
func (f *logFixture) findKeyOfLog(isSameLog bool, excludedKey int64) int64 {
	shards := f.Collection.GetCollection().GetShards()
	findLog := func(key int64) uint32 {
		rowsByShard := splitRows(shards, writetest.MakeRows(0, key).Keys())
		return shards[slices.IndexFunc(rowsByShard, func(rows []uint32) bool { return len(rows) > 0 })].GetLog()
	}
	for key := int64(hotKey + 1); ; key++ {
		if key != excludedKey && (findLog(key) == findLog(hotKey)) == isSameLog {
			return key
		}
	}
}

func TestSuccessorsWithOtherKeysShareTheChainUnlessOneOfThoseIsWritten(t *testing.T) {
	for _, hasInterveningWrite := range []bool{false, true} {
		f := startLogFixture(t)
		w, other := f.addWriter(), f.addWriter()
		w.confirmCaller = func(context.Context) error { return nil }
		firstKey := f.findKeyOfLog(true, 0)
		secondKey := f.findKeyOfLog(true, firstKey)
		var readCount atomic.Int32
		addTen := func(keys ...int64) func() {
			return func() {
				f.checkWrite(w, addition{fixture: f, amount: 10}.makeRequest(func() { readCount.Add(1) }, keys...))
			}
		}
		writeOnce, expected := func() {}, 20
		if hasInterveningWrite {
			// This write follows the read of the successors' rows.
			writeOnce = sync.OnceFunc(func() { assert.NoError(t, f.upsertRows(other, 500, secondKey)) })
			expected += 500
		}
		w.logs = delayedChains{w.logs, writeOnce}
		f.runChain(
			w,
			chunk.RequestID{},
			func() {},
			addTen(hotKey, firstKey),
			addTen(firstKey, secondKey),
			addTen(secondKey),
		)
		assert.EqualValues(t, 11, f.ReadValue(hotKey))
		assert.EqualValues(t, 20, f.ReadValue(firstKey))
		assert.EqualValues(t, expected, f.ReadValue(secondKey))
		assert.Zero(t, readCount.Load())
	}
}

// delayedChains calls beforeChain before each chain.
type delayedChains struct {
	LogAppender
	beforeChain func()
}

func (d delayedChains) AppendChain(ctx context.Context, head *wal.Request, successors []*wal.Request) int {
	d.beforeChain()
	return d.LogAppender.AppendChain(ctx, head, successors)
}

func TestWriteThatNeedsAnotherLogThanItsHeadFollowsIt(t *testing.T) {
	f := startLogFixture(t)
	w, otherKey := f.addWriter(), f.findKeyOfLog(false, 0)
	addTen := func() { f.checkWrite(w, addition{fixture: f, amount: 10}.makeRequest(func() {}, hotKey, otherKey)) }
	f.runChain(w, chunk.RequestID{}, func() {}, addTen, addTen)
	assert.EqualValues(t, 21, f.ReadValue(hotKey))
	assert.EqualValues(t, 20, f.ReadValue(otherKey))
}

func TestOverlappingPatchesOfSeveralRowsAreEachAppliedOnce(t *testing.T) {
	const callerCount, callCount, keyCount = 18, 10, 24
	f := startLogFixture(t)
	writers := []*Writer{f.addWriter(), f.addWriter(), newTestWriter(lossyChains{f.AddClient()}, 2)}
	var expected [keyCount]atomic.Int32
	var group sync.WaitGroup
	for caller := range callerCount {
		group.Go(func() {
			random := rand.New(rand.NewPCG(uint64(caller), 1))
			for range callCount {
				var keys []int64
				for _, key := range random.Perm(keyCount)[:1+random.IntN(6)] {
					keys = append(keys, int64(key))
					expected[key].Add(1)
				}
				request := addition{fixture: f, amount: 1}.makeRequest(func() {}, keys...)
				request.ResendID = wal.NewRequestID()
				// The second call is a resend, through another proxy.
				for attempt := range 1 + random.IntN(2) {
					_, err := writers[(caller+attempt)%len(writers)].Write(f.Context(), request)
					assert.NoError(t, err)
				}
			}
		})
	}
	group.Wait()
	for key := range expected {
		assert.EqualValues(t, expected[key].Load(), f.ReadValue(int64(key)), "key %d", key)
	}
	assert.Empty(t, writers[0].keyQueues.byKey)
}
