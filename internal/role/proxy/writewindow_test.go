package proxy

import (
	"context"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// startStalledWrite returns once a write of byteCount is in progress. That write ends with the test.
func startStalledWrite(t *testing.T, proxy *writeAdmission, byteCount int) {
	go func() {
		assert.NoError(t, proxy.runWrite(t.Context(), writeDemand{byteCount: byteCount}, func() error {
			<-t.Context().Done()
			return nil
		}))
	}()
	synctest.Wait()
}

func TestWritesAreRefusedBehindAStalledWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proxy := newWriteAdmission(testMaxWriteBytes)
		succeed := func() error { return nil }
		// Fast writes that never fill the window do not enlarge it.
		for range 100 {
			require.NoError(t, proxy.runWrite(t.Context(), writeDemand{byteCount: minWindowBytes / 2}, succeed))
		}
		startStalledWrite(t, proxy, minWindowBytes+1)
		measureRefusal := func(ctx context.Context) time.Duration {
			startTime := time.Now()
			err := proxy.runWrite(ctx, writeDemand{byteCount: maxSmallWriteBytes + 1}, func() error {
				panic("the write was admitted")
			})
			require.ErrorIs(t, err, errWriteOverload)
			return time.Since(startTime)
		}
		ctx, cancel := context.WithTimeout(t.Context(), maxWriteAge/2)
		defer cancel()
		assert.Equal(t, maxWriteAge/2, measureRefusal(ctx), "the caller's timeout ends the wait")
		assert.Equal(t, windowStallTimeout-maxWriteAge/2, measureRefusal(t.Context()), "the stall ends the wait")
		assert.Zero(t, measureRefusal(t.Context()), "a write that arrives during the stall does not wait")
		assert.NoError(t, proxy.runWrite(t.Context(), writeDemand{byteCount: maxSmallWriteBytes}, succeed))
		assert.EqualValues(t, minWindowBytes+1, proxy.inFlight.used.Load())
	})
}

func TestWriteWithTokensDoesNotWaitForTheWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		proxy := newWriteAdmission(testMaxWriteBytes)
		startStalledWrite(t, proxy, minWindowBytes)
		demand := writeDemand{byteCount: 1 << 20, hasTokens: true}
		require.NoError(t, proxy.runWrite(t.Context(), demand, func() error { return nil }))
	})
}

func TestWindowGrowsOnAStoreWithHighLatencyAndRestartsAfterAnIdlePeriod(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := &simulatedLog{bytesPerSecond: 1000 << 20, latency: 1500 * time.Millisecond}
		proxy := newWriteAdmission(testMaxWriteBytes)
		countRoundTrips := func() int {
			startTime := time.Now()
			var clients sync.WaitGroup
			for range 64 {
				clients.Go(func() { assert.NoError(t, log.appendThrough(proxy, 1, 3<<20)) })
			}
			clients.Wait()
			return int(time.Since(startTime) / log.latency)
		}
		assert.Equal(t, 5, countRoundTrips())
		assert.Equal(t, 2, countRoundTrips())
		time.Sleep(2 * windowIdleTimeout)
		assert.Equal(t, 5, countRoundTrips())
	})
}
