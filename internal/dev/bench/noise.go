package bench

import (
	"context"
	"errors"
	"io"
	"net"
	"time"

	"github.com/prometheus/procfs"
)

// echoInterval is the time between two messages of the echo.
const echoInterval = 4 * time.Millisecond

// readStolenTime returns the total time for which a hypervisor has withheld the host's processors, or 0 without procfs.
func readStolenTime() time.Duration {
	filesystem, err := procfs.NewDefaultFS()
	if err != nil {
		return 0
	}
	statistics, _ := filesystem.Stat()
	return time.Duration(statistics.CPUTotal.Steal * float64(time.Second))
}

// runEcho measures the host's own latency until ctx ends: one byte goes through a loopback socket and back, with
// no other work. Its latency counts from the scheduled time, as that of a search does.
func (t *traffic) runEcho(ctx context.Context) error {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	if err != nil {
		return err
	}
	defer listener.Close()
	go func() {
		server, err := listener.Accept()
		if err == nil {
			defer server.Close()
			_, _ = io.Copy(server, server)
		}
	}()
	connection, err := net.Dial("tcp", listener.Addr().String())
	if err != nil {
		return err
	}
	defer connection.Close()
	timer := newPreciseTimer()
	defer timer.close()
	message := make([]byte, 1)
	for scheduledAt := t.getTime(); ctx.Err() == nil; scheduledAt += echoInterval {
		if remaining := scheduledAt - t.getTime(); remaining > 0 {
			timer.sleepFor(remaining)
		}
		_, writeError := connection.Write(message)
		_, readError := connection.Read(message)
		if err := errors.Join(writeError, readError); err != nil {
			return err
		}
		t.echoes.record(scheduledAt, t.getTime()-scheduledAt)
	}
	return nil
}

// summarizeNoise describes the host during the worst window of the searches, and during its own worst window.
func (r *run) summarizeNoise(windows interval, worstStart time.Duration) {
	result, worst := r.result, interval{worstStart, worstStart + windowDuration}
	result.WindowEchoP99Milliseconds = r.traffic.echoes.getHistogram(worst).getPercentile(99)
	result.WorstEchoP99Milliseconds, _ = r.traffic.echoes.findWorstWindow(windows)
	for _, sample := range result.Timeline {
		at := time.Duration(sample.Second) * time.Second
		if worst.start <= at && at < worst.end {
			result.WindowStolenCores += sample.StolenCores / windowDuration.Seconds()
		}
	}
}
