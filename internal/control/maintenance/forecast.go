package maintenance

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/control/state"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/filecache"
)

// completionDelay is the time from the last swap of a conversion until the garbage collection of its inputs begins.
const completionDelay = time.Second

// forecast holds the peaks of a rehearsal, by node ID.
type forecast struct {
	memory            map[string]memoryForecast
	reservedDiskBytes map[string]uint64
	// taskBytes has the memory of each conversion task on its worker.
	taskBytes []uint64
}

func (f *forecast) observeNodes(nodes map[string]state.Node, room *headroom) {
	if f.memory == nil {
		f.memory, f.reservedDiskBytes = map[string]memoryForecast{}, map[string]uint64{}
	}
	for id, member := range nodes {
		observed := f.memory[id]
		observed.observeReport(member.Report)
		f.memory[id], f.reservedDiskBytes[id] = observed, max(
			f.reservedDiskBytes[id],
			room.sumReservations(id).DiskBytes,
		)
	}
}

// observeDemands follows observeNodes, and covers the shards that were not sampled.
func (f *forecast) observeDemands(demands []shardDemand) {
	for _, demand := range demands {
		f.taskBytes = append(f.taskBytes, demand.taskBytes...)
		for _, id := range demand.replicaNodeIDs {
			observed := f.memory[id]
			observed.addLoad(demand.load)
			f.memory[id], f.reservedDiskBytes[id] = observed, max(f.reservedDiskBytes[id], demand.replica.DiskBytes)
		}
	}
}

// volume is the work of some conversion tasks.
type volume struct{ inputBytes, outputBytes, transferredBytes, requestCount float64 }

func (v *volume) addTrial(t *trial) {
	v.inputBytes += float64(t.task.InputBytes)
	for _, file := range catalog.ListFiles(t.task.Inputs) {
		v.transferredBytes += float64(file.GetSizeBytes())
		// Each input is downloaded and deleted.
		v.requestCount += float64(filecache.CountDownloadRequests(file) + 1)
	}
	for _, file := range t.outputs {
		v.outputBytes += float64(file.GetSizeBytes())
		v.transferredBytes += float64(file.GetSizeBytes()) * float64(1+t.downloadCount)
		v.requestCount += float64(1 + t.downloadCount*filecache.CountDownloadRequests(file))
	}
	// The manifest and its shadow.
	v.requestCount += 2
}

// fillForecastLocked scales each collection's sample to its size. The tasks were to start from startTime to endTime.
func (r *rehearsal) fillForecastLocked(startTime, endTime time.Time) {
	var sampled, total volume
	samples := map[*collectionState]*volume{}
	for _, trial := range r.finished {
		samples[trial.shard.collection] = cmp.Or(samples[trial.shard.collection], &volume{})
		samples[trial.shard.collection].addTrial(trial)
		sampled.addTrial(trial)
	}
	// storedBytes and growthBytes are those of each node's replicas.
	storedBytes, growthBytes := map[string]float64{}, map[string]float64{}
	for _, collection := range r.collections {
		sample := cmp.Or(samples[collection], &sampled)
		for _, shard := range collection.shards {
			var inputBytes float64
			for _, segment := range shard.Manifest.GetContents().GetSegments() {
				inputBytes += float64(compaction.GetSegmentBytes(segment))
			}
			factor := inputBytes / max(sample.inputBytes, 1)
			total.inputBytes += inputBytes
			total.outputBytes += factor * sample.outputBytes
			total.transferredBytes += factor * sample.transferredBytes
			total.requestCount += factor * sample.requestCount
			for _, id := range r.headroom.listReplicaNodeIDs(shard) {
				storedBytes[id] += inputBytes
				growthBytes[id] += max(factor*sample.outputBytes-inputBytes, 0)
			}
		}
	}
	result := r.result
	result.InputBytes, result.SampledBytes = uint64(total.inputBytes), uint64(min(sampled.inputBytes, total.inputBytes))
	result.OutputBytes, result.TransferredBytes = uint64(total.outputBytes), uint64(total.transferredBytes)
	result.RequestCount = uint64(total.requestCount)
	if len(r.finished) > 0 {
		result.Seconds = extrapolateSeconds(r.finished, total.transferredBytes, startTime, endTime) +
			(completionDelay + r.config.GracePeriod).Seconds()
	}
	for _, id := range slices.Sorted(maps.Keys(r.runner.Pool.Nodes)) {
		if member := r.runner.Pool.Nodes[id]; member.HasCapability(node.CapabilityQuery, node.CapabilityCompact) {
			r.addNodeForecast(member, uint64(storedBytes[id]), uint64(growthBytes[id]))
		}
	}
}

