// Package syncutil has cancellable sleeps, aligned timer delays and non-blocking operations on signal channels.
package syncutil

import (
	"context"
	"time"
)

// Sleep returns after duration or when ctx ends, and reports whether ctx is still active.
func Sleep(ctx context.Context, duration time.Duration) bool {
	return SleepOrWake(ctx, duration, nil)
}

// SleepOrWake is Sleep that also returns when a receive from wake succeeds. wake may be nil.
func SleepOrWake(ctx context.Context, duration time.Duration, wake <-chan struct{}) bool {
	timer := time.NewTimer(duration)
	defer timer.Stop()
	select {
	case <-timer.C:
	case <-wake:
	case <-ctx.Done():
	}
	return ctx.Err() == nil
}

// SleepOrError is Sleep that returns the cancellation cause of ctx, or nil if ctx is still active.
func SleepOrError(ctx context.Context, duration time.Duration) error {
	Sleep(ctx, duration)
	return context.Cause(ctx)
}

// Notify wakes the receiver of a channel of capacity 1 without blocking.
func Notify(channel chan<- struct{}) {
	select {
	case channel <- struct{}{}:
	default:
	}
}

// IsClosed reports whether channel is closed. No value may be sent on channel.
func IsClosed(channel <-chan struct{}) bool {
	select {
	case <-channel:
		return true
	default:
		return false
	}
}
