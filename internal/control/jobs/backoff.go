package jobs

import (
	"fmt"
	"time"
)

const (
	minRetryDelay = 250 * time.Millisecond
	maxRetryDelay = 30 * time.Second
)

// Backoff delays the retry of failing work.
type Backoff struct {
	FailureCount int
	RetryTime    time.Time
	lastError    error
}

// Record notes the outcome of an attempt.
func (b *Backoff) Record(err error) {
	if err == nil {
		*b = Backoff{}
		return
	}
	b.RetryTime = time.Now().Add(min(minRetryDelay<<min(b.FailureCount, 16), maxRetryDelay))
	b.FailureCount, b.lastError = b.FailureCount+1, err
}

// RecordUnlessTransient is Record, except that it ignores a failure that says nothing about the task's inputs.
func (b *Backoff) RecordUnlessTransient(err error) {
	if !IsTransient(err) {
		b.Record(err)
	}
}

// IsWaiting reports whether the next attempt is not due yet.
func (b *Backoff) IsWaiting(now time.Time) bool { return now.Before(b.RetryTime) }

// AppendBlocker reports work that has failed repeatedly.
func (b *Backoff) AppendBlocker(blockers []string, format string, arguments ...any) []string {
	if b.FailureCount < 2 {
		return blockers
	}
	work := fmt.Sprintf(format, arguments...)
	return append(blockers, fmt.Sprintf("%s has failed %d times: %v", work, b.FailureCount, b.lastError))
}
