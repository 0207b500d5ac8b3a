package writepath

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/writetest"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

type logFixture struct{ *writetest.LogFixture }

func startLogFixture(t *testing.T) *logFixture { return &logFixture{writetest.StartLogFixture(t)} }

// addWriter returns the writer of another proxy.
func (f *logFixture) addWriter() *Writer { return newTestWriter(f.AddClient(), 2) }

func (f *logFixture) upsertRows(w *Writer, value float32, keys ...int64) error {
	mutation := record.Mutation{Operation: record.Upsert, Rows: writetest.MakeRows(value, keys...)}
	_, err := w.Write(f.Context(), &milvusapi.WriteRequest{Collection: f.Collection, Mutation: mutation})
	return err
}

func (f *logFixture) writeAfterRead(w *Writer, operation record.Operation, readRows func() column.Batch) error {
	_, err := w.Write(f.Context(), &milvusapi.WriteRequest{
		Collection: f.Collection, Mutation: record.Mutation{Operation: operation},
		ReadRows: func(context.Context) (column.Batch, error) { return readRows(), nil },
	})
	return err
}

func TestAbandonedAttemptDoesNotFollowTheLaterWriteOfItsClient(t *testing.T) {
	f := startLogFixture(t)
	paused, other := f.addWriter(), f.addWriter()
	// The client abandons the call after the first PING, or after the one that follows a conflict.
	for key := int64(1); key <= 2; key++ {
		pingCount := int64(0)
		paused.confirmCaller = func(context.Context) error {
			pingCount++
			if pingCount > key {
				return context.Canceled
			}
			return f.upsertRows(other, 2, key)
		}
		err := f.upsertRows(paused, 1, key)
		assert.EqualValues(t, 2, f.ReadValue(key))
		if key == 1 {
			assert.ErrorIs(t, err, milvusapi.ErrUnavailable)
		}
	}
}

func TestAbandonedAttemptThatArrivesDuringALaterDeleteDoesNotReplaceIt(t *testing.T) {
	for _, isByFilter := range []bool{false, true} {
		f := startLogFixture(t)
		delayed, deleter := f.addWriter(), f.addWriter()
		require.NoError(t, f.upsertRows(delayed, 1, 1))
		confirmed, released, result := make(chan struct{}), make(chan struct{}), make(chan error)
		delayed.confirmCaller = func(context.Context) error {
			if syncutil.IsClosed(confirmed) {
				return context.Canceled
			}
			close(confirmed)
			<-released
			return nil
		}
		go func() { result <- f.upsertRows(delayed, 2, 1) }()
		<-confirmed
		deliverAttempt := sync.OnceValue(func() error {
			close(released)
			return <-result
		})
		deleter.confirmCaller = func(context.Context) error {
			_ = deliverAttempt()
			return nil
		}
		keys := writetest.MakeRows(0, 1)[:1]
		if isByFilter {
			require.NoError(t, f.writeAfterRead(deleter, record.Delete, func() column.Batch { return keys }))
			assert.ErrorIs(t, deliverAttempt(), milvusapi.ErrUnavailable, "the delete has revoked its token")
		} else {
			mutation := record.Mutation{Operation: record.Delete, Rows: keys}
			_, err := deleter.Write(t.Context(), &milvusapi.WriteRequest{Collection: f.Collection, Mutation: mutation})
			require.NoError(t, err)
			assert.NoError(t, deliverAttempt(), "it is logged between the delete's token and its append")
		}
		assert.Zero(t, f.ReadValue(1))
	}
}

