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
	mirror         *Mirror
	stored, shadow storedRecord
}

// OpenCallHistory reads the later of the call history and its shadow. It is empty if both are absent or corrupt.
func (m *Mirror) OpenCallHistory(ctx context.Context) (*CallHistoryFile, *seguepb.CallHistory, error) {
	stored, shadow, err := m.catalog.loadWithShadow(ctx, callHistoryLocation)
	if err != nil {
		return nil, nil, err
	}
	if isOlder(stored.record, shadow.record) {
		stored.record = shadow.record
	}
	return &CallHistoryFile{m, stored, shadow}, stored.record.(*seguepb.CallHistory), nil
}

// ReplaceCalls stores calls and then their shadow, unless a coordinator of a later epoch has written the history.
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
	if f.stored = stored; err == nil {
		f.shadow, err = f.mirror.catalog.writeShadow(ctx, callHistoryLocation, stored.record, f.shadow)
	}
	return f.mirror.noteFence(err)
}
