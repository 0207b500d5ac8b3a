package bench

import (
	"context"
	"fmt"
	"maps"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/localcluster"
	"github.com/segue-db/segue/internal/ops/admin"
)

const stageRehearsal = "rehearsal"

// ForecastResult compares one figure of a rehearsal's forecast with the conversion.
type ForecastResult struct {
	Name     string  `json:"name"`
	Forecast float64 `json:"forecast"`
	Actual   float64 `json:"actual"`
}

// rehearseUpgrade runs the stage stageRehearsal, if the scenario has a RehearsalDuration.
func (r *run) rehearseUpgrade(ctx context.Context) (err error) {
	if r.scenario.RehearsalDuration == 0 {
		return nil
	}
	r.beginStage(stageRehearsal)
	r.rehearsal, err = r.operator.RehearseUpgrade(ctx, &seguepb.RehearsalRequest{
		TargetGeneration: localcluster.NewGeneration, DurationMs: uint32(r.scenario.RehearsalDuration.Milliseconds()),
	})
	if err != nil {
		return fmt.Errorf("rehearse the upgrade: %w", err)
	}
	return r.rehearsal.CheckProblems()
}

// compareForecast returns the duration, the stored bytes, and the peak memory of each node.
func compareForecast(rehearsal admin.RehearsalReport, result *Result) []ForecastResult {
	if rehearsal.Generation == 0 || !result.Converted {
		return nil
	}
	const mebibyte = 1 << 20
	var storedBytes uint64
	peakBytes := map[string]uint64{}
	for _, sample := range result.Timeline {
		if sample.Stage != stageConversion {
			continue
		}
		storedBytes = sample.BytesByFormat[localcluster.NewGeneration]
		for id, usedBytes := range sample.memoryBytesByNode {
			peakBytes[id] = max(peakBytes[id], usedBytes)
		}
	}
	memory := map[string]ForecastResult{}
	for _, node := range rehearsal.Nodes {
		memory[node.ID] = ForecastResult{
			node.ID + " MiB", float64(node.PeakMemoryBytes) / mebibyte, float64(peakBytes[node.ID]) / mebibyte,
		}
	}
	comparisons := []ForecastResult{
		{"seconds", rehearsal.ForecastSeconds, result.ConversionSeconds},
		{"stored MiB", float64(rehearsal.ForecastBytes) / mebibyte, float64(storedBytes) / mebibyte},
	}
	for _, id := range slices.Sorted(maps.Keys(memory)) {
		comparisons = append(comparisons, memory[id])
	}
	return comparisons
}
