package proxy

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	overloadWindow = 100 * time.Millisecond
	// Shedding starts after enterWindowCount congested windows in a row. In such a window nearly every read
	// has queued for longer than standingDelay, or the proxy's fixed limit has refused reads while others
	// were slow. A stall completes no read, and its backlog drains sooner or is a real overload.
	enterWindowCount = 5
	standingDelay    = 100 * time.Millisecond
	// Shedding ends after exitWindowCount windows without a refusal.
	exitWindowCount = 10
	// targetDelay is the median queue delay while shedding.
	targetDelay = 5 * time.Millisecond
	// minReadLimit keeps the nodes busy when the delay has another cause, such as a busy host.
	minReadLimit = 96
	// strongLimitFactor times the limit applies to strong reads, so that other reads cannot starve them.
	strongLimitFactor = 2
)

// overloadController bounds the concurrent reads of one collection while they queue persistently, and
// otherwise admits all (journal/overload.md).
type overloadController struct {
	// readLimit is 0 unless the controller is shedding. It is written under mutex.
	readLimit atomic.Int64

	mutex       sync.Mutex
	windowStart time.Duration
	window      overloadCounts
	// streakCount is the number of consecutive windows that call for a start or an end of shedding.
	streakCount int
	// baseDelay is the part of every delay that is not queueing, such as the round trip. It follows the
	// lowest delay of each window: down at once, and up slowly and only without congestion.
	baseDelay time.Duration
}

type overloadCounts struct {
	// slowCount and standingCount are the completed reads above targetDelay and above standingDelay.
	completedCount, slowCount, standingCount int
	refusedCount                             int
	minDelay                                 time.Duration
}

func (o *overloadController) isShedding() bool { return o.readLimit.Load() > 0 }

// canAdmit reports whether a read may start while readCount others are in progress.
func (o *overloadController) canAdmit(readCount int64, isStrong bool) bool {
	limit := o.readLimit.Load()
	if isStrong {
		limit *= strongLimitFactor
	}
	return limit == 0 || readCount < limit
}

func (o *overloadController) recordRefusal(now time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.advanceWindow(now)
	o.window.refusedCount++
}

// recordDelay adds a completed read. delay is its duration without the query nodes' service time.
func (o *overloadController) recordDelay(now, delay time.Duration) {
	o.mutex.Lock()
	defer o.mutex.Unlock()
	o.advanceWindow(now)
	if o.window.completedCount++; o.window.completedCount == 1 || delay < o.window.minDelay {
		o.window.minDelay = delay
	}
	o.baseDelay = max(min(o.baseDelay, delay), 0)
	delay -= o.baseDelay
	if delay > targetDelay {
		o.window.slowCount++
	}
	if delay > standingDelay {
		o.window.standingCount++
	}
}

func (o *overloadController) advanceWindow(now time.Duration) {
	elapsed, counts, limit := now-o.windowStart, o.window, o.readLimit.Load()
	if elapsed < overloadWindow {
		return
	}
	o.windowStart, o.window = now, overloadCounts{}
	isSlow := 2*counts.slowCount > counts.completedCount
	extendsStreak := counts.refusedCount == 0
	if limit == 0 {
		extendsStreak = 10*counts.standingCount > 9*counts.completedCount || isSlow && counts.refusedCount > 0
	}
	if o.streakCount++; !extendsStreak {
		o.streakCount = 0
	}
	if limit == 0 && o.streakCount == 0 && counts.completedCount > 0 {
		o.baseDelay += (counts.minDelay - o.baseDelay) / 64
	}
	switch {
	case elapsed > exitWindowCount*overloadWindow || limit > 0 && o.streakCount >= exitWindowCount:
		limit, o.streakCount = 0, 0
	case limit == 0 && o.streakCount >= enterWindowCount:
		// By Little's law, this limit keeps the throughput at a latency of twice the target.
		limit, o.streakCount = max(int64(time.Duration(counts.completedCount)*2*targetDelay/elapsed), minReadLimit), 0
	case limit == 0 || counts.refusedCount == 0:
	case isSlow:
		limit = max(limit-limit/8, minReadLimit)
	default:
		limit += limit / 8
	}
	o.readLimit.Store(min(limit, maxCallsPerNode))
}
