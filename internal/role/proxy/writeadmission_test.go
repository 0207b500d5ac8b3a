package proxy

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
)

// simulatedLog commits writes in order at bytesPerSecond, and acknowledges each after latency.
type simulatedLog struct {
	bytesPerSecond int
	latency        time.Duration

	mutex     sync.Mutex
	idleTime  time.Time
	byteCount int
}

func (l *simulatedLog) appendBytes(byteCount int) error {
	l.mutex.Lock()
	transferTime := time.Duration(byteCount) * time.Second / time.Duration(l.bytesPerSecond)
	delay := max(time.Until(l.idleTime), 0) + transferTime
	l.idleTime, l.byteCount = time.Now().Add(delay), l.byteCount+byteCount
	l.mutex.Unlock()
	time.Sleep(delay + l.latency)
	return nil
}

func (l *simulatedLog) appendThrough(proxy *writeAdmission, collectionID uint64, byteCount int) error {
	demand := writeDemand{collectionID: collectionID, byteCount: byteCount}
	return proxy.runWrite(context.Background(), demand, func() error { return l.appendBytes(byteCount) })
}

const testMaxWriteBytes = 256 << 20

func TestBoundedWritersAreNotRefused(t *testing.T) {
	for name, test := range map[string]struct {
		mibPerSecond, clientCount, callCount, writeBytes int
		latency                                          time.Duration
	}{
		"burst on a slow store":   {20, 24, 1, 3 << 20, 100 * time.Millisecond},
		"loop with high latency":  {1000, 8, 8, 3 << 19, 1500 * time.Millisecond},
		"burst with high latency": {1000, 64, 1, 3 << 20, 1500 * time.Millisecond},
		"large loop":              {1000, 64, 8, 3 << 20, 700 * time.Millisecond},
	} {
		t.Run(name, func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				log := &simulatedLog{bytesPerSecond: test.mibPerSecond << 20, latency: test.latency}
				proxy := newWriteAdmission(testMaxWriteBytes)
				var refusedCount atomic.Int64
				runClient := func() {
					for range test.callCount {
						if log.appendThrough(proxy, 1, test.writeBytes) != nil {
							refusedCount.Add(1)
						}
					}
				}
				// The second round must not inherit a limit from the first.
				for range 2 {
					var clients sync.WaitGroup
					for range test.clientCount {
						clients.Go(runClient)
					}
					clients.Wait()
					require.Zero(t, refusedCount.Load())
				}
			})
		})
	}
}

// writeOverload overloads collection 1 through two proxies, beside one sequential writer of small writes.
type writeOverload struct {
	mibPerSecond, clientCount, writeBytes int
	smallWriterID                         uint64
}

// measureSmallWrites requires that no small write is refused, and that the log is at least 90% utilized.
func (o writeOverload) measureSmallWrites(t *testing.T) (durations []time.Duration) {
	const duration = 30 * time.Second
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	log := &simulatedLog{bytesPerSecond: o.mibPerSecond << 20, latency: 100 * time.Millisecond}
	proxies := []*writeAdmission{newWriteAdmission(testMaxWriteBytes), newWriteAdmission(testMaxWriteBytes)}
	var clients sync.WaitGroup
	for index := range o.clientCount {
		clients.Go(func() {
			for time.Sleep(10 * time.Millisecond); ctx.Err() == nil; time.Sleep(10 * time.Millisecond) {
				_ = log.appendThrough(proxies[index%len(proxies)], 1, o.writeBytes)
			}
		})
	}
	var err error
	for ctx.Err() == nil && err == nil {
		startTime := time.Now()
		err = log.appendThrough(proxies[0], o.smallWriterID, minWriteWeight)
		durations = append(durations, time.Since(startTime))
	}
	clients.Wait()
	require.NoError(t, err)
	require.Greater(t, float64(log.byteCount), 0.9*duration.Seconds()*float64(log.bytesPerSecond))
	for _, proxy := range proxies {
		require.Zero(t, proxy.inFlight.used.Load()+proxy.queuedBytes.Load())
		require.Empty(t, proxy.bypassBytes)
		require.Zero(t, proxy.window.usedBytes+proxy.window.waiting.Len())
	}
	return durations
}

const maxSmallWriteDuration = 3 * time.Second

func TestWriteOverloadUsesTheLogAndStallsNoSmallWrite(t *testing.T) {
	t.Parallel()
	for _, overload := range []writeOverload{
		{30, 128, 2 << 20, 1}, {30, 16, 16 << 20, 1}, {400, 128, 2 << 20, 1}, {30, 2000, 128 << 10, 2},
	} {
		t.Run(fmt.Sprintf("%+v", overload), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				require.Less(t, slices.Max(overload.measureSmallWrites(t)), maxSmallWriteDuration)
			})
		})
	}
}

// The window must not hide an overload from the shedding, and so hold each write for seconds.
func TestSustainedWriteOverloadIsRefusedAtOnce(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		log := &simulatedLog{bytesPerSecond: 30 << 20, latency: 100 * time.Millisecond}
		proxy := newWriteAdmission(testMaxWriteBytes)
		var clients sync.WaitGroup
		var refusedCount atomic.Int64
		// This is twice the capacity, for 30 s.
		for index := range 1800 {
			time.Sleep(time.Second / 60)
			clients.Go(func() {
				startTime := time.Now()
				if log.appendThrough(proxy, 1, 1<<20) != nil {
					refusedCount.Add(1)
					assert.Zero(t, time.Since(startTime))
				} else if index >= 600 {
					assert.Less(t, time.Since(startTime), maxWriteAge)
				}
			})
		}
		clients.Wait()
		require.InDelta(t, 900, refusedCount.Load(), 90)
	})
}
