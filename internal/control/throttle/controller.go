package throttle

import (
	"math"
	"time"
)

// StepInterval is the time between two calls of Controller.Step.
const StepInterval = 500 * time.Millisecond

// Rates are in bytes per second. journal/control/throttle.md has the measurements.
const (
	// minRate guarantees progress.
	minRate     = 4 << 20
	initialRate = 32 << 20
	// phaseSteps is the length of a slowdown that counts, and of a pause. It outlasts the delay of the reports, a
	// flush, and the pause of a process.
	phaseSteps = 3
	// errorHoldSteps extends a pause while the store returns errors, which can outlast the load that caused them.
	errorHoldSteps = 30

	decreaseFactor = 0.75
	// The increase per step grows by acceleration in each step since a decrease. Feedback is three steps late, so
	// the rate overshoots by the cube of the increase, which maxSearchIncrease bounds while there are searches.
	acceleration                   = 0.0015
	maxSearchIncrease, maxIncrease = 0.05, 0.5
)

// Observation is what happened during one step.
type Observation struct {
	// Latencies are in microseconds. StoreErrors has 1 for a request that failed, and 0 for any other.
	SearchLatencies, PutLatencies, StoreErrors Samples
	// GrantedBytes is the budget that was used, and Limited is set if a request waited for it.
	GrantedBytes uint64
	Limited      bool
	// RequiredRate is the rate that compaction needs to keep up with the writes.
	RequiredRate float64
}

// Controller finds the highest background rate that does not slow clients down. A slowdown lowers the rate. If it
// persists, a pause of the background work tests its cause. One that also outlasts the pause, as a peak of client
// traffic does, becomes the baseline, and the decrease is undone.
type Controller struct {
	signals [3]signal
	// previousRate is the rate before the last decrease, and throughput is the smoothed granted rate outside pauses.
	rate, previousRate, throughput float64
	stepsSinceDecrease             float64
	pause                          pause
}

// pause holds the rate at the floor of a signal, which had slowMean before it.
type pause struct {
	signal         *signal
	slowMean       float64
	remainingSteps int
	// For holdSteps, the pause does not advance while the signal is over twice its baseline, which stays.
	holdSteps int
}

// NewController returns a controller without baselines.
func NewController() *Controller {
	return &Controller{rate: initialRate, stepsSinceDecrease: math.Inf(1), signals: [...]signal{
		{name: "search latency", margin: 100, needsBaseline: true},
		{name: "PUT latency", margin: 12_000, measuresQueue: true, needsBaseline: true},
		{name: "store errors", margin: 0.005, holdSteps: errorHoldSteps},
	}}
}

// GetRate returns the current budget in bytes per second.
func (c *Controller) GetRate() float64 {
	if c.pause.remainingSteps > 0 {
		return c.pause.signal.floor
	}
	return c.rate
}

// Step updates the rate. If it has lowered it for congestion, it returns the name of the signal.
func (c *Controller) Step(observation Observation) (congestion string) {
	stepThroughput := float64(observation.GrantedBytes) / StepInterval.Seconds()
	if c.pause.remainingSteps == 0 {
		c.throughput = (c.throughput + stepThroughput) / 2
	}
	// Missing compaction slows searches too, so only the store can hold the rate below the required one.
	floors := [...]float64{max(observation.RequiredRate, minRate), minRate, minRate}
	samples := [...]Samples{observation.SearchLatencies, observation.PutLatencies, observation.StoreErrors}
	usedRate, slowest := min(c.GetRate(), c.throughput), 0
	for index := range c.signals {
		isHeld := c.pause.holdSteps > 0 && c.pause.signal == &c.signals[index]
		c.signals[index].observeStep(samples[index], floors[index], usedRate <= floors[index] && !isHeld)
		if c.signals[index].slowStepCount > c.signals[slowest].slowStepCount {
			slowest = index
		}
	}
	c.stepsSinceDecrease++
	followsDecrease := c.stepsSinceDecrease <= 2*phaseSteps
	switch signal := &c.signals[slowest]; {
	case c.pause.remainingSteps > 0:
		c.continuePause()
	case signal.slowStepCount == 0:
		c.followDemand(observation, stepThroughput)
	case signal.slowStepCount < phaseSteps && (!signal.showsQueue() || followsDecrease):
	case followsDecrease:
		c.pause = pause{signal: signal, slowMean: signal.mean, remainingSteps: phaseSteps, holdSteps: signal.holdSteps}
	default:
		c.previousRate, c.rate, c.stepsSinceDecrease = c.rate, max(decreaseFactor*usedRate, signal.floor), 0
		for index := range c.signals {
			c.signals[index].slowStepCount = 0
		}
		return signal.name
	}
	return ""
}

// continuePause undoes the last decrease if the signal has not recovered by the end of the pause.
func (c *Controller) continuePause() {
	// A baseline is one noisy step, so a small excess must not hold the work.
	if signal := c.pause.signal; c.pause.holdSteps > 0 && signal.isHigher(signal.mean, 2*signal.baseline) {
		c.pause.holdSteps--
		return
	}
	c.pause.holdSteps = 0
	c.pause.remainingSteps--
	if signal := c.pause.signal; c.pause.remainingSteps == 0 && !signal.isHigher(c.pause.slowMean, signal.baseline) {
		c.rate, c.stepsSinceDecrease = c.previousRate, math.Inf(1)
	}
}

// followDemand raises a rate that limits the work. An unused one is no evidence of spare bandwidth, so it decays.
func (c *Controller) followDemand(observation Observation, stepThroughput float64) {
	increase := maxIncrease
	if observation.SearchLatencies.count > 0 {
		increase = maxSearchIncrease
	}
	target := max(initialRate, observation.RequiredRate, min(c.rate, 2*c.throughput))
	if observation.Limited && stepThroughput > c.rate/2 {
		target = math.Inf(1)
	}
	c.rate = min(max(target, c.rate*(1-maxSearchIncrease)), c.rate*(1+min(increase, acceleration*c.stepsSinceDecrease)))
}
