package node

import (
	"os"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestStoreLatencyIsLowAfterOneFastPollAndHighAfterTwoSlowOnes(t *testing.T) {
	var latency storeLatency
	for _, step := range []struct {
		duration                      time.Duration
		sampleCount                   int
		expectedLowUs, expectedHighUs uint64
	}{
		{time.Millisecond, lowLatencySampleCount - 1, 0, 0},
		{time.Second, 1, 1e3, 1e3},
		{time.Second, lowLatencySampleCount - 2, 1e3, 1e6},
		{time.Second, 1, 1e6, 1e6},
		{time.Millisecond, 1, 1e3, 1e6},
		{time.Millisecond, highLatencySampleCount - 3, 1e3, 1e6},
		{time.Millisecond, 1, 1e3, 1e3},
	} {
		for range step.sampleCount {
			latency.addSample(step.duration)
		}
		report := latency.buildReport()
		require.Equal(t, step.expectedLowUs, report.GetLowUs(), "%+v", step)
		require.Equal(t, step.expectedHighUs, report.GetHighUs(), "%+v", step)
	}
}

func TestPromptRefusalsAreNoLowStoreLatency(t *testing.T) {
	var latency storeLatency
	for range highLatencySampleCount {
		latency.addPoll(time.Millisecond, os.ErrPermission)
	}
	require.EqualValues(t, bucketFaultTimeout.Microseconds(), latency.buildReport().GetHighUs())
}
