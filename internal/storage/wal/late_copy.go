package wal

import (
	"context"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
)

// A chunk above maxCopiedChunkBytes gets its copy only if the stored end is late, so that a stall of that key does not
// stall the log. For a successor, this equals a copy with a slow PUT.

const (
	// maxLateCopyBytes bounds the object that a chunk retains until its acknowledgement.
	maxLateCopyBytes = 16 << 20
	// storedEndRequestCount covers the PUT and the GET of a stored end, and those of the previous one.
	storedEndRequestCount = 4
)

// scheduleLateCopyLocked follows the PUT of object, which took putDuration.
func (t *term) scheduleLateCopyLocked(written unacknowledgedChunk, object []byte, putDuration time.Duration) {
	delay := 2*hedgeDelay + storedEndRequestCount*t.server.putAverage.getDuration()
	// The copy of an overdue chunk acknowledges nothing, and would only take bandwidth.
	if len(object) <= maxCopiedChunkBytes || len(object) > maxLateCopyBytes || delay+putDuration >= leaseDuration ||
		t.server.requiresStoredEnd.Load() {
		return
	}
	ctx, cancel := context.WithTimeout(t.ctx, leaseDuration)
	written.copied.cancel()
	written.copied.cancel = cancel
	go func() {
		defer cancel()
		if !syncutil.Sleep(ctx, delay) || t.bucket.createCopy(ctx, written.sequence, object) != nil {
			return
		}
		t.mutex.Lock()
		defer t.mutex.Unlock()
		written.copied.isStored = true
		t.acknowledgeChunksLocked()
		syncutil.Notify(t.chunkWritten)
	}()
}
