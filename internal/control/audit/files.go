package audit

import (
	"context"
	"fmt"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// planFileRemoval is the remedy for a segment or tombstone file of which no replica has a copy.
func (a *Auditor) planFileRemoval(collectionID uint64, damage catalog.Damage) remedy {
	r, users := newRemedy(damage), "the collection and its snapshots"
	r.LosesData = true
	if damage.Reference.Use == catalog.UseSnapshot {
		users = "the snapshots"
	}
	if segment := damage.Reference.Segment; segment != nil {
		r.Remedy = fmt.Sprintf("remove segment %s from %s. Saves the other rows; loses up to %d rows",
			segment.GetId(), users, segment.GetRowCount())
		r.apply = func(ctx context.Context) error { return a.removeSegment(ctx, collectionID, segment.GetId()) }
		return r
	}
	r.Remedy = fmt.Sprintf("compute the tombstones of %s from the segments. Saves every row, in its latest version; "+
		"loses the file's deletes, so deleted rows can reappear", users)
	r.apply = func(ctx context.Context) error { return a.replaceTombstoneFile(ctx, collectionID, damage.Key) }
	// The task reads the segments, so the lost ones are removed first.
	r.order = 1
	return r
}

func (a *Auditor) removeSegment(ctx context.Context, collectionID uint64, segmentID string) error {
	return a.updateContents(ctx, collectionID, func(contents *seguepb.ShardContents) ([]*seguepb.FileReference, error) {
		index := slices.IndexFunc(contents.GetSegments(), func(segment *seguepb.Segment) bool {
			return segment.GetId() == segmentID
		})
		if index < 0 {
			return nil, nil
		}
		removed := catalog.ListSegmentFiles(contents.Segments[index])
		contents.Segments = slices.Delete(contents.Segments, index, index+1)
		return removed, nil
	})
}

// replaceTombstoneFile replaces a lost file with one that covers each row of which the segments have a later
// version. Without it, a key would have two live rows.
func (a *Auditor) replaceTombstoneFile(ctx context.Context, collectionID uint64, key string) error {
	return a.updateContents(ctx, collectionID, func(contents *seguepb.ShardContents) ([]*seguepb.FileReference, error) {
		index := slices.IndexFunc(contents.GetTombstoneFiles(), func(file *seguepb.TombstoneFile) bool {
			return file.GetFile().GetKey() == key
		})
		if index < 0 {
			return nil, nil
		}
		// The caller's operation slot keeps garbage collection away from the output.
		result, err := a.runner.RunTask(ctx, &seguepb.Task{
			Collection: a.cluster.Mirror.GetCollection(collectionID),
			Shard:      &seguepb.Shard{Range: &seguepb.HashRange{End: schema.HashSpace}},
			Inputs:     &seguepb.ShardContents{Segments: contents.GetSegments(), FlushSequence: contents.GetFlushSequence()},
			Operation:  &seguepb.Task_DeriveTombstones{DeriveTombstones: &seguepb.DeriveTombstonesTask{}},
		})
		if err != nil {
			return nil, fmt.Errorf("compute the tombstones that replace %s: %w", key, err)
		}
		removed := contents.TombstoneFiles[index].GetFile()
		contents.TombstoneFiles = slices.Replace(contents.TombstoneFiles, index, index+1, result.GetTombstoneFiles()...)
		return []*seguepb.FileReference{removed}, nil
	})
}
