package wal

import (
	"context"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
)

// ownerCheckInterval is how soon a term repeats a failed or withdrawn OwnerRegistry.RecordOwner.
const ownerCheckInterval = 500 * time.Millisecond

// OwnerRegistry keeps ServerConfig.Keys from being replaced while an owner renews its lease there.
type OwnerRegistry interface {
	// RecordOwner replaces the log's previous owner with this process. The caller has changed the ownership key, which
	// has ended that owner's renewals. checkOwnership runs between the read and the swap of the entry, so that a
	// deposed owner never replaces its successor. isRecorded does not block, and returns false before
	// the entry's removal.
	RecordOwner(
		ctx context.Context, log uint32, checkOwnership func(context.Context) error,
	) (isRecorded func() bool, err error)
}

func (t *term) isOwnerRecorded() bool {
	isRecorded := t.ownerRecord.Load()
	return t.config.Owners == nil || isRecorded != nil && (*isRecorded)()
}

// keepOwnerRecorded runs from the term's first write of the ownership key until its end.
func (t *term) keepOwnerRecorded() {
	select {
	case <-t.keyWritten:
	case <-t.ctx.Done():
	}
	for delay := time.Duration(0); syncutil.Sleep(t.ctx, delay); delay = ownerCheckInterval {
		if t.isOwnerRecorded() {
			continue
		}
		if isRecorded, err := t.config.Owners.RecordOwner(t.ctx, t.bucket.log, t.probeBucket); err != nil {
			t.logger.Debug("could not record the log's owner", "error", err)
		} else {
			t.ownerRecord.Store(&isRecorded)
		}
	}
}
