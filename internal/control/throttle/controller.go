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
	// initialWorkerRate raises the initial rate in a cluster with many workers.
	initialWorkerRate = 16 << 20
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

	// slowStartIncrease replaces maxSearchIncrease up to slowStartWorkerRate per worker, or up to a throughput that was
	// harmless before, except near the last slowdown. journal/control/conversion-speed.md has the measurements.
	slowStartIncrease   = 0.12
	slowStartWorkerRate = 64 << 20
	// Rates from half of the last slowdown's to maxNearRatio times it are near that slowdown.
	maxNearRatio = 1.25

	// sustainedWeight is the weight of one step in the sustained throughput. Up to maxSteadyRatio times that, no rise
	// of the work explains a slowdown.
	sustainedWeight = 0.1
	maxSteadyRatio  = 1.1
	// trialSteps is the time after a recovery in which a slowdown shows that the recovery was wrong.
	trialSteps = 10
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
	// WorkerCount is the number of nodes that can compact.
	WorkerCount int
}

// Controller finds the highest background rate that does not slow clients down. A slowdown lowers the rate. If it
// persists, a pause of the background work tests its cause. One that also outlasts the pause, as a peak of client
// traffic does, becomes the baseline, and the decrease is undone. One that began at a steady throughput is probably
// noise, so that throughput is tried again as soon as the slowdown has ended.
type Controller struct {
	signals [3]signal
	// previousRate is the rate before the last decrease, and throughput is the smoothed granted rate outside pauses.
	rate, previousRate, throughput float64
	stepsSinceDecrease             float64
	pause                          pause

	// sustainedThroughput is the mean of the recent steps without a slowdown, and peakThroughput its maximum.
	sustainedThroughput, peakThroughput float64
	// slowRate is the throughput at the last decrease, or 0. isReproduced is set if the previous one was near it.
	slowRate     float64
	isReproduced bool
	// recoveryRate, unless it is 0, replaces the decreased rate when normalStepCount reaches phaseSteps.
	recoveryRate float64
	// normalStepCount is the number of consecutive steps without a slowdown or a pause.
	normalStepCount, stepsSinceRecovery int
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
	c.stepsSinceRecovery++
	normalStepCount := c.normalStepCount
	c.normalStepCount = 0
	switch signal := &c.signals[slowest]; {
	case c.pause.remainingSteps > 0:
		c.continuePause()
	case signal.slowStepCount == 0:
		c.normalStepCount = normalStepCount + 1
		c.sustainedThroughput += sustainedWeight * (stepThroughput - c.sustainedThroughput)
		c.peakThroughput = max(c.peakThroughput, c.sustainedThroughput)
		c.recoverRate()
		c.followDemand(observation, stepThroughput)
	case signal.slowStepCount < phaseSteps && (!signal.showsQueue() || followsDecrease):
	case followsDecrease:
		c.pause = pause{signal: signal, slowMean: signal.mean, remainingSteps: phaseSteps, holdSteps: signal.holdSteps}
	default:
		c.decreaseRate(usedRate, signal.floor)
		return signal.name
	}
	return ""
}

func (c *Controller) decreaseRate(usedRate, floor float64) {
	c.previousRate, c.rate, c.stepsSinceDecrease = c.rate, max(decreaseFactor*usedRate, floor), 0
	c.isReproduced, c.slowRate, c.recoveryRate = c.isNearSlowRate(usedRate), usedRate, 0
	if usedRate <= maxSteadyRatio*c.sustainedThroughput && c.stepsSinceRecovery > trialSteps {
		c.recoveryRate = min(c.sustainedThroughput, c.previousRate)
	}
	for index := range c.signals {
		c.signals[index].slowStepCount = 0
	}
}

func (c *Controller) isNearSlowRate(rate float64) bool {
	return rate >= c.slowRate/2 && rate <= maxNearRatio*c.slowRate
}

// recoverRate returns to a throughput that was harmless until the slowdown. If the slowdown was no noise, it recurs.
func (c *Controller) recoverRate() {
	if c.recoveryRate > 0 && c.normalStepCount >= phaseSteps {
		c.rate, c.recoveryRate, c.stepsSinceRecovery = max(c.rate, c.recoveryRate), 0, 0
	}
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
	workerCount := float64(observation.WorkerCount)
	idleRate := workerCount * initialWorkerRate
	if c.isReproduced {
		idleRate = min(idleRate, c.slowRate/2)
	}
	target := max(initialRate, idleRate, observation.RequiredRate, min(c.rate, 2*c.throughput))
	if observation.Limited && stepThroughput > c.rate/2 {
		target = math.Inf(1)
	}
	increase := min(acceleration*c.stepsSinceDecrease, maxIncrease)
	switch limit := max(workerCount*slowStartWorkerRate, c.peakThroughput); {
	case observation.SearchLatencies.count == 0:
	case c.rate*(1+slowStartIncrease) <= limit && !c.isNearSlowRate(c.rate):
		increase = slowStartIncrease
	case c.rate < workerCount*slowStartWorkerRate && !c.isReproduced:
		// A single slowdown at so low a rate is probably noise.
		increase = maxSearchIncrease
	default:
		increase = min(increase, maxSearchIncrease)
	}
	c.rate = min(max(target, c.rate*(1-maxSearchIncrease)), c.rate*(1+increase))
}
