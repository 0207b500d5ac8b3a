package proxy

import (
	"container/heap"
	"fmt"
	"math"
	"sync"
	"sync/atomic"
	"time"
)

// minBacklogAge is how long a queue must have been nonempty to have a backlog. Usual variations drain sooner.
const minBacklogAge = 100 * time.Millisecond

const (
	// Once a read would take over maxOverloadWait, the queue may grow by one part in overloadSlackDivisor, and further
	// reads are excess. A longer queue that does not grow, as after a stall or with many synchronous clients, has none.
	maxOverloadWait      = 400 * time.Millisecond
	overloadSlackDivisor = 8
	// The retry of a refused read is deferred if it is excess: new reads overtake it for maxDeferral, or for a quarter of the time
	// until its deadline. Only the excess of an overload is thus slow, and an SDK does not use up its attempts.
	maxDeferral = 2 * time.Second
	// Any read is refused if the queue takes more than maxQueueWait, or 3/4 of the time until its deadline.
	maxQueueWait = 5 * time.Second
)

// A waiting read starts only if it has minRemainingRatio times the mean duration of the running reads left.
const minRemainingRatio = 2

// One more read may run for every waitingReadsPerTurn that wait, up to turnsPerRoot times the square root of their number.
// The proxy with the longest queue thus gets the largest share of the nodes, and a backlog has enough reads in flight for
// descheduled processes. Most of a long queue stays in the proxy, which can still change its order.
const waitingReadsPerTurn, turnsPerRoot = 4, 4

var (
	errSurge = fmt.Errorf("%w: the collection gets more reads than it can answer; retry after a backoff",
		errReadOverload)
	errQueueTooLong = fmt.Errorf("%w: the collection's queue is too long; retry after a backoff",
		errReadOverload)
)

// readQueue bounds the running reads of one collection and class. The others wait, before they have cost any ranking or
// call. A read that has started is never refused (journal/search/read-admission.md).
type readQueue struct {
	// backlogStart is when the queue was last empty, or 0 while it is. It is written under mutex.
	backlogStart atomic.Int64
	// weight is the part of route.readWeight that the reads of this class hold.
	weight  atomic.Int64
	outages outageTable

	mutex        sync.Mutex
	limit        concurrencyLimit
	rates        rateMeter
	runningCount int
	// suspended holds the excess of a burst, which gets no turn until overload has ended.
	waiting, suspended ticketHeap
	overload           overload
	// maxReadCount bounds the running and the undeferred reads while they take over maxOverloadWait, and is 0 otherwise.
	maxReadCount int
	nextSequence uint64
}

// hasBacklog reports whether reads have been waiting for minBacklogAge without interruption.
func (q *readQueue) hasBacklog(now time.Duration) bool {
	start := time.Duration(q.backlogStart.Load())
	return start != 0 && now-start >= minBacklogAge
}

// addRead starts, queues or refuses a read. Unless it returns an error, the caller must call removeRead. A read that exceeds
// the queue's bound is refused in a sustained overload. In a burst it is suspended, or waits in order if its timeout is short.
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
	if !q.overload.isActive && q.waiting.Len() == 0 && q.runningCount < q.limit.getCount() {
		q.overload.startTime, q.rates.current.wasEmpty = now, true
		q.runningCount++
		ticket.state = ticketRunning
		return false, nil
	}
	isExcess := q.isFullLocked()
	if isExcess {
		q.overload.recordExcess(q.getReadCountLocked(), now)
		q.overload.isSustained = q.overload.isSustained || ticket.exceedsShare
	}
	q.updateOverloadLocked(now)
	defer q.startReadsLocked(now)
	ticket.deadline = deadline
	timeout := max(deadline-now, 0)
	target, precedingCount, deferral := &q.waiting, q.waiting.Len()+q.runningCount, time.Duration(0)
	switch {
	case !isExcess:
	case isRetry && !ticket.exceedsShare:
		deferral = min(maxDeferral, timeout/4)
	case q.rates.isSurge:
		return false, errSurge
	case q.overload.isSustained:
		return false, errQueueTooLong
	case q.overload.canSuspend(ticket):
		target, precedingCount = &q.suspended, 0
	}
	if waitTime := q.rates.estimateWaitTime(precedingCount); waitTime > min(maxQueueWait, timeout*3/4-deferral) {
		if waitTime > maxQueueWait {
			// A read that is suspended behind such a queue would time out.
			q.overload.recordExcess(q.getReadCountLocked(), now)
			q.overload.isSustained = true
		}
		return false, errQueueTooLong
	}
	q.backlogStart.CompareAndSwap(0, int64(max(now, 1)))
	ticket.dueTime, ticket.isDeferred, ticket.sequence = now+deferral, deferral > 0, q.nextSequence
	q.nextSequence++
	heap.Push(target, ticket)
	return true, nil
}

// getReadCountLocked returns the queue's length: the running reads, and the waiting ones that are not deferred.
func (q *readQueue) getReadCountLocked() int { return q.runningCount + q.waiting.undeferredCount }

