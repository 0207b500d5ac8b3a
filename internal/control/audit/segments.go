package audit

import (
	"cmp"
	"context"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/jobs"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/wal"
)

// rebuildSegmentFile repeats the flush that may have written a lost file. If an output has the file's size and
// checksum, it takes the file's place. The result is false if the log lacks a chunk, or a compaction wrote the file.
func (a *Auditor) rebuildSegmentFile(ctx context.Context, collectionID uint64, lost catalog.Reference) (bool, error) {
	task := a.planRepeatedFlush(a.cluster.Mirror.GetCollectionRecords(collectionID), lost.Segment)
	if task == nil {
		return false, nil
	}
	// The caller's operation slot keeps garbage collection away from the outputs.
	defer a.cluster.RequestListing(collectionID)
	result, err := a.runner.RunTask(ctx, task)
	if err != nil && (jobs.IsTransient(err) || ctx.Err() != nil) {
		return false, err
	}
	outputs := catalog.ListFiles(&seguepb.ShardContents{Segments: result.GetSegments()})
	outputIndex := slices.IndexFunc(outputs, func(file *seguepb.FileReference) bool {
		return file.GetSizeBytes() == lost.File.GetSizeBytes() && file.GetChecksum() == lost.File.GetChecksum()
	})
	if outputIndex < 0 {
		return false, nil
	}
	replaceFile := func(_ uint32, contents *seguepb.ShardContents) (removed []*seguepb.FileReference, _ error) {
		for _, segment := range contents.GetSegments() {
			for index, file := range segment.GetFiles() {
				if file.GetKey() == lost.File.GetKey() {
					segment.Files[index], removed = outputs[outputIndex], append(removed, file)
				}
			}
		}
		return removed, nil
	}
	err = a.updateContents(ctx, collectionID, replaceFile)
	return err == nil, err
}

// planRepeatedFlush returns the flush of the untrimmed chunks between the previous flush and segment's, or nil.
func (a *Auditor) planRepeatedFlush(records catalog.CollectionRecords, segment *seguepb.Segment) *seguepb.Task {
	shards := records.Collection.GetShards()
	index := slices.IndexFunc(shards, func(shard *seguepb.Shard) bool {
		return schema.OverlapsRange(shard.GetRange(), segment.GetRange())
	})
	if index < 0 {
		return nil
	}
	log, contents := shards[index].GetLog(), records.Manifests[shards[index].GetId()].GetContents()
	from, end := max(a.cluster.Mirror.GetTrimPoint(log), 1), segment.GetDeletesAppliedSequence()
	for _, file := range contents.GetTombstoneFiles() {
		if file.GetEndSequence() < end {
			from = max(from, file.GetEndSequence())
		}
	}
	for _, other := range contents.GetSegments() {
		if other.GetDeletesAppliedSequence() < end {
			from = max(from, other.GetDeletesAppliedSequence())
		}
	}
	if from >= end {
		return nil
	}
	// The codebooks of that flush give the order of the rows.
	collection := restrictToSegment(records.Collection, segment)
	for _, codebook := range collection.GetCodebooks() {
		codebook.Active = slices.ContainsFunc(segment.GetIndexes(), func(index *seguepb.IndexReference) bool {
			return index.GetCodebookId() == codebook.GetId()
		})
	}
	return &seguepb.Task{
		Collection:         collection,
		Shard:              &seguepb.Shard{Range: segment.GetRange(), Log: log},
		Inputs:             &seguepb.ShardContents{FlushSequence: from},
		Operation:          &seguepb.Task_Flush{Flush: &seguepb.FlushTask{EndSequence: end}},
		TargetSegmentBytes: a.segmentBytes,
	}
}

// restrictToSegment returns a copy of record for a flush whose outputs have the fields of segment.
func restrictToSegment(record *seguepb.CollectionRecord, segment *seguepb.Segment) *seguepb.CollectionRecord {
	collection := proto.CloneOf(record)
	fields := collection.GetSchema().GetFields()
	fieldCount := schema.CountOriginalFields(collection.GetSchema()) + int(segment.GetAddedFieldCount())
	collection.Schema.Fields = fields[:min(fieldCount, len(fields))]
	// A flush removes no row, and the rules of a removal can name hidden fields that were added after it.
	collection.RowRemoval, collection.Schema.Partitions, collection.Schema.LastPartitionId = nil, nil, 0
	return collection
}

// replayRows flushes the untrimmed chunks of a segment that contents has lost, without the rows that contents still has.
// It returns the new segments and the tombstones that cover their outdated rows.
func (a *Auditor) replayRows(
	ctx context.Context, records catalog.CollectionRecords, shardID uint32, contents *seguepb.ShardContents,
	lost *seguepb.Segment,
) (*seguepb.ShardContents, error) {
	replayed, shard := &seguepb.ShardContents{}, findShard(records, shardID)
	from, end := max(a.cluster.Mirror.GetTrimPoint(shard.GetLog()), 1), lost.GetDeletesAppliedSequence()
	if shard == nil || from >= end {
		return replayed, nil
	}
	verification, err := wal.VerifyLog(ctx, a.cluster.Env.Store, shard.GetLog(), from, contents.GetFlushSequence())
	if err != nil {
		return nil, err
	}
	for _, fault := range verification.Faults {
		// That chunk may have deleted any earlier row.
		from = max(from, fault.Sequence+1)
	}
	// The task needs the fields of each segment that it reads, and a snapshot's record can lack any others.
	widest := slices.MaxFunc(
		append(slices.Clone(contents.GetSegments()), lost),
		func(left, right *seguepb.Segment) int {
			return cmp.Compare(left.GetAddedFieldCount(), right.GetAddedFieldCount())
		},
	)
	collection := restrictToSegment(records.Collection, widest)
	// Without codebooks, the task builds no index.
	collection.Codebooks = nil
	for ; from < end; from += maxReplayChunkCount {
		stored := slices.DeleteFunc(slices.Clone(contents.GetSegments()), func(segment *seguepb.Segment) bool {
			return segment.GetDeletesAppliedSequence() <= from
		})
		flush := &seguepb.FlushTask{EndSequence: min(from+maxReplayChunkCount, end), OmitsStoredRows: len(stored) > 0}
		result, err := a.runner.RunTask(ctx, &seguepb.Task{
			Collection: collection, Shard: shard, TargetSegmentBytes: a.segmentBytes,
			Inputs:    &seguepb.ShardContents{Segments: stored, FlushSequence: from},
			Operation: &seguepb.Task_Flush{Flush: flush},
		})
		if err != nil {
			return nil, err
		}
		for _, segment := range result.GetSegments() {
			segment.RunId = result.GetSegments()[0].GetId()
		}
		replayed.Segments = append(replayed.Segments, result.GetSegments()...)
		replayed.TombstoneFiles = append(replayed.TombstoneFiles, result.GetTombstoneFiles()...)
	}
	if len(replayed.Segments) == 0 {
		return &seguepb.ShardContents{}, nil
	}
	// A merge may have dropped a replayed row from another segment, and then the later tombstone that covers it.
	files, _, err := a.replayTombstones(ctx, records, shardID, end, contents.GetFlushSequence())
	replayed.TombstoneFiles = append(replayed.TombstoneFiles, files...)
	return replayed, err
}
