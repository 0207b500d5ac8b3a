package throttle

import "math"

// Rates are in bytes per second, and factors are per step.
const (
	// MinRate guarantees progress.
	MinRate     = 4 << 20
	initialRate = 32 << 20

	firstDecrease, repeatedDecrease = 0.75, 0.4
	// returnIncrease undoes repeated decreases. Above safeFraction of the last congested throughput, the
	// increase starts at slowIncrease and doubles every doublingSteps.
	returnIncrease = 1.2
	safeFraction   = 0.9
	slowIncrease   = 0.004
	doublingSteps  = 4
	// Up to nearFraction of that throughput, it is at most nearIncrease while there are searches.
	nearFraction, nearIncrease = 1.25, 1.03
	idleDecay                  = 0.93
	// lagSteps is how long samples still reflect an earlier rate.
	lagSteps = 2
	// probeSteps is how long the rate stays at the floor to measure a missing baseline.
	probeSteps = lagSteps + 3
)

// limiter is the rate limit of one group of signals: multiplicative decrease on congestion, a quick
// return to just below the congested rate, then an accelerating increase. Traffic near its floor counts
// as quiet, so a latency increase with another cause becomes the new baseline.
type limiter struct {
	rate, floor float64
	// isBackingOff is set from a decrease until the next increase.
	isBackingOff bool
	// congestedRate is the throughput at the start of the last congestion, and previousCongestedRate
	// that of the one before.
	congestedRate, previousCongestedRate float64
	// The counters are in steps: since the last decrease, of quiet traffic, of increase above the safe
	// rate, and until the end of a probe.
	stepsSinceDecrease, quietSteps, probingSteps, remainingProbeSteps int
}

// limiterInput describes one step.
type limiterInput struct {
	// budget is the lowest rate of all limiters. One far above it has no evidence for an increase.
	budget                                   float64
	stepThroughput, throughput, requiredRate float64
	isLimited, hasSearches                   bool
	// isSuspect is set if the signals are above their limits, but without statistical significance.
	isCongested, isSuspect bool
	// maxIncrease applies while there are searches.
	maxIncrease float64
}

func newLimiter() limiter {
	return limiter{rate: initialRate, floor: MinRate, congestedRate: math.Inf(1), stepsSinceDecrease: math.MaxInt32, quietSteps: lagSteps}
}

func (l *limiter) getRate() float64 {
	if l.remainingProbeSteps > 0 {
		return l.floor
	}
	return l.rate
}

func (l *limiter) beginStep(stepThroughput, floor float64) {
	l.quietSteps++
	// At the floor, one large grant can exceed it for a step.
	if stepThroughput > l.floor+MinRate && l.getRate() > l.floor {
		l.quietSteps = 0
	}
	if l.isBackingOff && l.rate == l.floor || l.rate < floor {
		l.rate = floor
	}
	l.floor = floor
	l.stepsSinceDecrease = min(l.stepsSinceDecrease, math.MaxInt32-1) + 1
	l.remainingProbeSteps = max(l.remainingProbeSteps-1, 0)
}

func (l *limiter) isQuiet() bool { return l.quietSteps > lagSteps }

// hasCurrentSamples is false in the first step after a decrease, whose samples reflect the old rate.
func (l *limiter) hasCurrentSamples() bool { return l.stepsSinceDecrease >= lagSteps }

func (l *limiter) startProbe() {
	if l.remainingProbeSteps == 0 {
		l.remainingProbeSteps = probeSteps
	}
}

// undoDecreases returns to the rate before the last congestion, after a probe for a new baseline.
func (l *limiter) undoDecreases() {
	l.rate, l.congestedRate, l.isBackingOff = max(l.congestedRate, l.floor), l.previousCongestedRate, false
	l.startProbe()
}

func (l *limiter) adjustRate(input limiterInput) (hasDecreased bool) {
	// An unused budget is no evidence of spare bandwidth, so it converges to idleRate.
	idleRate := min(max(initialRate, input.requiredRate), safeFraction*l.congestedRate)
	switch {
	case l.remainingProbeSteps > 0:
	case input.isCongested && l.quietSteps == 0:
		l.decreaseRate(input.throughput)
		return true
	case input.isCongested || input.isSuspect || l.stepsSinceDecrease <= lagSteps+1:
	case input.isLimited && input.stepThroughput > l.rate/2 && l.rate <= input.budget*storeIncrease || l.rate < idleRate:
		l.increaseRate(input)
	default:
		l.isBackingOff = false
		l.rate = min(l.rate, max(l.rate*idleDecay, initialRate, idleRate, l.floor, 2*input.throughput))
	}
	return false
}

func (l *limiter) decreaseRate(throughput float64) {
	usedRate, factor := min(l.rate, throughput), repeatedDecrease
	if !l.isBackingOff {
		l.previousCongestedRate, l.congestedRate, factor = l.congestedRate, usedRate, firstDecrease
	}
	l.rate, l.isBackingOff = max(factor*usedRate, l.floor), true
	l.stepsSinceDecrease, l.probingSteps = 0, 0
}

func (l *limiter) increaseRate(input limiterInput) {
	l.isBackingOff = false
	maxIncrease := input.maxIncrease
	if !input.hasSearches || l.rate < initialRate {
		maxIncrease = fastIncrease
	}
	switch safeRate := safeFraction * l.congestedRate; {
	case math.IsInf(safeRate, 1):
		l.rate *= maxIncrease
	case l.rate < safeRate:
		l.rate = min(max(l.rate*maxIncrease, min(l.rate*returnIncrease, firstDecrease*l.congestedRate)), safeRate)
	default:
		l.probingSteps++
		if l.rate < nearFraction*l.congestedRate && input.hasSearches {
			maxIncrease = nearIncrease
		}
		l.rate *= min(1+slowIncrease*math.Exp2(float64(l.probingSteps)/doublingSteps), maxIncrease)
	}
}
