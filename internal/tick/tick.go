// Package tick aligns the periodic work of a process, so that an idle one wakes once a second instead of
// once for each timer. Processes have different phases. See journal/idle-cost.md.
package tick

import "time"

var origin = time.Now()

// GetDelay returns the time until the next multiple of period since the process started. It is more than
// a quarter of period, and at most 1.25 times period.
func GetDelay(period time.Duration) time.Duration {
	delay := period - (time.Since(origin)%period+period)%period
	if delay <= period/4 {
		delay += period
	}
	return delay
}
