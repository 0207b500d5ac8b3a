package server

import (
	"os"
	"os/exec"
	"runtime"
	"runtime/metrics"
	"strings"
	"testing"

	"github.com/stretchr/testify/require"
)

func countQueuedCleanups() uint64 {
	runtime.GC()
	samples := []metrics.Sample{{Name: "/gc/cleanups/queued:cleanups"}}
	metrics.Read(samples)
	return samples[0].Value.Uint64()
}

// The tuner and the trimmer never stop, so each case runs in a child process.
func TestGOGCTurnsOffTheHeapTunerAndTheTrimmer(t *testing.T) {
	const childVariable = "SEGUE_TEST_GOGC_CHILD"
	if os.Getenv(childVariable) == "" {
		for _, value := range []string{"", "100", "off"} {
			child := exec.CommandContext(t.Context(), os.Args[0], "-test.run=^"+t.Name()+"$")
			child.Env = append(os.Environ(), childVariable+"=1", "GOGC="+value)
			output, err := child.CombinedOutput()
			require.NoError(t, err, "GOGC=%s: %s", value, output)
		}
		return
	}
	expectsTuning, initialCleanupCount := os.Getenv("GOGC") == "", countQueuedCleanups()
	startHeapTuner()
	require.Equal(t, expectsTuning, countQueuedCleanups() > initialCleanupCount, "a garbage collection runs the tuner")
	stacks := make([]byte, 1<<20)
	stacks = stacks[:runtime.Stack(stacks, true)]
	require.Equal(
		t,
		expectsTuning,
		strings.Contains(string(stacks), "startHeapTrimmer"),
		"the trimmer's goroutine exists",
	)
}
