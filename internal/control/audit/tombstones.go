package audit

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/wal"
)

// maxReplayChunkCount bounds the chunks of one task, which has all their records in memory.
const maxReplayChunkCount = 256

// replaceTombstoneFile replaces a lost file with the tombstones of its chunks that the log still has, and with those
// that cover each row of which the segments have a later version. Without the latter, a key would have two live rows.
// It first calls markLoss if the log lacks one of the chunks.
func (a *Auditor) replaceTombstoneFile(
	ctx context.Context,
	collectionID uint64,
	key string,
	markLoss func() error,
) error {
	// The caller's operation slot keeps garbage collection away from the outputs. No record names their segments.
	defer a.cluster.RequestListing(collectionID)
	records := a.cluster.Mirror.GetCollectionRecords(collectionID)
	replaceFile := func(shardID uint32, contents *seguepb.ShardContents) ([]*seguepb.FileReference, error) {
		index := slices.IndexFunc(contents.GetTombstoneFiles(), func(file *seguepb.TombstoneFile) bool {
			return file.GetFile().GetKey() == key
		})
		if index < 0 {
			return nil, nil
		}
		lost := contents.TombstoneFiles[index]
		from := lost.GetEndSequence()
		for _, segment := range contents.GetSegments() {
			from = min(from, segment.GetDeletesAppliedSequence())
		}
		files, isComplete, err := a.replayTombstones(ctx, records, shardID, from, lost.GetEndSequence())
		if err != nil {
			return nil, fmt.Errorf("read the deletes of %s from the log: %w", key, err)
		}
		result, err := a.runner.RunTask(ctx, &seguepb.Task{
			Collection: records.Collection,
			Shard:      &seguepb.Shard{Range: &seguepb.HashRange{End: schema.HashSpace}},
			Inputs: &seguepb.ShardContents{
				Segments:      contents.GetSegments(),
				FlushSequence: contents.GetFlushSequence(),
			},
			Operation: &seguepb.Task_DeriveTombstones{DeriveTombstones: &seguepb.DeriveTombstonesTask{}},
		})
		if err != nil {
			return nil, fmt.Errorf("compute the tombstones that replace %s: %w", key, err)
		}
		if !isComplete {
			if err := markLoss(); err != nil {
				return nil, err
			}
		}
		files = append(files, result.GetTombstoneFiles()...)
		contents.TombstoneFiles = slices.Replace(contents.TombstoneFiles, index, index+1, files...)
		return []*seguepb.FileReference{lost.GetFile()}, nil
	}
	return a.updateContents(ctx, collectionID, replaceFile)
}

// replayTombstones flushes the untrimmed and intact chunks in [from, end) again, and returns the tombstone files.
func (a *Auditor) replayTombstones(
	ctx context.Context, records catalog.CollectionRecords, shardID uint32, from, end uint64,
) (files []*seguepb.TombstoneFile, isComplete bool, _ error) {
	shard := findShard(records, shardID)
	if shard == nil {
		return nil, false, nil
	}
	trimPoint := a.cluster.Mirror.GetTrimPoint(shard.GetLog())
	isComplete = max(from, 1) >= min(trimPoint, end)
	if from = max(from, trimPoint, 1); from >= end {
		return nil, isComplete, nil
	}
	verification, err := wal.VerifyLog(ctx, a.cluster.Env.Store, shard.GetLog(), from, end)
	if err != nil {
		return nil, false, err
	}
	for _, fault := range append(verification.Faults, wal.Fault{Sequence: end}) {
		for intactEnd := min(fault.Sequence, end); from < intactEnd; from += maxReplayChunkCount {
			flush := &seguepb.FlushTask{EndSequence: min(from+maxReplayChunkCount, intactEnd)}
			result, err := a.runner.RunTask(ctx, &seguepb.Task{
				// Without codebooks, the task builds no index.
				Collection: &seguepb.CollectionRecord{Id: records.ID, Schema: records.Collection.GetSchema()},
				Shard:      shard,
				Inputs:     &seguepb.ShardContents{FlushSequence: from},
				Operation:  &seguepb.Task_Flush{Flush: flush},
			})
			if err != nil {
				return nil, false, err
			}
			files = append(files, result.GetTombstoneFiles()...)
		}
		from = fault.Sequence + 1
	}
	return files, isComplete && len(verification.Faults) == 0, nil
}

// findShard returns a shard of the collection or of one of its snapshots, or nil if its range is unknown.
func findShard(records catalog.CollectionRecords, shardID uint32) (shard *seguepb.Shard) {
	if shards, isKnown := recoverShards(records, []uint32{shardID}); isKnown {
		shard = shards[0]
	}
	for _, snapshot := range records.Snapshots {
		if snapshot.GetComplete() {
			shard = cmp.Or(schema.FindShard(snapshot.GetCollection(), shardID), shard)
		}
	}
	return shard
}
