//go:build !linux

package bench

import "time"

// preciseTimer uses the runtime's timers, which kqueue makes precise.
type preciseTimer struct{}

func newPreciseTimer() preciseTimer { return preciseTimer{} }

func (preciseTimer) sleepFor(duration time.Duration) { time.Sleep(duration) }

func (preciseTimer) close() {}
