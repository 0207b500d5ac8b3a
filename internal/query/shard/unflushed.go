package shard

import (
	"slices"

	"github.com/segue-db/segue/internal/storage/wal"
)

// unflushedKeyBytes is about the memory of a key's entries in the history and in the key index.
const unflushedKeyBytes = 32

// CountUnflushedBytes returns the size of the rows and deletes that no loaded manifest has, with their vector indexes.
func (r *Replica) CountUnflushedBytes() int64 {
	contiguousBytes, pagedBytes := r.view.Load().countTailBytes()
	return int64(contiguousBytes + pagedBytes)
}

// CountContiguousBytes returns the part of CountUnflushedBytes that Apply may copy in order to extend it.
func (r *Replica) CountContiguousBytes() int64 {
	contiguousBytes, _ := r.view.Load().countTailBytes()
	return int64(contiguousBytes)
}

// EstimateGrowthBytes bounds the arrays that Apply allocates for the columns of variable width, given a batch of batchBytes.
func (r *Replica) EstimateGrowthBytes(batchBytes int64) int64 {
	view := r.view.Load()
	if view == nil {
		return 0
	}
	// The bound is reached if one column takes the whole batch.
	var growthBytes, excessBytes int
	for _, values := range view.GetUnflushedPart().Table.Columns {
		if requiredBytes := len(values.Data) + int(batchBytes); values.Width == 0 && requiredBytes > cap(values.Data) {
			minimumBytes := computeGrownCapacity(cap(values.Data), 0)
			growthBytes, excessBytes = growthBytes+minimumBytes, max(excessBytes, requiredBytes-minimumBytes)
		}
	}
	return int64(growthBytes + excessBytes)
}

// EstimateBatchBytes returns about what batch adds to CountUnflushedBytes.
func EstimateBatchBytes(batch wal.Batch) (byteCount int64) {
	for _, entry := range batch.Entries {
		byteCount += int64(len(entry.Data) + entry.RowCount*unflushedKeyBytes)
	}
	return byteCount
}

// countTailBytes accepts a nil view. pagedBytes is the size of the vectors and of the indexes.
func (v *View) countTailBytes() (contiguousBytes, pagedBytes int) {
	if v == nil {
		return 0, 0
	}
	part := v.GetUnflushedPart()
	contiguousBytes = len(v.history.steps)*unflushedKeyBytes + len(v.history.deletedKeys.Data)
	for index := range part.Table.Columns {
		values := &part.Table.Columns[index]
		contiguousBytes += len(values.Data) + 4*len(values.Offsets) + len(values.Nulls)
		// All pages of a column have one size.
		if pages := part.Vectors[index].Vectors.Pages; len(pages) > 0 {
			pagedBytes += len(pages) * len(pages[0])
		}
		pagedBytes += part.Terms[index].CountGrownBytes()
		// A list has room for many rows, so the lists of short vectors can take several times the memory of their rows.
		if buffer := part.Vectors[index].Buffer; buffer != nil {
			pagedBytes += buffer.CountListBytes()
		}
	}
	return contiguousBytes, pagedBytes
}

// estimateReplayBytes returns the memory for a copy of the rows of steps, which are a suffix of the history of v.
// It adds half for the garbage of readMutation.
func (v *View) estimateReplayBytes(steps []historyStep) int {
	firstPut := slices.IndexFunc(steps, func(step historyStep) bool { return !step.isDelete })
	if firstPut < 0 {
		return 0
	}
	contiguousBytes, pagedBytes := v.countTailBytes()
	rowCount := v.GetUnflushedPart().RowCount
	return (contiguousBytes + pagedBytes) / rowCount * (rowCount - int(steps[firstPut].row)) * 3 / 2
}
