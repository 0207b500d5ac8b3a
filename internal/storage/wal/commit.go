package wal

import (
	"cmp"
	"errors"
	"fmt"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	// A request that has passed CheckAppend is refused only at this multiple of a limit, in percent.
	hardLimitPercent = 150
	// stallTimeout is the duration of one chunk's PUT at which backpressure starts.
	stallTimeout = 3 * time.Second
	// smallChunkBytes is the queued volume below which a commit waits for Limits.CommitInterval.
	smallChunkBytes = 1 << 20
	// maxChunkRequestCount bounds the request IDs in a chunk's index.
	maxChunkRequestCount = 1 << 13
)

func (t *term) isAdmittingLocked() bool {
	return !t.closed && t.owned.ctx.Err() == nil && t.ctx.Err() == nil
}

// checkBackpressureLocked reports whether a limit, scaled to percent, is reached.
func (t *term) checkBackpressureLocked(percent int) bool {
	if t.usage.totalBytes*100 >= t.config.Limits.UnflushedBytes*percent || t.exceedsMemoryLocked(percent) {
		t.refusedForUnflushed = true
		return true
	}
	return t.getDamagedSequence() != 0 || t.pendingBytes*100 >= t.config.Limits.QueueBytes*percent ||
		t.getStoredEndDelayLocked()*100 >= stallTimeout*time.Duration(percent) ||
		t.writing && (t.config.Clock()-t.writingSince)*100 >= stallTimeout*time.Duration(percent)
}

// isStalledLocked reports whether a PUT in flight has exceeded stallTimeout plus its longest transfer time.
func (t *term) isStalledLocked() bool {
	timeout := stallTimeout + getTransferDuration(t.writingBytes, minBytesPerSecond)
	return t.writing && t.config.Clock()-t.writingSince >= timeout || t.getStoredEndDelayLocked() >= stallTimeout
}

// getStatus returns nil if the term admits no more requests.
func (t *term) getStatus() *seguepb.AppendStatus {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if !t.isAdmittingLocked() {
		return nil
	}
	refuse := t.isRefusingForReplicas()
	return &seguepb.AppendStatus{
		EndSequence: t.tail.getEnd(), Backpressure: t.checkBackpressureLocked(100) || refuse,
		Token:           &seguepb.AppendToken{Term: t.nonce, AdmittedCount: t.admittedCount},
		DamagedSequence: t.getDamagedSequence(), ChecksVersions: true,
		BatchIntervalMs: uint32(t.pacer.getInterval(t.config.Clock()).Milliseconds()),
	}
}

// closeAdmission stops stating the end, and refuses the requests that no PUT has included.
func (t *term) closeAdmission() {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	t.closed = true
	t.refuseQueuedLocked()
}

func (t *term) refuseQueuedLocked() {
	queued := slices.Concat(t.rejection.appends, t.queue)
	t.finishAppendsLocked(queued, seguepb.AppendOutcome_APPEND_OUTCOME_NOT_OWNER, 0, nil)
	t.rejection.appends, t.queue = nil, nil
}

func (t *term) finishAppendsLocked(
	appends []*pendingAppend,
	outcome seguepb.AppendOutcome,
	sequence uint64,
	err error,
) {
	for _, finished := range appends {
		finished.outcome, finished.sequence, finished.err = outcome, sequence, err
		finished.records = nil
		t.hasFailedAppend = t.hasFailedAppend ||
			outcome != seguepb.AppendOutcome_APPEND_OUTCOME_LOGGED && !finished.isRefused()
		delete(t.pending, finished.lookupID)
		if prefix := requestIDPrefix(finished.id[:]); t.pendingByPrefix[prefix] == finished {
			delete(t.pendingByPrefix, prefix)
		}
		t.pendingBytes -= finished.ByteCount
		close(finished.done)
	}
}

// commitAppends writes one chunk at a time. It returns nil when the log is reassigned.
func (t *term) commitAppends() error {
	var previousStart time.Time
	for {
		select {
		case <-t.queued:
		case <-t.noticeTimer.C:
			t.enqueueNoticePadding()
		case <-t.owned.ctx.Done():
		case <-t.ctx.Done():
		}
		if delay := t.getCommitDelay(previousStart); delay > 0 {
			syncutil.Sleep(t.owned.ctx, delay)
		}
		if t.ctx.Err() != nil || t.owned.ctx.Err() != nil {
			return t.ctx.Err()
		}
		if appends, sequence, startedAt := t.takeAppends(); len(appends) > 0 {
			previousStart = time.Now()
			if err := t.commitChunk(appends, sequence, startedAt); err != nil {
				return err
			}
		}
	}
}

// getCommitDelay returns how long a small chunk waits for more requests.
func (t *term) getCommitDelay(previousStart time.Time) time.Duration {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.pendingBytes >= smallChunkBytes {
		return 0
	}
	now := t.config.Clock()
	gatherEnd := t.queuedSince + t.pacer.getInterval(now)/gatherDivisor
	return max(t.config.Limits.CommitInterval-time.Since(previousStart), gatherEnd-now)
}

