package throttle

import "math"

const (
	// A mean is higher than a reference if it exceeds slowdownFactor times that, plus the signal's margin and
	// noiseFactor times its noise.
	slowdownFactor = 1.1
	noiseFactor    = 3
	// noiseWeight is the weight of one step in the noise.
	noiseWeight = 0.02
	// minQueueSampleCount is the number of samples from which one step can show a queue.
	minQueueSampleCount = 16
)

// Samples summarizes the values of one signal in one step.
type Samples struct{ count, sum, logSum float64 }

// Add includes count samples of value.
func (s *Samples) Add(value float64, count uint64) {
	s.count, s.sum = s.count+float64(count), s.sum+float64(count)*value
	s.logSum += float64(count) * math.Log1p(value)
}

// signal is one cost that clients bear.
type signal struct {
	name string
	// margin is the increase of the mean that is always tolerated.
	margin float64
	// measuresQueue selects the geometric mean, which a queue raises and a few slow requests do not.
	measuresQueue bool
	// needsBaseline is set until the first step with samples, unless a baseline of 0 is plausible.
	needsBaseline bool
	// holdSteps is that of a pause that this signal causes.
	holdSteps int
	// floor is the lowest rate that this signal can cause.
	floor float64
	// mean is that of the latest step with samples, and noise is its average change in a step.
	mean, noise float64
	// baseline is the mean of the latest step with background work at its floor, or a later one that is lower.
	baseline      float64
	slowStepCount int
	// sampleCount is that of the latest step.
	sampleCount float64
}

func (s *signal) isHigher(mean, reference float64) bool {
	return mean > slowdownFactor*reference+s.margin+noiseFactor*s.noise
}

func (s *signal) observeStep(samples Samples, floor float64, setsBaseline bool) {
	s.floor, s.sampleCount = floor, samples.count
	if samples.count == 0 {
		s.slowStepCount = max(s.slowStepCount-1, 0)
		return
	}
	mean := samples.sum / samples.count
	if s.measuresQueue {
		mean = math.Expm1(samples.logSum / samples.count)
	}
	// A change counts at most as much as is tolerated, so that a large slowdown does not hide itself.
	change := min(math.Abs(mean-s.mean), (slowdownFactor-1)*s.baseline+s.margin+noiseFactor*s.noise)
	s.mean, s.noise = mean, s.noise+noiseWeight*(change-s.noise)
	switch {
	case setsBaseline || s.needsBaseline || s.isHigher(s.baseline, mean):
		s.baseline, s.slowStepCount, s.needsBaseline = mean, 0, false
	case s.isHigher(mean, s.baseline):
		s.slowStepCount++
	default:
		s.slowStepCount = 0
	}
}

// showsQueue reports whether a slow step needs no confirmation. A queue grows while the rate exceeds the capacity.
func (s *signal) showsQueue() bool { return s.measuresQueue && s.sampleCount >= minQueueSampleCount }
