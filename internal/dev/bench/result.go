package bench

import (
	"context"
	"encoding/json"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"time"

	"github.com/segue-db/segue/internal/base/simd"
)

const (
	minRecall               = 0.95
	minAcknowledgedFraction = 0.99
	// maxWriteStallSeconds exceeds the failover of a log.
	maxWriteStallSeconds = 10
)

// Result is the outcome of a run. docs/reference/benchmarks.md defines the figures, and scripts depend on their names.
type Result struct {
	Scenario Scenario `json:"scenario"`
	Host     string   `json:"host"`
	// Valid is set if the run counts. Otherwise InvalidReasons says why not.
	Valid          bool           `json:"valid"`
	InvalidReasons []string       `json:"invalid_reasons"`
	Targets        []TargetResult `json:"targets"`

	RowCount      int     `json:"row_count"`
	ProcessCount  int     `json:"process_count"`
	LoadRate      float64 `json:"load_rate"`
	LoadSeconds   float64 `json:"load_seconds"`
	SettleSeconds float64 `json:"settle_seconds"`
	IdleCores     float64 `json:"idle_cores"`
	IdleMaxRSSMiB float64 `json:"idle_max_rss_mib"`

	SearchRate                         float64 `json:"search_rate"`
	WriteRate                          float64 `json:"write_rate"`
	AcknowledgedFraction               float64 `json:"acknowledged_write_fraction"`
	Recall                             float64 `json:"recall"`
	BaselineP99Milliseconds            float64 `json:"baseline_p99_ms"`
	BaselineWorstWindowP99Milliseconds float64 `json:"baseline_worst_window_p99_ms"`
	WorstWindowP99Milliseconds         float64 `json:"worst_window_p99_ms"`
	WorstWindowStartSecond             float64 `json:"worst_window_start_second"`
	BoundedWorstWindowP99Milliseconds  float64 `json:"bounded_worst_window_p99_ms"`
	RecoveredWindowP99Milliseconds     float64 `json:"recovered_window_p99_ms"`
	StrongP99Milliseconds              float64 `json:"strong_p99_ms"`
	WriteP99Milliseconds               float64 `json:"write_p99_ms"`
	WriteStallSeconds                  float64 `json:"write_stall_seconds"`
	LatenessP99Milliseconds            float64 `json:"generator_lateness_p99_ms"`
	ServerCPUMicrosecondsPerSearch     float64 `json:"server_cpu_us_per_search"`

	// The host's noise in the worst window of the searches, and the echo's own worst window.
	WindowStolenCores         float64 `json:"window_stolen_cores"`
	WindowEchoP99Milliseconds float64 `json:"window_echo_p99_ms"`
	WorstEchoP99Milliseconds  float64 `json:"worst_echo_p99_ms"`

	FailedSearches           int      `json:"failed_searches"`
	FailedWrites             int      `json:"failed_writes"`
	FailedChecks             int      `json:"failed_checks"`
	RetryCount               uint64   `json:"retry_count"`
	ErrorMessages            []string `json:"error_messages"`
	ExactCheckCount          int      `json:"exact_check_count"`
	Violations               int      `json:"violations"`
	ViolationMessages        []string `json:"violation_messages"`
	MaxStalenessMilliseconds float64  `json:"max_staleness_ms"`

	RestartSeconds    float64 `json:"restart_seconds"`
	ConversionSeconds float64 `json:"conversion_seconds"`
	Converted         bool    `json:"converted"`
	OldFileCount      int     `json:"old_file_count"`

	Forecast []ForecastResult `json:"forecast,omitempty"`

	OverloadResult
	MemoryResult
	Surge    *SurgeResult  `json:"surge,omitempty"`
	Stages   []StageResult `json:"stages"`
	Events   []Event       `json:"events"`
	Timeline []Sample      `json:"timeline"`
}

// StageResult holds the figures of one stage.
type StageResult struct {
	Name                           string  `json:"name"`
	StartSecond                    float64 `json:"start_second"`
	Seconds                        float64 `json:"seconds"`
	SearchRate                     float64 `json:"search_rate"`
	WriteRate                      float64 `json:"write_rate"`
	SearchP50Milliseconds          float64 `json:"search_p50_ms"`
	SearchP99Milliseconds          float64 `json:"search_p99_ms"`
	ServerCPUMicrosecondsPerSearch float64 `json:"server_cpu_us_per_search"`
	// CPUMicrosecondsByRole is per search. The roles include the services and "bench".
	CPUMicrosecondsByRole map[string]int `json:"cpu_us_per_search_by_role"`
	Recall                float64        `json:"recall"`
	UnfilteredRecall      float64        `json:"unfiltered_recall"`
	RecallSampleCount     int            `json:"recall_sample_count"`
}

