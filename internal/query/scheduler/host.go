package scheduler

import (
	"sync"
	"sync/atomic"
	"time"
)

const (
	// maxPauseCredit covers a burst of searches.
	maxPauseCredit = 2 * time.Second
	// A longer interval between two yields is mostly a wait, and adds only maxCreditStep.
	maxCreditStep = 10 * timeSlice
)

// hostMeter pauses background work while the threads of all processes occupy most of the host's processors. A node that
// is loading answers no reads, so only the host's state tells it of a peak. The pauses last at most as long as the work
// between them, so a host that is always saturated halves the speed of the work. See journal/search/restart-cost.md.
type hostMeter struct {
	mutex sync.Mutex
	// isSaturated may be nil.
	isSaturated func() bool
	// pauseCredit is the work's time less that of its pauses, until sampleTime.
	pauseCredit, sampleTime time.Duration
	isPaused                bool
	// contentionEndTime is maxPauseCredit after the last sample that began or continued a pause.
	contentionEndTime atomic.Int64
}

// IsHostContended reports whether background work has recently paused for the other threads of the host.
func (s *Scheduler) IsHostContended() bool {
	return s.ReadClock() < time.Duration(s.host.contentionEndTime.Load())
}

// SetSaturationProbe makes background work yield while isSaturated, which may be nil, is true. It must precede that work.
func (s *Scheduler) SetSaturationProbe(isSaturated func() bool) { s.host.isSaturated = isSaturated }

// shouldPause samples the host at most once in a timeSlice.
func (m *hostMeter) shouldPause(now time.Duration) bool {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	elapsed := now - m.sampleTime
	if m.isSaturated == nil || elapsed < timeSlice {
		return m.isPaused
	}
	if m.isPaused {
		m.pauseCredit = max(m.pauseCredit-elapsed, -maxPauseCredit)
	} else {
		m.pauseCredit = min(m.pauseCredit+min(elapsed, maxCreditStep), maxPauseCredit)
	}
	m.sampleTime, m.isPaused = now, m.pauseCredit > 0 && m.isSaturated()
	if m.isPaused {
		m.contentionEndTime.Store(int64(now + maxPauseCredit))
	}
	return m.isPaused
}
