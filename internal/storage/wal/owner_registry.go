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
	// RecordSuccessor lists this process beside the log's owner, until the next RecordOwner. waitForFence returns
	// before the swap, so the checkOwnership of an earlier owner that has read the entry fails.
	RecordSuccessor(
		ctx context.Context, log uint32, waitForFence func(context.Context) error,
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
	// An earlier record is that of a successor.
	hasReplacedOwner := t.config.Owners == nil
	for delay := time.Duration(0); syncutil.Sleep(t.ctx, delay); delay = ownerCheckInterval {
		if hasReplacedOwner && t.isOwnerRecorded() {
			continue
		}
		if isRecorded, err := t.config.Owners.RecordOwner(t.ctx, t.bucket.log, t.probeBucket); err != nil {
			t.logger.Debug("could not record the log's owner", "error", err)
		} else {
			t.ownerRecord.Store(&isRecorded)
			hasReplacedOwner = true
		}
	}
}