// Event is a fault or a step of the upgrade.
type Event struct {
	Second      float64 `json:"second"`
	Description string  `json:"description"`
}

// TargetResult compares a figure with its upper bound.
type TargetResult struct {
	Name  string  `json:"name"`
	Value float64 `json:"value"`
	Limit float64 `json:"limit"`
	Met   bool    `json:"met"`
}

// divide returns 0 for a zero denominator, because JSON has no NaN.
func divide[N, D int | float64](numerator N, denominator D) float64 {
	if denominator == 0 {
		return 0
	}
	return float64(numerator) / float64(denominator)
}

func (r *run) getRates(period interval) (searchRate, writeRate float64) {
	searches := r.traffic.searches.getHistogram(period)
	_, rowCount := r.traffic.countWrittenRows(period)
	seconds := period.getSlotSeconds()
	return divide(searches.count-searches.getFailureCount(), seconds), divide(rowCount, seconds)
}

func (r *run) summarizeStage(current, next *stage) StageResult {
	period := interval{current.start, next.start}
	searches := r.traffic.searches.getHistogram(period)
	result := StageResult{
		Name: current.name, StartSecond: period.start.Seconds(), Seconds: (period.end - period.start).Seconds(),
		SearchP50Milliseconds: searches.getPercentile(50), SearchP99Milliseconds: searches.getPercentile(99),
		RecallSampleCount: len(current.reservoir.samples),
	}
	result.SearchRate, result.WriteRate = r.getRates(period)
	divideBySearches := func(total time.Duration) float64 {
		return divide(total.Seconds()*1e6, result.SearchRate*result.Seconds)
	}
	result.ServerCPUMicrosecondsPerSearch = divideBySearches(next.usage.serverCPU - current.usage.serverCPU)
	result.CPUMicrosecondsByRole = map[string]int{}
	for role, total := range next.usage.cpuByRole {
		result.CPUMicrosecondsByRole[role] = int(divideBySearches(total - current.usage.cpuByRole[role]))
	}
	var sum, unfilteredSum float64
	var unfilteredCount int
	for _, sample := range current.reservoir.samples {
		if sum += sample.recall; sample.filter == (rowFilter{}) {
			unfilteredSum, unfilteredCount = unfilteredSum+sample.recall, unfilteredCount+1
		}
	}
	result.Recall, result.UnfilteredRecall = divide(
		sum,
		result.RecallSampleCount,
	), divide(
		unfilteredSum,
		unfilteredCount,
	)
	return result
}

