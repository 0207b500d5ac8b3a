package clustertime

import (
	"cmp"
	"maps"
	"slices"
	"sync"
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

const (
	// The cluster time may gain maxDriftRate on the monotonic clock, and maxJitterMs at once, without a gap.
	maxDriftRate = 0.001
	maxJitterMs  = 1000
	// agreementMs is the distance from the median within which the leader uses its own wall clock, which it reads exactly.
	agreementMs = 100
	maxGapCount = 32
	// A reading is relative to the leader's monotonic clock, so it stays valid while its node is silent.
	readingRetention = 5 * time.Minute
)

// Source computes the cluster time during one term of the leader. It is safe for concurrent use.
type Source struct {
	mutex    sync.Mutex
	estimate Estimate
	// verifiedOriginMs is the highest origin that needs no further gap at updateTime.
	verifiedOriginMs float64
	updateTime       time.Time
	// readings is indexed by node ID.
	readings map[string]wallReading
}

type wallReading struct {
	originUnixMs int64
	receiveTime  time.Time
}

// NewSource continues the estimate that the process has followed until now.
func NewSource(estimate Estimate) *Source {
	return &Source{
		estimate: estimate, verifiedOriginMs: float64(estimate.OriginUnixMs), updateTime: time.Now(),
		readings: map[string]wallReading{},
	}
}

// NewSourceAfterOutage starts at wallOriginMs. last is the latest cluster time that was stored, and is empty in a new
// cluster.
func NewSourceAfterOutage(last *seguepb.ClusterTime, wallOriginMs int64) *Source {
	if last.GetUnixMs() == 0 {
		return NewSource(Estimate{OriginUnixMs: wallOriginMs})
	}
	source := NewSource(Estimate{OriginUnixMs: last.GetUnixMs() - ReadMonotonicMs(), Gaps: last.GetGaps()})
	source.moveOriginLocked(wallOriginMs, true)
	return source
}

// GetEstimate returns the result of the last UpdateEstimate.
func (s *Source) GetEstimate() *Estimate {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	return new(s.estimate)
}

// RecordReading stores the Unix time of the leader's monotonic origin according to a node's wall clock.
func (s *Source) RecordReading(nodeID string, originUnixMs int64) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	s.readings[nodeID] = wallReading{originUnixMs, time.Now()}
}

// HasReading reports whether a node has sent a reading within maxAge.
func (s *Source) HasReading(nodeID string, maxAge time.Duration) bool {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	reading, isFound := s.readings[nodeID]
	return isFound && time.Since(reading.receiveTime) <= maxAge
}

// UpdateEstimate moves the cluster time to the median of the readings, with wallOriginMs as that of the leader. Of two
// medians it takes the one that is nearer to the current time.
func (s *Source) UpdateEstimate(leaderID string, wallOriginMs int64) {
	s.RecordReading(leaderID, wallOriginMs)
	s.mutex.Lock()
	defer s.mutex.Unlock()
	maps.DeleteFunc(s.readings, func(_ string, reading wallReading) bool {
		return time.Since(reading.receiveTime) > readingRetention
	})
	origins := make([]int64, 0, len(s.readings))
	for _, reading := range s.readings {
		origins = append(origins, reading.originUnixMs)
	}
	slices.Sort(origins)
	medianMs := slices.MinFunc(origins[(len(origins)-1)/2:len(origins)/2+1], func(left, right int64) int {
		return cmp.Compare(getDistance(left, s.estimate.OriginUnixMs), getDistance(right, s.estimate.OriginUnixMs))
	})
	if getDistance(medianMs, wallOriginMs) <= agreementMs {
		medianMs = wallOriginMs
	}
	s.moveOriginLocked(medianMs, false)
}

func getDistance(leftMs, rightMs int64) int64 { return max(leftMs-rightMs, rightMs-leftMs) }

func (s *Source) moveOriginLocked(originUnixMs int64, isOutage bool) {
	now, gaps := time.Now(), s.estimate.Gaps
	driftMs := maxDriftRate * float64(now.Sub(s.updateTime)) / float64(time.Millisecond)
	if stepMs := int64(s.verifiedOriginMs) - originUnixMs; stepMs > 0 {
		gaps = shortenGaps(gaps, stepMs)
	}
	s.verifiedOriginMs, s.updateTime = min(s.verifiedOriginMs+driftMs, float64(originUnixMs)), now
	if stepMs := originUnixMs - int64(s.verifiedOriginMs); stepMs > maxJitterMs {
		gap := &seguepb.ClockGap{EndUnixMs: originUnixMs + ReadMonotonicMs(), DurationMs: stepMs, IsOutage: isOutage}
		gaps, s.verifiedOriginMs = appendGap(gaps, gap), float64(originUnixMs)
	}
	s.estimate = Estimate{OriginUnixMs: originUnixMs, Gaps: gaps}
}

// appendGap returns a new slice. Above maxGapCount it adds the oldest gap to the next, which can only delay a removal.
func appendGap(gaps []*seguepb.ClockGap, gap *seguepb.ClockGap) []*seguepb.ClockGap {
	gaps = append(slices.Clone(gaps), gap)
	if len(gaps) <= maxGapCount {
		return gaps
	}
	gaps[1] = &seguepb.ClockGap{
		EndUnixMs: gaps[1].GetEndUnixMs(), DurationMs: gaps[0].GetDurationMs() + gaps[1].GetDurationMs(),
		IsOutage: gaps[0].GetIsOutage() && gaps[1].GetIsOutage(),
	}
	return gaps[1:]
}

// shortenGaps returns the gaps that remain after a step back by stepMs, which undoes the latest ones.
func shortenGaps(gaps []*seguepb.ClockGap, stepMs int64) []*seguepb.ClockGap {
	for index, gap := range slices.Backward(gaps) {
		if gap.GetDurationMs() > stepMs {
			return append(slices.Clone(gaps[:index]), &seguepb.ClockGap{
				EndUnixMs: gap.GetEndUnixMs() - stepMs, DurationMs: gap.GetDurationMs() - stepMs,
				IsOutage: gap.GetIsOutage(),
			})
		}
		stepMs -= gap.GetDurationMs()
	}
	return nil
}
