package audit

import (
	"context"
	"fmt"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// planFileRemoval is the remedy for a segment or tombstone file of which no query node has a copy.
func (a *Auditor) planFileRemoval(collectionID uint64, damage catalog.Damage, marker *lossMarker) remedy {
	r, users := newRemedy(damage), "the collection and its snapshots"
	r.LosesData = true
	if damage.Reference.Use == catalog.UseSnapshot {
		users = "the snapshots"
	}
	segment := damage.Reference.Segment
	if segment != nil {
		r.Remedy = fmt.Sprintf("remove segment %s from %s. Saves the other rows; loses up to %d rows",
			segment.GetId(), users, segment.GetRowCount())
	} else {
		r.Remedy = fmt.Sprintf("compute the tombstones of %s from the log and the segments. Saves every row, in its "+
			"latest version; loses the file's deletes that the log no longer has, so those rows can reappear", users)
		// The task reads the segments, so the lost ones are removed first.
		r.order = 1
	}
	r.apply = func(ctx context.Context) error {
		if err := a.confirmLoss(ctx, collectionID, damage); err != nil {
			return fmt.Errorf("the file is kept: %w", err)
		}
		markLoss := func() error {
			if damage.Reference.Use == catalog.UseSnapshot {
				return nil
			}
			return marker.markLoss(ctx)
		}
		if segment == nil {
			return a.replaceTombstoneFile(ctx, collectionID, damage.Key, markLoss)
		}
		isRebuilt, err := a.rebuildSegmentFile(ctx, collectionID, damage.Reference)
		if isRebuilt {
			r.Remedy, r.LosesData = "write the file again from the log; loses nothing", false
		}
		if isRebuilt || err != nil {
			return err
		}
		if err := markLoss(); err != nil {
			return err
		}
		return a.removeSegment(ctx, collectionID, segment.GetId())
	}
	return r
}

func (a *Auditor) removeSegment(ctx context.Context, collectionID uint64, segmentID string) error {
	removeFiles := func(_ uint32, contents *seguepb.ShardContents) ([]*seguepb.FileReference, error) {
		index := slices.IndexFunc(contents.GetSegments(), func(segment *seguepb.Segment) bool {
			return segment.GetId() == segmentID
		})
		if index < 0 {
			return nil, nil
		}
		removed := catalog.ListSegmentFiles(contents.Segments[index])
		contents.Segments = slices.Delete(contents.Segments, index, index+1)
		return removed, nil
	}
	return a.updateContents(ctx, collectionID, removeFiles)
}
