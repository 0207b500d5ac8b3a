package scheduler

import "time"

const (
	// The recent load covers both turns of the background work, which move reads between the replicas.
	recentLoadPeriod = turnCount * turnDuration
	usualLoadPeriod  = 8 * time.Second
	// In a peak, the recent load exceeds peakLoadRatio times the usual one, and minPeakLoad of the slots.
	peakLoadRatio, minPeakLoad = 1.3, 0.2
)

// loadMeter tells a peak of the reads from their usual load. A node can have free slots while its host has no idle
// processor, and most background work can wait until the peak ends. A lasting increase is usual after some seconds.
type loadMeter struct {
	// The loads are moving averages of the number of occupied slots.
	recentLoad, usualLoad float64
	// busyTime is the time for which reads have occupied slots since updateTime. startTime is the end of the first read.
	busyTime, updateTime, startTime time.Duration
}

// addBusyTime records that a read has occupied a slot for duration, until now.
func (m *loadMeter) addBusyTime(duration, now time.Duration) {
	if m.startTime == 0 {
		m.startTime, m.updateTime = now, now
	}
	m.busyTime += duration
	m.updateLoads(now)
}

func (m *loadMeter) updateLoads(now time.Duration) {
	elapsed := now - m.updateTime
	if elapsed < backgroundPeriod {
		return
	}
	load := float64(m.busyTime) / float64(elapsed)
	// Until a period has passed, its average is the mean since startTime, so that a start is no peak.
	getWeight := func(period time.Duration) float64 {
		return min(float64(elapsed)/float64(min(period, now-m.startTime)), 1)
	}
	m.recentLoad += getWeight(recentLoadPeriod) * (load - m.recentLoad)
	m.usualLoad += getWeight(usualLoadPeriod) * (load - m.usualLoad)
	m.busyTime, m.updateTime = 0, now
}

// saturatedUtilization is the share of a node's slots above which its reads queue.
const saturatedUtilization = 0.8

// IsSaturated reports whether the reads of about the last recentLoadPeriod have exceeded saturatedUtilization.
func (s *Scheduler) IsSaturated() bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	if s.load.startTime == 0 {
		return false
	}
	s.load.updateLoads(s.ReadClock())
	return s.load.recentLoad > saturatedUtilization*float64(s.slotCount)
}

func (m *loadMeter) isPeak(slotCount int, now time.Duration) bool {
	m.updateLoads(now)
	return m.recentLoad > max(peakLoadRatio*m.usualLoad, minPeakLoad*float64(slotCount))
}
