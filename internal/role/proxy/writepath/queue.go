package writepath

import (
	"container/list"
	"sync"
	"time"
)

const (
	// Writes are shed once one has been in progress for maxWriteAge and maxStalledWriteBytes are in progress. The
	// second condition lets ordinary traffic wait through a log's failover (journal/search/overload.md).
	maxWriteAge          = time.Second
	maxStalledWriteBytes = 16 << 20
	// While shedding, the limit of the bytes in progress moves towards a median duration of targetWriteDuration.
	targetWriteDuration = 400 * time.Millisecond
	minWriteLimitBytes  = 2 << 20
	// Shedding ends after writeSheddingTimeout without a refusal.
	writeSheddingTimeout = 2 * time.Second
)

// writeQueue tracks the writes in progress. It detects an overload by their age, since an overloaded log
// completes writes only every few seconds, in large chunks.
type writeQueue struct {
	mutex sync.Mutex
	// startTimes is in order of admission.
	startTimes list.List
	// limitBytes is 0 unless writes are shed.
	limitBytes  int64
	refusalTime time.Duration
}

// tryAddWrite returns nil if the write must be refused. queuedBytes is the size of those in progress.
func (q *writeQueue) tryAddWrite(now time.Duration, queuedBytes int64) *list.Element {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if now-q.refusalTime > writeSheddingTimeout {
		q.limitBytes = 0
	}
	if oldest := q.startTimes.Front(); q.limitBytes == 0 && oldest != nil && queuedBytes > maxStalledWriteBytes &&
		now-oldest.Value.(time.Duration) > maxWriteAge {
		q.limitBytes = maxStalledWriteBytes
	}
	if q.limitBytes > 0 && queuedBytes > q.limitBytes {
		q.refusalTime = now
		return nil
	}
	return q.startTimes.PushBack(now)
}

func (q *writeQueue) removeWrite(write *list.Element, now time.Duration, byteCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	step := int64(byteCount / 4)
	if now-q.startTimes.Remove(write).(time.Duration) > targetWriteDuration {
		step = -step
	}
	if q.limitBytes > 0 {
		q.limitBytes = max(q.limitBytes+step, minWriteLimitBytes)
	}
}
