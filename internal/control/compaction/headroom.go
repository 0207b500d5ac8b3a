package compaction

import (
	"fmt"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/ivf"
	"github.com/segue-db/segue/internal/search/keyindex"
)

// The estimates of a task. journal/search/conversion-memory.md and journal/bugs/bug-302-query-node-memory.md derive them.
const (
	// diskFactor covers outputs that exceed their inputs, and the decoded columns beside either.
	diskFactor = 2
	// A replica builds a key index, deletes and scalar indexes for each new row, and rebuilds the merged index of
	// the shard, which has a code and mergedRowBytes for each row.
	taskRowBytes, mergedRowBytes = 96, 24
	// deleteRowBytes is the part of taskRowBytes that no load can omit, apart from the key index.
	deleteRowBytes = 5
	// A load also replaces the key index and the origins of the merged index, with reloadedRowBytes for each row of the shard.
	reloadedRowBytes = keyindex.SetRowBytes + 5
	// It builds the term index of one segment at a time in termBuildFactor times its size, and keeps that on its disk.
	termBuildFactor = 3
	// A worker has workerRowBytes for each row that it sorts, and for each tombstone in addition to its stored size.
	workerRowBytes = 32
	// segmentBufferCount is the gathered and the encoded segments of a worker, and their garbage.
	segmentBufferCount = 5
	// A training has a byte per dimension and sampleRowBytes for each sampled row, and reads up to maxSampleReadBytes
	// at a time.
	sampleRowBytes, maxSampleReadBytes = 96, 192 << 20
	// MaxSegmentDivisor bounds the factor by which a worker with little memory writes smaller segments.
	MaxSegmentDivisor = 8
	// 1/memoryReserveDivisor of a node's memory limit is left to requests. Writes depend on the tasks other than
	// conversions, so those leave at most maxMergeReserveBytes.
	memoryReserveDivisor = 10
	maxMergeReserveBytes = 128 << 20
)

// Demand is what tasks take on one node while they run.
type Demand struct{ MemoryBytes, DiskBytes uint64 }

// Add returns the sum of two demands.
func (d Demand) Add(other Demand) Demand {
	return Demand{d.MemoryBytes + other.MemoryBytes, d.DiskBytes + other.DiskBytes}
}

// countEntries returns the rows and the tombstones that the task reads.
func (t *Task) countEntries() (rowCount, tombstoneCount uint64) {
	if !t.MergeTombstones.GetKeepAll() {
		rowCount = countRows(t.Inputs.GetSegments())
	}
	return rowCount, countTombstones(t.Inputs.GetTombstoneFiles())
}

func (t *Task) countPaddingBytes(collectionSchema *seguepb.Schema) (byteCount uint64) {
	if t.MergeTombstones != nil {
		return 0
	}
	for _, segment := range t.Inputs.GetSegments() {
		rowBytes := schema.CountPaddingBytes(schema.ListPaddedFields(collectionSchema, segment))
		byteCount += segment.GetRowCount() * uint64(rowBytes)
	}
	return byteCount
}

// estimateSegmentBytes returns the size of one output with its indexes, which targetBytes does not count.
func (t *Task) estimateSegmentBytes(targetBytes uint64) uint64 {
	dataBytes := t.paddingBytes
	for _, segment := range t.Inputs.GetSegments() {
		for _, file := range segment.GetFiles() {
			dataBytes += file.GetSizeBytes()
		}
	}
	outputBytes := t.InputBytes + t.paddingBytes
	return uint64(float64(outputBytes) * float64(targetBytes) / float64(max(dataBytes, targetBytes, 1)))
}

// EstimateWorkerDemand returns what the task takes on its worker, if it divides TargetSegmentBytes by segmentDivisor.
func (t *Task) EstimateWorkerDemand(segmentDivisor uint64) Demand {
	rowCount, tombstoneCount := t.countEntries()
	tombstoneBytes := tombstoneCount * workerRowBytes
	for _, file := range t.Inputs.GetTombstoneFiles() {
		tombstoneBytes += file.GetFile().GetSizeBytes()
	}
	outputBytes := segmentBufferCount * t.estimateSegmentBytes(t.TargetSegmentBytes/segmentDivisor)
	if t.MergeTombstones != nil {
		outputBytes = tombstoneBytes
	}
	memoryBytes := rowCount*workerRowBytes + tombstoneBytes + outputBytes
	return Demand{MemoryBytes: memoryBytes, DiskBytes: t.InputBytes * diskFactor}
}

