package bench

import (
	"context"
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// newSteadyLog has one request per millisecond for a minute, each of 2 ms unless getLatency returns another value.
func newSteadyLog(getLatency func(at time.Duration) time.Duration) *latencyLog {
	var log latencyLog
	for at := time.Duration(0); at < time.Minute; at += time.Millisecond {
		log.record(at, max(getLatency(at), 2*time.Millisecond))
	}
	return &log
}

func TestWorstWindowFindsAStallAcrossAlignedWindows(t *testing.T) {
	// 120 slow requests exceed 1% of a window, but neither half does.
	log := newSteadyLog(func(at time.Duration) time.Duration {
		if at >= 29940*time.Millisecond && at < 30060*time.Millisecond {
			return 50 * time.Millisecond
		}
		return 0
	})
	p99, start := log.findWorstWindow(interval{0, time.Minute})
	require.InEpsilon(t, 50, p99, 0.006)
	require.Equal(t, 20100*time.Millisecond, start)
	require.InEpsilon(t, 2, log.getHistogram(interval{0, time.Minute}).getPercentile(99), 0.006)
	p99, _ = log.findWorstWindow(interval{0, 30 * time.Second})
	require.InEpsilon(t, 2, p99, 0.006)
}

func TestFailedRequestHasInfiniteLatency(t *testing.T) {
	for failureCount, infinite := range map[time.Duration]bool{100: false, 101: true} {
		log := newSteadyLog(func(at time.Duration) time.Duration {
			if at < failureCount*time.Millisecond {
				return never
			}
			return 0
		})
		p99, _ := log.findWorstWindow(interval{0, time.Minute})
		require.Equal(t, infinite, p99 == InfiniteMilliseconds)
		require.EqualValues(t, failureCount, log.failureCount)
	}
}

func TestOpenLoopKeepsSendingWhileRequestsAreBlocked(t *testing.T) {
	ctx, cancel := context.WithCancel(t.Context())
	arrivals := make(chan time.Duration)
	done := make(chan struct{})
	go func() {
		defer close(done)
		runOpenLoop(ctx, time.Now(), arrivalProcess{10_000, getBurstFactor, 1}, func(at time.Duration, _ *rand.Rand) {
			select {
			case arrivals <- at:
				<-ctx.Done()
			case <-ctx.Done():
			}
		}, func(time.Duration) {})
	}()
	distinct := map[time.Duration]bool{}
	for range 500 {
		distinct[<-arrivals] = true
	}
	cancel()
	<-done
	require.Greater(t, len(distinct), 490)
}

func TestBurstsKeepTheMeanRate(t *testing.T) {
	var sum float64
	for at := time.Duration(0); at < burstPeriod; at += time.Second {
		sum += getBurstFactor(at)
	}
	require.InDelta(t, burstPeriod.Seconds(), sum, 1e-9)
}
