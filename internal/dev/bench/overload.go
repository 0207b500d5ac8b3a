package bench

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
)

const (
	// The searches of the overloaded collection scan many lists, so that the query nodes are the bottleneck.
	overloadParameters = `{"probe_count": 1000}`
	scanParameters     = `{"exact": true}`
	// capacityClientCount closed-loop clients saturate the query nodes without a refusal.
	capacityClientCount = 64
	scanClientCount     = 64
	// The surge and the recovery offer these multiples of the capacity.
	surgeFactor, recoveryFactor = 3, 0.5
	// recoveryTimeout is the time after the surge from which a refusal counts.
	recoveryTimeout = time.Second
)

// OverloadResult holds the figures of the stages that overload the first collection.
type OverloadResult struct {
	CapacityRate float64 `json:"capacity_rate"`
	GoodputRate  float64 `json:"goodput_rate"`
	// GoodputLoss is the fraction of the capacity that the surge has lost.
	GoodputLoss             float64 `json:"goodput_loss"`
	AdmittedP99Milliseconds float64 `json:"admitted_p99_ms"`
	LateRefusalCount        int     `json:"late_refusal_count"`
	RecoveryP99Milliseconds float64 `json:"recovery_p99_ms"`
	ScanRate                float64 `json:"scan_rate"`
	// These divide the p99 of the other collections in a stage by that of the baseline.
	SurgeP99Ratio float64 `json:"surge_p99_ratio"`
	ScanP99Ratio  float64 `json:"scan_p99_ratio"`
}

// overloadStage is a stage with extra searches of the first collection.
type overloadStage struct {
	*traffic
	period interval
}

// getAnswers returns the latencies of the answered searches, and their rate.
func (s overloadStage) getAnswers() (answered *histogram, rate float64) {
	answered = s.searches.getHistogram(s.period).dropFailures()
	return answered, math.Round(divide(answered.count, s.period.getSlotSeconds()))
}

// runOverloadStage calls generate with a context that lasts for the stage. It does not wait for the last searches.
func (r *run) runOverloadStage(name string, extra *traffic, generate func(context.Context)) (overloadStage, error) {
	r.beginStage(name)
	start, duration := extra.getTime(), r.scenario.BaselineDuration
	ctx, cancel := context.WithTimeout(extra.ctx, duration)
	defer cancel()
	extra.generators.Go(func() { generate(ctx) })
	<-ctx.Done()
	// The first and the last slot are shared with other stages.
	return overloadStage{extra, interval{start + slotDuration, start + duration}}, extra.ctx.Err()
}

// runOverload measures the capacity of the first collection, exceeds it, lets the cluster recover, and then scans.
func (r *run) runOverload(ctx context.Context) error {
	searches, scans := r.newExtraTraffic(ctx, r.models[:1]), r.newExtraTraffic(ctx, r.models[:1])
	defer searches.generators.Wait()
	defer scans.generators.Wait()
	searches.searchParameters, scans.searchParameters = overloadParameters, scanParameters
	baseline := r.traffic.searches.getHistogram(interval{r.stages[1].start, r.traffic.getTime()})
	getP99Ratio := func(stage overloadStage) float64 {
		return divide(r.traffic.searches.getHistogram(stage.period).getPercentile(99), baseline.getPercentile(99))
	}
	offerRate := func(rate float64, seed uint64) func(context.Context) {
		process := arrivalProcess{rate, func(time.Duration) float64 { return 1 }, r.scenario.Seed + seed}
		return func(ctx context.Context) {
			runOpenLoop(ctx, searches.origin, process, searches.sendSearch, searches.dropSearch)
		}
	}

	capacity, err := r.runOverloadStage(stageCapacity, searches, func(ctx context.Context) {
		runClosedLoop(ctx, searches.origin, capacityClientCount, r.scenario.Seed+3, searches.sendSearch)
	})
	if err != nil {
		return err
	}
	searches.generators.Wait()
	_, capacityRate := capacity.getAnswers()
	surge, err := r.runOverloadStage(stageSurge, searches, offerRate(surgeFactor*capacityRate, 4))
	if err != nil {
		return err
	}
	recovery, err := r.runOverloadStage(stageRecovery, searches, offerRate(recoveryFactor*capacityRate, 5))
	if err != nil {
		return err
	}
	scan, err := r.runOverloadStage(stageScans, scans, func(ctx context.Context) {
		runClosedLoop(ctx, scans.origin, scanClientCount, r.scenario.Seed+6, func(at time.Duration, random *rand.Rand) {
			scans.sendSearch(at, random)
			// This stands for a client's backoff after a refusal.
			syncutil.Sleep(ctx, 10*time.Millisecond)
		})
	})
	searches.generators.Wait()
	scans.generators.Wait()

	recovery.period.start = surge.period.end + recoveryTimeout
	recovered := searches.searches.getHistogram(recovery.period)
	admitted, goodputRate := surge.getAnswers()
	_, scanRate := scan.getAnswers()
	r.result.OverloadResult = OverloadResult{
		CapacityRate: capacityRate, GoodputRate: goodputRate, GoodputLoss: 1 - divide(goodputRate, capacityRate),
		AdmittedP99Milliseconds: admitted.getPercentile(99), ScanRate: scanRate,
		LateRefusalCount: recovered.getFailureCount(), RecoveryP99Milliseconds: recovered.getPercentile(99),
		SurgeP99Ratio: getP99Ratio(surge), ScanP99Ratio: getP99Ratio(scan),
	}
	r.printf("overload: %+v", r.result.OverloadResult)
	return err
}
