package proxy

import (
	"math"
	"slices"
	"sync/atomic"
	"time"
)

const (
	// A queue grows steeply if new reads arrive at over steepStartRatio times the rate at which reads finish, by a margin of
	// deviationCount standard deviations of their number. That is a surge if they also exceed surgeStartRatio times both that
	// rate and the usual one. Both last while the ratio exceeds steepEndRatio.
	steepStartRatio, surgeStartRatio, steepEndRatio = 1.4, 2, 1.3
	deviationCount                                  = 4
	// Once another proxy has shortened its queue, this one gets more answers. So steep growth also starts if the windows since
	// the start of the growth exceed steepStartRatio together. That growth lasts while each exceeds minGrowthRatio.
	minGrowthRatio = 1.15
	// usualRatePeriod is the time constant of the average in rateMeter.usualRate.
	usualRatePeriod = time.Second
	// Growth that is no surge counts as steep only if it is detected while the queue takes under maxSteepStartWait.
	maxSteepStartWait = 200 * time.Millisecond
	// Either begins only while reads wait for less than maxNodeWait on the nodes. Otherwise this proxy or another has a
	// long queue already, and a short one here would keep no latency low.
	maxNodeWait = 100 * time.Millisecond
	// Calls also wait in the network and for a descheduled node, which no node reports. So neither begins while reads run for
	// maxRunningTime, or for maxNodeWait in a new queue: one that answers over newQueueRatio times its usual rate.
	maxRunningTime = 300 * time.Millisecond
	newQueueRatio  = 4
	// Each verdict needs windowCount consecutive windows. One stall, of any process and of any length, affects at most two.
	windowCount = 3
	// A window lasts for minWindowDuration and minWindowCompletions, and until it has counted half of the queue's length.
	minWindowDuration    = 25 * time.Millisecond
	minWindowCompletions = 16

	refusedReadSlotCount = 1 << 16
)

// rateWindow counts the new and the finished reads of a period.
type rateWindow struct {
	duration                      time.Duration
	arrivalCount, completionCount int
	// nodeWaitSum adds the nodeLoad.waitTime of the finished reads.
	nodeWaitSum time.Duration
	// runningCountSum adds the number of running reads at each completion.
	runningCountSum int
	// wasEmpty is set if no read waited when one finished.
	wasEmpty bool
}

// rateMeter compares the arrivals of a readQueue with its completions. It tells growth that the queue can absorb in
// the order of arrival from steep growth, in which that would delay every answer.
type rateMeter struct {
	isSteep, isSurge bool
	// startCapacity is the completion rate per second at the start of the steep growth. Later, a proxy with a long queue may
	// take this one's share of the nodes, which must not prolong it.
	startCapacity float64
	// usualRate is the average completion rate per second before the recent windows, outside steep growth. A busy host or an
	// index build lowers the completions but does not raise the arrivals over usualRate, so it causes no surge.
	usualRate float64

	startTime time.Duration
	current   rateWindow
	// recent has the last finished windows.
	recent [windowCount]rateWindow
	// growth adds the last consecutive windows that exceed minGrowthRatio and have no slow reads.
	growth struct{ windowCount, arrivalCount, completionCount int }
}

func (m *rateMeter) countArrival() { m.current.arrivalCount++ }

func (m *rateMeter) countCompletion(isEmpty bool, waitingCount, runningCount int, nodeWaitTime, now time.Duration) {
	w := &m.current
	w.duration, w.wasEmpty = now-m.startTime, w.wasEmpty || isEmpty
	w.completionCount++
	w.nodeWaitSum += nodeWaitTime
	w.runningCountSum += runningCount
	if w.duration < minWindowDuration || w.completionCount < minWindowCompletions ||
		w.arrivalCount+w.completionCount < waitingCount/2 {
		return
	}
	if oldest := m.recent[windowCount-1]; !m.isSteep {
		period := max(oldest.duration, usualRatePeriod).Seconds()
		m.usualRate += (float64(oldest.completionCount) - m.usualRate*oldest.duration.Seconds()) / period
	}
	copy(m.recent[1:], m.recent[:])
	m.recent[0], m.current, m.startTime = m.current, rateWindow{}, now
	m.recordGrowth(m.recent[0])
	var minCapacity float64
	if m.isSteep {
		minCapacity = m.startCapacity
	} else {
		m.startCapacity = m.getCompletionRate()
		hasGrown := m.growth.windowCount >= windowCount &&
			clearlyExceeds(float64(m.growth.arrivalCount), steepStartRatio*float64(m.growth.completionCount))
		m.isSteep = (hasGrown || m.exceedsRatio(steepStartRatio, 0)) &&
			float64(waitingCount) < m.startCapacity*maxSteepStartWait.Seconds()
	}
	m.isSurge = m.isSurge || m.exceedsRatio(surgeStartRatio, max(minCapacity, m.usualRate))
	continues := slices.ContainsFunc(m.recent[:], m.continuesGrowth)
	m.isSteep, m.isSurge = (m.isSteep || m.isSurge) && continues, m.isSurge && continues
}

