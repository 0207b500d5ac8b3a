package proxy

import (
	"container/list"
	"fmt"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
)

// minBacklogAge is how long a queue must have been nonempty to have a backlog. Usual variations drain sooner.
const minBacklogAge = 100 * time.Millisecond

// A read is refused if it would wait for more than maxQueueWait, or for 3/4 of the time until its deadline.
const maxQueueWait = 5 * time.Second

// A waiting read starts only if it has minRemainingRatio times the mean duration of the running reads left.
const minRemainingRatio = 2

// One more read may run for every waitingReadsPerTurn that wait. The proxy with the longest queue thus gets the largest
// share of the nodes, and a backlog, whose latency is high anyway, has enough reads in flight for descheduled processes.
const waitingReadsPerTurn = 8

var (
	errSurge = fmt.Errorf("%w: the collection gets over %d times the reads that it answers; retry after a backoff",
		errReadOverload, surgeRatio)
	errQueueTooLong = fmt.Errorf("%w: the collection's queue is too long; retry after a backoff",
		errReadOverload)
)

// readQueue bounds the running reads of one collection and class. The others wait in the order of arrival, before they
// have cost any ranking or call. A read is refused only on arrival (journal/search/read-admission.md).
type readQueue struct {
	// backlogStart is when the queue was last empty, or 0 while it is. It is written under mutex.
	backlogStart atomic.Int64

	mutex        sync.Mutex
	limit        concurrencyLimit
	rates        rateMeter
	runningCount int
	// waiting holds a *queueTicket for each waiting read.
	waiting list.List
}

// queueTicket is the state of one read in a readQueue, whose mutex guards it.
type queueTicket struct {
	// wake is notified when the read may start after a wait.
	wake chan struct{}
	// element is set while the read waits.
	element   *list.Element
	isRunning bool
	// turnTime is when a read that has waited got its turn.
	deadline, turnTime time.Duration
}

// hasBacklog reports whether reads have been waiting for minBacklogAge without interruption.
func (q *readQueue) hasBacklog(now time.Duration) bool {
	start := time.Duration(q.backlogStart.Load())
	return start != 0 && now-start >= minBacklogAge
}

// addRead starts, queues or refuses a read. Unless it returns an error, the caller must call removeRead.
func (q *readQueue) addRead(
	ticket *queueTicket,
	isRetry bool,
	now, deadline time.Duration,
) (isWaiting bool, err error) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if !isRetry {
		q.rates.countArrival()
	}
	waitingCount := q.waiting.Len()
	switch {
	case waitingCount == 0 && q.runningCount < q.limit.getCount():
		q.runningCount++
		ticket.isRunning = true
		return false, nil
	case q.rates.isSurge && waitingCount >= q.limit.getCount()/2:
		return false, errSurge
	case q.rates.estimateWaitTime(waitingCount+q.runningCount) > min(maxQueueWait, max(deadline-now, 0)*3/4):
		return false, errQueueTooLong
	case waitingCount == 0:
		q.backlogStart.Store(int64(max(now, 1)))
	}
	ticket.element, ticket.deadline = q.waiting.PushBack(ticket), deadline
	q.startReadsLocked(now)
	return true, nil
}

// removeRead ends the wait or the turn of a read, and starts others. It does nothing if the read has neither.
func (q *readQueue) removeRead(ticket *queueTicket, load nodeLoad, isProxyBusy bool, now time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch {
	case ticket.element != nil:
		q.waiting.Remove(ticket.element)
	case ticket.isRunning:
		q.limit.update(load, isProxyBusy, q.runningCount, q.waiting.Len())
		q.rates.countCompletion(q.waiting.Len(), load.waitTime, now)
		q.runningCount--
	}
	ticket.element, ticket.isRunning = nil, false
	q.startReadsLocked(now)
}

func (q *readQueue) startReadsLocked(now time.Duration) {
	for q.waiting.Len() > 0 && q.runningCount < q.limit.getCount()+q.waiting.Len()/waitingReadsPerTurn {
		next := q.waiting.Remove(q.waiting.Front()).(*queueTicket)
		next.element = nil
		// Such a read is left to time out. If the capacity has fallen since the queue was filled, each read at its head is
		// about to expire, and starting those would waste all of the capacity.
		if next.deadline-now < minRemainingRatio*q.rates.estimateWaitTime(q.runningCount) {
			continue
		}
		next.isRunning, next.turnTime = true, now
		q.runningCount++
		syncutil.Notify(next.wake)
	}
	if q.waiting.Len() == 0 && q.backlogStart.Load() != 0 {
		q.backlogStart.Store(0)
	}
}
