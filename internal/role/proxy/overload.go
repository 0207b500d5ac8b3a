package proxy

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	overloadWindow = 100 * time.Millisecond
	// Shedding starts after enterWindowCount congested windows in a row, unless the backlog shrinks by an eighth
	// meanwhile. In such a window nearly every read has queued for longer than standingDelay, or the proxy's
	// fixed limit has refused reads while others were slow. A stall completes no read, so it is one window.
	enterWindowCount = 15
	standingDelay    = 100 * time.Millisecond
	// It starts after minEnterWindowCount of them if the backlog exceeds maxBacklog at the current throughput, or
	// a severe overload would queue reads beyond their timeouts.
	minEnterWindowCount = 2
	maxBacklog          = 2 * time.Second
	// Shedding ends after a period of exitWindowCount windows with at most maxExitRefusalRatio refusals per completed
	// read. Retries arrive in groups that exceed the limit, so refusals continue after the overload.
	exitWindowCount     = 10
	maxExitRefusalRatio = 0.25
	// targetDelay is the median queue delay while shedding. On a busy host no limit achieves it, so the limit is
	// lowered only above highThroughputShare of the full throughput, and is raised below lowThroughputShare.
	targetDelay                             = 5 * time.Millisecond
	lowThroughputShare, highThroughputShare = 0.88, 0.95
	minReadLimit                            = 8
	// The full throughput may have been measured during a stall. So after probeIntervalWindows, the limit is raised by
	// a quarter for probeWindowCount windows, and again as long as each step raises the throughput by minProbeGain.
	probeIntervalWindows, probeWindowCount = 15, 3
	minProbeGain                           = 1.05
	// At least strongLimitFactor times the limit applies to strong reads, so that other reads cannot starve them.
	strongLimitFactor = 2
)

// overloadController bounds the concurrent reads of one collection while they queue persistently, and
// otherwise admits all (journal/overload.md).
type overloadController struct {
	// readLimit is 0 unless the controller is shedding. It is written under mutex.
	readLimit atomic.Int64
	// backlogLimit admits strong reads while the backlog from before the shedding drains. It starts above that
	// backlog and falls in each window. It is written under mutex.
	backlogLimit atomic.Int64
	// readWeight is the collection's share of the reads in progress.
	readWeight atomic.Int64

	mutex       sync.Mutex
	windowStart time.Duration
	window      overloadCounts
	// streakCount is the number of consecutive windows that call for a start of shedding.
	streakCount int
	exitPeriod  exitPeriod
	// peakWeight is the highest readWeight of the streak.
	peakWeight int64
	// throughput is a moving average of the completed reads per second. fullThroughput is its value when the
	// reads last queued for standingDelay, or the throughput of the last probe.
	throughput, fullThroughput float64
	probe                      limitProbe
	// baseDelay is the part of every delay that is not queueing, such as the round trip. It follows the
	// lowest delay of each window: down at once, and up slowly and only without congestion.
	baseDelay time.Duration
}

// limitProbe is the state of the periodic test of a higher limit.
type limitProbe struct {
	// windowCount counts the windows since the last probe, and then those of the next one.
	windowCount                      int
	initialThroughput, throughputSum float64
}

// exitPeriod sums the windows since the last test for the end of shedding.
type exitPeriod struct{ windowCount, completedCount, refusedCount int }

// addWindow reports whether the window completes a period that ends the shedding.
func (p *exitPeriod) addWindow(counts overloadCounts) bool {
	p.completedCount += counts.completedCount
	p.refusedCount += counts.refusedCount
	if p.windowCount++; p.windowCount < exitWindowCount {
		return false
	}
	hasFewRefusals := float64(p.refusedCount) <= maxExitRefusalRatio*float64(p.completedCount)
	*p = exitPeriod{}
	return hasFewRefusals
}

type overloadCounts struct {
	// slowCount and standingCount are the completed reads above targetDelay and above standingDelay.
	completedCount, slowCount, standingCount int
	refusedCount                             int
	minDelay                                 time.Duration
}

func (o *overloadController) isShedding() bool { return o.readLimit.Load() > 0 }

