package syncutil

import "sync/atomic"

// Limiter bounds the total weight of the requests in progress. It never queues a request.
type Limiter struct {
	Capacity int64
	used     atomic.Int64
}

// TryAcquire admits a request that exceeds the capacity by itself only if no other is in progress.
func (l *Limiter) TryAcquire(weight int) bool {
	if used := l.used.Add(int64(weight)); used > l.Capacity && used != int64(weight) {
		l.Release(weight)
		return false
	}
	return true
}

// Release ends a request that TryAcquire has admitted.
func (l *Limiter) Release(weight int) { l.used.Add(-int64(weight)) }

// GetUsed returns the total weight of the requests in progress.
func (l *Limiter) GetUsed() int64 { return l.used.Load() }

// maxShareRatio bounds a share by this multiple of the free capacity. One collection whose reads all hang
// holds at most 3/4 of the capacity, a second 3/4 of the rest, and so on.
const maxShareRatio = 3

// TryAcquireShare is TryAcquire for one of several users of the limiter. share is that user's total weight.
func (l *Limiter) TryAcquireShare(share *atomic.Int64, weight int) bool {
	earlierWeight := share.Add(int64(weight)) - int64(weight)
	if earlierWeight > 0 && earlierWeight+int64(weight) > maxShareRatio*(l.Capacity-l.used.Load()-int64(weight)) ||
		!l.TryAcquire(weight) {
		share.Add(-int64(weight))
		return false
	}
	return true
}

// ReleaseShare ends a request that TryAcquireShare has admitted.
func (l *Limiter) ReleaseShare(share *atomic.Int64, weight int) {
	l.Release(weight)
	share.Add(-int64(weight))
}
