package writepath

import (
	"cmp"
	"context"
	"slices"
	"sync"
	"time"
)

// keyQueueTimeout is the duration after which a queue gets another head, since the head's client may not answer its
// PING. The waiting writes stay queued: alone, each would take a turn of its own in the log's owner.
const keyQueueTimeout = 2 * time.Second

const (
	maxOverlapScore = 64
	// maxOverlapCount bounds the collections with a keyOverlap.
	maxOverlapCount = 1024
)

// queueKey identifies a row. Writes that have one in common can share a chain.
type queueKey struct {
	collectionID uint64
	schemaEpoch  uint64
	primaryKey   string
}

type queueRole int

const (
	runsAlone queueRole = iota
	isHead
	// isLoggedSuccessor means that chains have logged loggedParts.
	isLoggedSuccessor
)

// queuedWrite is a head, or a write that waits behind one. While a head has taken it, that head owns operation.
type queuedWrite struct {
	ctx       context.Context
	operation *writeOperation
	// keys are those of the parts that were not logged when the write began to wait.
	keys []queueKey
	// partCount counts those parts. hasEveryLog is set if the write has, or had, one in each log of the collection.
	partCount   int
	hasEveryLog bool
	// role has capacity 1.
	role        chan queueRole
	loggedParts []*logPart

	// keyQueues.mutex guards these. isLeaving is set if the write must not return to its queue.
	queue              *keyQueue
	isTaken, isLeaving bool
}

// keyQueue has the writes that wait behind one head. Earlier heads that have timed out can still take them.
type keyQueue struct {
	waiting []*queuedWrite
	// head is nil only while every waiting write is taken. headTimer replaces it.
	head      *queuedWrite
	headTimer *time.Timer
	// runningHeadCount also counts the heads that have been replaced.
	runningHeadCount int
}

func (k *keyQueue) listUntakenWrites() []*queuedWrite {
	return slices.DeleteFunc(slices.Clone(k.waiting), func(write *queuedWrite) bool { return write.isTaken })
}

// keyOverlap describes the recent writes that have rows in every log of one collection.
type keyOverlap struct {
	// score counts those that have shared a key with a queue, minus the others, within [0, maxOverlapScore].
	score int
	// queue is that of the last one.
	queue *keyQueue
}

// chooseQueue takes the longest queue of a write's keys, or nil. While most writes share keys, the others join them too:
// alone, each would conflict with a chain, and take a turn of its own.
func (o *keyOverlap) chooseQueue(shared *keyQueue, isNew bool) *keyQueue {
	if isNew && shared != nil {
		o.score = min(o.score+1, maxOverlapScore)
	} else if isNew {
		o.score = max(o.score-1, 0)
	}
	if o.score > maxOverlapScore/2 && o.queue.head != nil {
		return o.queue
	}
	return shared
}

type keyEntry struct {
	queue *keyQueue
	// writeCount counts the head and the waiting writes of queue that have the key.
	writeCount int
}

// keyQueues assigns each key of a running or waiting write to a queue. A write joins the longest queue of its keys, so
// that overlapping writes converge on one. The log's owner orders it with the writes of any other queue.
type keyQueues struct {
	timeout time.Duration
	mutex   sync.Mutex
	byKey   map[queueKey]keyEntry
	// overlaps has keys without a primaryKey.
	overlaps map[queueKey]*keyOverlap
}

// waitForRole returns at once if no key of write has a queue. A head must call removeHead.
func (q *keyQueues) waitForRole(write *queuedWrite) queueRole {
	if q.addWrite(write) {
		return isHead
	}
	select {
	case role := <-write.role:
		return role
	case <-write.ctx.Done():
	}
	q.mutex.Lock()
	write.isLeaving = true
	if !write.isTaken && slices.Contains(write.queue.waiting, write) {
		q.endWaitLocked(write, runsAlone)
	}
	q.mutex.Unlock()
	return <-write.role
}

func (q *keyQueues) addWrite(write *queuedWrite) (isFirst bool) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, key := range write.keys {
		if queue := q.byKey[key].queue; write.queue == nil ||
			queue != nil && len(queue.waiting) > len(write.queue.waiting) {
			write.queue = queue
		}
	}
	if write.hasEveryLog {
		overlap := q.findOverlapLocked(write.keys[0])
		write.queue = overlap.chooseQueue(write.queue, write.partCount == len(write.operation.parts))
		defer func() { overlap.queue = write.queue }()
	}
	if write.queue == nil {
		write.queue = &keyQueue{}
	}
	if isFirst = write.queue.head == nil; isFirst {
		q.setHeadLocked(write)
	} else {
		write.queue.waiting = append(write.queue.waiting, write)
	}
	// The write keeps only the keys that it counts in.
	write.keys = slices.DeleteFunc(write.keys, func(key queueKey) bool {
		entry := q.byKey[key]
		if entry.queue != nil && entry.queue != write.queue {
			return true
		}
		q.byKey[key] = keyEntry{write.queue, entry.writeCount + 1}
		return false
	})
	return isFirst
}

