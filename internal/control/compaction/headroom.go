package compaction

import (
	"fmt"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/rabitq"
)

// The estimates of a conversion. journal/conversion-memory.md derives them.
const (
	// diskFactor covers outputs that exceed their inputs, and the decoded columns beside either.
	diskFactor = 2
	// A replica builds a key index, deletes and scalar indexes for each new row, and rebuilds the merged index of
	// the shard, which has a code and mergedRowBytes for each row. A worker sorts the rows, and merges tombstones.
	taskRowBytes, mergedRowBytes = 96, 24
	// segmentBufferCount is the gathered and the encoded segments of a worker, and their indexes.
	segmentBufferCount = 4
	// 1/memoryReserveDivisor of a node's memory limit is left to requests.
	memoryReserveDivisor = 10
)

// Demand is what tasks take on one node while they run.
type Demand struct{ MemoryBytes, DiskBytes uint64 }

// Add returns the sum of two demands.
func (d Demand) Add(other Demand) Demand {
	return Demand{d.MemoryBytes + other.MemoryBytes, d.DiskBytes + other.DiskBytes}
}

// EstimateDemands returns what task takes on its worker, and on each replica of the shard.
func (s Shard) EstimateDemands(task *Task) (worker, replica Demand) {
	var rowCount, shardRowCount uint64
	for _, file := range task.Inputs.GetTombstoneFiles() {
		rowCount += file.GetTombstoneCount()
	}
	if task.MergeTombstones == nil {
		for _, segment := range task.Inputs.GetSegments() {
			rowCount += segment.GetRowCount()
		}
		for _, segment := range s.listSegments() {
			shardRowCount += segment.GetRowCount()
		}
	}
	common := Demand{MemoryBytes: rowCount * taskRowBytes, DiskBytes: task.InputBytes * diskFactor}
	worker = common.Add(Demand{MemoryBytes: segmentBufferCount * min(task.InputBytes, task.TargetSegmentBytes)})
	replica = common
	for _, field := range s.Collection.GetSchema().GetFields() {
		if dimension := int(field.GetDimension()); dimension > 0 {
			replica.MemoryBytes += uint64(rabitq.GetCodesSize(int(shardRowCount), dimension)) + shardRowCount*mergedRowBytes
		}
	}
	return worker, replica
}

// CheckHeadroom returns an error that says what a node lacks for demand. It accepts a value that the node does
// not report.
func CheckHeadroom(report *seguepb.NodeReport, demand Demand) error {
	const mebibyte = 1 << 20
	requiredBytes := demand.MemoryBytes + report.GetMemoryLimitBytes()/memoryReserveDivisor
	if report.GetMemoryLimitBytes() > 0 && report.GetMemoryAvailableBytes() < requiredBytes {
		return fmt.Errorf("%d MiB of available memory, and needs %d MiB",
			report.GetMemoryAvailableBytes()/mebibyte, requiredBytes/mebibyte+1)
	}
	if report != nil && report.CacheFreeBytes != nil && report.GetCacheFreeBytes() < demand.DiskBytes {
		return fmt.Errorf("%d MiB of free cache disk, and needs %d MiB",
			report.GetCacheFreeBytes()/mebibyte, demand.DiskBytes/mebibyte+1)
	}
	return nil
}
