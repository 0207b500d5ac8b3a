package catalog

import (
	"context"
	"errors"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
)

var callHistoryLocation = location{key: CallHistoryKey, kind: format.KindCallHistory}

// CallHistoryFile is the stored call history. It is not safe for concurrent use.
type CallHistoryFile struct {
	mirror *Mirror
	stored storedRecord
}

// OpenCallHistory reads the call history, which is empty if the object is absent or corrupt.
func (m *Mirror) OpenCallHistory(ctx context.Context) (*CallHistoryFile, *seguepb.CallHistory, error) {
	stored, err := m.catalog.load(ctx, callHistoryLocation)
	if err != nil && !IsUnreadable(err) {
		return nil, nil, err
	}
	return &CallHistoryFile{mirror: m, stored: stored}, stored.record.(*seguepb.CallHistory), nil
}

// ReplaceCalls stores calls, unless a coordinator of a later epoch has written the history.
func (f *CallHistoryFile) ReplaceCalls(ctx context.Context, calls []*seguepb.RecordedCall) error {
	replace := func(next Record) error {
		next.(*seguepb.CallHistory).Calls = calls
		return nil
	}
	stored, err := f.mirror.catalog.swap(ctx, callHistoryLocation, f.stored, f.mirror.epoch, replace)
	if errors.Is(err, ErrDamaged) {
		// The object was deleted, corrupted or rolled back, and stored has its current ETag.
		stored, err = f.mirror.catalog.swap(ctx, callHistoryLocation, stored, f.mirror.epoch, replace)
	}
	f.stored = stored
	return f.mirror.noteFence(err)
}
