package proxy

import (
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/internal/query/scheduler"
)

// readClass separates reads whose normal durations differ, so that each is hedged after its own delay.
type readClass = scheduler.Class

const (
	// lightRead is a small approximate search or key lookup that is not strong.
	lightRead = scheduler.Light
	// strongRead is a lightRead that also waits for a read index.
	strongRead     = scheduler.Strong
	heavyRead      = scheduler.Scan
	readClassCount = heavyRead + 1
)

const (
	minHedgeDelay = 2 * time.Millisecond
	// One call in hedgeTailRatio is expected to exceed the delay.
	hedgeTailRatio = 50
	// The delay's upper bound rises to medianHedgeFactor times the median call. A saturated host delays most calls, and
	// their hedges would only add load. A slow minority of the nodes does not move the median.
	medianHedgeFactor = 4
	// One hedge is earned by every hedgeCost first calls, so hedging adds at most 10% load.
	hedgeCost      = 10
	maxSavedHedges = 256
	// A call to a node that has been silent for minSilence is hedged even without budget.
	minSilence = 15 * time.Millisecond
	// While reads queue, only a node that has been silent for twice backlogHedgeDelay is hedged. That exceeds the time for
	// which a saturated host deschedules a process.
	backlogHedgeDelay = 125 * time.Millisecond
)

// getMaxHedgeDelay returns the delay of a class before any measurement, and its upper bound while most calls are fast.
func getMaxHedgeDelay(class readClass) time.Duration {
	return [readClassCount]time.Duration{lightRead: 15 * time.Millisecond, strongRead: 25 * time.Millisecond, heavyRead: time.Second}[class]
}

// isStalled reports whether the node of c has probably stopped: it has been silent for half of the call's duration.
// Otherwise each short stall of an overloaded node would hedge its whole backlog.
func (c *call) isStalled(now, hedgeDelay time.Duration) bool {
	return c.node.getSilence(now) > max(minSilence, 2*hedgeDelay, (now-c.startTime)/2)
}

// estimateHedgeDuration returns the expected delay of a hedge of c on target. Its recent latency shows whether the whole
// cluster is slow. If the node of c is silent, it may only be that of a stall that has ended, and must not prevent the hedge
// (journal/search/stalling-replicas.md).
func (c *call) estimateHedgeDuration(target *queryNode, now time.Duration) time.Duration {
	if c.isStalled(now, 0) {
		return target.getSilence(now)
	}
	return target.estimateDelay(now)
}

// isExpensive reports whether the node of c is working on a read that any replica would need long for.
func (c *call) isExpensive(now time.Duration) bool {
	return time.Duration(c.node.keepaliveTime.Load()) > max(c.startTime, now-minSilence)
}

// latencyQuantile tracks the duration that one call in hedgeTailRatio exceeds, by stepping up for a
// slower call and stepping down hedgeTailRatio times less for a faster one. Races only lose steps.
type latencyQuantile struct{ estimate, median atomic.Int64 }

func (q *latencyQuantile) getDelay(class readClass) time.Duration {
	if estimate := q.estimate.Load(); estimate != 0 {
		return time.Duration(estimate)
	}
	return getMaxHedgeDelay(class)
}

func (q *latencyQuantile) addDuration(class readClass, duration time.Duration) {
	previous := q.getDelay(class)
	estimate := previous - previous/(16*hedgeTailRatio)
	if duration > previous {
		estimate = previous + previous/16
	}
	maxDelay := max(getMaxHedgeDelay(class), medianHedgeFactor*q.updateMedian(duration))
	if estimate = min(max(estimate, minHedgeDelay), maxDelay); estimate != previous {
		q.estimate.Store(int64(estimate))
	}
}

// updateMedian needs hundreds of calls to double the median, so the backlog of one stall changes it little.
func (q *latencyQuantile) updateMedian(duration time.Duration) (median time.Duration) {
	const stepDivisor = 512
	previous := time.Duration(q.median.Load())
	median = previous - previous/stepDivisor
	if duration > previous {
		median = previous + previous/stepDivisor
	}
	if median = min(max(median, minHedgeDelay), backlogHedgeDelay/medianHedgeFactor); median != previous {
		q.median.Store(int64(median))
	}
	return median
}

// hedgeBudget is a token bucket that first calls fill. The zero value is full.
type hedgeBudget struct{ debt atomic.Int64 }

func (b *hedgeBudget) addTokens(callCount int) {
	if b.debt.Load() > 0 {
		b.debt.Add(-int64(callCount))
	}
}

func (b *hedgeBudget) trySpend() bool {
	if b.debt.Load() >= maxSavedHedges*hedgeCost {
		return false
	}
	b.debt.Add(hedgeCost)
	return true
}
