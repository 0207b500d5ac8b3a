package wal

import "time"

const (
	// minClosedLoopCount is the number of completions below which a burst of arrivals can be chance.
	minClosedLoopCount = 8
	// closedLoopDelay lets the remaining callers of a closed loop join the batch.
	closedLoopDelay = time.Millisecond
)

// closedLoopDetector recognizes callers that send their next write when the previous one completes. Their batch
// cannot grow once they are back, so a wait for its time would only lower their rate.
type closedLoopDetector struct {
	// A window starts at a completion, and lasts a quarter of the batch interval.
	windowEnd                     time.Duration
	completionCount, arrivalCount int
}

func (d *closedLoopDetector) addCompletion(now, interval time.Duration) {
	if now >= d.windowEnd {
		*d = closedLoopDetector{windowEnd: now + interval/4}
	}
	d.completionCount++
}

// addArrival returns true, once per window, when the arrivals reach three quarters of the completions. Independent
// arrivals reach about one quarter.
func (d *closedLoopDetector) addArrival(now time.Duration) bool {
	d.arrivalCount++
	isDetected := now < d.windowEnd && d.completionCount >= minClosedLoopCount &&
		4*d.arrivalCount >= 3*d.completionCount
	if isDetected {
		d.windowEnd = now
	}
	return isDetected
}
