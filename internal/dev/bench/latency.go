package bench

import (
	"math"
	"sync"
	"time"
)

const (
	slotDuration   = 100 * time.Millisecond
	windowDuration = 10 * time.Second
	// Bin n holds the latencies up to binGrowth^n microseconds; the last bin holds the failures.
	binGrowth  = 1.005
	failureBin = 4095
	// InfiniteMilliseconds stands for the latency of a failed request, since JSON has no infinity.
	InfiniteMilliseconds = 1e9
)

// latencyLog holds the latencies of one kind of request, by the slot in which each was scheduled.
type latencyLog struct {
	mutex        sync.Mutex
	slots        [][]uint16
	failureCount int
}

// record adds a request. Its latency is never if it failed.
func (l *latencyLog) record(scheduledAt, latency time.Duration) {
	bin := uint16(failureBin)
	if latency != never {
		microseconds := max(float64(latency)/float64(time.Microsecond), 1)
		bin = uint16(min(math.Ceil(math.Log(microseconds)/math.Log(binGrowth)), failureBin-1))
	}
	slot := int(scheduledAt / slotDuration)
	l.mutex.Lock()
	defer l.mutex.Unlock()
	for len(l.slots) <= slot {
		l.slots = append(l.slots, nil)
	}
	l.slots[slot] = append(l.slots[slot], bin)
	if bin == failureBin {
		l.failureCount++
	}
}

type histogram struct {
	bins  [failureBin + 1]int
	count int
}

func (h *histogram) getFailureCount() int { return h.bins[failureBin] }

// getPercentile returns milliseconds, rounded up by at most 0.5%, or 0 without requests.
func (h *histogram) getPercentile(percent float64) float64 {
	remaining := int(math.Ceil(percent * float64(h.count) / 100))
	if remaining == 0 {
		return 0
	}
	for bin, count := range h.bins[:failureBin] {
		if remaining -= count; remaining <= 0 {
			return math.Ceil(math.Pow(binGrowth, float64(bin))) / 1000
		}
	}
	return InfiniteMilliseconds
}

func (l *latencyLog) addSlotLocked(h *histogram, slot, weight int) {
	if slot >= 0 && slot < len(l.slots) {
		for _, bin := range l.slots[slot] {
			h.bins[bin] += weight
		}
		h.count += weight * len(l.slots[slot])
	}
}

// getSlotSeconds returns the length of the period that getHistogram covers.
func (i interval) getSlotSeconds() float64 {
	return (i.end.Truncate(slotDuration) - i.start.Truncate(slotDuration)).Seconds()
}

// getHistogram covers the requests scheduled in period, with both bounds rounded down to a slot.
func (l *latencyLog) getHistogram(period interval) *histogram {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	var result histogram
	for slot := int(period.start / slotDuration); slot < min(int(period.end/slotDuration), len(l.slots)); slot++ {
		l.addSlotLocked(&result, slot, 1)
	}
	return &result
}

// findWorstWindow slides a window over period one slot at a time, and returns the highest p99 and the
// start of its window. A period shorter than a window is one window.
func (l *latencyLog) findWorstWindow(period interval) (p99 float64, start time.Duration) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	first, end := int(period.start/slotDuration), int(period.end/slotDuration)
	width := min(int(windowDuration/slotDuration), end-first)
	var window histogram
	for slot := first; slot < end; slot++ {
		l.addSlotLocked(&window, slot, 1)
		if oldest := slot - width + 1; oldest >= first {
			if current := window.getPercentile(99); current > p99 {
				p99, start = current, time.Duration(oldest)*slotDuration
			}
			l.addSlotLocked(&window, oldest, -1)
		}
	}
	return p99, start
}
