package server

import (
	"math"
	"os"
	"runtime"
	"runtime/debug"
	"runtime/metrics"
	"time"

	"github.com/segue-db/segue/internal/base/memory"
)

const (
	// The runtime lets a heap grow by at least minHeadroomBytes between two collections.
	minHeadroomBytes = 4 << 20
	maxHeadroomBytes = memory.MaxGarbageBytes
	// targetCollectionInterval is the time that the headroom should last at the current allocation rate.
	targetCollectionInterval = 2 * time.Second
	defaultGCPercent         = 100
	// A large heap consists of indexes and buffers without pointers, which a collection does not scan. Its garbage is at
	// most maxHeadroomBytes, or largeHeapGCPercent of the live bytes if that is more.
	largeHeapGCPercent = memory.LargeHeapGCPercent
	minGCPercent       = memory.MinGCPercent
	// runtimeMetadataBytes is about what the runtime's soft limit counts beside the heap.
	runtimeMetadataBytes = 32 << 20
)

// heapTuner keeps a busy process with little live data from collecting garbage many times a second, and a large
// heap from doubling. Other processes keep the runtime's default (journal/control/heap-headroom.md).
type heapTuner struct {
	collectionTime time.Time
	allocatedBytes uint64
	gcPercent      int
	softLimitBytes int64
	monitor        memory.Monitor
}

// startHeapTuner does nothing if the operator has set GOGC.
func startHeapTuner() {
	if os.Getenv("GOGC") == "" {
		tuner := &heapTuner{collectionTime: time.Now(), gcPercent: defaultGCPercent}
		tuner.watchCollection()
		startHeapTrimmer()
	}
}

// watchCollection runs adjustPercent after the next collection.
func (t *heapTuner) watchCollection() { runtime.AddCleanup(new(*byte), (*heapTuner).adjustPercent, t) }

func (t *heapTuner) adjustPercent() {
	defer t.watchCollection()
	samples := []metrics.Sample{{Name: "/gc/heap/live:bytes"}, {Name: "/gc/heap/allocs:bytes"}}
	metrics.Read(samples)
	now, liveBytes, allocatedBytes := time.Now(), samples[0].Value.Uint64(), samples[1].Value.Uint64()
	percent := computeGCPercent(
		t.gcPercent,
		liveBytes,
		float64(allocatedBytes-t.allocatedBytes)/now.Sub(t.collectionTime).Seconds(),
	)
	if memory.IsPageCacheScarce() {
		percent = min(percent, computeScarceGCPercent(liveBytes))
	}
	usage := t.monitor.GetUsage()
	usableBytes := memory.GetUsableBytes(usage.LimitBytes) - usage.FragmentationBytes
	percent = limitGCPercent(percent, liveBytes, usableBytes)
	t.setSoftLimit(liveBytes, usableBytes)
	t.collectionTime, t.allocatedBytes = now, allocatedBytes
	if percent != t.gcPercent {
		t.gcPercent = percent
		debug.SetGCPercent(percent)
	}
}

// computeGCPercent at most doubles current, so that a burst at startup leaves no large heap. It ignores
// small changes, because each one stops the world.
func computeGCPercent(current int, liveBytes uint64, allocatedBytesPerSecond float64) int {
	if liveBytes > maxHeadroomBytes {
		return max(int(100*maxHeadroomBytes/liveBytes), largeHeapGCPercent)
	}
	headroomBytes := min(allocatedBytesPerSecond*targetCollectionInterval.Seconds(), maxHeadroomBytes)
	percent := min(max(int(100*headroomBytes/float64(max(liveBytes, minHeadroomBytes))), defaultGCPercent), 2*current)
	if percent > defaultGCPercent && 4*percent > 3*current && 4*percent < 5*current {
		return current
	}
	return percent
}

// computeScarceGCPercent leaves the memory to the page cache, except for maxHeadroomBytes or largeHeapGCPercent.
func computeScarceGCPercent(liveBytes uint64) int {
	return max(int(100*maxHeadroomBytes/max(liveBytes, minHeadroomBytes)), largeHeapGCPercent)
}

// limitGCPercent lowers percent so that garbage does not take the heap above two thirds of limitBytes.
func limitGCPercent(percent int, liveBytes, limitBytes uint64) int {
	headroomBytes := float64(memory.GetGarbageLimitBytes(limitBytes)) - float64(liveBytes)
	return int(min(float64(percent), max(100*headroomBytes/float64(max(liveBytes, minHeadroomBytes)), minGCPercent)))
}

// setSoftLimit bounds the heap's goal when the runtime applies the percentage for liveBytes to a much larger live heap,
// as it does until adjustPercent runs again. The limit leaves room above liveBytes, or collections would never pause.
func (t *heapTuner) setSoftLimit(liveBytes, limitBytes uint64) {
	softLimitBytes := int64(min(max(limitBytes, liveBytes*3/2+runtimeMetadataBytes), math.MaxInt64))
	if os.Getenv("GOMEMLIMIT") == "" && softLimitBytes != t.softLimitBytes {
		t.softLimitBytes = softLimitBytes
		debug.SetMemoryLimit(softLimitBytes)
	}
}