// takeAppends removes the next chunk's requests from the queue.
func (t *term) takeAppends() (appends []*pendingAppend, sequence uint64, startedAt time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(t.rejection.appends) > 0 {
		appends, t.rejection.appends = splitOldestAppends(t.rejection.appends, t.getMaxChunkBytesLocked())
	} else if appends, t.queue = SplitPriorityChunk(&t.priority, t.queue); len(appends) == 0 {
		appends, t.queue = splitOldestAppends(t.queue, t.getMaxChunkBytesLocked())
	}
	appends = t.refuseOrphansLocked(appends)
	if len(t.queue)+len(t.rejection.appends) > 0 {
		syncutil.Notify(t.queued)
	}
	t.writing, t.writingSince, t.writingBytes = len(appends) > 0, t.config.Clock(), 0
	for _, pending := range appends {
		t.writingBytes += pending.ByteCount
	}
	return appends, t.tail.getEnd(), t.writingSince
}

// splitOldestAppends returns the prefix of queue that fits in a chunk, and overwrites queue with the rest.
func splitOldestAppends(queue []*pendingAppend, maxChunkBytes int) (appends, rest []*pendingAppend) {
	count, byteCount, rowCount := 0, 0, 0
	for ; count < min(len(queue), maxChunkRequestCount); count++ {
		byteCount += queue[count].ByteCount
		for _, record := range queue[count].records {
			rowCount += int(record.RowCount)
		}
		if count > 0 && (byteCount > maxChunkBytes || rowCount > schema.MaxChunkRows) {
			break
		}
	}
	appends = slices.Clone(queue[:count])
	return appends, slices.Delete(queue, 0, count)
}

// commitChunk writes appends as one chunk. Only then does it publish them, and queue their acknowledgement.
func (t *term) commitChunk(appends []*pendingAppend, sequence uint64, startedAt time.Duration) error {
	requestIDs := make([]chunk.RequestID, len(appends))
	var records []*seguepb.LogRecord
	byteCount := 0
	for i, pending := range appends {
		requestIDs[i], byteCount = pending.id, byteCount+pending.ByteCount
		records = append(records, pending.records...)
	}
	for _, record := range records {
		t.maxRecordVersion = max(t.maxRecordVersion, record.GetVersion())
	}
	notices := t.takeNotices()
	object, index := chunk.EncodeData(t.makeIdentity(sequence), append(requestIDs, notices...), records)
	slices.SortFunc(
		records,
		func(left, right *seguepb.LogRecord) int { return cmp.Compare(left.Position, right.Position) },
	)
	copied := t.startCopy(sequence, object)
	err := t.bucket.createChunk(t.ctx, sequence, object)
	duration := t.config.Clock() - startedAt
	// A padding chunk has no bytes of requests, and cannot be made smaller.
	if byteCount > 0 && canReplaceChunk(err, copied) {
		t.restoreNotices(notices)
		if err = t.replaceChunk(appends, sequence, byteCount, len(object)); err == nil {
			return nil
		}
	}
	if errors.Is(err, objstore.ErrRejected) {
		t.discardCopy(sequence, copied)
	}
	if err == nil {
		err = t.checkExpiredLease(t.ctx)
	}
	if err == nil && t.config.ObserveCommit != nil {
		t.config.ObserveCommit(t.bucket.log, len(object), duration)
	}
	if duration >= stallTimeout {
		t.logger.Warn(
			"a PUT exceeded the backpressure threshold",
			"threshold",
			stallTimeout,
			"sequence",
			sequence,
			"size_bytes",
			len(object),
			"duration",
			duration,
		)
	}

	t.mutex.Lock()
	defer t.mutex.Unlock()
	if err != nil {
		t.closed = true
		t.finishAppendsLocked(
			appends,
			seguepb.AppendOutcome_APPEND_OUTCOME_UNSPECIFIED,
			0,
			fmt.Errorf("chunk %d may be logged: %w", sequence, err),
		)
		return err
	}
	t.writing = false
	t.extendLeaseLocked(startedAt)
	t.advanceEndLocked(records)
	t.requests.addChunk(index, t.config.Clock())
	t.reindexDisplacedNoticesLocked()
	t.requests.evictExpired(t.config.Limits.RequestCount, t.config.Clock())
	t.addToCheckpoint(index)
	t.usage.addChunk(index)
	// The throttle compares these durations over time, and those of large chunks measure their size.
	if len(object) < smallChunkBytes && len(t.putLatencies) < maxLatencyCount {
		t.putLatencies = append(t.putLatencies, uint32(min(duration, time.Hour).Microseconds()))
	}
	if len(object) < smallChunkBytes {
		t.server.putAverage.addDuration(duration)
	}
	t.priority.RecordChunk(byteCount, duration)
	t.pacer.updateInterval(t.config.Clock(), t.admittedCount, t.server.putAverage.getDuration())
	written := unacknowledgedChunk{sequence, appends, byteCount, t.config.Clock(), copied}
	t.unacknowledged = append(t.unacknowledged, written)
	t.scheduleLateCopyLocked(written, object, duration)
	t.acknowledgeChunksLocked()
	syncutil.Notify(t.chunkWritten)
	return nil
}
