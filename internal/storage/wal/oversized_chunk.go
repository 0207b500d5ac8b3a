package wal

import (
	"errors"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// If the bucket rejects a chunk for its size, the term writes a padding chunk at that sequence. Only that proves that no
// attempt of the PUT is applied. The chunk's requests are then logged in smaller chunks, and a single one is refused.

// reducedChunkDuration is the time after a rejection at which chunks may have Limits.ChunkBytes again.
const reducedChunkDuration = time.Minute

// chunkRejection is the state of a term after the bucket has rejected one of its chunks as too large.
type chunkRejection struct {
	// appends are those of the chunk that have yet to be written. They precede every request in the term's queue, which
	// may overtake only other queued ones.
	appends []*pendingAppend
	// maxChunkBytes replaces Limits.ChunkBytes until the clock value endTime.
	maxChunkBytes int
	endTime       time.Duration
}

func (t *term) getMaxChunkBytesLocked() int {
	if len(t.rejection.appends) > 0 || t.config.Clock() < t.rejection.endTime {
		return t.rejection.maxChunkBytes
	}
	return t.config.Limits.ChunkBytes
}

// canReplaceChunk reports whether the PUT that has ended with err was too large, and its copy cannot restore it.
func canReplaceChunk(err error, copied *chunkCopy) bool {
	if !errors.Is(err, objstore.ErrTooLarge) {
		return false
	}
	<-copied.finished
	return copied.isAbsent
}

// replaceChunk follows the rejection of a chunk with appends, whose records have byteCount.
func (t *term) replaceChunk(appends []*pendingAppend, sequence uint64, byteCount, objectBytes int) error {
	t.logger.Warn("the bucket has rejected a chunk as too large; raise the size limit of the store or its gateway",
		"sequence", sequence, "size_bytes", objectBytes, "request_count", len(appends))
	if err := t.commitChunk([]*pendingAppend{t.newPadding()}, sequence, t.config.Clock()); err != nil {
		return err
	}
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if len(appends) == 1 {
		appends[0].rejectedChunkBytes = objectBytes
		t.finishAppendsLocked(appends, seguepb.AppendOutcome_APPEND_OUTCOME_INVALID, 0, nil)
		return nil
	}
	t.rejection = chunkRejection{
		slices.Concat(appends, t.rejection.appends), byteCount / 2, t.config.Clock() + reducedChunkDuration,
	}
	syncutil.Notify(t.queued)
	return nil
}

// refuseOrphansLocked returns appends without each successor in a chain that follows a refused request, because its rows
// include that one's changes.
func (t *term) refuseOrphansLocked(appends []*pendingAppend) []*pendingAppend {
	return slices.DeleteFunc(appends, func(pending *pendingAppend) bool {
		predecessor := pending.chainPredecessor
		for predecessor != nil && !predecessor.isRefused() {
			predecessor = predecessor.chainPredecessor
		}
		if predecessor == nil {
			return false
		}
		t.finishAppendsLocked([]*pendingAppend{pending}, seguepb.AppendOutcome_APPEND_OUTCOME_CONFLICT, 0, nil)
		return true
	})
}

// isRefused reports whether an admitted request has ended as if it had never been admitted. The caller holds the
// term's mutex.
func (p *pendingAppend) isRefused() bool {
	return p.outcome == seguepb.AppendOutcome_APPEND_OUTCOME_INVALID ||
		p.outcome == seguepb.AppendOutcome_APPEND_OUTCOME_CONFLICT
}
