package proxy

import (
	"container/list"
	"context"
	"fmt"
	"sync"
	"time"
)

// A log commits its appends in order, so a small write waits for every byte that the proxies have sent before it.
// The proxies therefore keep the excess of an overload to themselves. See journal/bug-320-overloads.md.

const (
	// A write of up to maxSmallWriteBytes bypasses the window while its collection has less than
	// maxBypassBytes of such writes in progress.
	maxSmallWriteBytes = 256 << 10
	maxBypassBytes     = 8 << 20
	// The window moves towards the size at which a write takes targetWriteLatency after its admission.
	targetWriteLatency = time.Second
	initialWindowBytes = 16 << 20
	minWindowBytes     = 2 << 20
	// maxWriteWait is the time after which a write that waits for the window is refused.
	maxWriteWait = time.Second
)

// writeWindow limits the bytes of the writes in progress to a window, and admits the waiting ones in order.
type writeWindow struct {
	mutex sync.Mutex
	// Invariant: waiting is empty while usedBytes < windowBytes.
	windowBytes, usedBytes int
	waiting                list.List
	// bypassBytes is keyed by collection ID, and has no zero entry.
	bypassBytes map[uint64]int
}

type waitingWrite struct {
	byteCount int
	admitted  chan struct{}
}

func newWriteWindow() *writeWindow {
	return &writeWindow{windowBytes: initialWindowBytes, bypassBytes: map[uint64]int{}}
}

// runWrite calls write once it is admitted, or returns errWriteOverload.
func (q *writeWindow) runWrite(ctx context.Context, collectionID uint64, byteCount int, write func() error) error {
	if q.tryBypass(collectionID, byteCount) {
		defer q.finishBypass(collectionID, byteCount)
		return write()
	}
	if !q.waitForWindow(ctx, byteCount) {
		return fmt.Errorf("%w: earlier writes are queueing; retry after a backoff", errWriteOverload)
	}
	defer q.releaseWindow(byteCount, time.Now())
	return write()
}

func (q *writeWindow) tryBypass(collectionID uint64, byteCount int) bool {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if byteCount > maxSmallWriteBytes || q.bypassBytes[collectionID] >= maxBypassBytes {
		return false
	}
	q.bypassBytes[collectionID] += byteCount
	return true
}

func (q *writeWindow) finishBypass(collectionID uint64, byteCount int) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.bypassBytes[collectionID] -= byteCount
	if q.bypassBytes[collectionID] == 0 {
		delete(q.bypassBytes, collectionID)
	}
}

func (q *writeWindow) waitForWindow(ctx context.Context, byteCount int) (isAdmitted bool) {
	admitted := make(chan struct{})
	q.mutex.Lock()
	element := q.waiting.PushBack(waitingWrite{byteCount, admitted})
	q.admitWritesLocked()
	q.mutex.Unlock()
	select {
	case <-admitted:
	case <-ctx.Done():
	case <-time.After(maxWriteWait):
	}
	q.mutex.Lock()
	defer q.mutex.Unlock()
	select {
	case <-admitted:
		return true
	default:
		q.waiting.Remove(element)
		return false
	}
}

func (q *writeWindow) admitWritesLocked() {
	for q.usedBytes < q.windowBytes && q.waiting.Len() > 0 {
		next := q.waiting.Remove(q.waiting.Front()).(waitingWrite)
		q.usedBytes += next.byteCount
		close(next.admitted)
	}
}

// releaseWindow ends a write. The writes of one window together scale it by targetWriteLatency over their duration,
// within a factor of 2. Only a full window grows beyond initialWindowBytes, since only its size has been tested.
func (q *writeWindow) releaseWindow(byteCount int, startTime time.Time) {
	factor := min(max(targetWriteLatency.Seconds()/time.Since(startTime).Seconds(), 0.5), 2)
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if factor < 1 || q.usedBytes >= q.windowBytes || q.windowBytes < initialWindowBytes {
		q.windowBytes = max(q.windowBytes+int((factor-1)*float64(byteCount)), minWindowBytes)
	}
	q.usedBytes -= byteCount
	q.admitWritesLocked()
}
