package bench

import (
	"context"
	"math"
	"math/rand/v2"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
)

// surgeOnset is left out of a surge's figures, since a server cannot tell an overload from a burst at once.
const surgeOnset = 2 * time.Second

// noRetryKey marks a context whose requests are attempted once.
type noRetryKey struct{}

// SurgeResult holds the figures of the extra requests of a surge.
type SurgeResult struct {
	AnsweredSearchRate     float64 `json:"answered_search_rate"`
	RefusedSearchRate      float64 `json:"refused_search_rate"`
	AnsweredP50Ms          float64 `json:"answered_p50_ms"`
	AnsweredP99Ms          float64 `json:"answered_p99_ms"`
	RefusalP99Ms           float64 `json:"refusal_p99_ms"`
	AcknowledgedWriteRate  float64 `json:"acknowledged_write_rate"`
	AcknowledgedWriteP99Ms float64 `json:"acknowledged_write_p99_ms"`
	// The regular traffic during the surge, with its retries.
	RegularStrongP99Ms float64 `json:"regular_strong_p99_ms"`
	RegularWriteP99Ms  float64 `json:"regular_write_p99_ms"`
}

// newExtraTraffic returns traffic to models that is not retried, and that the run's own figures omit.
func (r *run) newExtraTraffic(ctx context.Context, models []*model) *traffic {
	return &traffic{
		ctx: context.WithValue(ctx, noRetryKey{}, true), scenario: &r.scenario, client: r.client, checker: &r.checker,
		models: models, origin: r.traffic.origin, reservoir: &reservoir{},
		offeredRows: map[int]int{}, acknowledgedRows: map[int]int{},
	}
}

// runSurge adds requests that are not retried to the regular traffic, and then lets the cluster recover.
func (r *run) runSurge(ctx context.Context) error {
	s := &r.scenario
	surge := r.newExtraTraffic(ctx, r.models)
	r.beginStage(stageSurge)
	period := interval{surge.getTime() + min(surgeOnset, s.BaselineDuration/2), surge.getTime() + s.BaselineDuration}
	surgeContext, cancel := context.WithTimeout(ctx, s.BaselineDuration)
	defer cancel()
	startGenerator := func(rate float64, seed uint64, send func(time.Duration, *rand.Rand)) {
		surge.generators.Go(func() {
			runOpenLoop(
				surgeContext,
				surge.origin,
				arrivalProcess{rate, getBurstFactor, seed},
				send,
				func(time.Duration) {},
			)
		})
	}
	startGenerator(s.SurgeSearchRate, s.Seed+3, surge.sendSearch)
	startGenerator(s.SurgeWriteRate/meanBatchRowCount, s.Seed+4, surge.sendWrite)
	<-surgeContext.Done()
	r.beginStage(stageRecovery)
	err := syncutil.SleepOrError(ctx, s.BaselineDuration)
	surge.generators.Wait()

	seconds := period.getSlotSeconds()
	answered, refused := surge.searches.getHistogram(period).dropFailures(), surge.searchFailures.getHistogram(period)
	_, rowCount := surge.countWrittenRows(period)
	r.result.Surge = &SurgeResult{
		AnsweredSearchRate: math.Round(
			divide(answered.count, seconds),
		),
		RefusedSearchRate: math.Round(divide(refused.count, seconds)),
		AnsweredP50Ms: answered.getPercentile(
			50,
		),
		AnsweredP99Ms:          answered.getPercentile(99),
		RefusalP99Ms:           refused.getPercentile(99),
		AcknowledgedWriteRate:  math.Round(divide(rowCount, seconds)),
		AcknowledgedWriteP99Ms: surge.writes.getHistogram(period).dropFailures().getPercentile(99),
		RegularStrongP99Ms:     r.traffic.strongSearches.getHistogram(period).getPercentile(99),
		RegularWriteP99Ms:      r.traffic.writes.getHistogram(period).getPercentile(99),
	}
	r.printf("surge: %+v", *r.result.Surge)
	return err
}

func (h *histogram) dropFailures() *histogram {
	h.count, h.bins[failureBin] = h.count-h.bins[failureBin], 0
	return h
}