// summarizeResult completes r.result after the traffic has stopped. runErr is what ended the run early, if anything.
func (r *run) summarizeResult(ctx context.Context, runErr error) {
	result, t := r.result, r.traffic
	// The first stage is the warm-up, and the last only marks the end.
	measured, end := r.stages[1:len(r.stages)-1], r.stages[len(r.stages)-1].start
	for _, m := range r.models {
		var samples []*recallSample
		for _, stage := range measured {
			samples = append(samples, stage.reservoir.samples...)
		}
		computeRecall(ctx, m, slices.DeleteFunc(samples, func(sample *recallSample) bool { return sample.model != m }))
	}
	whole := interval{r.stages[1].start, end}
	windows := whole
	result.Recall = 1
	for i, current := range measured {
		next := r.stages[i+2]
		stage := r.summarizeStage(current, next)
		if result.Stages = append(result.Stages, stage); stage.RecallSampleCount > 0 || stage.Name == stageBaseline {
			result.Recall = min(result.Recall, stage.Recall)
		}
		switch stage.Name {
		case stageBaseline:
			result.BaselineP99Milliseconds, result.ServerCPUMicrosecondsPerSearch = stage.SearchP99Milliseconds, stage.ServerCPUMicrosecondsPerSearch
			result.BaselineWorstWindowP99Milliseconds, _ = t.searches.findWorstWindow(
				interval{current.start, next.start},
			)
		case stageLimited:
			r.summarizeMemoryLimits(whole)
		case stageRestart:
			result.RestartSeconds, windows.start = stage.Seconds, max(current.start-windowDuration, whole.start)
		case stageConversion:
			if result.ConversionSeconds = stage.Seconds; !r.scenario.InjectFaults && r.scenario.Disruption == "" {
				windows.end = min(next.start+windowDuration, end)
			}
		}
	}
	var worstStart time.Duration
	result.WorstWindowP99Milliseconds, worstStart = t.searches.findWorstWindow(windows)
	result.WorstWindowStartSecond = worstStart.Seconds()
	result.RecoveredWindowP99Milliseconds = r.findRecoveredWindow(end)
	r.summarizeNoise(windows, worstStart)
	result.BoundedWorstWindowP99Milliseconds, _ = t.boundedSearches.findWorstWindow(windows)
	result.SearchRate, result.WriteRate = r.getRates(whole)
	result.StrongP99Milliseconds, result.WriteP99Milliseconds = t.strongSearches.getHistogram(whole).
		getPercentile(99),
		t.writes.getHistogram(whole).
			getPercentile(99)
	result.LatenessP99Milliseconds = t.lateness.getHistogram(whole).getPercentile(99)
	offered, acknowledged := t.countWrittenRows(whole)
	result.AcknowledgedFraction, result.WriteStallSeconds = 1-divide(
		offered-acknowledged,
		offered,
	), t.longestWriteStall.Seconds()
	result.FailedSearches, result.FailedWrites, result.FailedChecks = t.searches.failureCount, t.writes.failureCount, t.failedProbeCount
	result.RetryCount, result.ErrorMessages = r.client.retryCount.Load(), append([]string{}, t.errorMessages...)
	result.Violations, result.ViolationMessages = r.checker.violationCount, append([]string{}, r.checker.messages...)
	result.ExactCheckCount, result.MaxStalenessMilliseconds = r.checker.completeCheckCount, r.checker.maxStaleness.Seconds()*1000
	for i := range result.Timeline {
		t.fillSample(&result.Timeline[i])
	}
	result.Scenario, result.Forecast = r.scenario, compareForecast(r.rehearsal, result)
	result.Host = fmt.Sprintf(
		"%d cores, %s/%s, %s",
		runtime.NumCPU(),
		runtime.GOOS,
		runtime.GOARCH,
		simd.GetLevelName(),
	)
	result.evaluate(runErr)
}

// evaluate decides whether the run counts, and compares its figures with the scenario's limits.
func (r *Result) evaluate(runErr error) {
	r.InvalidReasons = []string{}
	addReason := func(applies bool, message string, arguments ...any) {
		if applies {
			r.InvalidReasons = append(r.InvalidReasons, fmt.Sprintf(message, arguments...))
		}
	}
	addReason(runErr != nil, "the run did not finish: %v", runErr)
	addReason(r.Violations > 0, "the checker found %d violations", r.Violations)
	addReason(r.Recall < minRecall, "recall is %.4f in one stage, expected at least %g", r.Recall, minRecall)
	addReason(
		r.AcknowledgedFraction < minAcknowledgedFraction,
		"%.2f%% of the writes were acknowledged, expected at least 99%%",
		100*r.AcknowledgedFraction,
	)
	addReason(r.FailedSearches > 0, "%d searches failed", r.FailedSearches)
	addReason(r.WriteStallSeconds > maxWriteStallSeconds,
		"writes stalled for %.1f s, expected at most %d", r.WriteStallSeconds, maxWriteStallSeconds)
	addReason(r.RestartSeconds > 0 && !r.Converted, "the conversion did not finish")
	r.Valid = len(r.InvalidReasons) == 0

	var figures map[string]any
	encoded, _ := json.Marshal(r)
	_ = json.Unmarshal(encoded, &figures)
	for _, name := range slices.Sorted(maps.Keys(r.Scenario.Limits)) {
		value, found := figures[name].(float64)
		limit := r.Scenario.Limits[name]
		r.Targets = append(r.Targets, TargetResult{name, value, limit, found && value <= limit && runErr == nil})
	}
	if r.Scenario.RequireFlat {
		limit := max(1.25*r.BaselineP99Milliseconds, r.BaselineP99Milliseconds+2)
		met := r.WorstWindowP99Milliseconds <= limit && limit < InfiniteMilliseconds && runErr == nil
		r.Targets = append(
			r.Targets,
			TargetResult{"worst_window_p99_ms (flat)", r.WorstWindowP99Milliseconds, limit, met},
		)
	}
}
