package rawsocket

import (
	"sync"
	"time"
)

// Timer wakes one goroutine precisely. On Linux, the runtime's timers round a short wait up to 1 ms, and setting
// one wakes an idle thread.
type Timer struct {
	alarm

	mutex sync.Mutex
	// deadline is zero while the timer is not set.
	deadline time.Time
}

// NewTimer returns a timer that is not set. The caller must close it.
func NewTimer() (*Timer, error) {
	t := &Timer{}
	return t, t.openAlarm(t.takeExpiration)
}

// WakeBy sets the timer to deadline, unless it is set to an earlier time.
func (t *Timer) WakeBy(deadline time.Time) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.deadline.IsZero() || deadline.Before(t.deadline) {
		t.deadline = deadline
		t.setAlarm(max(time.Until(deadline), time.Nanosecond))
	}
}

func (t *Timer) takeExpiration() (hasExpired bool) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	hasExpired = !t.deadline.IsZero() && time.Until(t.deadline) <= 0
	if hasExpired {
		t.deadline = time.Time{}
	}
	return hasExpired
}
