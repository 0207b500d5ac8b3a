package throttle

import (
	"math"
	"time"
)

// StepInterval is the time between two calls of Controller.Step.
const StepInterval = 500 * time.Millisecond

// Rates are in bytes per second, and factors are per step. journal/throttle.md has the measurements.
const (
	// MinRate guarantees progress. Traffic near it counts as quiet, so a latency increase with
	// another cause becomes the new baseline, and the rate recovers.
	MinRate     = 4 << 20
	quietRate   = 2 * MinRate
	initialRate = 32 << 20

	firstDecrease, repeatedDecrease = 0.75, 0.4
	// Feedback is about three steps late, so the rate overshoots by the cube of its increase. Searches
	// must stay flat through that.
	fastIncrease, searchIncrease = 1.5, 1.07
	// Above safeFraction of the last congested throughput, the increase starts at slowIncrease and
	// doubles every doublingSteps.
	safeFraction  = 0.9
	slowIncrease  = 0.004
	doublingSteps = 4
	idleDecay     = 0.93
	// lagSteps is how long samples still reflect an earlier rate.
	lagSteps = 2
	// probeSteps is how long the rate stays minimal to measure a missing baseline.
	probeSteps = lagSteps + 3
)

// Observation is what happened during one step.
type Observation struct {
	// Latencies are in microseconds.
	SearchLatencies, PutLatencies []uint32
	RequestCount, ErrorCount      uint64
	// GrantedBytes is the budget that was used, and Limited is set if a request waited for it.
	GrantedBytes uint64
	Limited      bool
}

// Controller finds the highest background rate that leaves foreground latencies and store errors at
// their quiet baselines: multiplicative decrease on congestion, a quick return to just below the
// congested rate, then an accelerating increase.
type Controller struct {
	search, put latencySignal
	errors      errorSignal

	rate, throughput float64
	// congestedRate is the throughput at the start of the last congestion.
	congestedRate float64
	// The counters are in steps: since the last decrease, of quiet traffic, of increase above the safe
	// rate, and until the end of a probe.
	stepsSinceDecrease, quietSteps, probingSteps, remainingProbeSteps int
}

// NewController returns a controller without baselines.
func NewController() *Controller {
	return &Controller{
		search: latencySignal{quantile: 0.99, factor: 1.15, marginMicroseconds: 1000, slowFraction: 0.015},
		// PUT latency has a long tail even on an idle store, so its median is the usable statistic.
		put:  latencySignal{quantile: 0.5, factor: 2, marginMicroseconds: 20_000, slowFraction: 0.3},
		rate: initialRate, congestedRate: math.Inf(1), stepsSinceDecrease: math.MaxInt32, quietSteps: lagSteps,
	}
}

// GetRate returns the current budget in bytes per second.
func (c *Controller) GetRate() float64 {
	if c.remainingProbeSteps > 0 {
		return MinRate
	}
	return c.rate
}

// Step updates the rate and returns it.
func (c *Controller) Step(observation Observation) float64 {
	stepThroughput := float64(observation.GrantedBytes) / StepInterval.Seconds()
	c.throughput = (c.throughput + stepThroughput) / 2
	c.quietSteps++
	// At the minimal rate, one large grant can exceed quietRate for a step.
	if stepThroughput > quietRate && c.GetRate() > MinRate {
		c.quietSteps = 0
	}
	c.stepsSinceDecrease = min(c.stepsSinceDecrease, math.MaxInt32-1) + 1
	c.remainingProbeSteps = max(c.remainingProbeSteps-1, 0)
	isCongested := c.observeSignals(observation)
	switch {
	case c.remainingProbeSteps > 0:
	case isCongested && c.quietSteps == 0:
		c.decreaseRate()
	case isCongested || c.search.isSuspect() || c.stepsSinceDecrease <= lagSteps+1:
	case observation.Limited && stepThroughput > c.rate/2 || c.rate < min(initialRate, safeFraction*c.congestedRate):
		c.increaseRate(len(observation.SearchLatencies) > 0)
	case c.rate > max(initialRate, 2*c.throughput):
		// An unused budget is no evidence of spare bandwidth.
		c.rate *= idleDecay
	}
	return c.GetRate()
}

func (c *Controller) observeSignals(observation Observation) (isCongested bool) {
	isQuiet := c.quietSteps > lagSteps
	// The samples of the first step after a decrease still reflect the old rate.
	isCurrent := c.stepsSinceDecrease >= lagSteps
	for _, input := range []struct {
		signal    *latencySignal
		latencies []uint32
	}{{&c.search, observation.SearchLatencies}, {&c.put, observation.PutLatencies}} {
		if isCurrent && input.signal.observe(input.latencies) {
			isCongested = true
		}
		isFrequent := len(input.latencies) >= minBaselineWeight/2
		switch {
		// A rare signal would need too long a probe, so its first samples count at any rate.
		case isQuiet || !input.signal.hasBaseline() && !isFrequent:
			input.signal.addToBaseline(input.latencies)
		case !input.signal.hasBaseline() && c.remainingProbeSteps == 0:
			c.remainingProbeSteps = probeSteps
		}
	}
	errors := exceedance{float64(observation.ErrorCount), float64(observation.RequestCount)}
	if isCurrent && c.errors.observe(errors) {
		isCongested = true
	}
	if isQuiet {
		c.errors.addToBaseline(errors)
	}
	return isCongested
}

func (c *Controller) decreaseRate() {
	usedRate, factor := min(c.rate, c.throughput), repeatedDecrease
	if c.stepsSinceDecrease > lagSteps+2 {
		c.congestedRate, factor = usedRate, firstDecrease
	}
	c.rate = max(factor*usedRate, MinRate)
	c.stepsSinceDecrease, c.probingSteps = 0, 0
	c.search.window, c.put.window, c.errors.window = nil, nil, nil
}

func (c *Controller) increaseRate(hasSearches bool) {
	maxIncrease := fastIncrease
	if hasSearches && c.rate >= initialRate {
		maxIncrease = searchIncrease
	}
	if safeRate := safeFraction * c.congestedRate; c.rate < safeRate {
		c.rate = min(c.rate*maxIncrease, safeRate)
		return
	}
	c.probingSteps++
	c.rate *= min(1+slowIncrease*math.Exp2(float64(c.probingSteps)/doublingSteps), maxIncrease)
}
