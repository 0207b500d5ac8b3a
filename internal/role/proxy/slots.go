package proxy

import (
	"math"
	"slices"
	"sync"
	"time"

	"github.com/segue-db/segue/internal/transport/rawsocket"
)

const (
	// nodePollCount is the number of times per slot that the responses of the query nodes are read.
	nodePollCount = 3
	noWakeTime    = time.Duration(math.MaxInt64)
)

// slotLoop is the timer of the inline searches. While the batcher is slotted, it also reads the busy sockets: the
// clients' once per batch, since a search would wait for the batch anyway, and the nodes' nodePollCount times. One
// thread then does the work of a whole batch, and no packet wakes another (journal/public-transport.md).
type slotLoop struct {
	batcher    *batcher
	timer      *rawsocket.Timer
	nodePoller *rawsocket.Poller
	// clientPoller reads the gRPC connections of the public port.
	clientPoller rawsocket.Poller

	mutex sync.Mutex
	// waiting holds the inline searches that await responses. Whoever removes one continues it.
	waiting []*read
}

func newSlotLoop(batcher *batcher, nodePoller *rawsocket.Poller) (*slotLoop, error) {
	timer, err := rawsocket.NewTimer()
	if err != nil {
		return nil, err
	}
	return &slotLoop{batcher: batcher, timer: timer, nodePoller: nodePoller}, nil
}

// runSlots returns after stopSlots.
func (l *slotLoop) runSlots() {
	l.batcher.setSlotStarter(func() { l.wakeBy(0) })
	var slotEnd, interval time.Duration
	for l.timer.Wait() {
		l.nodePoller.Poll()
		if now := readClock(); l.batcher.isSlotted.Load() && now >= slotEnd {
			l.clientPoller.Poll()
			interval = l.batcher.finishSlot(now)
			slotEnd = now + interval
			l.clientPoller.SetEnabled(interval > 0)
			l.nodePoller.SetEnabled(interval > 0)
		}
		now := readClock()
		wakeTime := l.resumeOverdueSearches(now)
		if l.batcher.isSlotted.Load() {
			wakeTime = slotEnd
			// A poll just before the end of the slot would save little latency.
			if step := interval / nodePollCount; l.batcher.readCount.Load() > 0 && now+step*3/2 < slotEnd {
				wakeTime = now + step
			}
		}
		if wakeTime != noWakeTime {
			l.wakeBy(wakeTime)
		}
	}
	l.batcher.setSlotStarter(nil)
	l.clientPoller.SetEnabled(false)
	l.nodePoller.SetEnabled(false)
	l.resumeOverdueSearches(noWakeTime)
}

func (l *slotLoop) stopSlots() { l.timer.Close() }

func (l *slotLoop) wakeBy(wakeTime time.Duration) { l.timer.WakeBy(clockOrigin.Add(wakeTime)) }

// suspendSearch resumes r at wakeTime, unless takeSearch is called first. It returns false, and does nothing, if r
// has already been notified.
func (l *slotLoop) suspendSearch(r *read, wakeTime time.Duration) (isSuspended bool) {
	l.mutex.Lock()
	isSuspended = len(r.wake) == 0
	if isSuspended {
		r.wakeTime = wakeTime
		l.waiting = append(l.waiting, r)
		r.waitingPosition = len(l.waiting)
	}
	l.mutex.Unlock()
	if isSuspended && !l.batcher.isSlotted.Load() {
		l.wakeBy(wakeTime)
	}
	return isSuspended
}

// takeSearch reports whether r was suspended, in which case the caller must resume it.
func (l *slotLoop) takeSearch(r *read) (wasSuspended bool) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	wasSuspended = r.waitingPosition > 0
	if wasSuspended {
		l.removeLocked(r)
	}
	return wasSuspended
}

func (l *slotLoop) removeLocked(r *read) {
	lastIndex := len(l.waiting) - 1
	last := l.waiting[lastIndex]
	l.waiting[r.waitingPosition-1], last.waitingPosition = last, r.waitingPosition
	l.waiting[lastIndex], l.waiting, r.waitingPosition = nil, l.waiting[:lastIndex], 0
}

// resumeOverdueSearches returns the earliest wakeTime of the others.
func (l *slotLoop) resumeOverdueSearches(now time.Duration) (wakeTime time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	wakeTime = noWakeTime
	for _, r := range slices.Backward(l.waiting) {
		if r.wakeTime > now {
			wakeTime = min(wakeTime, r.wakeTime)
			continue
		}
		l.removeLocked(r)
		go r.continueSearch()
	}
	return wakeTime
}
