package writepath

import (
	"context"
	"slices"
	"sync"
	"time"
)

// keyQueueTimeout is the wait after which a write runs alone, since the head's client may not answer its PING.
const keyQueueTimeout = 2 * time.Second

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

// queuedWrite is a head, or a write that waits behind one. While it is taken, that head owns operation.
type queuedWrite struct {
	ctx       context.Context
	operation *writeOperation
	// keys are those of the parts that were not logged when the write began to wait.
	keys []queueKey
	// role has capacity 1.
	role        chan queueRole
	loggedParts []*logPart

	// keyQueues.mutex guards these. isLeaving is set if the write must not return to its queue.
	queue              *keyQueue
	isTaken, isLeaving bool
}

// keyQueue has the writes that wait behind one head.
type keyQueue struct{ waiting []*queuedWrite }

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
	case <-time.After(q.timeout):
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
	if isFirst = write.queue == nil; isFirst {
		write.queue = &keyQueue{}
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

// removeHead makes the oldest waiting write the head.
func (q *keyQueues) removeHead(head *queuedWrite) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if q.releaseKeysLocked(head); len(head.queue.waiting) > 0 {
		q.endWaitLocked(head.queue.waiting[0], isHead)
	}
}

// takeWrites returns the writes that wait behind head, oldest first. The head must pass each to returnWrites.
func (q *keyQueues) takeWrites(head *queuedWrite) []*queuedWrite {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, write := range head.queue.waiting {
		write.isTaken = true
	}
	return slices.Clone(head.queue.waiting)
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
}