func (q *keyQueues) findOverlapLocked(key queueKey) *keyOverlap {
	if key.primaryKey = ""; q.overlaps[key] == nil {
		if q.overlaps == nil || len(q.overlaps) == maxOverlapCount {
			q.overlaps = map[queueKey]*keyOverlap{}
		}
		q.overlaps[key] = &keyOverlap{}
	}
	return q.overlaps[key]
}

func (q *keyQueues) releaseKeysLocked(write *queuedWrite) {
	for _, key := range write.keys {
		if entry := q.byKey[key]; entry.writeCount > 1 {
			q.byKey[key] = keyEntry{entry.queue, entry.writeCount - 1}
		} else {
			delete(q.byKey, key)
		}
	}
}

func (q *keyQueues) endWaitLocked(write *queuedWrite, role queueRole) {
	queue := write.queue
	queue.waiting = slices.DeleteFunc(queue.waiting, func(other *queuedWrite) bool { return other == write })
	if role != isHead {
		q.releaseKeysLocked(write)
	}
	write.role <- role
}

// setHeadLocked multiplies the timeout by the running heads, or they would accumulate while each turn outlasts it.
func (q *keyQueues) setHeadLocked(head *queuedWrite) {
	queue := head.queue
	queue.head = head
	queue.runningHeadCount++
	queue.headTimer = time.AfterFunc(time.Duration(queue.runningHeadCount)*q.timeout, func() {
		q.mutex.Lock()
		defer q.mutex.Unlock()
		q.replaceHeadLocked(head, true)
	})
}

func (q *keyQueues) removeHead(head *queuedWrite) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	q.releaseKeysLocked(head)
	head.queue.runningHeadCount--
	q.replaceHeadLocked(head, false)
}

// replaceHeadLocked does nothing if head has been replaced.
func (q *keyQueues) replaceHeadLocked(head *queuedWrite, hasTimedOut bool) {
	if queue := head.queue; queue.head == head {
		queue.head = nil
		queue.headTimer.Stop()
		q.promoteWriteLocked(queue, hasTimedOut)
	}
}

// promoteWriteLocked gives a queue without a head the oldest of its writes with the most logs, since a chain has only
// its head's logs. A head's deadline also ends its chain, so the time that is left counts first, up to the timeout.
// After a timeout it prefers the newest, since the oldest can be further calls of the client that does not answer.
func (q *keyQueues) promoteWriteLocked(queue *keyQueue, prefersNewest bool) {
	if queue.head != nil {
		return
	}
	candidates, now := queue.listUntakenWrites(), time.Now()
	if len(candidates) == 0 {
		return
	}
	if prefersNewest {
		slices.Reverse(candidates)
	}
	getRemainingTime := func(write *queuedWrite) time.Duration {
		if deadline, hasDeadline := write.ctx.Deadline(); hasDeadline {
			return min(deadline.Sub(now), q.timeout)
		}
		return q.timeout
	}
	head := slices.MaxFunc(candidates, func(left, right *queuedWrite) int {
		return cmp.Or(cmp.Compare(getRemainingTime(left), getRemainingTime(right)), left.partCount-right.partCount)
	})
	q.setHeadLocked(head)
	q.endWaitLocked(head, isHead)
}

// takeWrites returns the writes of the queue of head that no other head has taken, oldest first. The head must pass
// the result to returnWrites.
func (q *keyQueues) takeWrites(head *queuedWrite) []*queuedWrite {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken := head.queue.listUntakenWrites()
	for _, write := range taken {
		write.isTaken = true
	}
	return taken
}

// returnWrites ends the wait of those with loggedParts. The others keep their positions.
func (q *keyQueues) returnWrites(taken []*queuedWrite) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, write := range taken {
		if write.isTaken = false; len(write.loggedParts) > 0 {
			q.endWaitLocked(write, isLoggedSuccessor)
		} else if write.isLeaving {
			q.endWaitLocked(write, runsAlone)
		}
	}
	if len(taken) > 0 {
		q.promoteWriteLocked(taken[0].queue, false)
	}
}
