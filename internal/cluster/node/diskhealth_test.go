package node

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
)

func TestDiskIsStalledOnlyWhileOneProbeHasRunForTheTimeout(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		var health diskHealth
		var probeCount atomic.Int64
		started, resumed := make(chan struct{}), make(chan struct{})
		go health.runProbes(t.Context(), func() {
			if probeCount.Add(1) == 1 {
				close(started)
			}
			<-resumed
		})
		<-started
		time.Sleep(DiskStallTimeout - time.Second)
		require.False(t, health.isStalled())
		time.Sleep(2 * time.Second)
		require.True(t, health.isStalled())
		require.EqualValues(t, 1, probeCount.Load())

		close(resumed)
		for range 2 * DiskStallTimeout / diskProbeInterval {
			time.Sleep(diskProbeInterval)
			require.False(t, health.isStalled())
		}
		require.Greater(t, probeCount.Load(), int64(1))
	})
}
