package health

import (
	"cmp"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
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
	// An ejection that begins within relapseTimeout after the last one lasts twice as long, up to maxRelapseCount times.
	relapseTimeout  = time.Minute
	maxRelapseCount = 3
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
	// ejectionDelay is the result of getDelay at ejectionTime, and readmissionTime is when the last ejection ended.
	ejectionDelay   time.Duration
	readmissionTime time.Time
	relapseCount    int

	// store is nil unless the process is judged by it.
	store      *seguepb.StoreLatency
	storeDelay time.Duration
	// load is set only for a proxy. starvationStartTime is zero unless load shows that it lacks its cores.
	load                proxyLoad
	starvationStartTime time.Time
	// excusedDelay is the delay that the node's logs explain. isExcused is set while only that keeps it from being slow.
	excusedDelay time.Duration
	isExcused    bool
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
func (l *Latency) GetLatency() time.Duration { return l.getSortedSample(1) }

// GetMedianLatency is for the observer of EjectSlowNodes. A common delay raises it sooner than GetLatency, and for longer.
func (l *Latency) GetMedianLatency() time.Duration { return l.getSortedSample(latencySampleCount / 2) }

func (l *Latency) getSortedSample(index int) time.Duration {
	if l.sampleCount < latencySampleCount {
		return 0
	}
	samples := l.samples
	slices.Sort(samples[:])
	return samples[index]
}

func (l *Latency) getDelay() time.Duration {
	searchLatency, _ := l.GetStarvation()
	return max(l.GetLatency(), l.storeDelay, searchLatency)
}

// GetEjectionDuration returns how long the node stays ejected after it was last slow.
func (l *Latency) GetEjectionDuration() time.Duration { return EjectionDuration << l.relapseCount }

func isMuchSlower(latency, median time.Duration) bool {
	return latency > max(slowFactor*median, median+slowMargin)
}

// IsEjected reports whether the node should hand its clients or logs to its peers.
func (l *Latency) IsEjected() bool { return !l.ejectionTime.IsZero() }

// Readmit ends the ejection of a node that is no longer passed to EjectSlowNodes.
func (l *Latency) Readmit() {
	l.ejectionTime, l.slowStartTime, l.starvationStartTime = time.Time{}, time.Time{}, time.Time{}
	l.excusedDelay, l.isExcused = 0, false
}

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
		return slowFactor * l.getDelay()
	}
	return l.getDelay()
}

// recordEjectionChange follows the start and the end of each ejection.
func (l *Latency) recordEjectionChange(now time.Time) {
	switch {
	case !l.IsEjected():
		l.readmissionTime = now
	case now.Sub(l.readmissionTime) < relapseTimeout:
		l.relapseCount = min(l.relapseCount+1, maxRelapseCount)
	default:
		l.relapseCount = 0
	}
}

// EjectSlowNodes ejects the slowest of peers, which are the running nodes of one role. observerLatency is the leader's
// round trip to etcd. If the leader's own network is slow, only the nodes of its host look fast, and they are no standard.
//
// Invariant: fewer than half of peers are ejected, or one of two.
func EjectSlowNodes(peers []*Latency, observerLatency time.Duration, now time.Time) {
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
	median := max(measured[len(measured)/2].GetLatency(), observerLatency)
	compareStoreLatencies(measured)
	compareLoads(measured, now)
	maxEjectedCount := max((len(peers)-1)/2, min(len(peers)-1, 1))
	recoveredCount, wasEjected := 0, map[*Latency]bool{}
	for _, peer := range measured {
		isSlow := isMuchSlower(peer.GetLatency(), median) || peer.storeDelay > 0 || peer.isStarved()
		peer.isExcused, peer.excusedDelay = isSlow && peer.getDelay() <= peer.excusedDelay, 0
		peer.recordComparison(isSlow && !peer.isExcused, now)
		if peer.IsEjected() {
			wasEjected[peer] = true
		}
		recoveredCount += peer.countRecentRecoveries(now)
	}
	slices.SortStableFunc(measured, func(left, right *Latency) int {
		return cmp.Compare(right.getEjectionRank(), left.getEjectionRank())
	})
	ejectedCount := len(wasEjected)
	for _, peer := range measured {
		// A starved proxy's queue grows for as long as it has clients, so it waits only if it would displace a peer.
		isUrgent := peer.isStarved() && (peer.IsEjected() || ejectedCount < maxEjectedCount)
		isNoisy := recoveredCount > peer.countRecentRecoveries(now) && !isUrgent
		if !peer.slowStartTime.IsZero() && (!isNoisy || now.Sub(peer.slowStartTime) >= minNoisySlowDuration) {
			if !peer.IsEjected() {
				ejectedCount++
			}
			peer.ejectionTime, peer.ejectionDelay = now, peer.getDelay()
		}
	}
	slices.SortStableFunc(measured, func(left, right *Latency) int {
		return right.ejectionTime.Compare(left.ejectionTime)
	})
	for index, peer := range measured {
		if index >= maxEjectedCount || now.Sub(peer.ejectionTime) >= peer.GetEjectionDuration() {
			peer.ejectionTime = time.Time{}
		}
		if peer.IsEjected() != wasEjected[peer] {
			peer.recordEjectionChange(now)
		}
	}
}
