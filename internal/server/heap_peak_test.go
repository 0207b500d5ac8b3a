package server

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/memory"
)

func TestEstimatedPeakCoversEveryGoalOfTheHeapTuner(t *testing.T) {
	for _, limitBytes := range []uint64{256 << 20, 1 << 30, 16 << 30, memory.Unlimited} {
		usableBytes := memory.GetUsableBytes(limitBytes)
		for liveBytes := uint64(minHeadroomBytes); liveBytes < 32<<30; liveBytes += liveBytes / 8 {
			percent := limitGCPercent(computeGCPercent(1<<20, liveBytes, 1<<40), liveBytes, usableBytes)
			peakBytes := liveBytes + liveBytes*uint64(percent)/100 + (limitBytes - usableBytes)
			estimatedBytes := memory.EstimatePeakBytes(liveBytes, 0, limitBytes)
			require.GreaterOrEqual(t, estimatedBytes, peakBytes, "%d of %d bytes", liveBytes, limitBytes)
			require.Equal(
				t,
				peakBytes > limitBytes,
				estimatedBytes > limitBytes,
				"%d of %d bytes",
				liveBytes,
				limitBytes,
			)
		}
	}
}
