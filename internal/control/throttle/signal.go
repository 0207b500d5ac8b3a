package throttle

import (
	"math"
	"slices"
)

const (
	// The histogram has 16 bins per doubling, up to 2^32 µs.
	binsPerDoubling = 16
	binCount        = 32*binsPerDoubling + 1
	// shortDecay is the factor per step of a baseline that spans about 3 s.
	shortDecay = 0.85
	// The rate stops increasing at suspectFraction of the tolerated share of slow samples.
	suspectFraction = 0.6
	// A histogram keeps baselineWeight samples however old they are.
	baselineWeight = 100
	// minBaselineWeight is the number of samples below which there is no baseline.
	minBaselineWeight = 20
	// windowSteps is the number of steps whose samples are tested together.
	windowSteps = 5
	// A few steps show congestion only if their share of slow samples is noiseMargin times the highest
	// that quiet steps had. That share is forgotten by noiseDecay per quiet step.
	noiseMargin, noiseDecay, maxNoise = 1.5, 0.99, 0.4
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
// standard deviations. minSteps steps must each be above it: one pause of a process delays many
// requests at once, and is no evidence of congestion.
func (w window) exceeds(fraction float64, minSteps int) bool {
	var total exceedance
	exceedingSteps := 0
	for index := len(w) - 1; index >= 0; index-- {
		step := w[index]
		if step.sampleCount == 0 {
			continue
		}
		if step.exceededCount > fraction*step.sampleCount {
			exceedingSteps++
		} else if exceedingSteps < minSteps {
			return false
		}
		total.exceededCount += step.exceededCount
		total.sampleCount += step.sampleCount
		expected := fraction * total.sampleCount
		if exceedingSteps >= minSteps && total.exceededCount > expected+max(3*math.Sqrt(expected*(1-fraction)), 3) {
			return true
		}
	}
	return false
}

// getLowestShare returns the lowest share of exceeding samples in the latest stepCount steps, or 0 if
// the window has fewer.
func (w window) getLowestShare(stepCount int) float64 {
	if len(w) < stepCount {
		return 0
	}
	share := 1.0
	for _, step := range w[len(w)-stepCount:] {
		share = min(share, step.exceededCount/max(step.sampleCount, 1))
	}
	return share
}

// histogram holds latencies in logarithmic bins, with exponentially decaying weights.
type histogram struct {
	bins   [binCount]float64
	weight float64
}

func (h *histogram) addLatencies(latencies []uint32, decay float64) {
	if len(latencies) == 0 {
		return
	}
	decay = min(max(decay, (baselineWeight-float64(len(latencies)))/max(h.weight, 1)), 1)
	for index := range h.bins {
		h.bins[index] *= decay
	}
	for _, latency := range latencies {
		h.bins[int(math.Ceil(binsPerDoubling*math.Log2(float64(max(latency, 1)))))]++
	}
	h.weight = h.weight*decay + float64(len(latencies))
}

func (h *histogram) getQuantile(quantile float64) float64 {
	remaining := quantile * h.weight
	index := slices.IndexFunc(h.bins[:], func(weight float64) bool {
		remaining -= weight
		return remaining <= 0
	})
	return math.Exp2(float64(index) / binsPerDoubling)
}

// latencySignal compares latencies with those measured while background work was quiet.
type latencySignal struct {
	// A sample is slow above max(factor*b, b+marginMicroseconds), where b is the baseline's quantile.
	quantile, factor, marginMicroseconds float64
	// slowFraction is the share of slow samples that is tolerated.
	slowFraction float64
	// minSteps is the shortest duration of congestion.
	minSteps int
	// decay is the factor by which a histogram forgets per added step.
	decay float64

	// recent has the samples of all steps. It lowers a baseline that was measured during a slowdown.
	baseline, recent histogram
	// noise is the highest share of slow samples in minSteps adjacent quiet steps.
	noise  float64
	window window
}

func (s *latencySignal) hasBaseline() bool { return s.baseline.weight >= minBaselineWeight }

func (s *latencySignal) clearBaseline() {
	s.baseline, s.recent, s.window = histogram{}, histogram{}, nil
}

func (s *latencySignal) addSamples(latencies []uint32, isBaseline bool) {
	s.recent.addLatencies(latencies, s.decay)
	if isBaseline {
		s.baseline.addLatencies(latencies, s.decay)
	}
}

// observe reports whether the signal shows congestion after one more step. Slow samples that also occur
// without background traffic, as in a burst of searches, count only if they last for the whole window.
func (s *latencySignal) observe(latencies []uint32, isQuiet bool) bool {
	if !s.hasBaseline() {
		return false
	}
	baseline := min(s.baseline.getQuantile(s.quantile), s.recent.getQuantile(s.quantile))
	step, threshold := exceedance{sampleCount: float64(len(latencies))}, max(s.factor*baseline, baseline+s.marginMicroseconds)
	for _, latency := range latencies {
		if float64(latency) > threshold {
			step.exceededCount++
		}
	}
	s.window.add(step)
	isSlow := s.window.exceeds(s.slowFraction, s.minSteps)
	isCongested := isSlow && (s.window.exceeds(max(s.slowFraction, noiseMargin*s.noise), s.minSteps) || s.window.getLowestShare(windowSteps) > s.slowFraction)
	if isQuiet {
		if s.noise *= noiseDecay; isSlow {
			s.noise = min(max(s.noise, s.window.getLowestShare(s.minSteps)), maxNoise)
		}
	}
	return isCongested
}

// isSuspect reports whether the latest step had too many slow samples, which is not evidence yet.
func (s *latencySignal) isSuspect() bool {
	if len(s.window) == 0 {
		return false
	}
	latest := s.window[len(s.window)-1]
	return latest.exceededCount > suspectFraction*s.slowFraction*latest.sampleCount+1
}

// errorSignal compares the share of failed store requests with its quiet value.
type errorSignal struct {
	baseline exceedance
	window   window
}

func (s *errorSignal) addToBaseline(step exceedance) {
	s.baseline = exceedance{s.baseline.exceededCount*shortDecay + step.exceededCount, s.baseline.sampleCount*shortDecay + step.sampleCount}
}

func (s *errorSignal) observe(step exceedance) bool {
	s.window.add(step)
	return s.window.exceeds(min(1.5*s.baseline.exceededCount/max(s.baseline.sampleCount, 1)+0.005, 1), 2)
}