func (m *rateMeter) recordGrowth(w rateWindow) {
	if g := &m.growth; float64(w.arrivalCount) > minGrowthRatio*float64(w.completionCount) && !m.hasSlowReads(w) {
		g.windowCount++
		g.arrivalCount += w.arrivalCount
		g.completionCount += w.completionCount
	} else {
		g.windowCount, g.arrivalCount, g.completionCount = 0, 0, 0
	}
}

// isSurgeSuspected reports whether the growth has the ratio of a surge, but too few windows for a verdict. The reads that
// start meanwhile cannot be refused, and delay all later ones.
func (m *rateMeter) isSurgeSuspected() bool {
	return !m.isSteep && m.growth.windowCount > 0 && m.growth.windowCount < windowCount &&
		float64(m.recent[0].arrivalCount) > surgeStartRatio*m.recent[0].getCapacity(m.usualRate)
}

// clearlyExceeds reports whether arrivalCount exceeds limit by deviationCount standard deviations.
func clearlyExceeds(arrivalCount, limit float64) bool {
	return arrivalCount-deviationCount*math.Sqrt(arrivalCount) > limit
}

// exceedsRatio reports whether the arrivals exceed ratio times the completions in each recent window, and clearly in all.
// Completions count with at least minCapacity per second. Slow reads do not keep steep growth from becoming a surge.
func (m *rateMeter) exceedsRatio(ratio, minCapacity float64) bool {
	var arrivalCount, completionCount float64
	for _, w := range m.recent {
		if float64(w.arrivalCount) <= ratio*w.getCapacity(minCapacity) || !m.isSteep && m.hasSlowReads(w) {
			return false
		}
		arrivalCount += float64(w.arrivalCount)
		completionCount += w.getCapacity(minCapacity)
	}
	return clearlyExceeds(arrivalCount, ratio*completionCount)
}

// hasSlowReads takes the mean running time from Little's law, because the fastest reads finish first.
func (m *rateMeter) hasSlowReads(w rateWindow) bool {
	completionRate, maxTime := float64(w.completionCount)/w.duration.Seconds(), maxRunningTime
	if completionRate > newQueueRatio*m.usualRate {
		maxTime = maxNodeWait
	}
	meanRunningCount := float64(w.runningCountSum) / float64(w.completionCount)
	return w.nodeWaitSum >= maxNodeWait*time.Duration(w.completionCount) ||
		meanRunningCount >= completionRate*maxTime.Seconds()
}

func (m *rateMeter) getCompletionRate() float64 {
	var completionCount, seconds float64
	for _, w := range m.recent {
		completionCount += float64(w.completionCount)
		seconds += w.duration.Seconds()
	}
	return completionCount / seconds
}

func (m *rateMeter) continuesGrowth(w rateWindow) bool {
	return float64(w.arrivalCount) > steepEndRatio*w.getCapacity(m.startCapacity)
}

// getCapacity returns the number of completions, or that at minRate per second if it is greater.
func (w rateWindow) getCapacity(minRate float64) float64 {
	return max(float64(w.completionCount), minRate*w.duration.Seconds())
}

// estimateWaitTime returns the time in which readCount reads finish at the median recent rate, or 0 if that is unknown.
func (m *rateMeter) estimateWaitTime(readCount int) time.Duration {
	var intervals [windowCount]time.Duration
	for index, window := range m.recent {
		if window.wasEmpty || window.completionCount == 0 {
			return 0
		}
		intervals[index] = window.duration / time.Duration(window.completionCount)
	}
	slices.Sort(intervals[:])
	return intervals[windowCount/2] * time.Duration(readCount)
}

// refusedReads has the hashes of recently refused reads. An SDK sends such a read up to 8 more times in 10 s, so a surge
// would never end in a slight overload if these retries counted as new reads. For an equal read of another client, one
// read is deferred instead of refused. A hash has two slots, because the retries of two reads with one common slot would
// replace each other every time.
type refusedReads struct {
	slots [refusedReadSlotCount]atomic.Uint32
}

func (r *refusedReads) getSlots(hash uint64) (first, second *atomic.Uint32) {
	return &r.slots[hash%refusedReadSlotCount], &r.slots[hash/refusedReadSlotCount%refusedReadSlotCount]
}

func (r *refusedReads) addHash(hash uint64) {
	first, second := r.getSlots(hash)
	first.Store(uint32(hash >> 32))
	second.Store(uint32(hash >> 32))
}

// takeHash reports whether it has removed hash.
func (r *refusedReads) takeHash(hash uint64) bool {
	first, second := r.getSlots(hash)
	wasInFirst := first.CompareAndSwap(uint32(hash>>32), 0)
	return second.CompareAndSwap(uint32(hash>>32), 0) || wasInFirst
}