// EstimateWorkerDemand returns what the training of a field of collection takes on its worker.
func (t *Training) EstimateWorkerDemand(collection *seguepb.CollectionRecord) Demand {
	dimension := int(schema.FindField(collection.GetSchema(), t.FieldID).GetDimension())
	sampleCount := ivf.GetSampleRowCount(int(t.TargetRowCount), dimension)
	sampleBytes := uint64(sampleCount * (rabitq.GetCodeDimension(dimension) + sampleRowBytes))
	return Demand{MemoryBytes: sampleBytes*5/4 + min(countRows(t.Segments)*uint64(4*dimension), maxSampleReadBytes)}
}

// EstimateReplicaDemand returns what task takes on each replica of the shard.
func (s Shard) EstimateReplicaDemand(task *Task) Demand {
	replica := s.estimateOutputDemand(task)
	if task.MergeTombstones != nil {
		return replica
	}
	shardRowCount := countRows(s.listSegments())
	for _, field := range s.Collection.GetSchema().GetFields() {
		if dimension := int(field.GetDimension()); dimension > 0 {
			codeBytes := uint64(rabitq.GetCodesSize(int(shardRowCount), dimension))
			replica.MemoryBytes += codeBytes + shardRowCount*mergedRowBytes
		}
	}
	return replica
}

// EstimateLoadBytes returns the heap in which a replica loads the outputs of a rewrite, without a rebuild of its merged
// indexes.
func (s Shard) EstimateLoadBytes(task *Task) uint64 {
	return s.estimateOutputDemand(task).MemoryBytes + countRows(s.listSegments())*reloadedRowBytes
}

// EstimateOptionalLoadBytes returns the part of EstimateLoadBytes that is for indexes, which a replica builds only as far
// as its budget admits them.
func (s Shard) EstimateOptionalLoadBytes(task *Task) uint64 {
	if task.MergeTombstones != nil {
		return 0
	}
	rowCount, _ := task.countEntries()
	return rowCount * (taskRowBytes - deleteRowBytes)
}

// estimateOutputDemand returns the part of EstimateReplicaDemand that does not depend on the size of the shard.
func (s Shard) estimateOutputDemand(task *Task) Demand {
	rowCount, tombstoneCount := task.countEntries()
	if task.MergeTombstones != nil {
		rowCount = 0
	}
	replica := Demand{MemoryBytes: (rowCount + tombstoneCount) * taskRowBytes, DiskBytes: task.InputBytes * diskFactor}
	replica.DiskBytes += task.paddingBytes
	for _, field := range s.Collection.GetSchema().GetFields() {
		if schema.IsSparse(field) && rowCount > 0 {
			replica.MemoryBytes += termBuildFactor * task.estimateSegmentBytes(task.TargetSegmentBytes)
			replica.DiskBytes += task.InputBytes
		}
	}
	return replica
}

const mebibyte = 1 << 20

func checkMemory(report *seguepb.NodeReport, requiredBytes uint64) error {
	if report.GetMemoryLimitBytes() > 0 && report.GetMemoryAvailableBytes() < requiredBytes {
		return fmt.Errorf("%d MiB of available memory, and needs %d MiB",
			report.GetMemoryAvailableBytes()/mebibyte, requiredBytes/mebibyte+1)
	}
	return nil
}

// CheckMergeHeadroom is CheckHeadroom for a task other than a conversion. It does not wait for the cache disk: the
// inputs that the disk cannot hold count as memory.
func CheckMergeHeadroom(report *seguepb.NodeReport, demand Demand) error {
	if inputBytes := demand.DiskBytes / diskFactor; report != nil && report.CacheFreeBytes != nil {
		demand.MemoryBytes += inputBytes - min(report.GetCacheFreeBytes(), inputBytes)
	}
	reserveBytes := min(report.GetMemoryLimitBytes()/memoryReserveDivisor, maxMergeReserveBytes)
	return checkMemory(report, demand.MemoryBytes+reserveBytes)
}

// CheckHeadroom returns an error that says what a node lacks for the demand of conversions. It accepts a value that
// the node does not report.
func CheckHeadroom(report *seguepb.NodeReport, demand Demand) error {
	if err := checkMemory(report, demand.MemoryBytes+report.GetMemoryLimitBytes()/memoryReserveDivisor); err != nil {
		return err
	}
	if report != nil && report.CacheFreeBytes != nil && report.GetCacheFreeBytes() < demand.DiskBytes {
		return fmt.Errorf("%d MiB of free cache disk, and needs %d MiB",
			report.GetCacheFreeBytes()/mebibyte, demand.DiskBytes/mebibyte+1)
	}
	return nil
}
