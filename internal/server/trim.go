package server

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/segue-db/segue/internal/tick"
)

const (
	trimCheckInterval = 2 * time.Second
	// idleBytesPerCheck is the allocation between two checks below which a process counts as idle.
	idleBytesPerCheck = 8 << 20
	// minTrimBytes is the least allocation between two idle periods that are trimmed.
	minTrimBytes = 16 << 20
	// maxRepeatedTrimBytes bounds the live heap for which later trims are worth their collections.
	maxRepeatedTrimBytes = 1 << 30
	// Later trims in an idle period free what had a retention time, such as flushed chunks.
	checksPerTrim, maxIdleCheckCount = 4, 8
)

// heapTrimmer returns the heap of a finished burst to the operating system. The runtime would keep it,
// and the contents of every sync.Pool, for 2 to 4 minutes (journal/idle-cost.md).
type heapTrimmer struct {
	checkedBytes, trimmedBytes uint64
	// idleCheckCount is 0 unless an idle period has had its first trim.
	idleCheckCount int
}

func startHeapTrimmer() {
	go func() {
		var trimmer heapTrimmer
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
		for {
			time.Sleep(tick.GetDelay(trimCheckInterval))
			if metrics.Read(samples); trimmer.isTrimDue(samples[0].Value.Uint64(), samples[1].Value.Uint64()) {
				// A pool's contents survive one collection.
				runtime.GC()
				debug.FreeOSMemory()
			}
		}
	}()
}

// isTrimDue requires as much allocation since the last trim as is live, which bounds the cost of trims by
// a multiple of the cost of the runtime's own collections.
func (t *heapTrimmer) isTrimDue(liveBytes, allocatedBytes uint64) bool {
	isIdle := allocatedBytes-t.checkedBytes < idleBytesPerCheck
	t.checkedBytes = allocatedBytes
	switch {
	case !isIdle:
		t.idleCheckCount = 0
	case t.idleCheckCount > 0:
		t.idleCheckCount = (t.idleCheckCount + 1) % maxIdleCheckCount
		return t.idleCheckCount%checksPerTrim == 0 && liveBytes >= minTrimBytes && liveBytes <= maxRepeatedTrimBytes
	case allocatedBytes-t.trimmedBytes >= max(minTrimBytes, liveBytes):
		t.trimmedBytes, t.idleCheckCount = allocatedBytes, 1
		return true
	}
	return false
}
