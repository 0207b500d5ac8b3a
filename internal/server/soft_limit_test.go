package server

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"testing"

	"github.com/stretchr/testify/require"
)

func TestHeapGoalStaysWithinTheLimitWhenTheLiveHeapGrowsInOneCycle(t *testing.T) {
	const earlierLiveBytes, liveBytes, limitBytes = 32 << 20, 192 << 20, 512 << 20
	t.Setenv("GOMEMLIMIT", "")
	defer debug.SetMemoryLimit(debug.SetMemoryLimit(-1))
	defer debug.SetGCPercent(debug.SetGCPercent(limitGCPercent(400, earlierLiveBytes, limitBytes)))
	new(heapTuner).setSoftLimit(earlierLiveBytes, limitBytes)
	live := make([]byte, liveBytes)
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/heap/goal:bytes"}}
	metrics.Read(samples)
	runtime.KeepAlive(live)
	require.LessOrEqual(t, samples[0].Value.Uint64(), uint64(limitBytes))
}
