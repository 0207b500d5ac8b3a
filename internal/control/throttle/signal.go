package throttle

import "math"

const (
	// A mean is higher than a reference if it exceeds slowdownFactor times that, plus the signal's margin and
	// standardErrorCount standard errors.
	slowdownFactor     = 1.15
	standardErrorCount = 3
)

// Samples summarizes the values of one signal in one step.
type Samples struct{ count, sum, squareSum float64 }

// Add includes count samples of value.
func (s *Samples) Add(value float64, count uint64) {
	weight := float64(count)
	s.count, s.sum, s.squareSum = s.count+weight, s.sum+weight*value, s.squareSum+weight*value*value
}

// signal is one cost that clients bear.
type signal struct {
	name string
	// margin is the increase of the mean that is always tolerated.
	margin float64
	// baseline is the latest step with background work at its floor, or a later one with a lower mean.
	baseline Samples
	// floor is the lowest rate that this signal can cause.
	floor         float64
	slowStepCount int
}

// isHigher is true for any samples above the margin if reference is empty, so that a baseline gets measured.
func (s *signal) isHigher(samples, reference Samples) bool {
	referenceCount := max(reference.count, 1)
	mean := reference.sum / referenceCount
	variance := max(reference.squareSum/referenceCount-mean*mean, 0)
	standardError := math.Sqrt(variance/referenceCount + variance/samples.count)
	return samples.count > 0 && samples.sum/samples.count > slowdownFactor*mean+s.margin+standardErrorCount*standardError
}

func (s *signal) observeStep(samples Samples, floor, usedRate float64) {
	s.floor = floor
	switch {
	case samples.count == 0:
		s.slowStepCount = max(s.slowStepCount-1, 0)
	case usedRate <= floor || s.isHigher(s.baseline, samples):
		s.baseline, s.slowStepCount = samples, 0
	case s.isHigher(samples, s.baseline):
		s.slowStepCount++
	default:
		s.slowStepCount = 0
	}
}
