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

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/knownbug"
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
	return proxy.runWrite(collectionID, byteCount, func() error { return l.appendBytes(byteCount) })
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
			for syncutil.Sleep(ctx, 10*time.Millisecond) {
				if log.appendThrough(proxies[index%len(proxies)], 1, o.writeBytes) != nil {
					// All clients together retry at most 2,000 times per second.
					time.Sleep(time.Duration(o.clientCount) * time.Second / 2000)
				}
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
	}
	return durations
}

const maxSmallWriteDuration = 3 * time.Second

func TestWriteOverloadUsesTheLogAndRefusesNoSmallWrite(t *testing.T) {
	for _, overload := range []writeOverload{
		{30, 128, 2 << 20, 1}, {30, 16, 16 << 20, 1}, {400, 128, 2 << 20, 1}, {30, 2000, 128 << 10, 2},
	} {
		t.Run(fmt.Sprintf("%+v", overload), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				// The second write follows the initial burst.
				require.Less(t, slices.Max(overload.measureSmallWrites(t)[2:]), maxSmallWriteDuration)
			})
		})
	}
}

func TestKnownBugSmallWriteWaitsForAnAdmittedBurst(t *testing.T) {
	var violation error
	synctest.Test(t, func(t *testing.T) {
		longest := slices.Max(writeOverload{30, 128, 2 << 20, 1}.measureSmallWrites(t))
		if longest >= maxSmallWriteDuration {
			violation = fmt.Errorf("a small write took %s, expected less than %s", longest, maxSmallWriteDuration)
		}
	})
	knownbug.ExpectFailure(t, "BUG-320", violation)
}