// getShortLength returns the number of undeferred reads that may wait while the queue grows steeply.
func (q *readQueue) getShortLength() int { return q.limit.getCount() / 2 }

// isFullLocked reports whether a new read exceeds the queue's bound.
func (q *readQueue) isFullLocked() bool {
	readCount := q.getReadCountLocked()
	switch {
	case q.waiting.undeferredCount < q.getShortLength():
		q.maxReadCount = 0
	case q.rates.isSteep || q.rates.isSurge:
		return true
	case q.rates.estimateWaitTime(readCount) <= maxOverloadWait:
		q.maxReadCount = 0
	case q.maxReadCount == 0:
		q.maxReadCount = readCount + readCount/overloadSlackDivisor
	}
	return q.maxReadCount > 0 && readCount >= q.maxReadCount
}

// updateOverloadLocked resumes the suspended reads at the end of an overload, and refuses them once it is sustained.
func (q *readQueue) updateOverloadLocked(now time.Duration) {
	q.overload.recordLength(q.getReadCountLocked(), now)
	switch o := &q.overload; {
	case !o.isActive:
	case o.hasEnded(q.getReadCountLocked(), now):
		o.recordEnd(now)
		q.maxReadCount = 0
		if q.suspended.Len() > 0 {
			// The resumed reads change this proxy's share of the nodes.
			q.rates = rateMeter{startTime: now, usualRate: q.rates.usualRate}
		}
		for q.suspended.Len() > 0 {
			heap.Push(&q.waiting, heap.Pop(&q.suspended))
		}
	case q.rates.isSurge || now-o.startTime > maxBurstDuration || o.isSustained:
		o.isSustained = true
		q.suspended.refuseOldest(q.suspended.Len())
	}
}

// removeRead ends the wait or the turn of a read, and starts others. It does nothing if the read has neither.
func (q *readQueue) removeRead(ticket *queueTicket, load nodeLoad, isProxyBusy bool, now time.Duration) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	switch ticket.state {
	case ticketWaiting:
		heap.Remove(ticket.heap, ticket.index)
	case ticketRunning:
		wasSteep := q.rates.isSteep
		q.limit.update(load, isProxyBusy, q.runningCount, q.waiting.Len())
		waitingCount := q.waiting.undeferredCount + q.suspended.Len()
		q.rates.countCompletion(q.waiting.Len() == 0, waitingCount, q.runningCount, load.waitTime, now)
		q.runningCount--
		if q.rates.isSteep && !wasSteep {
			q.shortenLocked(now)
		}
	}
	ticket.state = ticketIdle
	q.updateOverloadLocked(now)
	q.startReadsLocked(now)
}

// shortenLocked makes excess of the reads that have queued while the growth was measured. They would delay every answer.
func (q *readQueue) shortenLocked(now time.Duration) {
	excess := q.waiting.takeOldest(q.waiting.undeferredCount - q.getShortLength())
	q.overload.recordExcess(q.getReadCountLocked(), now)
	for _, ticket := range excess {
		if q.rates.isSurge || q.overload.canSuspend(ticket) {
			heap.Push(&q.suspended, ticket)
		} else {
			heap.Push(&q.waiting, ticket)
		}
	}
}

// getTurnCountLocked returns the number of reads that may run. In steep growth, the nodes' queues must stay short too.
func (q *readQueue) getTurnCountLocked() int {
	// With a lowered limit alone, this proxy would lose its share of the nodes, and so confirm the suspicion.
	if q.rates.isSurgeSuspected() && q.limit.offset >= 0 {
		return q.limit.getCount()
	}
	waitingCount := q.waiting.Len()
	if suspendedCount := q.suspended.Len(); suspendedCount > 0 && !q.rates.isSteep {
		// No queue is longer than maxQueueWait. More turns would starve a proxy that has refused its own excess.
		waitTime := max(q.rates.estimateWaitTime(suspendedCount), maxQueueWait)
		waitingCount += int(float64(suspendedCount) * maxQueueWait.Seconds() / waitTime.Seconds())
	}
	return q.limit.getCount() + min(
		waitingCount/waitingReadsPerTurn,
		int(turnsPerRoot*math.Sqrt(float64(waitingCount))),
	)
}

func (q *readQueue) startReadsLocked(now time.Duration) {
	for q.waiting.Len() > 0 && q.runningCount < q.getTurnCountLocked() {
		next := heap.Pop(&q.waiting).(*queueTicket)
		// Such a read times out. If the capacity has fallen since the queue was filled, each read at its head is
		// about to expire, and starting those would waste all of the capacity.
		if next.deadline-now < minRemainingRatio*q.rates.estimateWaitTime(q.runningCount) {
			next.endWait(ticketExpired)
			continue
		}
		// A new read waits for longer because of this one, which is no growth of the queue.
		if next.isDeferred && q.maxReadCount > 0 {
			q.maxReadCount++
		}
		next.turnTime = now
		q.runningCount++
		next.endWait(ticketRunning)
	}
	if q.waiting.Len()+q.suspended.Len() == 0 && q.backlogStart.Load() != 0 {
		q.backlogStart.Store(0)
	}
}
