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
