package writepath

import (
	"fmt"
	"sync"
	"sync/atomic"
	"time"
)

const (
	// A write of up to maxSmallWriteBytes is not shed while its collection has less than maxBypassBytes of such
	// writes in progress.
	maxSmallWriteBytes = 256 << 10
	maxBypassBytes     = 8 << 20
	// Such writes may take 1/smallHeadroomDivisor of the memory limit even if larger ones have filled it.
	smallHeadroomDivisor = 32
)

var errWritesQueueing = fmt.Errorf("%w: earlier writes are queueing; retry after a backoff", errWriteOverload)

// writeAdmission admits or refuses each write at once (journal/bugs/bug-663-write-window-refuses-bursts.md).
type writeAdmission struct {
	// inFlightBytes exceeds maxBytes by less than one write, plus the headroom of small writes.
	inFlightBytes atomic.Int64
	// smallBytes is the part of inFlightBytes in writes of up to maxSmallWriteBytes.
	smallBytes atomic.Int64
	maxBytes   int64
	queue      writeQueue
	// creationTime is the origin of the times in queue.
	creationTime time.Time
	// queuedBytes is the size of the writes in queue.
	queuedBytes atomic.Int64

	mutex sync.Mutex
	// bypassBytes is keyed by collection ID, and has no zero entry.
	bypassBytes map[uint64]int
}

func newWriteAdmission(maxBytes int) *writeAdmission {
	return &writeAdmission{
		maxBytes: int64(maxBytes), creationTime: time.Now(), bypassBytes: map[uint64]int{},
	}
}

// runWrite calls write, or returns errWriteOverload.
func (a *writeAdmission) runWrite(collectionID uint64, byteCount int, write func() error) error {
	if a.tryBypass(collectionID, byteCount) {
		defer a.finishBypass(collectionID, byteCount)
	} else {
		queued := a.queue.tryAddWrite(time.Since(a.creationTime), a.queuedBytes.Load())
		if queued == nil {
			return errWritesQueueing
		}
		a.queuedBytes.Add(int64(byteCount))
		defer func() {
			a.queuedBytes.Add(-int64(byteCount))
			a.queue.removeWrite(queued, time.Since(a.creationTime), byteCount)
		}()
	}
	return a.runUnqueued(byteCount, write)
}

// runUnqueued is runWrite with only the limit of memory. The write's duration does not count as a sign of overload.
func (a *writeAdmission) runUnqueued(byteCount int, write func() error) error {
	hasHeadroom := false
	if byteCount <= maxSmallWriteBytes {
		defer a.smallBytes.Add(-int64(byteCount))
		hasHeadroom = a.smallBytes.Add(int64(byteCount)) <= a.maxBytes/smallHeadroomDivisor
	}
	// The write's own size is no condition, or a steady load of small ones would refuse a large one for ever.
	defer a.inFlightBytes.Add(-int64(byteCount))
	earlierBytes := a.inFlightBytes.Add(int64(byteCount)) - int64(byteCount)
	if earlierBytes >= a.maxBytes && !hasHeadroom {
		return fmt.Errorf("%w: the proxy is at its limit of %d bytes of concurrent writes",
			errWriteOverload, a.maxBytes)
	}
	return write()
}

func (a *writeAdmission) tryBypass(collectionID uint64, byteCount int) bool {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	if byteCount > maxSmallWriteBytes || a.bypassBytes[collectionID] >= maxBypassBytes {
		return false
	}
	a.bypassBytes[collectionID] += byteCount
	return true
}

func (a *writeAdmission) finishBypass(collectionID uint64, byteCount int) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.bypassBytes[collectionID] -= byteCount
	if a.bypassBytes[collectionID] == 0 {
		delete(a.bypassBytes, collectionID)
	}
}
