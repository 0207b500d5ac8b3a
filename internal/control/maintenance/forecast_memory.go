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
	// maxLoad has the maximums over those replicas.
	maxLoad loadDemand
}

// loadDemand is the heap in which a replica loads the outputs of a task.
type loadDemand struct {
	// essentialBytes is the part of totalBytes that a node with little memory cannot omit.
	totalBytes, essentialBytes uint64
}

func getMaxLoad(left, right loadDemand) loadDemand {
	return loadDemand{max(left.totalBytes, right.totalBytes), max(left.essentialBytes, right.essentialBytes)}
}

func (f *memoryForecast) addLoad(load loadDemand) {
	f.loadBytes, f.maxLoad = append(f.loadBytes, load.totalBytes), getMaxLoad(f.maxLoad, load)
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

// getLiveBytes considers that the last collection may precede the latest structures.
func (f *memoryForecast) getLiveBytes() uint64 { return max(f.maxLiveBytes, f.minObjectBytes) }

// estimateQueryBytes returns the peak of a query node on which loadCount replicas load at a time, with all their indexes.
func (f *memoryForecast) estimateQueryBytes(loadCount int, limitBytes uint64) uint64 {
	return memory.EstimatePeakBytes(f.getLiveBytes()+sumLargest(f.loadBytes, loadCount), f.maxRebuildBytes, limitBytes)
}

// estimateRequiredQueryBytes returns the peak of a query node that loads one output, and omits the indexes that its budget
// refuses. The indexes can precede the essential part of the load.
func (f *memoryForecast) estimateRequiredQueryBytes(limitBytes uint64) uint64 {
	optionalBytes := f.maxLoad.totalBytes - f.maxLoad.essentialBytes + f.maxRebuildBytes
	liveBytes := memory.AddOptionalBytes(f.getLiveBytes(), optionalBytes, limitBytes) + f.maxLoad.essentialBytes
	return min(memory.EstimatePeakBytes(liveBytes, 0, limitBytes), f.estimateQueryBytes(1, limitBytes))
}

// estimatePeakBytes exceeds limitBytes only if the node cannot load one output, because the conversion starts fewer
// tasks on a node with less memory. loadCount is 0 unless it is a query node, and workerBytes the demand of its tasks.
func (f *memoryForecast) estimatePeakBytes(loadCount int, workerBytes, limitBytes uint64) uint64 {
	requiredBytes, concurrentBytes := f.maxUsedBytes, f.minUsedBytes
	if loadCount > 0 {
		requiredBytes = max(requiredBytes, f.estimateRequiredQueryBytes(limitBytes))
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
