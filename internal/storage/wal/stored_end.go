package wal

import (
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"sync"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// A log that has lost its last chunks looks as if they had never been written. So an owner acknowledges a chunk only
// after it has stored an end above it, or a copy of each chunk from the stored end up to it.

const (
	// endRetryTimeout bounds the attempts after a timeout. A counter that has changed takes two PUTs and two reads.
	endRetryTimeout = 2 * (putAttemptTimeout + slowReadTimeout)
	// endInterval separates the ends for which no write waits. Some stores accept one PUT of a key per second.
	endInterval = 2 * time.Second
	noDeadline  = time.Duration(math.MaxInt64)
)

// unacknowledgedChunk is written and published, and waits for its copy or for the stored end.
type unacknowledgedChunk struct {
	sequence  uint64
	appends   []*pendingAppend
	byteCount int
	writtenAt time.Duration
	copied    *chunkCopy
}

// SetRequiresStoredEnd selects whether each acknowledgement waits for the stored end, also if its chunk has a copy.
// A node of a release without copies would not notice the loss of a chunk above the stored end.
func (s *Server) SetRequiresStoredEnd(isRequired bool) { s.requiresStoredEnd.Store(isRequired) }

// storeEnds keeps the stored end close to the term's end. It returns after the term has ended.
func (t *term) storeEnds(writer *catalog.LogEndWriter) {
	var loading sync.WaitGroup
	defer loading.Wait()
	loading.Go(func() { writer.LoadSpanCounter(t.ctx, t.fenceSequence+1) })
	// A term that has offered its log may end before its last PUT does.
	ctx, cancel := context.WithCancel(t.server.ctx)
	defer cancel()
	context.AfterFunc(t.ctx, func() {
		if syncutil.IsClosed(t.handover.offered) {
			syncutil.Sleep(ctx, releaseTimeout)
		}
		cancel()
	})
	if t.storeEnd(ctx, writer, t.fenceSequence+1) {
		close(t.fenceEndStored)
	}
	timer := time.NewTimer(0)
	defer timer.Stop()
	for ctx.Err() == nil && !syncutil.IsClosed(t.handover.offered) {
		end, delay := t.planStoredEnd()
		if delay <= 0 {
			t.storeEnd(ctx, writer, end)
			continue
		}
		timer.Reset(delay)
		select {
		case <-t.chunkWritten:
		case <-timer.C:
		case <-t.handover.offered:
		case <-ctx.Done():
		}
	}
	// The next owner may belong to a release that reads no copies.
	if end, delay := t.planStoredEnd(); ctx.Err() == nil && delay != noDeadline {
		t.storeEnd(ctx, writer, end)
	}
	<-t.ended
	t.mutex.Lock()
	defer t.mutex.Unlock()
	for _, written := range t.unacknowledged {
		err := fmt.Errorf("the term ended before it stored an end above chunk %d", written.sequence)
		t.finishAppendsLocked(written.appends, seguepb.AppendOutcome_APPEND_OUTCOME_UNSPECIFIED, 0, err)
	}
	t.unacknowledged = nil
}

// planStoredEnd returns the next end to store, and the time until then. That is noDeadline if it is stored.
func (t *term) planStoredEnd() (end uint64, delay time.Duration) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	end, dueAt := t.tail.getEnd(), t.storedEndAt+endInterval
	switch {
	case end <= t.storedEnd:
		return end, noDeadline
	case end-t.storedEnd >= maxCopiedChunkCount/2:
		return end, 0
	case len(t.unacknowledged) == 0:
	case t.unacknowledged[0].copied.isPending:
		dueAt = min(dueAt, t.unacknowledged[0].writtenAt+hedgeDelay)
	default:
		return end, 0
	}
	return end, dueAt - t.config.Clock()
}

