package proxy

import (
	"context"
	"fmt"
	"sync"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/base/syncutil"
)

// simulatedLog commits writes in order at bytesPerSecond, and acknowledges each 100 ms later.
type simulatedLog struct {
	bytesPerSecond int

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
	time.Sleep(delay + 100*time.Millisecond)
	return nil
}

func TestWriteOverloadUsesTheLogAndStallsNoSmallWrite(t *testing.T) {
	const duration, overloadedID = 30 * time.Second, 1
	for _, test := range []struct {
		mibPerSecond, clientCount, writeBytes int
		smallWriterID                         uint64
	}{
		{30, 128, 2 << 20, overloadedID},
		{30, 16, 16 << 20, overloadedID},
		{400, 128, 2 << 20, overloadedID},
		{30, 2000, 128 << 10, overloadedID + 1},
	} {
		t.Run(fmt.Sprintf("%+v", test), func(t *testing.T) {
			synctest.Test(t, func(t *testing.T) {
				ctx, cancel := context.WithTimeout(t.Context(), duration)
				defer cancel()
				log := &simulatedLog{bytesPerSecond: test.mibPerSecond << 20}
				proxies := []*writeWindow{newWriteWindow(), newWriteWindow()}
				writeBytes := func(proxyIndex int, collectionID uint64, byteCount int) error {
					write := func() error { return log.appendBytes(byteCount) }
					return proxies[proxyIndex].runWrite(ctx, collectionID, byteCount, write)
				}
				var clients sync.WaitGroup
				for index := range test.clientCount {
					clients.Go(func() {
						for syncutil.Sleep(ctx, 10*time.Millisecond) {
							_ = writeBytes(index%len(proxies), overloadedID, test.writeBytes)
						}
					})
				}
				var errorCount int
				var maxDuration time.Duration
				for ctx.Err() == nil {
					startTime := time.Now()
					if writeBytes(0, test.smallWriterID, minWriteWeight) != nil {
						errorCount++
					}
					maxDuration = max(maxDuration, time.Since(startTime))
				}
				clients.Wait()
				require.Zero(t, errorCount)
				require.Less(t, maxDuration, 3*targetWriteLatency)
				require.Greater(t, float64(log.byteCount), 0.9*duration.Seconds()*float64(log.bytesPerSecond))
				for _, queue := range proxies {
					require.Zero(t, queue.usedBytes+queue.waiting.Len()+len(queue.bypassBytes))
				}
			})
		})
	}
}

func TestWritesAreRefusedBehindAStalledWindow(t *testing.T) {
	synctest.Test(t, func(t *testing.T) {
		queue := newWriteWindow()
		// Fast writes that never fill the window do not enlarge it.
		for range 100 {
			require.NoError(t, queue.runWrite(t.Context(), 1, initialWindowBytes/2, func() error { return nil }))
		}
		require.True(t, queue.waitForWindow(t.Context(), initialWindowBytes))
		err := queue.runWrite(t.Context(), 1, maxSmallWriteBytes+1, func() error { panic("the write was admitted") })
		require.ErrorIs(t, err, errWriteOverload)
	})
}
