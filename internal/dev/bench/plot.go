package bench

import (
	"fmt"
	"html"
	"math"
	"strings"

	"github.com/segue-db/segue/internal/dev/localcluster"
)

// The geometry of a plot, in pixels.
const (
	imageWidth, marginLeft, marginRight, marginTop = 920.0, 60.0, 20.0, 22.0
	panelHeight, panelGap                          = 100.0, 52.0
)

var lineColors = []string{"#0969da", "#d4760a", "#1a7f37", "#8250df", "#cf222e"}

type series struct {
	label    string
	getValue func(*Sample) float64
}

type panel struct {
	title string
	lines []series
}

func listMainPanels() []panel {
	const older, newer = localcluster.OldGeneration, localcluster.NewGeneration
	return []panel{
		{"Search latency (ms)", []series{
			{"p99 of 10 s", func(s *Sample) float64 { return s.WindowP99Milliseconds }},
			{"p99 of 1 s", func(s *Sample) float64 { return s.SearchP99Milliseconds }},
			{"median", func(s *Sample) float64 { return s.SearchP50Milliseconds }},
		}},
		{"Rate (per second)", []series{
			{"searches", func(s *Sample) float64 { return float64(s.SearchRate) }},
			{"written rows", func(s *Sample) float64 { return float64(s.WriteRate) }},
			{"failed searches", func(s *Sample) float64 { return float64(s.FailedSearches) }},
		}},
		{"Ready nodes", []series{
			{"generation 2", func(s *Sample) float64 { return float64(s.NodesByGeneration[newer]) }},
			{"generation 1", func(s *Sample) float64 { return float64(s.NodesByGeneration[older]) }},
		}},
		{"Stored data (MiB)", []series{
			{"format 2", func(s *Sample) float64 { return float64(s.BytesByFormat[newer]) / (1 << 20) }},
			{"format 1", func(s *Sample) float64 { return float64(s.BytesByFormat[older]) / (1 << 20) }},
			{"unreferenced", func(s *Sample) float64 { return float64(s.UnreferencedBytes) / (1 << 20) }},
		}},
	}
}

func listDetailPanels() []panel {
	cores, memory := panel{title: "CPU (cores)"}, panel{title: "Resident memory (MiB)"}
	for _, role := range []string{localcluster.RoleQuery, localcluster.RoleProxy, localcluster.RoleData, localcluster.RoleStream, localcluster.ServiceStore} {
		cores.lines = append(cores.lines, series{role, func(s *Sample) float64 { return s.CoresByRole[role] }})
		memory.lines = append(
			memory.lines,
			series{role, func(s *Sample) float64 { return float64(s.RSSBytesByRole[role]) / (1 << 20) }},
		)
	}
	return []panel{
		{"Other p99 of 1 s (ms)", []series{
			{"strong searches", func(s *Sample) float64 { return s.StrongP99Milliseconds }},
			{"writes", func(s *Sample) float64 { return s.WriteP99Milliseconds }},
		}},
		{"Object store (MiB/s)", []series{
			{"traffic", func(s *Sample) float64 { return float64(s.StoreBytesPerSecond) / (1 << 20) }},
			{"compaction budget", func(s *Sample) float64 { return float64(s.BudgetBytesPerSecond) / (1 << 20) }},
		}},
		{"Objects", []series{
			{"segments", func(s *Sample) float64 { return float64(s.SegmentCount) }},
			{"log chunks", func(s *Sample) float64 { return float64(s.LogChunkCount) }},
		}},
		cores, memory,
	}
}

// roundUpStep returns the lowest number of the form {1, 2, 5} x 10^n that is at least value.
func roundUpStep(value float64) float64 {
	magnitude := math.Pow(10, math.Floor(math.Log10(value)))
	for _, factor := range []float64{1, 2, 5} {
		if factor*magnitude >= value {
			return factor * magnitude
		}
	}
	return 10 * magnitude
}

