package throttle

import "math"

const (
	// The histogram has 16 bins per doubling, up to 2^32 µs.
	binsPerDoubling = 16
	binCount        = 32*binsPerDoubling + 1
	// A baseline forgets with this factor per quiet step, but keeps baselineWeight samples.
	baselineDecay  = 0.85
	baselineWeight = 100
	// minBaselineWeight is the number of samples below which there is no baseline.
	minBaselineWeight = 20
	// windowSteps is the number of steps whose samples are tested together.
	windowSteps = 4
)

// exceedance counts the samples of one step, and those that were slow or failed.
type exceedance struct{ exceededCount, sampleCount float64 }

// window holds the latest steps, oldest first.
type window []exceedance

func (w *window) add(step exceedance) {
	if *w = append(*w, step); len(*w) > windowSteps {
		*w = (*w)[1:]
	}
}

// exceeds reports whether the share of exceeding samples in the latest steps is above fraction by three
// standard deviations. Two steps must each be above it: one pause of a process delays many requests at
// once, and is no evidence of congestion.
func (w window) exceeds(fraction float64) bool {
	var total exceedance
	exceedingSteps := 0
	for index := len(w) - 1; index >= 0; index-- {
		step := w[index]
		if step.sampleCount == 0 {
			continue
		}
		if step.exceededCount > fraction*step.sampleCount {
			exceedingSteps++
		} else if exceedingSteps < 2 {
			return false
		}
		total.exceededCount += step.exceededCount
		total.sampleCount += step.sampleCount
		expected := fraction * total.sampleCount
		if exceedingSteps >= 2 && total.exceededCount > expected+max(3*math.Sqrt(expected*(1-fraction)), 3) {
			return true
		}
	}
	return false
}

// latencySignal compares latencies with those measured while background work was quiet.
type latencySignal struct {
	// A sample is slow above max(factor*b, b+marginMicroseconds), where b is the baseline's quantile.
	quantile, factor, marginMicroseconds float64
	// slowFraction is the share of slow samples that is tolerated.
	slowFraction float64

	baseline [binCount]float64
	weight   float64
	window   window
}

func (s *latencySignal) hasBaseline() bool { return s.weight >= minBaselineWeight }

func (s *latencySignal) addToBaseline(latencies []uint32) {
	if len(latencies) == 0 {
		return
	}
	decay := min(max(baselineDecay, (baselineWeight-float64(len(latencies)))/max(s.weight, 1)), 1)
	for index := range s.baseline {
		s.baseline[index] *= decay
	}
	for _, latency := range latencies {
		s.baseline[int(math.Ceil(binsPerDoubling*math.Log2(float64(max(latency, 1)))))]++
	}
	s.weight = s.weight*decay + float64(len(latencies))
}

func (s *latencySignal) getThreshold() float64 {
	remaining, index := s.quantile*s.weight, 0
	for ; index < binCount-1; index++ {
		if remaining -= s.baseline[index]; remaining <= 0 {
			break
		}
	}
	baseline := math.Exp2(float64(index) / binsPerDoubling)
	return max(s.factor*baseline, baseline+s.marginMicroseconds)
}

// observe reports whether the signal shows congestion after one more step.
func (s *latencySignal) observe(latencies []uint32) bool {
	if !s.hasBaseline() {
		return false
	}
	step, threshold := exceedance{sampleCount: float64(len(latencies))}, s.getThreshold()
	for _, latency := range latencies {
		if float64(latency) > threshold {
			step.exceededCount++
		}
	}
	s.window.add(step)
	return s.window.exceeds(s.slowFraction)
}

// isSuspect reports whether the latest step had too many slow samples, which is not evidence yet.
func (s *latencySignal) isSuspect() bool {
	if len(s.window) == 0 {
		return false
	}
	latest := s.window[len(s.window)-1]
	return latest.exceededCount > s.slowFraction*latest.sampleCount+1
}

// errorSignal compares the share of failed store requests with its quiet value.
type errorSignal struct {
	baseline exceedance
	window   window
}

func (s *errorSignal) addToBaseline(step exceedance) {
	s.baseline = exceedance{s.baseline.exceededCount*baselineDecay + step.exceededCount, s.baseline.sampleCount*baselineDecay + step.sampleCount}
}

func (s *errorSignal) observe(step exceedance) bool {
	s.window.add(step)
	return s.window.exceeds(min(1.5*s.baseline.exceededCount/max(s.baseline.sampleCount, 1)+0.005, 1))
}