// acknowledgeChunksLocked acknowledges, in sequence order, the chunks whose loss would be noticed.
func (t *term) acknowledgeChunksLocked() {
	count := 0
	for _, written := range t.unacknowledged {
		isCopied := written.copied.isStored && !t.isOverdue(written) && !t.server.requiresStoredEnd.Load() &&
			t.storedEnd != 0 && written.sequence < t.storedEnd+maxCopiedChunkCount
		if written.sequence >= t.storedEnd && !isCopied {
			break
		}
		written.copied.cancel()
		t.finishAppendsLocked(written.appends, seguepb.AppendOutcome_APPEND_OUTCOME_LOGGED, written.sequence, nil)
		count++
	}
	t.unacknowledged = slices.Delete(t.unacknowledged, 0, count)
}

func (t *term) isOverdue(written unacknowledgedChunk) bool {
	return t.config.Clock()-written.writtenAt >= leaseDuration
}

// checkUnacknowledgedChunks ends the term if a successor may hide the loss of a chunk below end, which is stored.
// A claim shows that. An overdue chunk can have a successor whose claim is trimmed, or whose release makes none.
func (t *term) checkUnacknowledgedChunks(ctx context.Context, end uint64) error {
	var checks []func(context.Context) (hasSuccessor bool, _ error)
	t.mutex.Lock()
	for _, written := range t.unacknowledged {
		if written.sequence < end && !written.copied.isStored {
			checks = append(checks, func(ctx context.Context) (bool, error) {
				return t.bucket.isClaimed(ctx, written.sequence)
			})
		}
		if t.isOverdue(written) {
			checks = append(checks, func(ctx context.Context) (bool, error) {
				return t.hasForeignChunk(ctx, written.sequence)
			})
		}
	}
	t.mutex.Unlock()
	return runParallel(ctx, len(checks), func(ctx context.Context, i int) error {
		// Each write of a large chunk waits for this GET, so its hedge starts at once.
		hasSuccessor, err := runHedged(ctx, 0, checks[i], checks[i])
		if hasSuccessor {
			t.cancel(errFenced)
			return errFenced
		}
		return err
	})
}

// storeEnd retries until it succeeds, and then acknowledges the chunks below end. It returns false if ctx ends first.
func (t *term) storeEnd(ctx context.Context, writer *catalog.LogEndWriter, end uint64) bool {
	raiseEnd := func(ctx context.Context) (struct{}, error) { return struct{}{}, writer.RaiseEnd(ctx, end) }
	for delay, timeout := minRetryDelay, putAttemptTimeout; ; delay = min(2*delay, maxRetryDelay) {
		attemptContext, cancel := context.WithTimeout(ctx, timeout)
		_, err := runHedged(attemptContext, hedgeDelay, raiseEnd, raiseEnd)
		if cancel(); err == nil {
			err = t.checkUnacknowledgedChunks(ctx, end)
		}
		if err == nil {
			t.mutex.Lock()
			t.storedEnd, t.storedEndAt = end, t.config.Clock()
			t.acknowledgeChunksLocked()
			t.mutex.Unlock()
			return true
		}
		if errors.Is(err, context.DeadlineExceeded) {
			timeout = endRetryTimeout
		}
		if delay == minRetryDelay && ctx.Err() == nil {
			t.logger.Warn("could not store the log's end", "end_sequence", end, "error", err)
		}
		if !syncutil.Sleep(ctx, delay) {
			return false
		}
	}
}

// waitForFenceEnd returns false if the term ends before it has stored an end above its fence.
func (t *term) waitForFenceEnd() bool {
	select {
	case <-t.fenceEndStored:
		return true
	case <-t.ctx.Done():
		return false
	}
}

// getStoredEndDelayLocked returns how long the oldest unacknowledged chunk has waited.
func (t *term) getStoredEndDelayLocked() time.Duration {
	if len(t.unacknowledged) == 0 {
		return 0
	}
	return t.config.Clock() - t.unacknowledged[0].writtenAt
}
