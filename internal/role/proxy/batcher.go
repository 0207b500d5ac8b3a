package proxy

import (
	"sync"
	"time"
)

// maxHeldReads ends a batch, because a larger one saves little more.
const maxHeldReads = 32

// batcher decides when queued calls are written. A packet and the wakeups at both of its ends cost more
// than a search of a small shard, so the calls of new reads are held while an earlier read is unanswered,
// as in Nagle's algorithm. A read that is alone never waits, and batches grow when the cluster slows
// down (journal/read-batching.md).
type batcher struct {
	maxDelay time.Duration

	mutex sync.Mutex
	// readCount is the number of started reads. The calls of heldCount of them have not been written.
	readCount, heldCount int
	heldNodes            []*queryNode
	flushTime            time.Duration
	// timer flushes if no read starts or finishes in time.
	timer *time.Timer
}

func newBatcher(maxDelay time.Duration) *batcher {
	b := &batcher{maxDelay: maxDelay}
	b.timer = time.AfterFunc(time.Hour, func() {
		b.mutex.Lock()
		b.flushAndUnlock(readClock())
	})
	b.timer.Stop()
	return b
}

// addCalls takes over the queued calls to nodes. Only a new read can be held; it must call finishRead.
func (b *batcher) addCalls(nodes []*queryNode, now time.Duration, isNewRead bool) {
	b.mutex.Lock()
	for _, node := range nodes {
		if !node.isHeld.Load() {
			node.isHeld.Store(true)
			b.heldNodes = append(b.heldNodes, node)
		}
	}
	if isNewRead {
		b.readCount++
		b.heldCount++
	}
	if !isNewRead || b.isFlushDue(now) {
		b.flushAndUnlock(now)
		return
	}
	if b.heldCount == 1 {
		b.timer.Reset(b.flushTime + b.maxDelay - now)
	}
	b.mutex.Unlock()
}

func (b *batcher) finishRead(now time.Duration) {
	b.mutex.Lock()
	if b.readCount--; b.heldCount > 0 && b.isFlushDue(now) {
		b.flushAndUnlock(now)
		return
	}
	b.mutex.Unlock()
}

func (b *batcher) isFlushDue(now time.Duration) bool {
	return b.heldCount >= min(b.readCount, maxHeldReads) || now-b.flushTime >= b.maxDelay || b.maxDelay < 0
}

func (b *batcher) flushAndUnlock(now time.Duration) {
	var storage [32]*queryNode
	nodes := append(storage[:0], b.heldNodes...)
	for _, node := range nodes {
		node.isHeld.Store(false)
	}
	clear(b.heldNodes)
	b.heldNodes, b.heldCount, b.flushTime = b.heldNodes[:0], 0, now
	b.timer.Stop()
	b.mutex.Unlock()
	for _, node := range nodes {
		node.flushCalls()
	}
}
