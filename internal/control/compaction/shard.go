// Package compaction decides how the stored form of a collection changes: flushes, rewrites,
// conversions, codebook training and splits. It does no I/O and reads no clock. The Plan functions
// select work, and the Commit functions apply a task's result to a private copy of a manifest.
// docs/internals/compaction.md lists the triggers.
package compaction

import (
	"cmp"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// Shard is the stored state of one shard.
type Shard struct {
	Collection *seguepb.CollectionRecord
	Shard      *seguepb.Shard
	Manifest   *seguepb.Manifest
	// DeadRowCounts is a replica's latest report, by segment ID. It may be nil or out of date.
	DeadRowCounts map[string]uint64
}

func (s Shard) listSegments() []*seguepb.Segment { return s.Manifest.GetContents().GetSegments() }

// EstimateLiveSize returns the flushed rows that are neither dead nor out of range, and their bytes.
func (s Shard) EstimateLiveSize() (rowCount, sizeBytes uint64) {
	for _, segment := range s.listSegments() {
		fraction := s.estimateLiveFraction(segment)
		rowCount += uint64(fraction * float64(segment.GetRowCount()))
		sizeBytes += uint64(fraction * float64(GetSegmentBytes(segment)))
	}
	return rowCount, sizeBytes
}

func (s Shard) estimateLiveFraction(segment *seguepb.Segment) float64 {
	fraction := 1 - float64(s.DeadRowCounts[segment.GetId()])/float64(max(segment.GetRowCount(), 1))
	return max(min(fraction, s.estimateInRangeFraction(segment)), 0)
}

func (s Shard) estimateInRangeFraction(segment *seguepb.Segment) float64 {
	if !s.isOutOfRange(segment) {
		return 1
	}
	shardRange, segmentRange := s.Shard.GetRange(), segment.GetRange()
	start, end := max(shardRange.GetStart(), segmentRange.GetStart()), min(shardRange.GetEnd(), segmentRange.GetEnd())
	return float64(end-min(start, end)) / float64(getWidth(segmentRange))
}

func (s Shard) isOutOfRange(segment *seguepb.Segment) bool {
	return getWidth(segment.GetRange()) > 0 && !schema.ContainsRange(s.Shard.GetRange(), segment.GetRange())
}

func getWidth(hashRange *seguepb.HashRange) uint64 { return hashRange.GetEnd() - hashRange.GetStart() }

// NeedsReassignment reports whether a segment lacks an index under an active codebook of collection.
func NeedsReassignment(collection *seguepb.CollectionRecord, segment *seguepb.Segment) bool {
	return slices.ContainsFunc(collection.GetCodebooks(), func(codebook *seguepb.CodebookReference) bool {
		return isUsable(collection, codebook) && findIndex(segment, codebook.GetId()) == nil
	})
}

func isUsable(collection *seguepb.CollectionRecord, codebook *seguepb.CodebookReference) bool {
	return codebook.GetActive() &&
		codebook.GetMetric() == schema.FindField(collection.GetSchema(), codebook.GetFieldId()).GetMetric()
}

func findIndex(segment *seguepb.Segment, codebookID uint64) *seguepb.IndexReference {
	for _, index := range segment.GetIndexes() {
		if index.GetCodebookId() == codebookID {
			return index
		}
	}
	return nil
}

// getSortIndex returns the index whose lists order the segment's rows, or nil.
func getSortIndex(segment *seguepb.Segment) *seguepb.IndexReference {
	if len(segment.GetIndexes()) == 0 {
		return nil
	}
	return segment.GetIndexes()[0]
}

// GetSegmentBytes returns the size of a segment's data and index files.
func GetSegmentBytes(segment *seguepb.Segment) (sizeBytes uint64) {
	for _, file := range segment.GetFiles() {
		sizeBytes += file.GetSizeBytes()
	}
	for _, index := range segment.GetIndexes() {
		sizeBytes += index.GetFile().GetSizeBytes()
	}
	return sizeBytes
}

func sumSegmentBytes(segments []*seguepb.Segment) (sizeBytes uint64) {
	for _, segment := range segments {
		sizeBytes += GetSegmentBytes(segment)
	}
	return sizeBytes
}

// IsOldFile reports whether a file's format differs from the one that generation writes, in either
// direction. Conversion replaces such a file.
func IsOldFile(file *seguepb.FileReference, generation format.Generation) bool {
	return file.GetVersion() != format.GetVersion(generation, format.Kind(file.GetKind()))
}

func isOldSegment(segment *seguepb.Segment, generation format.Generation) bool {
	return slices.ContainsFunc(
		catalog.ListSegmentFiles(segment),
		func(file *seguepb.FileReference) bool { return IsOldFile(file, generation) },
	)
}

// run is a sorted run, with its segments in the order of their hash ranges, and then of their lists.
type run struct {
	segments []*seguepb.Segment
	// liveBytes estimates the size after a rewrite.
	liveBytes uint64
}

func concatSegments(runs []run) (segments []*seguepb.Segment) {
	for _, run := range runs {
		segments = append(segments, run.segments...)
	}
	return segments
}

// listRuns returns the shard's sorted runs in ascending order of size.
func (s Shard) listRuns() []run {
	var runs []run
	indexByID := map[string]int{}
	for _, segment := range s.listSegments() {
		runID := cmp.Or(segment.GetRunId(), segment.GetId())
		index, known := indexByID[runID]
		if !known {
			index, indexByID[runID] = len(runs), len(runs)
			runs = append(runs, run{})
		}
		runs[index].segments = append(runs[index].segments, segment)
		runs[index].liveBytes += uint64(s.estimateLiveFraction(segment) * float64(GetSegmentBytes(segment)))
	}
	for _, run := range runs {
		slices.SortStableFunc(run.segments, func(left, right *seguepb.Segment) int {
			return cmp.Or(cmp.Compare(left.GetRange().GetStart(), right.GetRange().GetStart()),
				cmp.Compare(getSortIndex(left).GetFirstList(), getSortIndex(right).GetFirstList()))
		})
	}
	slices.SortStableFunc(runs, func(left, right run) int { return cmp.Compare(left.liveBytes, right.liveBytes) })
	return runs
}

// ListTombstoneFiles returns the files that can cover a row of segments.
func ListTombstoneFiles(files []*seguepb.TombstoneFile, segments []*seguepb.Segment) []*seguepb.TombstoneFile {
	if len(segments) == 0 {
		return nil
	}
	appliedSequence := segments[0].GetDeletesAppliedSequence()
	for _, segment := range segments {
		appliedSequence = min(appliedSequence, segment.GetDeletesAppliedSequence())
	}
	return slices.DeleteFunc(
		slices.Clone(files),
		func(file *seguepb.TombstoneFile) bool { return file.GetEndSequence() <= appliedSequence },
	)
}

func countTombstones(files []*seguepb.TombstoneFile) (tombstoneCount uint64) {
	for _, file := range files {
		tombstoneCount += file.GetTombstoneCount()
	}
	return tombstoneCount
}

// GetTargetSegmentBytes doubles segmentBytes until a shard of shardBytes has at most 128 full
// segments, which bounds the manifest's size.
func GetTargetSegmentBytes(segmentBytes, shardBytes uint64) uint64 {
	const maxSegmentCount, maxMultiple = 128, 4
	target := segmentBytes
	for target*maxSegmentCount < shardBytes && target < segmentBytes*maxMultiple {
		target *= 2
	}
	return target
}
