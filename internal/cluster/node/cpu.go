package node

import (
	"math"
	"syscall"
	"time"
)

// CPUTimeConstant is the time constant of the moving average in NodeReport.used_cores.
const CPUTimeConstant = 5 * time.Second

// cpuMeter averages the CPU use of the process.
type cpuMeter struct {
	sampleTime time.Time
	cpuTime    time.Duration
	usedCores  float64
}

// addSample returns the average in cores. cpuTime is the total of the process at now.
func (m *cpuMeter) addSample(cpuTime time.Duration, now time.Time) float64 {
	if elapsed := now.Sub(m.sampleTime).Seconds(); !m.sampleTime.IsZero() && elapsed > 0 {
		weight := 1 - math.Exp(-elapsed/CPUTimeConstant.Seconds())
		m.usedCores += weight * ((cpuTime-m.cpuTime).Seconds()/elapsed - m.usedCores)
	}
	m.sampleTime, m.cpuTime = now, cpuTime
	return m.usedCores
}

// ReadCPUTime returns the user and system time of the process so far.
func ReadCPUTime() time.Duration {
	var usage syscall.Rusage
	_ = syscall.Getrusage(syscall.RUSAGE_SELF, &usage) // It fails only for invalid arguments.
	return time.Duration(usage.Utime.Nano() + usage.Stime.Nano())
}
