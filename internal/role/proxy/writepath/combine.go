package writepath

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/storage/wal"
)

// Partial upserts of one row queue by key. The head of a queue reads the row, applies the patches of the waiting writes
// after its own, and sends them all as one chain. See journal/log/partial-upsert.md.

const (
	maxSuccessorCount = 64
	// maxChainBytes is the size at which a chain takes no further row.
	maxChainBytes = 1 << 20
	// successorConfirmTimeout bounds the delay that the PING of one client adds to a chain.
	successorConfirmTimeout = 50 * time.Millisecond
	// keyQueueTimeout is the wait after which a write runs alone, since the head's client may not answer its PING.
	keyQueueTimeout = 2 * time.Second
)

// queueKey identifies the writes that can share a chain.
type queueKey struct {
	collectionID uint64
	log          uint32
	schemaEpoch  uint64
	primaryKey   string
}

type queueRole int

const (
	runsAlone queueRole = iota
	isHead
	// isLoggedSuccessor means that a chain has logged the write.
	isLoggedSuccessor
)

// queuedWrite is a write that waits behind a head. While it is taken, that head owns operation.
type queuedWrite struct {
	ctx       context.Context
	operation *writeOperation
	// role has capacity 1.
	role chan queueRole
	// keyQueues.mutex guards these. isLeaving is set if the write must not return to its queue.
	isTaken, isLeaving bool
}

// keyQueues has the waiting writes of each key that has a head.
type keyQueues struct {
	timeout time.Duration
	mutex   sync.Mutex
	byKey   map[queueKey][]*queuedWrite
}

// waitForRole returns at once if the key has no head. A head must call removeHead.
func (q *keyQueues) waitForRole(ctx context.Context, key queueKey, operation *writeOperation) queueRole {
	q.mutex.Lock()
	waiting, hasHead := q.byKey[key]
	if !hasHead {
		q.byKey[key] = nil
		q.mutex.Unlock()
		return isHead
	}
	write := &queuedWrite{ctx: ctx, operation: operation, role: make(chan queueRole, 1)}
	q.byKey[key] = append(waiting, write)
	q.mutex.Unlock()
	select {
	case role := <-write.role:
		return role
	case <-ctx.Done():
	case <-time.After(q.timeout):
	}
	q.mutex.Lock()
	write.isLeaving = true
	if !write.isTaken && slices.Contains(q.byKey[key], write) {
		q.removeWriteLocked(key, write, runsAlone)
	}
	q.mutex.Unlock()
	return <-write.role
}

func (q *keyQueues) removeWriteLocked(key queueKey, write *queuedWrite, role queueRole) {
	q.byKey[key] = slices.DeleteFunc(q.byKey[key], func(other *queuedWrite) bool { return other == write })
	write.role <- role
}

// removeHead makes the oldest waiting write the head.
func (q *keyQueues) removeHead(key queueKey) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	if waiting := q.byKey[key]; len(waiting) > 0 {
		q.removeWriteLocked(key, waiting[0], isHead)
	} else {
		delete(q.byKey, key)
	}
}

// takeWrites returns the oldest waiting writes. The head must pass them to returnWrites.
func (q *keyQueues) takeWrites(key queueKey) []*queuedWrite {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	taken := slices.Clone(q.byKey[key][:min(len(q.byKey[key]), maxSuccessorCount)])
	for _, write := range taken {
		write.isTaken = true
	}
	return taken
}

// returnWrites ends the wait of logged, which is a subset of taken. The other writes keep their positions.
func (q *keyQueues) returnWrites(key queueKey, taken, logged []*queuedWrite) {
	q.mutex.Lock()
	defer q.mutex.Unlock()
	for _, write := range taken {
		if write.isTaken = false; slices.Contains(logged, write) {
			q.removeWriteLocked(key, write, isLoggedSuccessor)
		} else if write.isLeaving {
			q.removeWriteLocked(key, write, runsAlone)
		}
	}
}

// findQueueKey returns false unless the write is a partial upsert of one row that can wait and renew its token.
func (o *writeOperation) findQueueKey() (queueKey, bool) {
	request := o.request
	if request.PatchRow == nil || request.CheckKeys != nil || request.Rows.Len() != 1 ||
		!o.template.TokenTime.IsZero() {
		return queueKey{}, false
	}
	return queueKey{
		collectionID: o.template.CollectionID, log: o.parts[0].request.Log,
		schemaEpoch: o.template.SchemaEpoch,
		primaryKey:  string(request.Rows.Keys().Bytes(0)),
	}, true
}

// appendChain makes the next attempt of a head, together with the writes that wait behind it. appendParts must follow.
func (o *writeOperation) appendChain(ctx context.Context, key queueKey) {
	taken := o.keyQueues.takeWrites(key)
	if len(taken) == 0 {
		return
	}
	var logged []*queuedWrite
	defer func() { o.keyQueues.returnWrites(key, taken, logged) }()
	successors := patchRowInSequence(ctx, o.mergedRows, listConfirmedWrites(taken))
	requests := make([]*wal.Request, len(successors))
	for index, successor := range successors {
		requests[index] = successor.operation.parts[0].prepareRequest()
	}
	if len(successors) > 0 {
		logged = successors[:o.logs.AppendChain(ctx, o.parts[0].prepareRequest(), requests)]
	}
}

// listConfirmedWrites returns the writes whose clients still wait. It follows the chain's token, as in acquireTokens.
func listConfirmedWrites(writes []*queuedWrite) []*queuedWrite {
	confirmed := make([]*queuedWrite, len(writes))
	var group sync.WaitGroup
	for index, write := range writes {
		group.Go(func() {
			ctx, cancel := context.WithTimeout(write.ctx, successorConfirmTimeout)
			defer cancel()
			if write.operation.confirmCaller(ctx) == nil {
				confirmed[index] = write
			}
		})
	}
	group.Wait()
	return slices.DeleteFunc(confirmed, func(write *queuedWrite) bool { return write == nil })
}

// patchRowInSequence encodes the row of each write from that of the previous one. It omits a write that fails, which
// reports its error when it runs as a head.
func patchRowInSequence(ctx context.Context, row column.Batch, writes []*queuedWrite) (successors []*queuedWrite) {
	byteCount := 0
	for _, write := range writes {
		operation := write.operation
		patched, err := operation.request.PatchRow(row)
		if err == nil {
			_, err = operation.encodeParts(ctx, record.Mutation{Operation: operation.request.Operation, Rows: patched})
		}
		if err != nil {
			continue
		}
		row, successors = patched, append(successors, write)
		if byteCount += operation.parts[0].rows.byteCount; byteCount >= maxChainBytes {
			break
		}
	}
	return successors
}
