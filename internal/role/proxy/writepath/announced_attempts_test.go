package writepath

import (
	"context"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/writetest"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/wal"
)

// delayedLogs calls beforeAppend while the first append is in transit.
type delayedLogs struct {
	*wal.Client
	beforeAppend func()
}

func (*delayedLogs) AppendInBatches(context.Context, []*wal.Request) bool { return false }

func (l *delayedLogs) AppendIf(ctx context.Context, request *wal.Request) (uint64, error) {
	if beforeAppend := l.beforeAppend; beforeAppend != nil {
		l.beforeAppend = nil
		beforeAppend()
	}
	return l.Client.AppendIf(ctx, request)
}

// makeUnkeyedInsert returns a call on a connection that has revoked its tokens. Each attempt has its own key.
func (f *logFixture) makeUnkeyedInsert(key int64, checksKeys bool) *milvusapi.WriteRequest {
	request := &milvusapi.WriteRequest{
		Collection: f.Collection, Mutation: record.Mutation{Operation: record.Insert, Rows: writetest.MakeRows(1, key)},
		ContentHash: 9, ExcludedContentHashes: []uint64{9}, NeedsDeliveryNotice: true,
		Revocation: milvusapi.NewTokenRevocation(),
	}
	require.NoError(f, request.Revocation.RevokeOnce(f.Context(), func() error { return nil }))
	if checksKeys {
		request.CheckKeys = func(context.Context, *column.Column) error { return nil }
	}
	return request
}

func TestResendDoesNotOvertakeAFirstAttemptThatFollowsAGoAway(t *testing.T) {
	for resentKey, checksKeys := range map[int64]bool{1: false, 2: true} {
		f := startLogFixture(t)
		var resendError error
		closing := newTestWriter(&delayedLogs{f.AddClient(), func() {
			_, resendError = f.addWriter().Write(t.Context(), f.makeUnkeyedInsert(resentKey, checksKeys))
		}}, 2)
		closing.hasSentGoAway = func(context.Context) bool { return true }
		_, err := closing.Write(t.Context(), f.makeUnkeyedInsert(1, checksKeys))
		require.NoError(t, err)
		require.ErrorIs(t, resendError, milvusapi.ErrEqualWrite)
		require.Equal(t, []float32{1, 0}, []float32{f.ReadValue(1), f.ReadValue(2)})
	}
}

func TestAnnouncedAttemptThatIsRefusedDoesNotStopItsResend(t *testing.T) {
	f := startLogFixture(t)
	closing, pingCount := f.addWriter(), 0
	closing.hasSentGoAway = func(context.Context) bool { return true }
	closing.confirmCaller = func(context.Context) error {
		if pingCount++; pingCount > 1 {
			return context.Canceled
		}
		return nil
	}
	_, err := closing.Write(t.Context(), f.makeUnkeyedInsert(1, true))
	require.ErrorIs(t, err, milvusapi.ErrUnavailable)
	_, err = f.addWriter().Write(t.Context(), f.makeUnkeyedInsert(2, true))
	require.NoError(t, err)
	require.Equal(t, []float32{0, 1}, []float32{f.ReadValue(1), f.ReadValue(2)})
}
