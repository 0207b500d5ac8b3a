package main

import (
	"fmt"
	"io"
	"os"
	"strings"
	"time"

	"github.com/mattn/go-isatty"

	"github.com/segue-db/segue/internal/ops/bulk"
)

const (
	barWidth     = 20
	barInterval  = 100 * time.Millisecond
	lineInterval = 2 * time.Second
	eraseLine    = "\r\x1b[K"
)

// progressDisplay redraws a bar on a terminal, and prints plain lines elsewhere.
type progressDisplay struct {
	output            io.Writer
	label             string
	isTerminal        bool
	start, lastUpdate time.Time
}

func newProgressDisplay(output io.Writer, label string) *progressDisplay {
	file, isFile := output.(*os.File)
	return &progressDisplay{
		output:     output,
		label:      label,
		isTerminal: isFile && isatty.IsTerminal(file.Fd()) && os.Getenv("TERM") != "dumb",
		start:      time.Now(),
	}
}

func (d *progressDisplay) ReportProgress(progress bulk.Progress) {
	if sinceUpdate := time.Since(
		d.lastUpdate,
	); sinceUpdate < barInterval ||
		!d.isTerminal && sinceUpdate < lineInterval {
		return
	}
	d.lastUpdate = time.Now()
	elapsed := d.lastUpdate.Sub(d.start)
	text := fmt.Sprintf("%3.0f%% %d rows", 100*progress.Fraction, progress.RowCount)
	if elapsed > time.Second && progress.Fraction > 0 {
		remaining := time.Duration(float64(elapsed) * (1/progress.Fraction - 1))
		text += fmt.Sprintf(
			", %.0f rows/s, %s left",
			float64(progress.RowCount)/elapsed.Seconds(),
			remaining.Round(time.Second),
		)
	}
	if !d.isTerminal {
		fmt.Fprintf(d.output, "%s: %s\n", d.label, text)
		return
	}
	fmt.Fprintf(
		d.output,
		"%s%s [%-*s] %s",
		eraseLine,
		d.label,
		barWidth,
		strings.Repeat("=", int(progress.Fraction*barWidth)),
		text,
	)
}

func (d *progressDisplay) ReportNotice(message string) {
	d.clearBar()
	fmt.Fprintln(d.output, message)
}

func (d *progressDisplay) clearBar() {
	if d.isTerminal {
		fmt.Fprint(d.output, eraseLine)
	}
}

func (d *progressDisplay) formatDuration(rowCount int64) string {
	seconds := time.Since(d.start).Seconds()
	return fmt.Sprintf("in %.2f s (%.0f rows/s)", seconds, float64(rowCount)/seconds)
}
