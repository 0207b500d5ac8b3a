package shard

import (
	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/search/keyindex"
)

const (
	// segmentRowBytes is the memory of a segment's row in its deletes and its vector indexes.
	segmentRowBytes = 5
	// tombstoneBytes is the memory of a merged tombstone, in addition to its stored size.
	tombstoneBytes = 24
)

// MemoryDemand is the heap without which a replica cannot load a manifest. It omits the structures of the Indexer.
type MemoryDemand struct {
	// RetainedBytes stay in use, and TemporaryBytes only during a load.
	RetainedBytes, TemporaryBytes int64
}

// EstimateMemoryDemand returns the demand of a first load of manifest, or of one that replaces all segments.
func EstimateMemoryDemand(manifest *seguepb.Manifest) MemoryDemand {
	var rowCount, mergedBytes uint64
	appliedSequence := manifest.GetContents().GetFlushSequence()
	for _, segment := range manifest.GetContents().GetSegments() {
		rowCount += segment.GetRowCount()
		appliedSequence = min(appliedSequence, segment.GetDeletesAppliedSequence())
	}
	for _, file := range manifest.GetContents().GetTombstoneFiles() {
		if file.GetEndSequence() > appliedSequence {
			mergedBytes += file.GetTombstoneCount()*tombstoneBytes + file.GetFile().GetSizeBytes()
		}
	}
	retainedBytes := rowCount * (segmentRowBytes + keyindex.SetRowBytes)
	return MemoryDemand{int64(retainedBytes), int64(max(mergedBytes, retainedBytes))}
}
