package health

import (
	"cmp"
	"slices"
	"time"
)

const (
	// LatencyProbeInterval is the time between two samples of a node. A full window takes less than the 3 s for which
	// a new log node waits for its share of the logs.
	LatencyProbeInterval = 300 * time.Millisecond
	latencySampleCount   = 8
	// A node is slow if its latency exceeds slowFactor times the median of its peers, and that median plus slowMargin.
	slowFactor = 4
	slowMargin = 20 * time.Millisecond
	// EjectionDuration is how long a node stays ejected after it was last slow. Without its work it may only look fast.
	EjectionDuration = 30 * time.Second
	// minNoisySlowDuration is how long a node must stay slow if a peer has recovered within EjectionDuration. Short
	// delays of several nodes are noise, and end before a handover would.
	minNoisySlowDuration = 5 * time.Second
)

// Latency has the latest round-trip times from the leader to one process, and decides whether that is ejected.
type Latency struct {
	samples     [latencySampleCount]time.Duration
	sampleCount int
	isProbing   bool
	// slowStartTime is zero unless the process is slow. recoveryTime is when it last stopped being slow.
	slowStartTime, recoveryTime time.Time
	// ejectionTime is when the ejection was last renewed, and zero without one.
	ejectionTime time.Time
}

// BeginProbe reports whether no probe is running. The caller must then pass the result of one to RecordProbe.
func (l *Latency) BeginProbe() bool {
	wasProbing := l.isProbing
	l.isProbing = true
	return !wasProbing
}

// RecordProbe ends the running probe. A failure is no sample, since Port covers a node that does not answer.
func (l *Latency) RecordProbe(duration time.Duration, isAnswered bool) {
	l.isProbing = false
	if isAnswered {
		l.samples[l.sampleCount%latencySampleCount] = duration
		l.sampleCount++
	}
}

// GetLatency returns the second lowest sample, so that neither a pause nor one fast response changes it. It returns 0
// until the window is full.
func (l *Latency) GetLatency() time.Duration {
	if l.sampleCount < latencySampleCount {
		return 0
	}
	samples := l.samples
	slices.Sort(samples[:])
	return samples[1]
}

// IsEjected reports whether the node should hand its clients or logs to its peers.
func (l *Latency) IsEjected() bool { return !l.ejectionTime.IsZero() }

// Readmit ends the ejection of a node that is no longer passed to EjectSlowNodes.
func (l *Latency) Readmit() { l.ejectionTime, l.slowStartTime = time.Time{}, time.Time{} }

func (l *Latency) recordComparison(isSlow bool, now time.Time) {
	switch wasSlow := !l.slowStartTime.IsZero(); {
	case isSlow && !wasSlow:
		l.slowStartTime = now
	case !isSlow && wasSlow:
		l.slowStartTime, l.recoveryTime = time.Time{}, now
	}
}

func (l *Latency) countRecentRecoveries(now time.Time) int {
	if now.Sub(l.recoveryTime) < EjectionDuration {
		return 1
	}
	return 0
}

// getEjectionRank lets an ejected node stay ejected unless another one is slowFactor times slower.
func (l *Latency) getEjectionRank() time.Duration {
	if l.IsEjected() {
		return slowFactor * l.GetLatency()
	}
	return l.GetLatency()
}

// EjectSlowNodes ejects the slowest of peers, which are the running nodes of one role.
//
// Invariant: fewer than half of peers are ejected, or one of two.
func EjectSlowNodes(peers []*Latency, now time.Time) {
	measured := slices.DeleteFunc(slices.Clone(peers), func(peer *Latency) bool {
		return peer.sampleCount < latencySampleCount
	})
	if len(measured) == 0 {
		return
	}
	slices.SortFunc(measured, func(left, right *Latency) int {
		return cmp.Compare(right.GetLatency(), left.GetLatency())
	})
	// Of two middle values this is the lower one, so it is never that of a slow node.
	median := measured[len(measured)/2].GetLatency()
	recoveredCount := 0
	for _, peer := range measured {
		peer.recordComparison(peer.GetLatency() > max(slowFactor*median, median+slowMargin), now)
		recoveredCount += peer.countRecentRecoveries(now)
	}
	slices.SortStableFunc(measured, func(left, right *Latency) int {
		return cmp.Compare(right.getEjectionRank(), left.getEjectionRank())
	})
	for _, peer := range measured {
		isNoisy := recoveredCount > peer.countRecentRecoveries(now)
		if !peer.slowStartTime.IsZero() && (!isNoisy || now.Sub(peer.slowStartTime) >= minNoisySlowDuration) {
			peer.ejectionTime = now
		}
	}
	slices.SortStableFunc(measured, func(left, right *Latency) int {
		return right.ejectionTime.Compare(left.ejectionTime)
	})
	maxEjectedCount := max((len(peers)-1)/2, min(len(peers)-1, 1))
	for index, peer := range measured {
		if index >= maxEjectedCount || now.Sub(peer.ejectionTime) >= EjectionDuration {
			peer.ejectionTime = time.Time{}
		}
	}
}
