package writepath

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/writetest"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/wal"
	"github.com/segue-db/segue/internal/transport/precondition"
)

// newStalledContext returns the context of a REST request whose stall begins now.
func (f *logFixture) newStalledContext() context.Context {
	// The owner's history of tokens has a resolution of 10 ms.
	time.Sleep(50 * time.Millisecond)
	ctx := precondition.WithStall(f.Context(), &precondition.Stall{StartTime: time.Now()})
	time.Sleep(precondition.MinStallDuration)
	return ctx
}

func (f *logFixture) upsertInContext(ctx context.Context, w *Writer, value float32, keys ...int64) error {
	mutation := record.Mutation{Operation: record.Upsert, Rows: writetest.MakeRows(value, keys...)}
	_, err := w.Write(ctx, &milvusapi.WriteRequest{Collection: f.Collection, Mutation: mutation})
	return err
}

var keysOfBothLogs = []int64{1, 2, 3, 4, 5, 6, 7, 8}

func TestStalledRESTWriteWithAConflictInOneLogWritesToNoLog(t *testing.T) {
	f := startLogFixture(t)
	w := f.addWriter()
	require.NoError(t, f.upsertRows(w, 2, keysOfBothLogs...))
	ctx := f.newStalledContext()
	require.NoError(t, f.upsertRows(w, 2, 7))
	require.ErrorIs(t, f.upsertInContext(ctx, w, 1, keysOfBothLogs...), milvusapi.ErrUnavailable)
	for _, key := range keysOfBothLogs {
		assert.EqualValues(t, 2, f.ReadValue(key))
	}
}

// pausingLogs calls beforeAppend between the reservations of a write and its appends.
type pausingLogs struct {
	LogAppender
	beforeAppend func()
}

func (l pausingLogs) AppendInBatches(ctx context.Context, requests []*wal.Request) bool {
	l.beforeAppend()
	return l.LogAppender.AppendInBatches(ctx, requests)
}

func TestWriteThatFollowsTheReservationOfAStalledRESTWriteWaitsForIt(t *testing.T) {
	f := startLogFixture(t)
	stalled, other := f.addWriter(), f.addWriter()
	require.NoError(t, f.upsertRows(other, 3, keysOfBothLogs...))
	confirmations, results := make(chan struct{}, maxTokenCount), make(chan error, 1)
	other.confirmCaller = func(context.Context) error {
		confirmations <- struct{}{}
		return nil
	}
	stalled.logs = pausingLogs{stalled.logs, func() {
		go func() {
			results <- f.upsertRows(other, 2, 7)
			close(confirmations)
		}()
		// The second confirmation follows the response to the first attempt.
		<-confirmations
		<-confirmations
	}}
	require.NoError(t, f.upsertInContext(f.newStalledContext(), stalled, 1, keysOfBothLogs...))
	require.NoError(t, <-results)
	assert.EqualValues(t, 1, f.ReadValue(1))
	assert.EqualValues(t, 2, f.ReadValue(7))
}
