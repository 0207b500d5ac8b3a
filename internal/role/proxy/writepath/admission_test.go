package writepath

import (
	"context"
	"fmt"
	"slices"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/storage/wal"
)

// simulatedChunkBytes is the default of wal.Limits.ChunkBytes.
const simulatedChunkBytes = 64 << 20

// simulatedLog commits writes of distinct keys at bytesPerSecond, in the chunks that an owner would choose. It
// acknowledges each chunk after latency.
type simulatedLog struct {
	bytesPerSecond int
	latency        time.Duration
	// isFIFO commits each write separately and in order, so only the proxy bounds the duration of a small write.
	isFIFO bool

	mutex         sync.Mutex
	queue         []*simulatedAppend
	scheduler     wal.PriorityScheduler
	isWriting     bool
	admittedCount uint64
	byteCount     int
}

type simulatedAppend struct {
	wal.AppendOrder
	written chan struct{}
}

func (l *simulatedLog) appendBytes(byteCount int) error {
	l.mutex.Lock()
	l.admittedCount++
	order := wal.AppendOrder{Number: l.admittedCount, ByteCount: byteCount, CanOvertake: true}
	request := &simulatedAppend{order, make(chan struct{})}
	l.queue, l.byteCount = append(l.queue, request), l.byteCount+byteCount
	if !l.isWriting {
		l.isWriting = true
		go l.writeChunks()
	}
	l.mutex.Unlock()
	<-request.written
	time.Sleep(l.latency)
	return nil
}

func (l *simulatedLog) writeChunks() {
	for requests := l.takeChunk(); len(requests) > 0; requests = l.takeChunk() {
		byteCount := 0
		for _, request := range requests {
			byteCount += request.ByteCount
		}
		duration := time.Duration(byteCount) * time.Second / time.Duration(l.bytesPerSecond)
		time.Sleep(duration)
		l.scheduler.RecordChunk(byteCount, duration+l.latency)
		for _, request := range requests {
			close(request.written)
		}
	}
}

func (l *simulatedLog) takeChunk() (requests []*simulatedAppend) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	l.isWriting = len(l.queue) > 0
	if l.isFIFO && l.isWriting {
		requests, l.queue = l.queue[:1], l.queue[1:]
		return requests
	}
	if requests, l.queue = wal.SplitPriorityChunk(&l.scheduler, l.queue); len(requests) > 0 {
		return requests
	}
	for byteCount := 0; len(l.queue) > 0; l.queue = l.queue[1:] {
		if byteCount > 0 && byteCount+l.queue[0].ByteCount > simulatedChunkBytes {
			break
		}
		requests, byteCount = append(requests, l.queue[0]), byteCount+l.queue[0].ByteCount
	}
	return requests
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
			bubble.RunTest(t, func(t *testing.T) {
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
func (o writeOverload) measureSmallWrites(
	t *testing.T,
	duration time.Duration,
	isFIFO bool,
) (durations []time.Duration) {
	ctx, cancel := context.WithTimeout(t.Context(), duration)
	defer cancel()
	log := &simulatedLog{bytesPerSecond: o.mibPerSecond << 20, latency: 100 * time.Millisecond, isFIFO: isFIFO}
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
		require.Zero(t, proxy.inFlightBytes.Load()+proxy.queuedBytes.Load())
		require.Empty(t, proxy.bypassBytes)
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
			bubble.RunTest(t, func(t *testing.T) {
				require.Less(
					t,
					slices.Max(overload.measureSmallWrites(t, 30*time.Second, false)),
					maxSmallWriteDuration,
				)
			})
		})
	}
}

func TestWritesAreRefusedBehindAStalledLog(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		proxy := newWriteAdmission(testMaxWriteBytes)
		succeed := func() error { return nil }
		// Fast writes before the stall do not raise the limit.
		for range 100 {
			require.NoError(t, proxy.runWrite(1, maxStalledWriteBytes/2, succeed))
		}
		ctx, resume := context.WithCancel(t.Context())
		defer resume()
		stalledResult := make(chan error, 1)
		go func() {
			stalledResult <- proxy.runWrite(1, maxStalledWriteBytes+1, func() error {
				<-ctx.Done()
				return nil
			})
		}()
		time.Sleep(maxWriteAge + time.Nanosecond)
		// The refusals continue both within and after writeSheddingTimeout.
		for _, interval := range []time.Duration{0, writeSheddingTimeout / 2, 2 * writeSheddingTimeout} {
			time.Sleep(interval)
			startTime := time.Now()
			err := proxy.runWrite(1, maxSmallWriteBytes+1, func() error { panic("the write was admitted") })
			require.ErrorIs(t, err, errWriteOverload)
			require.Zero(t, time.Since(startTime))
			require.NoError(t, proxy.runWrite(1, maxSmallWriteBytes, succeed))
		}
		resume()
		require.NoError(t, <-stalledResult)
		require.NoError(t, proxy.runWrite(1, maxSmallWriteBytes+1, succeed))
	})
}

// A write takes its token after its admission. A later write of a caller without a PING could overtake one that waits.
func TestAdmittedWriteDoesNotWaitInTheProxy(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		log := &simulatedLog{bytesPerSecond: 9 << 20}
		proxy, startTime := newWriteAdmission(testMaxWriteBytes), time.Now()
		var clients sync.WaitGroup
		for range 64 {
			clients.Go(func() {
				assert.NoError(t, proxy.runWrite(1, 3<<20, func() error {
					assert.Zero(t, time.Since(startTime))
					return log.appendBytes(3 << 20)
				}))
			})
		}
		clients.Wait()
	})
}

// getBurstDuration returns the time in which the log commits one write of each client.
func (o writeOverload) getBurstDuration() time.Duration {
	return time.Duration(o.clientCount*o.writeBytes) * time.Second / time.Duration(o.mibPerSecond<<20)
}

// slowLogOverloads start with a burst that the log cannot commit within maxSmallWriteDuration.
var slowLogOverloads = []writeOverload{{30, 128, 2 << 20, 1}, {30, 16, 16 << 20, 1}, {30, 2000, 128 << 10, 2}}

func TestWriteOverloadUsesTheLogAndRefusesNoSmallWrite(t *testing.T) {
	t.Parallel()
	for _, overload := range append([]writeOverload{{400, 128, 2 << 20, 1}}, slowLogOverloads...) {
		t.Run(fmt.Sprintf("%+v", overload), func(t *testing.T) {
			bubble.RunTest(t, func(t *testing.T) {
				durations := overload.measureSmallWrites(t, 30*time.Second, true)
				if slices.Contains(slowLogOverloads, overload) {
					// The second write follows the burst. TestWriteOverloadUsesTheLogAndStallsNoSmallWrite subtracts nothing.
					durations[1] -= overload.getBurstDuration()
				}
				require.Less(t, slices.Max(durations), maxSmallWriteDuration)
			})
		})
	}
}

func TestKnownBugSmallWriteWaitsForAnAdmittedBurst(t *testing.T) {
	t.Parallel()
	var violation error
	bubble.RunTest(t, func(t *testing.T) {
		longest := slices.Max(writeOverload{8, 12, 13 << 20, 1}.measureSmallWrites(t, 2*time.Minute, false))
		if longest >= maxSmallWriteDuration {
			violation = fmt.Errorf("a small write took %s, expected less than %s", longest, maxSmallWriteDuration)
		}
	})
	knownbug.ExpectFailure(t, "BUG-320", violation)
}
