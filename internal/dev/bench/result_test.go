package bench

import (
	"bytes"
	"encoding/xml"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestRunCountsOnlyWithRecallWritesConversionAndNoViolation(t *testing.T) {
	for expected, damage := range map[string]func(*Result){
		"":                func(*Result) {},
		"recall":          func(r *Result) { r.Recall = 0.949 },
		"acknowledged":    func(r *Result) { r.AcknowledgedFraction = 0.989 },
		"conversion":      func(r *Result) { r.Converted = false },
		"violations":      func(r *Result) { r.Violations = 1 },
		"searches failed": func(r *Result) { r.FailedSearches = 1 },
		"stalled":         func(r *Result) { r.WriteStallSeconds = 73 },
	} {
		result := Result{Recall: 0.95, AcknowledgedFraction: 0.99, RestartSeconds: 1, Converted: true}
		damage(&result)
		result.evaluate(nil)
		require.Equal(t, expected == "", result.Valid)
		if !result.Valid {
			require.Contains(t, result.InvalidReasons[0], expected)
		}
	}
}

func TestEveryScenarioLimitNamesAFigure(t *testing.T) {
	for _, name := range ListScenarios() {
		scenario, err := NewScenario(name)
		require.NoError(t, err)
		require.NoError(t, scenario.Validate())
		result := Result{Scenario: scenario}
		result.evaluate(nil)
		for _, target := range result.Targets {
			require.True(t, target.Met, "%s: %s", name, target.Name)
		}
	}
}

func TestReportIsWellFormedAndEscapesMessages(t *testing.T) {
	result := Result{
		Stages: []StageResult{
			{Name: stageRestart, Seconds: 2},
		},
		Events:        []Event{{1, "<script>"}},
		ErrorMessages: []string{"<script>"},
		Timeline:      []Sample{{SearchP99Milliseconds: 3}, {Second: 1, SearchP99Milliseconds: InfiniteMilliseconds}},
	}
	var image, page bytes.Buffer
	require.NoError(t, result.WriteSVG(&image))
	require.NoError(t, xml.Unmarshal(image.Bytes(), new(struct{})))
	require.NoError(t, result.WriteHTML(&page))
	require.Contains(t, page.String(), "<polyline")
	require.NotContains(t, page.String(), "<script>")
	require.NotContains(t, page.String(), "NaN")
}
