package proxy

import (
	"container/list"
	"context"
	"sync"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
)

const (
	// minWindowBytes is also the size of the window after windowIdleTimeout without a write.
	minWindowBytes    = 16 << 20
	windowIdleTimeout = 2 * time.Second
	// The window moves towards the size at which a write takes targetLogDelay longer than the fastest one. A log that
	// is the bottleneck therefore exceeds maxWriteAge, which starts the shedding.
	targetLogDelay = maxWriteAge
	// The writes of one window together scale it by a factor in [1/maxWindowFactor, maxWindowFactor].
	maxWindowFactor = 2.0
	// The waiting writes are refused when no write of the window has ended for windowStallTimeout.
	windowStallTimeout = 5 * time.Second
)

// writeWindow limits the bytes that a proxy has sent to the logs, and starts the waiting writes in order. A log
// commits in order, so a small write would otherwise wait for a whole burst (journal/bug-320-write-window.md).
type writeWindow struct {
	mutex sync.Mutex
	// Invariant: waiting is empty while usedBytes is 0.
	windowBytes, usedBytes int
	waiting                list.List
	// progressTime is the time at which a write last ended, or started in an empty window.
	progressTime time.Time
	// minDuration estimates the logs' latency. It is that of the fastest write since the last idle period, or 0.
	minDuration time.Duration
}

type waitingWrite struct {
	byteCount int
	started   chan struct{}
}

// waitForWindow reports whether the write may start. The caller must then call releaseWindow.
func (w *writeWindow) waitForWindow(ctx context.Context, byteCount int) bool {
	write := waitingWrite{byteCount, make(chan struct{})}
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if w.usedBytes == 0 {
		if time.Since(w.progressTime) > windowIdleTimeout {
			w.windowBytes, w.minDuration = minWindowBytes, 0
		}
		w.progressTime = time.Now()
	}
	element := w.waiting.PushBack(write)
	w.startWritesLocked()
	for !syncutil.IsClosed(write.started) {
		timeout := time.Until(w.progressTime.Add(windowStallTimeout))
		if ctx.Err() != nil || timeout <= 0 {
			w.waiting.Remove(element)
			w.startWritesLocked()
			return false
		}
		w.mutex.Unlock()
		syncutil.SleepOrWake(ctx, timeout, write.started)
		w.mutex.Lock()
	}
	return true
}

// startWritesLocked starts a write that exceeds the window by itself only if no other is in progress.
func (w *writeWindow) startWritesLocked() {
	for w.waiting.Len() > 0 {
		next := w.waiting.Front().Value.(waitingWrite)
		if w.usedBytes > 0 && w.usedBytes+next.byteCount > w.windowBytes {
			return
		}
		w.waiting.Remove(w.waiting.Front())
		w.usedBytes += next.byteCount
		close(next.started)
	}
}

// releaseWindow ends a write that took duration. Only a full window grows, since only its size has been tested.
// A failure does not resize it, because a refusal is fast and a timeout does not measure the bandwidth.
func (w *writeWindow) releaseWindow(byteCount int, duration time.Duration, isLogged bool) {
	w.mutex.Lock()
	defer w.mutex.Unlock()
	if isLogged {
		if w.minDuration == 0 || duration < w.minDuration {
			w.minDuration = duration
		}
		factor := (w.minDuration + targetLogDelay).Seconds() / duration.Seconds()
		factor = min(max(factor, 1/maxWindowFactor), maxWindowFactor)
		if factor < 1 || w.waiting.Len() > 0 {
			w.windowBytes = max(w.windowBytes+int((factor-1)*float64(byteCount)), minWindowBytes)
		}
	}
	w.usedBytes -= byteCount
	w.progressTime = time.Now()
	w.startWritesLocked()
}
