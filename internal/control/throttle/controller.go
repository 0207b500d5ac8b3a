package throttle

import "time"

// StepInterval is the time between two calls of Controller.Step.
const StepInterval = 500 * time.Millisecond

// The largest increases per step. Feedback is about three steps late, so the rate overshoots by the
// cube of its increase, and searches must stay flat through that. journal/throttle.md has the measurements.
const (
	searchIncrease = 1.07
	storeIncrease  = 1.12
	// fastIncrease applies without searches, and below initialRate.
	fastIncrease = 1.5
)

// Observation is what happened during one step.
type Observation struct {
	// Latencies are in microseconds.
	SearchLatencies, PutLatencies []uint32
	RequestCount, ErrorCount      uint64
	// GrantedBytes is the budget that was used, and Limited is set if a request waited for it.
	GrantedBytes uint64
	Limited      bool
	// RequiredRate is the rate that compaction needs to keep up with the writes.
	RequiredRate float64
}

// Controller finds the highest background rate that leaves foreground latencies and store errors at
// their baselines. It is the lower of two limits. Store congestion can lower the rate to MinRate. Search
// latency can lower it only to the required rate, because missing compaction slows searches too.
type Controller struct {
	search, put             latencySignal
	errors                  errorSignal
	searchLimit, storeLimit limiter
	// throughput is the smoothed granted rate.
	throughput float64
}

// NewController returns a controller without baselines.
func NewController() *Controller {
	return &Controller{
		// The baseline spans about 25 s, so that its p99 includes bursts of traffic.
		search: latencySignal{quantile: 0.99, factor: 1.15, marginMicroseconds: 1000, slowFraction: 0.015, minSteps: 2, decay: 0.98},
		// PUT latency has a long tail even on an idle store, so its median is the usable statistic. A flush
		// and its downloads, which the budget does not limit, can raise it in two steps.
		put:         latencySignal{quantile: 0.5, factor: 2, marginMicroseconds: 20_000, slowFraction: 0.3, minSteps: 3, decay: shortDecay},
		searchLimit: newLimiter(), storeLimit: newLimiter(),
	}
}

// GetRate returns the current budget in bytes per second.
func (c *Controller) GetRate() float64 { return min(c.searchLimit.getRate(), c.storeLimit.getRate()) }

// Step updates the rate. If it has lowered a limit, it returns the name of the congested signals.
func (c *Controller) Step(observation Observation) (congestion string) {
	stepThroughput := float64(observation.GrantedBytes) / StepInterval.Seconds()
	c.throughput = (c.throughput + stepThroughput) / 2
	input := limiterInput{
		budget: c.GetRate(), stepThroughput: stepThroughput, throughput: c.throughput, isLimited: observation.Limited,
		requiredRate: observation.RequiredRate, hasSearches: len(observation.SearchLatencies) > 0,
	}
	if c.stepSearchLimit(observation, input) {
		congestion = "search latency"
	}
	if c.stepStoreLimit(observation, input) {
		congestion = "store latency or errors"
	}
	if congestion != "" {
		// The samples so far must not cause a second decrease, by either limit.
		c.search.window, c.put.window, c.errors.window = nil, nil, nil
	}
	return congestion
}

func (c *Controller) stepSearchLimit(observation Observation, input limiterInput) (hasDecreased bool) {
	limit := &c.searchLimit
	limit.beginStep(input.stepThroughput, max(observation.RequiredRate, MinRate))
	input.isCongested = observeLatencies(&c.search, limit, observation.SearchLatencies)
	input.isSuspect, input.maxIncrease = c.search.isSuspect(), searchIncrease
	if input.isCongested && limit.isQuiet() && limit.isBackingOff {
		// Backing off to the floor has not helped, so background traffic is not the cause.
		c.search.clearBaseline()
		limit.undoDecreases()
		return false
	}
	return limit.adjustRate(input)
}

func (c *Controller) stepStoreLimit(observation Observation, input limiterInput) (hasDecreased bool) {
	limit := &c.storeLimit
	limit.beginStep(input.stepThroughput, MinRate)
	input.isCongested, input.maxIncrease = observeLatencies(&c.put, limit, observation.PutLatencies), storeIncrease
	errors := exceedance{float64(observation.ErrorCount), float64(observation.RequestCount)}
	if limit.hasCurrentSamples() && c.errors.observe(errors) {
		input.isCongested = true
	}
	if limit.isQuiet() {
		c.errors.addToBaseline(errors)
	}
	return limit.adjustRate(input)
}

// observeLatencies tests one step's latencies for congestion, and maintains the signal's baseline.
func observeLatencies(signal *latencySignal, limit *limiter, latencies []uint32) (isCongested bool) {
	if limit.hasCurrentSamples() {
		isCongested = signal.observe(latencies, limit.isQuiet())
	}
	// A rare signal would need too long a probe, so its first samples count at any rate.
	isRare := len(latencies) < minBaselineWeight/2
	signal.addSamples(latencies, limit.isQuiet() || !signal.hasBaseline() && isRare)
	if !signal.hasBaseline() && !isRare {
		limit.startProbe()
	}
	return isCongested
}
