package proxy

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxHeldReads ends a batch, because a larger one saves little more.
	maxHeldReads = 32
	// The interval between two batches is delayPerCall for each call of a read, since holding a read saves
	// a packet for each. minBatchInterval is the resolution of the runtime's timers.
	delayPerCall     = 350 * time.Microsecond
	minBatchInterval = time.Millisecond
	// peakWindow is the period over which the highest number of concurrent reads is measured.
	peakWindow = 100 * time.Millisecond
)

// batcher decides when queued calls are written. A packet and the wakeups at both of its ends cost more
// than a search of a small shard, so new reads are held until an interval has passed since the previous
// batch, or half of the recent peak of concurrent reads are held. Up to three clients therefore never wait,
// and any number of synchronous clients keep two batches in progress (journal/read-batching.md).
type batcher struct {
	maxDelay time.Duration
	// readCount is the number of started reads that have not finished.
	readCount atomic.Int64

	mutex     sync.Mutex
	heldCount int64
	heldNodes []*queryNode
	flushTime time.Duration
	// dueTime is when the held calls must be written. timer does that if no read starts in time.
	dueTime time.Duration
	timer   *time.Timer
	// peakCounts holds the highest readCount of the window that began at windowStart, and of the one before.
	peakCounts  [2]int64
	windowStart time.Duration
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

// addRead takes over the queued calls of a new read, and returns the time by which they are written. The
// read must call finishRead.
func (b *batcher) addRead(nodes []*queryNode, now time.Duration) (sendTime time.Duration) {
	b.readCount.Add(1)
	return b.addFrames(nodes, now)
}

// addFrames takes over the queued calls or cancellations of a started read, and returns the time by which they are
// written.
func (b *batcher) addFrames(nodes []*queryNode, now time.Duration) (sendTime time.Duration) {
	b.mutex.Lock()
	for _, node := range nodes {
		if !node.isHeld.Load() {
			node.isHeld.Store(true)
			b.heldNodes = append(b.heldNodes, node)
		}
	}
	if b.heldCount++; b.heldCount == 1 {
		b.dueTime = b.flushTime + min(computeInterval(nodes, now), b.maxDelay)
	}
	if peakCount := b.updatePeakCountLocked(now); b.heldCount >= min(peakCount/2, maxHeldReads) || now >= b.dueTime || b.maxDelay < 0 {
		b.flushAndUnlock(now)
		return now
	}
	defer b.mutex.Unlock()
	if b.heldCount == 1 {
		b.timer.Reset(b.dueTime - now)
	}
	return b.dueTime
}

// computeInterval returns the interval between batches of reads that call nodes. It is at least half of their
// latency, so that reads get cheaper when the cluster is busy.
func computeInterval(nodes []*queryNode, now time.Duration) time.Duration {
	var latencySum time.Duration
	for _, node := range nodes {
		latencySum += node.getLatency(now)
	}
	nodeCount := time.Duration(len(nodes))
	return max(delayPerCall*nodeCount, latencySum/nodeCount/2, minBatchInterval)
}

func (b *batcher) finishRead() { b.readCount.Add(-1) }

// updatePeakCountLocked returns the recent peak of concurrent reads.
func (b *batcher) updatePeakCountLocked(now time.Duration) int64 {
	if elapsed := now - b.windowStart; elapsed >= 2*peakWindow {
		b.windowStart, b.peakCounts = now, [2]int64{}
	} else if elapsed >= peakWindow {
		b.windowStart, b.peakCounts = now, [2]int64{0, b.peakCounts[0]}
	}
	b.peakCounts[0] = max(b.peakCounts[0], b.readCount.Load())
	return max(b.peakCounts[0], b.peakCounts[1])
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
		node.flushCalls(now)
	}
}