// drawPanels returns an SVG image with one panel below the other, over the time after the warm-up.
func (r *Result) drawPanels(panels []panel) string {
	samples, first := r.Timeline, 0.0
	if len(r.Stages) > 0 {
		first = math.Floor(r.Stages[0].StartSecond)
		samples = samples[min(int(first), len(samples)):]
	}
	duration := max(float64(len(samples)), 1)
	getX := func(second float64) float64 {
		return marginLeft + min((second-first)/duration, 1)*(imageWidth-marginLeft-marginRight)
	}
	height := marginTop + float64(len(panels))*(panelHeight+panelGap)
	var image strings.Builder
	fmt.Fprintf(
		&image,
		`<svg xmlns="http://www.w3.org/2000/svg" viewBox="0 0 %g %g" font-family="sans-serif" font-size="12" fill="#424a53">`+"\n",
		imageWidth,
		height,
	)
	image.WriteString(`<rect width="100%" height="100%" fill="#fff"/>` + "\n")
	drawText := func(x, y float64, attributes, text string) {
		fmt.Fprintf(&image, `<text x="%.1f" y="%.1f" %s>%s</text>`+"\n", x, y, attributes, html.EscapeString(text))
	}
	for _, stage := range r.Stages {
		left, right := getX(stage.StartSecond), getX(stage.StartSecond+stage.Seconds)
		if color, shaded := map[string]string{stageRestart: "#fff1d6", stageConversion: "#e6f1fc", stageWithWrites: "#e6f1fc"}[stage.Name]; shaded {
			fmt.Fprintf(&image, `<rect x="%.1f" width="%.1f" height="100%%" fill="%s"/>`+"\n", left, right-left, color)
		}
		drawText((left+right)/2, 14, `text-anchor="middle" font-style="italic"`, stage.Name)
	}
	for _, event := range r.Events {
		fmt.Fprintf(
			&image,
			`<path d="M%.1f %g V%g" stroke="#8c959f" stroke-dasharray="2 4"><title>%s</title></path>`+"\n",
			getX(event.Second),
			marginTop,
			height,
			html.EscapeString(event.Description),
		)
	}
	for i, panel := range panels {
		top := marginTop + 26 + float64(i)*(panelHeight+panelGap)
		highest := 1.0
		for _, line := range panel.lines {
			for j := range samples {
				if value := line.getValue(&samples[j]); value != InfiniteMilliseconds {
					highest = max(highest, value)
				}
			}
		}
		step := roundUpStep(highest / 4)
		highest = math.Ceil(highest/step) * step
		// An infinite latency is drawn at the top.
		getY := func(value float64) float64 { return top + panelHeight*(1-min(value/highest, 1)) }
		for value := 0.0; value <= highest; value += step {
			fmt.Fprintf(
				&image,
				`<path d="M%g %.1f H%g" stroke="#d8dee4"/>`+"\n",
				marginLeft,
				getY(value),
				imageWidth-marginRight,
			)
			drawText(marginLeft-6, getY(value)+4, `text-anchor="end"`, fmt.Sprintf("%g", value))
		}
		timeStep := roundUpStep(duration / 10)
		for second := math.Ceil(first/timeStep) * timeStep; second <= first+duration; second += timeStep {
			drawText(getX(second), top+panelHeight+15, `text-anchor="middle"`, fmt.Sprintf("%g s", second))
		}
		drawText(marginLeft, top-8, `font-weight="bold"`, panel.title)
		for j, line := range panel.lines {
			drawText(
				imageWidth-marginRight-115*float64(len(panel.lines)-1-j),
				top-8,
				`text-anchor="end" fill="`+lineColors[j]+`"`,
				line.label,
			)
			fmt.Fprintf(
				&image,
				`<polyline fill="none" stroke-width="1.5" stroke-linejoin="round" stroke="%s" points="`,
				lineColors[j],
			)
			for k := range samples {
				fmt.Fprintf(
					&image,
					"%.1f,%.1f ",
					getX(float64(samples[k].Second)+0.5),
					getY(line.getValue(&samples[k])),
				)
			}
			image.WriteString("\"/>\n")
		}
	}
	return image.String() + "</svg>\n"
}
