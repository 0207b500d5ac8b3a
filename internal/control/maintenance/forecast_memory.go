package maintenance

import (
	"cmp"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/memory"
)

// memoryForecast bounds the memory of one node in a conversion. See journal/control/rehearsal.md.
type memoryForecast struct {
	// The ranges of the node's reports during the rehearsal.
	minUsedBytes, maxUsedBytes                    uint64
	minObjectBytes, maxLiveBytes, maxRebuildBytes uint64
	// loadBytes has the largest load of each of the node's replicas.
	loadBytes []uint64
}

func (f *memoryForecast) observeReport(report *seguepb.NodeReport) {
	usedBytes, heap := report.GetMemoryUsedBytes(), report.GetHeap()
	if heap == nil {
		// All memory of a node before 0.8.0 may be indexes that it rebuilds.
		heap = &seguepb.HeapReport{LiveBytes: usedBytes, ObjectBytes: usedBytes, RebuildBytes: usedBytes}
	}
	f.minUsedBytes, f.maxUsedBytes = min(cmp.Or(f.minUsedBytes, usedBytes), usedBytes), max(f.maxUsedBytes, usedBytes)
	f.minObjectBytes = min(cmp.Or(f.minObjectBytes, heap.GetObjectBytes()), heap.GetObjectBytes())
	f.maxLiveBytes = max(f.maxLiveBytes, heap.GetLiveBytes())
	f.maxRebuildBytes = max(f.maxRebuildBytes, heap.GetRebuildBytes())
}

// estimateQueryBytes returns the peak of a query node on which loadCount replicas load at a time.
func (f *memoryForecast) estimateQueryBytes(loadCount int, limitBytes uint64) uint64 {
	// The last collection may precede the latest structures.
	liveBytes := max(f.maxLiveBytes, f.minObjectBytes) + sumLargest(f.loadBytes, loadCount)
	return memory.EstimatePeakBytes(liveBytes, f.maxRebuildBytes, limitBytes)
}

// estimatePeakBytes exceeds limitBytes only if the node cannot load one output, because the conversion starts fewer
// tasks on a node with less memory. loadCount is 0 unless it is a query node, and workerBytes the demand of its tasks.
func (f *memoryForecast) estimatePeakBytes(loadCount int, workerBytes, limitBytes uint64) uint64 {
	requiredBytes, concurrentBytes := f.maxUsedBytes, f.minUsedBytes
	if loadCount > 0 {
		requiredBytes = max(requiredBytes, f.estimateQueryBytes(1, limitBytes))
		concurrentBytes = f.estimateQueryBytes(loadCount, limitBytes)
	}
	return max(requiredBytes, min(concurrentBytes+workerBytes, limitBytes))
}

func sumLargest(values []uint64, count int) (sum uint64) {
	sorted := slices.Sorted(slices.Values(values))
	for _, value := range sorted[max(len(sorted)-count, 0):] {
		sum += value
	}
	return sum
}
