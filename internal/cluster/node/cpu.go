package node

import (
	"cmp"
	"math"
	"syscall"
	"time"
)

// CPUTimeConstant is the time constant of the moving average in NodeReport.used_cores.
const CPUTimeConstant = 5 * time.Second

// RateMeter averages the growth of a total over CPUTimeConstant.
type RateMeter struct {
	sampleTime  time.Time
	total, rate float64
	// timeConstant replaces CPUTimeConstant unless it is 0.
	timeConstant time.Duration
}

// AddSample takes the total at now, and returns its average growth per second.
func (m *RateMeter) AddSample(total float64, now time.Time) float64 {
	if elapsed := now.Sub(m.sampleTime).Seconds(); !m.sampleTime.IsZero() && elapsed > 0 {
		weight := 1 - math.Exp(-elapsed/cmp.Or(m.timeConstant, CPUTimeConstant).Seconds())
		m.rate += weight * ((total-m.total)/elapsed - m.rate)
	}
	m.sampleTime, m.total = now, total
	return m.rate
}

// ReadCPUTime returns the user and system time of the process so far.
func ReadCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}

// skipSample takes the total at now, and leaves its growth since the previous sample out of the average.
func (m *RateMeter) skipSample(total float64, now time.Time) { m.sampleTime, m.total = now, total }
