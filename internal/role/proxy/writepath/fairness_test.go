package writepath

import (
	"context"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
)

// sharedLoad is equal loaders that each use their own proxy, and retry a refusal as pymilvus does.
type sharedLoad struct{ mibPerSecond, clientCount int }

// measureLoaders returns the writes of each loader from the start of the last one, and the mean duration of a write.
func (s sharedLoad) measureLoaders(t *testing.T) (writeCounts []int64, meanDuration time.Duration) {
	const loaderCount, writeBytes, duration = 4, 2 << 20, 2 * time.Minute
	ctx, cancel := context.WithCancel(t.Context())
	log := &simulatedLog{bytesPerSecond: s.mibPerSecond << 20, latency: 50 * time.Millisecond}
	var counts [loaderCount]atomic.Int64
	var totalDuration atomic.Int64
	var clients sync.WaitGroup
	for loader := range loaderCount {
		proxy := newWriteAdmission(testMaxWriteBytes)
		for range s.clientCount {
			clients.Go(func() {
				const firstDelay = 10 * time.Millisecond
				for delay := firstDelay; ctx.Err() == nil; {
					if startTime := time.Now(); log.appendThrough(proxy, 1, writeBytes) == nil {
						counts[loader].Add(1)
						totalDuration.Add(int64(time.Since(startTime)))
						delay = firstDelay
					} else {
						time.Sleep(delay)
						delay = min(3*delay, 3*time.Second)
					}
				}
			})
		}
		time.Sleep(1300 * time.Millisecond)
	}
	totalDuration.Store(0)
	for loader := range counts {
		counts[loader].Store(0)
	}
	time.Sleep(duration)
	var totalCount int64
	for loader := range counts {
		writeCounts = append(writeCounts, counts[loader].Load())
		totalCount += writeCounts[loader]
	}
	meanDuration = time.Duration(totalDuration.Load() / totalCount)
	cancel()
	clients.Wait()
	require.Greater(t, float64(totalCount*writeBytes), 0.9*duration.Seconds()*float64(log.bytesPerSecond))
	return writeCounts, meanDuration
}

// The order of simultaneous retries varies between runs, so the test bounds the median of several loads.
func TestEqualLoadersOnDifferentProxiesGetSimilarShares(t *testing.T) {
	t.Parallel()
	var shareRatios []float64
	for _, load := range []sharedLoad{{60, 24}, {100, 24}, {100, 48}, {130, 24}, {160, 24}, {160, 48}, {200, 48}} {
		bubble.RunTest(t, func(t *testing.T) {
			writeCounts, meanDuration := load.measureLoaders(t)
			shareRatios = append(shareRatios, float64(slices.Max(writeCounts))/float64(slices.Min(writeCounts)))
			require.Less(t, meanDuration, maxTargetDuration)
		})
	}
	slices.Sort(shareRatios)
	require.Less(t, shareRatios[len(shareRatios)/2], 1.7, shareRatios)
}
