package fuzztest

import (
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"
)

type recorder struct {
	testing.TB
	cleanup func()
	failed  bool
}

func (r *recorder) Cleanup(cleanup func()) { r.cleanup = cleanup }
func (r *recorder) Errorf(string, ...any)  { r.failed = true }

func TestOnlyAnAllocationAboveTheLimitFails(t *testing.T) {
	for sizeBytes, expected := range map[int]bool{baseBytes / 2: false, 2 * baseBytes: true} {
		target := &recorder{}
		LimitAllocation(target, 100)
		runtime.KeepAlive(make([]byte, sizeBytes))
		target.cleanup()
		require.Equal(t, expected, target.failed, "%d bytes", sizeBytes)
	}
}
