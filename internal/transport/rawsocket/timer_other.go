//go:build !linux

package rawsocket

import (
	"sync"
	"time"
)

// alarm is a timer of the runtime, which kqueue makes precise.
type alarm struct {
	timer          *time.Timer
	takeExpiration func() bool
	closed         chan struct{}
	closing        sync.Once
}

func (a *alarm) openAlarm(takeExpiration func() bool) error {
	a.timer, a.takeExpiration, a.closed = time.NewTimer(0), takeExpiration, make(chan struct{})
	return nil
}

func (a *alarm) setAlarm(delay time.Duration) { a.timer.Reset(delay) }

// Wait returns true when the timer expires, which unsets it, and false once it is closed.
func (a *alarm) Wait() (hasExpired bool) {
	for {
		select {
		case <-a.closed:
			return false
		case <-a.timer.C:
			if a.takeExpiration() {
				return true
			}
		}
	}
}

// Close ends Wait.
func (a *alarm) Close() { a.closing.Do(func() { close(a.closed) }) }