func TestDeleteAfterAReadKeepsARowThatWasReplacedSince(t *testing.T) {
	f := startLogFixture(t)
	deleter, other := f.addWriter(), f.addWriter()
	require.NoError(t, f.upsertRows(other, 1, 1, 2, 3, 4))
	replaceRow := sync.OnceValue(func() error { return f.upsertRows(other, 2, 3) })
	result, err := deleter.Write(t.Context(), &milvusapi.WriteRequest{
		Collection: f.Collection, Mutation: record.Mutation{Operation: record.Delete},
		ReadRows: func(context.Context) (column.Batch, error) {
			matches := slices.DeleteFunc([]int64{1, 2, 3, 4}, func(key int64) bool { return f.ReadValue(key) != 1 })
			return writetest.MakeRows(0, matches...)[:1], replaceRow()
		},
	})
	require.NoError(t, err)
	assert.Equal(t, 3, result.RowCount)
	assert.Equal(t, []float32{0, 0, 2, 0}, []float32{f.ReadValue(1), f.ReadValue(2), f.ReadValue(3), f.ReadValue(4)})
}

func TestLargeWriteFinishesWhileItsKeysAreWrittenContinually(t *testing.T) {
	const keyCount = 100_000
	f := startLogFixture(t)
	w, other := f.addWriter(), f.addWriter()
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for seed := range uint64(8) {
		writers.Go(func() {
			for random := rand.New(rand.NewPCG(seed, 0)); ctx.Err() == nil; {
				assert.NoError(t, f.upsertRows(other, 2, random.Int64N(keyCount)))
			}
		})
	}
	keys := make([]int64, keyCount)
	for index := range keys {
		keys[index] = int64(index)
	}
	err := f.upsertRows(w, 1, keys...)
	cancel()
	writers.Wait()
	require.NoError(t, err)
	for _, key := range keys {
		require.NotZero(t, f.ReadValue(key))
	}
	assert.Less(t, testutil.ToFloat64(w.config.Metrics.Conflicts), 100.0)
}

// registerStep is one operation on one key. An increment writes the next value, and returns nothing.
type registerStep struct {
	key                 int64
	isRead, isIncrement bool
	value               float32
}

var registerModel = porcupine.Model{
	Partition: func(history []porcupine.Operation) (partitions [][]porcupine.Operation) {
		byKey := map[int64][]porcupine.Operation{}
		for _, operation := range history {
			key := operation.Input.(registerStep).key
			byKey[key] = append(byKey[key], operation)
		}
		return slices.Collect(maps.Values(byKey))
	},
	Init: func() any { return float32(0) },
	Step: func(state, input, _ any) (bool, any) {
		switch step := input.(registerStep); {
		case step.isRead:
			return state == step.value, state
		case step.isIncrement:
			return true, state.(float32) + 1
		default:
			return true, step.value
		}
	},
}

func TestConcurrentBlindAndDependentWritesAreLinearizable(t *testing.T) {
	const clientCount, stepCount, keyCount = 6, 150, 5
	f := startLogFixture(t)
	writers, startTime := []*Writer{f.addWriter(), f.addWriter()}, time.Now()
	var histories [clientCount][]porcupine.Operation
	var clients sync.WaitGroup
	for client := range clientCount {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(uint64(client), 1))
			for index := range stepCount {
				w, key, callTime := writers[random.IntN(len(writers))], random.Int64N(keyCount), time.Since(startTime)
				steps := []registerStep{{key: key}}
				switch random.IntN(3) {
				case 0:
					steps[0].isRead, steps[0].value = true, f.ReadValue(key)
				case 1:
					steps[0].isIncrement = true
					err := f.writeAfterRead(
						w,
						record.Upsert,
						func() column.Batch { return writetest.MakeRows(f.ReadValue(key)+1, key) },
					)
					assert.NoError(t, err)
				default:
					value, nextKey := float32(1000*(client*stepCount+index+1)), (key+1)%keyCount
					steps = []registerStep{{key: key, value: value}, {key: nextKey, value: value}}
					assert.NoError(t, f.upsertRows(w, value, key, nextKey))
				}
				for _, step := range steps {
					operation := porcupine.Operation{
						Input:  step,
						Call:   int64(callTime),
						Return: int64(time.Since(startTime)),
					}
					histories[client] = append(histories[client], operation)
				}
			}
		})
	}
	clients.Wait()
	assert.True(t, porcupine.CheckOperations(registerModel, slices.Concat(histories[:]...)))
	assert.Positive(t, testutil.ToFloat64(writers[0].config.Metrics.Conflicts))
}
