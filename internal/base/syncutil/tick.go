package syncutil

import "time"

var tickOrigin = time.Now()

// GetTickDelay returns the time until the next multiple of period since the process started. It is more than
// a quarter of period, and at most 1.25 times period.
//
// It aligns the periodic work of a process, so that an idle one wakes once a second instead of once for each
// timer. Processes have different phases. See journal/measurements/idle-cost.md.
func GetTickDelay(period time.Duration) time.Duration {
	delay := period - (time.Since(tickOrigin)%period+period)%period
	if delay <= period/4 {
		delay += period
	}
	return delay
}
