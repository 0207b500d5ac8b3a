package wal

import (
	"math/bits"
	"sync"
	"time"
)

const (
	// The batch interval is minBatchInterval times a power of two, so that the times of different intervals coincide.
	minBatchInterval = 16 * time.Millisecond
	maxBatchInterval = 64 * time.Millisecond
	// maxIntervalPutCount bounds the interval in PUT durations. An unbatched append waits for up to two PUTs.
	maxIntervalPutCount = 3
	// minIntervalAppendCount is the number of a log's appends per interval from which batching is worth its delay.
	minIntervalAppendCount = 16
	// gatherDivisor gives the part of the interval for which a chunk waits for the batches of other clients.
	gatherDivisor = 8

	putAverageCount = 128
	rateWindow      = time.Second
)

// putAverage is the moving average of a node's PUT durations, for chunks that are not large.
type putAverage struct {
	mutex       sync.Mutex
	duration    time.Duration
	sampleCount time.Duration
}

func (a *putAverage) addDuration(duration time.Duration) {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	a.sampleCount = min(a.sampleCount+1, putAverageCount)
	// The bound keeps an outage from raising the average for long.
	a.duration += (min(duration, 2*maxBatchInterval) - a.duration) / a.sampleCount
}

func (a *putAverage) getDuration() time.Duration {
	a.mutex.Lock()
	defer a.mutex.Unlock()
	return a.duration
}

// chooseBatchInterval returns 0 if clients should send each append at once.
func chooseBatchInterval(putDuration time.Duration, appendsPerSecond float64) time.Duration {
	multiple := uint(min(maxIntervalPutCount*putDuration, maxBatchInterval) / minBatchInterval)
	if multiple == 0 {
		return 0
	}
	interval := minBatchInterval << (bits.Len(multiple) - 1)
	if appendsPerSecond*interval.Seconds() < minIntervalAppendCount {
		return 0
	}
	return interval
}

// batchPacer chooses a log's batch interval from its appends in the last rateWindow.
type batchPacer struct {
	windowStart   time.Duration
	admittedCount uint64
	interval      time.Duration
}

func (p *batchPacer) updateInterval(now time.Duration, admittedCount uint64, putDuration time.Duration) {
	if elapsed := now - p.windowStart; elapsed >= rateWindow {
		appendsPerSecond := float64(admittedCount-p.admittedCount) / elapsed.Seconds()
		*p = batchPacer{now, admittedCount, chooseBatchInterval(putDuration, appendsPerSecond)}
	}
}

// getInterval returns 0 once the log has become idle.
func (p *batchPacer) getInterval(now time.Duration) time.Duration {
	if now-p.windowStart >= 2*rateWindow {
		return 0
	}
	return p.interval
}
