package server

import (
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/node"
)

const (
	trimCheckInterval = 2 * time.Second
	// A process counts as idle while it stays below both limits between two checks. A search allocates little, and
	// a trim would empty its pools and split the huge pages of the heap.
	idleBytesPerCheck   = 8 << 20
	idleCPUTimePerCheck = trimCheckInterval / 25
	// minTrimBytes is the least allocation between two idle periods that are trimmed.
	minTrimBytes = 8 << 20
	// Later trims are worth their collections only for a live heap in this range.
	minRepeatedTrimBytes, maxRepeatedTrimBytes = 10 << 20, 1 << 30
	// Later trims in an idle period free what was released without allocation, such as rows that a flush has
	// stored a minute after their write. The checks between two of them grow by one per liveBytesPerCheck.
	minChecksPerTrim, liveBytesPerCheck = 4, 16 << 20
)

// heapTrimmer returns the heap of a finished burst to the operating system. The runtime would keep it,
// and the contents of every sync.Pool, for 2 to 4 minutes (journal/measurements/idle-cost.md).
type heapTrimmer struct {
	checkedBytes, trimmedBytes uint64
	checkedCPUTime             time.Duration
	// idleCheckCount counts the checks from the last trim of this idle period, and is 0 before the first.
	idleCheckCount int
}

func startHeapTrimmer() {
	go func() {
		var trimmer heapTrimmer
		samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
		for {
			time.Sleep(syncutil.GetTickDelay(trimCheckInterval))
			if metrics.Read(
				samples,
			); trimmer.isTrimDue(
				samples[0].Value.Uint64(),
				samples[1].Value.Uint64(),
				node.ReadCPUTime(),
			) {
				// A pool's contents survive one collection.
				runtime.GC()
				debug.FreeOSMemory()
				// The trim itself is no use of the process.
				trimmer.checkedCPUTime = node.ReadCPUTime()
			}
		}
	}()
}

// isTrimDue starts the trims of an idle period only after as much allocation as is live, and spaces them
// in proportion to the live heap, which bounds their cost.
func (t *heapTrimmer) isTrimDue(liveBytes, allocatedBytes uint64, cpuTime time.Duration) bool {
	isIdle := allocatedBytes-t.checkedBytes < idleBytesPerCheck && cpuTime-t.checkedCPUTime < idleCPUTimePerCheck
	t.checkedBytes, t.checkedCPUTime = allocatedBytes, cpuTime
	if !isIdle {
		t.idleCheckCount = 0
		return false
	}
	isRepeatDue := t.idleCheckCount >= max(minChecksPerTrim, int(liveBytes/liveBytesPerCheck)) &&
		liveBytes >= minRepeatedTrimBytes &&
		liveBytes <= maxRepeatedTrimBytes
	if isRepeatDue ||
		allocatedBytes-t.trimmedBytes >= max(minTrimBytes, liveBytes) && t.idleCheckCount%minChecksPerTrim == 0 {
		t.trimmedBytes, t.idleCheckCount = allocatedBytes, 1
		return true
	}
	if t.idleCheckCount > 0 {
		t.idleCheckCount++
	}
	return false
}
