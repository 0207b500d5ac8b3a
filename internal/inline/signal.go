package inline

import (
	"context"
	"sync/atomic"
)

// Signal wakes one waiter, which is a task or an ordinary goroutine. A wait can return without a
// notification, so the waiter checks its condition in a loop.
type Signal struct {
	task    atomic.Pointer[task]
	channel chan struct{}
}

// NewSignal returns a signal that must be bound before it is used.
func NewSignal() *Signal { return &Signal{channel: make(chan struct{}, 1)} }

// Bind makes the caller, whose context is ctx, the waiter, and discards an earlier notification.
func (s *Signal) Bind(ctx context.Context) {
	t := findTask(ctx)
	if s.task.Store(t); t == nil {
		select {
		case <-s.channel:
		default:
		}
	}
}

// Wait returns after a notification since the previous Wait. The end of ctx wakes only a goroutine, so a
// task needs a timer that notifies.
func (s *Signal) Wait(ctx context.Context) {
	if t := s.task.Load(); t != nil {
		t.yield(yieldToWait)
		return
	}
	select {
	case <-s.channel:
	case <-ctx.Done():
	}
}

// Notify wakes the waiter. A task runs on runner until it waits again or ends, so a caller that holds a
// lock passes nil.
func (s *Signal) Notify(runner *Runner) {
	if t := s.task.Load(); t != nil {
		t.resume(runner)
		return
	}
	select {
	case s.channel <- struct{}{}:
	default:
	}
}
