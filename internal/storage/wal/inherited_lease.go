package wal

import (
	"context"
	"errors"
	"sync"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
)

// A handover ends the predecessor's lease. Before that, the successor becomes able to renew its own without the bucket:
// it takes the ownership key's value from before its fence as confirmed, and is listed beside the predecessor. See
// journal/bugs/bug-3020-bucket-outage-after-handover.md.

// successorRecord is a call of OwnerRegistry.RecordSuccessor.
type successorRecord struct {
	cancel context.CancelFunc
	// finished is closed when isRecorded is set, which is nil after a failure.
	finished   chan struct{}
	isRecorded func() bool
}

// startSuccessorRecord runs beside the fence, so that it adds no round trip. It returns nil if there is nothing to list.
func (t *term) startSuccessorRecord(previous predecessor, background *sync.WaitGroup) *successorRecord {
	if previous.handoverTerm == 0 || t.config.Owners == nil {
		return nil
	}
	ctx, cancel := context.WithCancel(t.ctx)
	record := &successorRecord{cancel: cancel, finished: make(chan struct{})}
	waitForFence := func(ctx context.Context) error {
		select {
		case <-t.fenceCreated:
			return nil
		case <-ctx.Done():
			return ctx.Err()
		}
	}
	background.Go(func() {
		defer close(record.finished)
		isRecorded, err := t.config.Owners.RecordSuccessor(ctx, t.bucket.log, waitForFence)
		if err == nil {
			record.isRecorded = isRecorded
		} else if !errors.Is(err, context.Canceled) {
			t.logger.Debug("could not record the log's next owner", "error", err)
		}
	})
	return record
}

// inheritLease follows the validation of the fence. It returns when the term can renew its lease through etcd, when the
// bucket works although that has failed, or when the term has ended. Until then, the predecessor states the end.
func (t *term) inheritLease(previous predecessor, record *successorRecord) {
	if record != nil {
		defer record.cancel()
	}
	// A fence at another sequence was not the first one, which record has followed.
	if previous.handoverTerm == 0 || previous.end != t.fenceSequence {
		return
	}
	// The validation was the probe after this read of the key.
	t.mutex.Lock()
	t.confirmedKey = previous.keyValue
	t.mutex.Unlock()
	if record == nil {
		return
	}
	for delay := time.Duration(0); syncutil.Sleep(t.ctx, delay); delay = maxRetryDelay {
		syncutil.SleepOrWake(t.ctx, releaseWaitTimeout, record.finished)
		if syncutil.IsClosed(record.finished) && record.isRecorded != nil {
			t.ownerRecord.Store(&record.isRecorded)
			return
		}
		ctx, cancel := context.WithTimeout(t.ctx, keyProbeTimeout)
		err := t.probeBucket(ctx)
		if cancel(); err == nil {
			return
		}
	}
}