// extrapolateSeconds returns the time for totalBytes of traffic. What the trials had not transferred at endTime follows
// at the rate of the second half of their time, because the budget starts low.
func extrapolateSeconds(trials []*trial, totalBytes float64, startTime, endTime time.Time) float64 {
	lastTime := slices.MaxFunc(
		trials,
		func(left, right *trial) int { return left.endTime.Compare(right.endTime) },
	).endTime
	// sumBytes assumes that each task transfers at a constant rate.
	sumBytes := func(until time.Time) (sum float64) {
		for _, trial := range trials {
			var work volume
			work.addTrial(trial)
			fraction := until.Sub(trial.startTime).Seconds() / max(trial.endTime.Sub(trial.startTime).Seconds(), 1e-9)
			sum += work.transferredBytes * min(max(fraction, 0), 1)
		}
		return sum
	}
	if !endTime.After(startTime) || lastTime.Before(endTime) || sumBytes(endTime) == 0 ||
		sumBytes(lastTime) >= 0.99*totalBytes {
		endTime = lastTime
	}
	half := endTime.Sub(startTime) / 2
	rate := (sumBytes(endTime) - sumBytes(endTime.Add(-half))) / half.Seconds()
	return 2*half.Seconds() + max(totalBytes-sumBytes(endTime), 0)/max(rate, 1)
}

// estimateMemoryBytes assumes that the conversion fills every slot. A rehearsal often does not, because the budget
// starts low.
func (r *rehearsal) estimateMemoryBytes(member state.Node) uint64 {
	var loadCount int
	var workerBytes uint64
	if member.HasCapability(node.CapabilityQuery) {
		slotCount, _ := r.runner.Pool.CountBackgroundSlots(true)
		loadCount = max(slotCount, 1)
	}
	if member.HasCapability(node.CapabilityCompact) {
		workerBytes = sumLargest(r.forecast.taskBytes, r.runner.Pool.CountWorkerSlots(member.Registration))
	}
	observed := r.forecast.memory[member.Registration.GetId()]
	return observed.estimatePeakBytes(
		loadCount,
		workerBytes,
		cmp.Or(member.Report.GetMemoryLimitBytes(), memory.Unlimited),
	)
}

func (r *rehearsal) addNodeForecast(member state.Node, storedBytes, growthBytes uint64) {
	id, report := member.Registration.GetId(), member.Report
	predicted := &seguepb.NodeForecast{
		Id: id, MemoryLimitBytes: report.GetMemoryLimitBytes(),
		PeakMemoryBytes: r.estimateMemoryBytes(member),
		// The reservation is twice the inputs, which a worker has throughout a task.
		PeakDiskBytes: r.forecast.reservedDiskBytes[id] / 2,
	}
	if member.HasCapability(node.CapabilityQuery) {
		// A replica has the outputs beside the inputs for only the last part of a task.
		predicted.PeakDiskBytes = storedBytes + growthBytes + predicted.PeakDiskBytes/2
	}
	if report != nil && report.CacheFreeBytes != nil {
		predicted.DiskLimitBytes = storedBytes + report.GetCacheFreeBytes()
		// Conversion starts fewer tasks on a node with little room, but cannot avoid the growth of its replicas.
		if growthBytes > report.GetCacheFreeBytes() {
			r.result.Shortages = append(r.result.Shortages, fmt.Sprintf(
				"node %s has %d MiB of free cache disk, and its replicas grow by %d MiB",
				id, report.GetCacheFreeBytes()>>20, growthBytes>>20+1))
		}
	}
	r.result.Nodes = append(r.result.Nodes, predicted)
}
