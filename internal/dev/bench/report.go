package bench

import (
	"fmt"
	"html/template"
	"io"
	"strings"
	"text/tabwriter"
)

func formatMilliseconds(value float64) string {
	if value >= InfiniteMilliseconds {
		return "infinite"
	}
	return fmt.Sprintf("%.1f ms", value)
}

// listFigures returns the rows of the summary, as label and value.
func (r *Result) listFigures() (rows [][2]string) {
	add := func(label, value string, arguments ...any) {
		rows = append(rows, [2]string{label, fmt.Sprintf(value, arguments...)})
	}
	add(
		"scenario",
		"%s, seed %d: %d rows x %d dimensions, %d server processes; %s",
		r.Scenario.Name,
		r.Scenario.Seed,
		r.RowCount,
		r.Scenario.Dimension,
		r.ProcessCount,
		r.Host,
	)
	if r.Scenario.ReuseLoad {
		add("load", "reused, %.0f s until indexing settled", r.SettleSeconds)
	} else {
		add("load", "%.0f rows/s, then %.0f s until indexing settled", r.LoadRate, r.SettleSeconds)
	}
	add(
		"traffic",
		"%.0f searches/s, %.0f written rows/s (%.2f%% acknowledged), %d retries; generator p99 lateness %s",
		r.SearchRate,
		r.WriteRate,
		100*r.AcknowledgedFraction,
		r.RetryCount,
		formatMilliseconds(r.LatenessP99Milliseconds),
	)
	add(
		"search p99",
		"baseline %s, worst 10 s window %s (from %.0f s)",
		formatMilliseconds(
			r.BaselineP99Milliseconds,
		),
		formatMilliseconds(r.WorstWindowP99Milliseconds),
		r.WorstWindowStartSecond,
	)
	add(
		"host noise",
		"in that window, echo p99 %s and %.2f stolen cores; worst window of the echo %s",
		formatMilliseconds(
			r.WindowEchoP99Milliseconds,
		),
		r.WindowStolenCores,
		formatMilliseconds(r.WorstEchoP99Milliseconds),
	)
	add(
		"other p99",
		"strong searches %s, writes %s (longest stall %.1f s)",
		formatMilliseconds(r.StrongP99Milliseconds),
		formatMilliseconds(r.WriteP99Milliseconds),
		r.WriteStallSeconds,
	)
	if r.RestartSeconds > 0 {
		add(
			"upgrade",
			"restart %.1f s, conversion %.1f s (finished: %t), %d old files left",
			r.RestartSeconds,
			r.ConversionSeconds,
			r.Converted,
			r.OldFileCount,
		)
	}
	add("answers", "%d failed searches, %d violations, %d exact checks (%d failed to run), staleness at most %.0f ms",
		r.FailedSearches, r.Violations, r.ExactCheckCount, r.FailedChecks, r.MaxStalenessMilliseconds)
	for _, stage := range r.Stages {
		add(
			"stage "+stage.Name,
			"%.1f s, %.0f searches/s, p50 %s, p99 %s, recall@10 %.3f (unfiltered %.3f), %.0f server CPU µs per search",
			stage.Seconds,
			stage.SearchRate,
			formatMilliseconds(
				stage.SearchP50Milliseconds,
			),
			formatMilliseconds(stage.SearchP99Milliseconds),
			stage.Recall,
			stage.UnfilteredRecall,
			stage.ServerCPUMicrosecondsPerSearch,
		)
		add("", "CPU µs per search by process: %s", strings.Trim(fmt.Sprint(stage.CPUMicrosecondsByRole), "map[]"))
	}
	for _, figure := range r.Forecast {
		add("forecast", "%s: %.0f, actual %.0f", figure.Name, figure.Forecast, figure.Actual)
	}
	for _, target := range r.Targets {
		add(
			map[bool]string{true: "target met", false: "target MISSED"}[target.Met],
			"%s is %.4g, limit %.4g",
			target.Name,
			target.Value,
			target.Limit,
		)
	}
	for _, message := range r.ErrorMessages {
		add("error", "%s", message)
	}
	for _, message := range r.ViolationMessages {
		add("VIOLATION", "%s", message)
	}
	if r.Valid {
		add("result", "the run is valid")
	} else {
		add("result", "the run is NOT valid: %s", strings.Join(r.InvalidReasons, "; "))
	}
	return rows
}

// WriteSummary writes the main figures as text.
func (r *Result) WriteSummary(output io.Writer) error {
	table := tabwriter.NewWriter(output, 0, 0, 2, ' ', 0)
	for _, row := range r.listFigures() {
		fmt.Fprintf(table, "%s\t%s\n", row[0], row[1])
	}
	return table.Flush()
}

var reportTemplate = template.Must(template.New("report").Parse(`<!DOCTYPE html>
<html lang="en"><head><meta charset="utf-8"><title>Segue benchmark: {{.Name}}</title><style>
body { font: 14px system-ui, sans-serif; color: #1f2328; max-width: 960px; margin: 2em auto; padding: 0 1em }
th, td { text-align: left; vertical-align: top; padding: 3px 16px 3px 0; border-bottom: 1px solid #e4e7eb }
th { white-space: nowrap } table { border-collapse: collapse; margin-bottom: 2em } svg { width: 100%; height: auto }
</style></head><body><h1>Segue benchmark: {{.Name}}</h1>
<table>{{range .Rows}}<tr><th>{{index . 0}}</th><td>{{index . 1}}</td></tr>
{{end}}</table>
{{.Plot}}
</body></html>
`))

// WriteHTML writes a report that needs no other file.
func (r *Result) WriteHTML(output io.Writer) error {
	return reportTemplate.Execute(output, map[string]any{
		"Name": r.Scenario.Name,
		"Rows": r.listFigures(),
		"Plot": template.HTML(r.drawPanels(append(listMainPanels(), listDetailPanels()...))),
	})
}

// WriteSVG writes the report's main plots as one image.
func (r *Result) WriteSVG(output io.Writer) error {
	_, err := io.WriteString(output, r.drawPanels(listMainPanels()))
	return err
}
