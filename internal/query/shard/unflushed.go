package shard

import (
	"slices"

	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/wal"
)

// unflushedKeyBytes is about the memory of a key's entries in the history and in the key index.
const unflushedKeyBytes = 32

// CountUnflushedBytes returns the size of the rows and deletes that no loaded manifest has, with their vector indexes.
func (r *Replica) CountUnflushedBytes() int64 {
	size := r.view.Load().measureTail()
	return int64(size.contiguousBytes + size.pagedBytes + size.spilledBytes)
}

// CountContiguousBytes returns the part of CountUnflushedBytes that Apply may copy in order to extend it.
func (r *Replica) CountContiguousBytes() int64 {
	return int64(r.view.Load().measureTail().contiguousBytes)
}

// BatchSize is about what a batch adds to CountUnflushedBytes.
type BatchSize struct {
	TotalBytes int64
	// ValueBytes bounds the values of any one column, and KeyBytes those of a key of variable width.
	ValueBytes, KeyBytes int64
	// UnspilledBytes is the part of TotalBytes that is on the heap even if the replica is spilled.
	UnspilledBytes int64
}

// EstimateBatchSize decodes batch only for its terms.
func (r *Replica) EstimateBatchSize(batch wal.Batch) (size BatchSize) {
	// A vector has a code of one bit per dimension, its factors and its list, with spare capacity.
	const offsetBytes, vectorIndexBytes, dimensionsPerIndexByte = 4, 32, 4
	view := r.view.Load()
	if view == nil || len(batch.Entries) == 0 {
		return size
	}
	fields, rowCount := view.GetSchema().GetFields(), 0
	paddingBytes := schema.CountPaddingBytes(fields[schema.CountOriginalFields(view.GetSchema()):])
	for _, entry := range batch.Entries {
		// A record that precedes an added field has less data than its rows.
		size.ValueBytes += int64(max(len(entry.Data), entry.RowCount*paddingBytes))
		rowCount += entry.RowCount
	}
	rowBytes, part := unflushedKeyBytes, view.GetUnflushedPart()
	for index := range part.Table.Columns {
		if dimension := part.Vectors[index].Vectors.Dimension; dimension > 0 {
			rowBytes += vectorIndexBytes + dimension/dimensionsPerIndexByte
		} else {
			rowBytes += max(part.Table.Columns[index].Width, offsetBytes)
		}
	}
	if part.GetKeys().Width == 0 {
		size.KeyBytes = min(
			int64(rowCount)*int64(schema.FindPrimaryKey(view.GetSchema()).GetMaxLength()),
			size.ValueBytes,
		)
	}
	termBytes := r.EstimateTermBytes(batch)
	size.TotalBytes = size.ValueBytes + int64(rowCount*unflushedKeyBytes) + termBytes
	size.UnspilledBytes = min(int64(rowCount*rowBytes)+size.KeyBytes+termBytes, size.TotalBytes)
	return size
}

// EstimateGrowthBytes bounds the arrays that Apply allocates on the heap for the columns of variable width.
func (r *Replica) EstimateGrowthBytes(size BatchSize) int64 {
	view := r.view.Load()
	if view == nil {
		return 0
	}
	// The bound is reached if one column takes the whole batch.
	var growthBytes, excessBytes int
	part := view.GetUnflushedPart()
	for index := range part.Table.Columns {
		values, addedBytes := &part.Table.Columns[index], size.ValueBytes
		if index == 0 {
			addedBytes = size.KeyBytes
		} else if part.spilled != nil {
			break
		}
		if requiredBytes := len(values.Data) + int(addedBytes); values.Width == 0 && requiredBytes > cap(values.Data) {
			minimumBytes := computeGrownCapacity(cap(values.Data), 0)
			growthBytes, excessBytes = growthBytes+minimumBytes, max(excessBytes, requiredBytes-minimumBytes)
		}
	}
	return int64(growthBytes + excessBytes)
}

// EstimateBatchBytes returns the size of the records of batch, and of the entries of their keys.
func EstimateBatchBytes(batch wal.Batch) (byteCount int64) {
	for _, entry := range batch.Entries {
		byteCount += int64(len(entry.Data) + entry.RowCount*unflushedKeyBytes)
	}
	return byteCount
}

// tailSize is the memory of the unflushed rows.
type tailSize struct {
	// pagedBytes is the size of the vectors on the heap and of the indexes, and spilledBytes that of the files.
	contiguousBytes, pagedBytes, spilledBytes int
	// spillableBytes is the size of the columns that are in files once the tail is spilled.
	spillableBytes int
}

// measureTail accepts a nil view.
func (v *View) measureTail() (size tailSize) {
	if v == nil {
		return size
	}
	part := v.GetUnflushedPart()
	size.contiguousBytes = len(v.history.steps)*unflushedKeyBytes + len(v.history.deletedKeys.Data)
	for index := range part.Table.Columns {
		values, vectors := &part.Table.Columns[index], &part.Vectors[index].Vectors
		valueBytes := len(values.Data) + int(vectors.RowBytes)*part.RowCount
		if valueBytes >= minSpilledBytes && part.canSpill(index) {
			size.spillableBytes += valueBytes
		}
		switch {
		case part.spilled.hasColumn(index):
			size.spilledBytes += valueBytes
		case len(vectors.Pages) > 0:
			// All pages of a column have one size.
			size.pagedBytes += len(vectors.Pages) * len(vectors.Pages[0])
		default:
			size.contiguousBytes += valueBytes
		}
		size.contiguousBytes += 4*len(values.Offsets) + len(values.Nulls)
		size.pagedBytes += part.Terms[index].CountGrownBytes()
		// A list has room for many rows, so the lists of short vectors can take several times the memory of their rows.
		if buffer := part.Vectors[index].Buffer; buffer != nil {
			size.pagedBytes += buffer.CountListBytes()
		}
	}
	return size
}

// estimateReplayBytes returns the heap for a copy of the rows of steps, which are a suffix of the history of v.
// It adds half for the garbage of readMutation.
func (v *View) estimateReplayBytes(steps []historyStep, isCopySpilled bool) int {
	firstPut := slices.IndexFunc(steps, func(step historyStep) bool { return !step.isDelete })
	if firstPut < 0 {
		return 0
	}
	size, rowCount := v.measureTail(), v.GetUnflushedPart().RowCount
	totalBytes := size.contiguousBytes + size.pagedBytes + size.spilledBytes
	if isCopySpilled {
		totalBytes -= size.spillableBytes
	}
	return totalBytes / rowCount * (rowCount - int(steps[firstPut].row)) * 3 / 2
}
