// Package clustertime is the one clock by which rows are stamped and expire, and dropped collections are purged.
//
// The cluster time is the median of the nodes' wall clocks, so a minority of wrong clocks does not change it. A step
// ahead that no monotonic clock has measured is a gap. Reads count gaps, and nothing irreversible does. See
// journal/control/cluster-time.md.
package clustertime

import (
	"slices"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

var monotonicOrigin = time.Now()

// ReadMonotonicMs returns the milliseconds since the origin of this process's monotonic clock.
func ReadMonotonicMs() int64 { return time.Since(monotonicOrigin).Milliseconds() }

// ReadWallOriginMs returns the Unix time of that origin according to the wall clock.
func ReadWallOriginMs() int64 {
	now := time.Now()
	return now.Add(-now.Sub(monotonicOrigin)).UnixMilli()
}

// Clock is one process's estimate of the cluster time. It follows the monotonic clock between two calls of SetEstimate.
// The zero value follows the wall clock.
type Clock struct{ estimate atomic.Pointer[Estimate] }

// Estimate is immutable.
type Estimate struct {
	// OriginUnixMs is the cluster time at which ReadMonotonicMs was 0.
	OriginUnixMs int64
	Gaps         []*seguepb.ClockGap
}

// GetEstimate returns nil while the clock follows the wall clock.
func (c *Clock) GetEstimate() *Estimate { return c.estimate.Load() }

// SetEstimate replaces the estimate, also with nil.
func (c *Clock) SetEstimate(estimate *Estimate) { c.estimate.Store(estimate) }

// ReadTime returns the current cluster time.
func (c *Clock) ReadTime() *seguepb.ClusterTime {
	estimate := c.GetEstimate()
	if estimate == nil {
		return &seguepb.ClusterTime{UnixMs: time.Now().UnixMilli()}
	}
	return &seguepb.ClusterTime{UnixMs: estimate.OriginUnixMs + ReadMonotonicMs(), Gaps: estimate.Gaps}
}

// SubtractElapsed returns the latest cluster time since which duration has certainly elapsed at now. With a positive
// trustedOutage, it trusts that much of the outages in total, and of each also a tenth of the time for which no one has
// corrected the clocks since.
func SubtractElapsed(now *seguepb.ClusterTime, duration, trustedOutage time.Duration) (unixMs int64) {
	unixMs, trustedMs := now.GetUnixMs()-duration.Milliseconds(), trustedOutage.Milliseconds()
	for _, gap := range slices.Backward(now.GetGaps()) {
		if unixMs >= gap.GetEndUnixMs() {
			break
		}
		skippedMs := gap.GetDurationMs()
		if gap.GetIsOutage() && trustedOutage > 0 {
			skippedMs = max(skippedMs-max(now.GetUnixMs()-gap.GetEndUnixMs(), 0)/10, 0)
			skippedMs, trustedMs = max(skippedMs-trustedMs, 0), max(trustedMs-skippedMs, 0)
		}
		unixMs -= skippedMs
	}
	return unixMs
}

// HasRecentGap reports whether a gap has ended less than ten times its duration before now. Until then a clock that
// gains 10% has not caught up with it, and a correction of the wall clocks may still undo it.
func HasRecentGap(now *seguepb.ClusterTime) bool {
	return slices.ContainsFunc(now.GetGaps(), func(gap *seguepb.ClockGap) bool {
		return (now.GetUnixMs()-gap.GetEndUnixMs())/10 < gap.GetDurationMs()
	})
}
