package proxy

import (
	"context"
	"fmt"
	"sync"
	"sync/atomic"
)

const (
	// A write of up to maxSmallWriteBytes is neither shed nor delayed while its collection has less than
	// maxBypassBytes of such writes in progress.
	maxSmallWriteBytes = 256 << 10
	maxBypassBytes     = 8 << 20
)

var errWritesQueueing = fmt.Errorf("%w: earlier writes are queueing; retry after a backoff", errWriteOverload)

// writeAdmission refuses the writes of an overload at once, and passes an admitted burst through the window.
type writeAdmission struct {
	inFlight limiter
	window   writeWindow
	queue    writeQueue
	// queuedBytes is the size of the writes in queue, and of those that wait for window.
	queuedBytes atomic.Int64

	mutex sync.Mutex
	// bypassBytes is keyed by collection ID, and has no zero entry.
	bypassBytes map[uint64]int
}

func newWriteAdmission(maxBytes int) *writeAdmission {
	return &writeAdmission{inFlight: limiter{capacity: int64(maxBytes)}, bypassBytes: map[uint64]int{}}
}

// writeDemand describes a write to writeAdmission.
type writeDemand struct {
	collectionID uint64
	byteCount    int
	// hasTokens exempts a write from the window: its tokens would conflict and its reservations expire during a wait.
	hasTokens bool
}

// runWrite calls write, or returns errWriteOverload.
func (a *writeAdmission) runWrite(ctx context.Context, demand writeDemand, write func() error) (err error) {
	byteCount := demand.byteCount
	isBypassing := a.tryBypass(demand.collectionID, byteCount)
	if isBypassing {
		defer a.finishBypass(demand.collectionID, byteCount)
	} else if !a.queue.admitWrite(readClock(), a.queuedBytes.Load()) {
		return errWritesQueueing
	}
	if !a.inFlight.tryAcquire(byteCount) {
		return fmt.Errorf("%w: the proxy is at its limit of %d bytes of concurrent writes",
			errWriteOverload, a.inFlight.capacity)
	}
	defer a.inFlight.release(byteCount)
	if isBypassing {
		return write()
	}
	a.queuedBytes.Add(int64(byteCount))
	defer a.queuedBytes.Add(-int64(byteCount))
	if !demand.hasTokens {
		if !a.window.waitForWindow(ctx, byteCount) {
			return errWritesQueueing
		}
		startTime := readClock()
		defer func() { a.window.releaseWindow(byteCount, readClock()-startTime, err == nil) }()
	}
	queued := a.queue.addWrite(readClock())
	defer func() { a.queue.removeWrite(queued, readClock(), byteCount) }()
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
