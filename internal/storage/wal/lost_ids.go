package wal

import (
	"context"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// A chunk without a checkpoint, or both copies of an archive, can be unreadable at a takeover. A resend of one of their
// requests then looks like a first attempt, so the term refuses both until it has the IDs, they have expired,
// or an operator gives them up.

// lostIDsReloadInterval is below recoveryWaitTimeout, so a write that follows a repair is not refused.
const lostIDsReloadInterval = 500 * time.Millisecond

// mayRepeatLostRequest reports whether request must be refused because the table lacks IDs. It follows
// waitForRequestIDs.
func (t *term) mayRepeatLostRequest(ctx context.Context, request *appendAttempt) bool {
	if !request.Append.Retry || syncutil.IsClosed(t.resendWindowComplete) || t.isDecidedWithoutLostIDs(request) {
		return false
	}
	syncutil.SleepOrWake(ctx, recoveryWaitTimeout, t.resendWindowComplete)
	return !syncutil.IsClosed(t.resendWindowComplete)
}

func (t *term) isDecidedWithoutLostIDs(request *appendAttempt) bool {
	// A sole sender's earlier attempts follow its seen sequence, and admission refuses one below the table's start.
	if request.hasSingleSender {
		return true
	}
	// A request with this prefix and a delivery notice can hide a lost one without a notice.
	if request.operation == operationFindUndelivered {
		return false
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	_, isLogged := t.requests.findRequest(chunk.RequestID(request.Append.RequestId), request.MatchesIdPrefix)
	return isLogged || request.Append.SeenSequence < t.requests.start
}

func (l *resendWindowLoader) beginRefusal() {
	t := l.term
	t.logger.Error("refusing writes that may be resends, because request IDs are lost", "max_duration", ResendWindow,
		"chunks", l.faultySequences[:min(len(l.faultySequences), 8)], "archive_ends", l.corruptArchiveEnds)
	l.slot = semaphore.NewWeighted(1)
	t.incompleteLoader.Store(l)
}

// waitForLostRequestIDs returns when the damage is repaired or older than ResendWindow.
func (l *resendWindowLoader) waitForLostRequestIDs() {
	t := l.term
	expiry := t.config.Clock() + ResendWindow
	var ends *agedEnds
	var endsReadAt time.Duration
	for !syncutil.IsClosed(t.resendWindowComplete) && syncutil.Sleep(t.ctx, lostIDsReloadInterval) {
		if ends == nil {
			ends, _ = t.readAgedEnds() // The next round repeats it.
			endsReadAt = t.config.Clock()
		}
		if l.slot.Acquire(t.ctx, 1) != nil {
			return
		}
		now := t.config.Clock()
		if now >= expiry || ends != nil && ends.getMinAge(l.getLostEnd())+now-endsReadAt >= ResendWindow {
			l.discardLostObjects()
		} else {
			_ = l.reloadLostObjects() // The next round repeats it.
		}
		l.slot.Release(1)
	}
}

// getLostEnd returns the sequence after the newest chunk whose IDs are lost.
func (l *resendWindowLoader) getLostEnd() (end uint64) {
	for _, sequence := range l.faultySequences {
		end = max(end, sequence+1)
	}
	for _, archiveEnd := range l.corruptArchiveEnds {
		end = max(end, archiveEnd)
	}
	return end
}

// repairLostRequestIDs returns the objects with lost IDs that no other remedy replaces, because no shard needs them.
// With apply, the term continues without them.
func (t *term) repairLostRequestIDs(ctx context.Context, apply bool) (damages []*seguepb.Damage, _ error) {
	l := t.incompleteLoader.Load()
	if l == nil {
		return nil, nil
	}
	if err := l.slot.Acquire(ctx, 1); err != nil {
		return nil, err
	}
	defer l.slot.Release(1)
	if err := l.reloadLostObjects(); err != nil {
		return nil, err
	}
	addDamage := func(key string) {
		damages = append(damages, &seguepb.Damage{
			Key: key, Problem: "its request IDs are lost, so the log refuses writes that may be resends",
			Remedy: "accept those writes now; no row is lost, but a resend of one of its requests can apply twice",
		})
	}
	unflushedStart := t.getUnflushedStart(t.getEnd())
	for _, sequence := range l.faultySequences {
		if sequence < unflushedStart {
			addDamage(catalog.FormatChunkKey(t.bucket.log, sequence))
		}
	}
	for _, end := range l.corruptArchiveEnds {
		addDamage(listArchiveKeys(t.bucket.log, end)[0])
	}
	if apply && len(damages) > 0 {
		l.discardLostObjects()
	}
	return damages[:min(len(damages), maxReportedDamageCount)], nil
}

// endRefusalIfComplete publishes the IDs that have been found, and closes resendWindowComplete if none is lost.
func (l *resendWindowLoader) endRefusalIfComplete() {
	if t := l.term; l.publishChunks() && t.incompleteLoader.Swap(nil) != nil {
		t.logger.Info("accepting writes that may be resends")
		close(t.resendWindowComplete)
	}
}

// reloadLostObjects finds the chunks that have been restored, repaired or archived, and the restored archives.
func (l *resendWindowLoader) reloadLostObjects() (err error) {
	t := l.term
	if syncutil.IsClosed(t.resendWindowComplete) {
		return nil
	}
	if l.trimPoint, err = t.bucket.readTrimPoint(t.ctx); err != nil {
		return err
	}
	if err := l.loadArchives(); err != nil {
		return err
	}
	for ; len(l.faultySequences) > 0; l.faultySequences = l.faultySequences[1:] {
		archive, faultySequences, err := t.bucket.readRequestIDs(t.ctx, l.faultySequences[0], l.faultySequences[0]+1)
		if err != nil {
			return err
		}
		if len(faultySequences) > 0 {
			break
		}
		l.indexArchive(archive)
	}
	l.endRefusalIfComplete()
	return nil
}

// discardLostObjects deletes the corrupt archives. Only a trim deletes them otherwise, so an idle log would refuse
// writes again after each takeover.
func (l *resendWindowLoader) discardLostObjects() {
	t := l.term
	ctx, cancel := context.WithTimeout(t.ctx, recoveryTimeout)
	defer cancel()
	for _, end := range l.corruptArchiveEnds {
		if err := t.bucket.deleteArchive(ctx, end); err != nil {
			t.logger.Warn("could not delete a corrupt request archive", "end", end, "error", err)
		}
	}
	l.faultySequences, l.corruptArchiveEnds = nil, nil
	l.endRefusalIfComplete()
}
