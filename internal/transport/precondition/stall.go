package precondition

import (
	"context"
	"time"
)

// MinStallDuration is the pause in a request's arrival during which its client may have timed out.
const MinStallDuration = 400 * time.Millisecond

// Stall describes the first pause in the arrival of a REST request. Only the request's handler uses it.
type Stall struct {
	// StartTime is zero if the request has not stalled.
	StartTime time.Time
	// HasConflict is set if a log or the leader has refused the token of StartTime.
	HasConflict bool
}

type stallKey struct{}

// RecordWait records a wait for the request's bytes that began at startTime and has just ended.
func (s *Stall) RecordWait(startTime time.Time) {
	if s.StartTime.IsZero() && time.Since(startTime) >= MinStallDuration {
		s.StartTime = startTime
	}
}

// WithStall returns the context of the REST requests that stall describes.
func WithStall(ctx context.Context, stall *Stall) context.Context {
	return context.WithValue(ctx, stallKey{}, stall)
}

// GetStallTime returns the time since which the REST client of ctx may have abandoned its request, or zero.
func GetStallTime(ctx context.Context) time.Time {
	if stall, isREST := ctx.Value(stallKey{}).(*Stall); isREST {
		return stall.StartTime
	}
	return time.Time{}
}

// ClearStallTime makes GetStallTime return zero for ctx.
func ClearStallTime(ctx context.Context) {
	if stall, isREST := ctx.Value(stallKey{}).(*Stall); isREST {
		stall.StartTime = time.Time{}
	}
}

// RecordStallConflict sets HasConflict if ctx is that of a REST request.
func RecordStallConflict(ctx context.Context) {
	if stall, isREST := ctx.Value(stallKey{}).(*Stall); isREST {
		stall.HasConflict = true
	}
}
