package proxy

import "sync/atomic"

// limiter bounds the total weight of the requests in progress. It never queues a request.
type limiter struct {
	capacity int64
	used     atomic.Int64
}

// tryAcquire admits a request that exceeds the capacity by itself only if no other is in progress.
func (l *limiter) tryAcquire(weight int) bool {
	if used := l.used.Add(int64(weight)); used > l.capacity && used != int64(weight) {
		l.release(weight)
		return false
	}
	return true
}

func (l *limiter) release(weight int) { l.used.Add(-int64(weight)) }

// maxShareRatio bounds a share by this multiple of the free capacity. One collection whose reads all hang
// holds at most 3/4 of the capacity, a second 3/4 of the rest, and so on.
const maxShareRatio = 3

// tryAcquireShare is tryAcquire for one of several users of the limiter. share is that user's total weight.
func (l *limiter) tryAcquireShare(share *atomic.Int64, weight int) bool {
	earlierWeight := share.Add(int64(weight)) - int64(weight)
	if earlierWeight > 0 && earlierWeight+int64(weight) > maxShareRatio*(l.capacity-l.used.Load()-int64(weight)) || !l.tryAcquire(weight) {
		share.Add(-int64(weight))
		return false
	}
	return true
}

func (l *limiter) releaseShare(share *atomic.Int64, weight int) {
	l.release(weight)
	share.Add(-int64(weight))
}
