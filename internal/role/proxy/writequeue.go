package proxy

import (
	"container/list"
	"sync"
	"time"
)

// A write is refused while one has been in progress for maxWriteAge and minQueuedWriteBytes are in
// progress. The second condition lets ordinary traffic wait through a log's failover (journal/overload.md).
const (
	maxWriteAge         = time.Second
	minQueuedWriteBytes = 16 << 20
)

// writeQueue tracks the writes in progress. It judges by their age, since an overloaded log completes
// writes only every few seconds, in large chunks.
type writeQueue struct {
	mutex sync.Mutex
	// startTimes is in order of admission.
	startTimes list.List
}

// tryAddWrite returns nil if the write must be refused. queuedBytes is the size of those in progress.
func (q *writeQueue) tryAddWrite(now time.Duration, queuedBytes int64) *list.Element {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if oldest := q.startTimes.Front(); oldest != nil && queuedBytes > minQueuedWriteBytes && now-oldest.Value.(time.Duration) > maxWriteAge {
		return nil
	}
	return q.startTimes.PushBack(now)
}

func (q *writeQueue) removeWrite(write *list.Element) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.startTimes.Remove(write)
}