// canAdmit reports whether a read may start.
func (o *overloadController) canAdmit(isStrong bool) bool {
	limit := o.readLimit.Load()
	if isStrong && limit > 0 {
		limit = max(strongLimitFactor*limit, o.backlogLimit.Load())
	}
	return limit == 0 || o.readWeight.Load() < limit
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
	windowThroughput := float64(counts.completedCount) / elapsed.Seconds()
	o.throughput += (windowThroughput - o.throughput) / 4
	isSlow, weight := 2*counts.slowCount > counts.completedCount, o.readWeight.Load()
	isStanding := 10*counts.standingCount > 9*counts.completedCount
	extendsStreak := limit == 0 && (isStanding || isSlow && counts.refusedCount > 0) && 8*weight >= 7*o.peakWeight
	if o.streakCount, o.peakWeight = o.streakCount+1, max(o.peakWeight, weight); !extendsStreak {
		o.streakCount, o.peakWeight = 0, 0
	}
	if limit == 0 && !isStanding && o.streakCount == 0 && counts.completedCount > 0 {
		o.baseDelay += (counts.minDelay - o.baseDelay) / 64
	}
	if limit == 0 || 2*counts.standingCount > counts.completedCount {
		o.fullThroughput = o.throughput
	}
	o.lowerBacklogLimit(counts.completedCount, weight+limit)
	switch {
	case elapsed > exitWindowCount*overloadWindow || limit > 0 && o.exitPeriod.addWindow(counts):
		limit, o.streakCount, o.peakWeight, o.probe, o.exitPeriod = 0, 0, 0, limitProbe{}, exitPeriod{}
	case limit == 0 && (o.streakCount >= enterWindowCount || o.streakCount >= minEnterWindowCount && float64(weight) > o.throughput*maxBacklog.Seconds()):
		// By Little's law, this limit keeps the throughput at a queue delay of twice the target.
		limit, o.streakCount = max(int64(o.throughput*(o.baseDelay+2*targetDelay).Seconds()), minReadLimit), 0
		o.backlogLimit.Store(weight + limit)
	case limit == 0 || counts.refusedCount == 0 || weight > strongLimitFactor*limit:
		// The limit has no effect, or the backlog from before it is still draining.
	default:
		limit = o.adjustLimit(limit, windowThroughput, isSlow)
	}
	o.readLimit.Store(min(limit, maxCallsPerNode))
}

// lowerBacklogLimit subtracts half of a window's completed reads. A heavyRead never counts as completed, so a
// window with none subtracts 1/32. maxLimit keeps strong reads from rebuilding a backlog that has drained.
func (o *overloadController) lowerBacklogLimit(completedCount int, maxLimit int64) {
	limit := o.backlogLimit.Load() - int64(completedCount+1)/2
	if completedCount == 0 {
		limit -= limit/32 + 1
	}
	o.backlogLimit.Store(max(min(limit, maxLimit), 0))
}

// adjustLimit returns the limit after a window in which it has refused reads.
func (o *overloadController) adjustLimit(limit int64, windowThroughput float64, isSlow bool) int64 {
	probe := &o.probe
	switch probe.windowCount++; {
	case probe.windowCount == probeIntervalWindows:
		probe.initialThroughput, probe.throughputSum = o.throughput, 0
		return limit + limit/4
	case probe.windowCount > probeIntervalWindows:
		if probe.throughputSum += windowThroughput; probe.windowCount < probeIntervalWindows+probeWindowCount {
			return limit
		}
		if o.fullThroughput = probe.throughputSum / probeWindowCount; o.fullThroughput < minProbeGain*probe.initialThroughput {
			*probe = limitProbe{}
			return max(limit-limit/5, minReadLimit)
		}
		*probe = limitProbe{windowCount: probeIntervalWindows, initialThroughput: o.fullThroughput}
		return limit + limit/4
	case !isSlow || o.throughput < lowThroughputShare*o.fullThroughput:
		return limit + limit/8
	case o.throughput >= highThroughputShare*o.fullThroughput:
		return max(limit-limit/8, minReadLimit)
	}
	return limit
}
