package audit

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"math"
	"slices"
	"strings"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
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
		r.Remedy = fmt.Sprintf("remove segment %s from %s. Saves the other rows, and those that the log still has; "+
			"loses up to %d rows", segment.GetId(), users, segment.GetRowCount())
		// The last removal replays the log, so it must be that of the latest segment.
		r.order = math.MinInt + int(segment.GetDeletesAppliedSequence())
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
		err := a.rebuildSegmentFiles(ctx, marker)
		isRebuilt := marker.isRebuilt[damage.Key]
		if isRebuilt {
			r.Remedy, r.LosesData = "write the file again from the log; loses nothing", false
		}
		if isRebuilt || err != nil {
			return err
		}
		if err := markLoss(); err != nil {
			return err
		}
		replayedRowCount, err := a.removeSegment(ctx, collectionID, segment.GetId())
		if replayedRowCount > 0 {
			r.Remedy += fmt.Sprintf(". %d rows were written again from the log", replayedRowCount)
		}
		return err
	}
	return r
}

// rebuildSegmentFiles tries each damaged segment file once for the remedies of one plan. A file that was rebuilt after
// a replay would repeat the replayed rows.
func (a *Auditor) rebuildSegmentFiles(ctx context.Context, marker *lossMarker) error {
	for _, damage := range a.cluster.Mirror.ListDamages(marker.collectionID) {
		if _, isTried := marker.isRebuilt[damage.Key]; isTried || !isFile(damage) || damage.IsDerived() ||
			damage.Reference.Segment == nil {
			continue
		}
		isRebuilt, err := a.rebuildSegmentFile(ctx, marker.collectionID, damage.Reference)
		if err != nil {
			return err
		}
		marker.isRebuilt[damage.Key] = isRebuilt
	}
	return nil
}

// removeSegment replaces a segment with those of its rows that the log still has, and returns their highest count in a
// shard or a snapshot. While another damaged segment remains, the removal of that one replays the log.
func (a *Auditor) removeSegment(
	ctx context.Context, collectionID uint64, segmentID string,
) (replayedRowCount uint64, _ error) {
	// The caller's operation slot keeps garbage collection away from the outputs.
	defer a.cluster.RequestListing(collectionID)
	records, damages := a.cluster.Mirror.GetCollectionRecords(collectionID), a.cluster.Mirror.ListDamages(collectionID)
	isDamaged := func(file *seguepb.FileReference) bool {
		return slices.ContainsFunc(damages, func(damage catalog.Damage) bool { return damage.Key == file.GetKey() })
	}
	hasDamage := func(segment *seguepb.Segment) bool { return slices.ContainsFunc(segment.GetFiles(), isDamaged) }
	replaceSegment := func(shardID uint32, contents *seguepb.ShardContents) ([]*seguepb.FileReference, error) {
		index := slices.IndexFunc(contents.GetSegments(), func(segment *seguepb.Segment) bool {
			return segment.GetId() == segmentID
		})
		if index < 0 {
			return nil, nil
		}
		lost := contents.Segments[index]
		contents.Segments = slices.Delete(contents.Segments, index, index+1)
		if slices.ContainsFunc(contents.GetSegments(), hasDamage) {
			return catalog.ListSegmentFiles(lost), nil
		}
		var replayed *seguepb.ShardContents
		// A worker reads its inputs once. The end of its error has the checksum of the response.
		err := catalog.ConfirmCorruption(func() (_ []byte, err error) {
			replayed, err = a.replayRows(ctx, records, shardID, contents, lost)
			_, problem, isCorrupt := strings.Cut(fmt.Sprint(err), format.ErrCorrupt.Error())
			if isCorrupt {
				err = fmt.Errorf("%w: %w", format.ErrCorrupt, err)
			}
			return []byte(problem), err
		})
		if errors.Is(err, format.ErrCorrupt) {
			// No repetition would succeed, and the collection is unreadable until the segment is gone.
			a.cluster.Logger.Warn("removing a segment without a replay", "segment", segmentID, "error", err)
			return catalog.ListSegmentFiles(lost), nil
		} else if err != nil {
			return nil, fmt.Errorf("write the rows of segment %s again from the log: %w", segmentID, err)
		}
		var rowCount uint64
		for _, segment := range replayed.GetSegments() {
			rowCount += segment.GetRowCount()
		}
		replayedRowCount = max(replayedRowCount, rowCount)
		contents.Segments = append(contents.Segments, replayed.GetSegments()...)
		contents.TombstoneFiles = append(contents.TombstoneFiles, replayed.GetTombstoneFiles()...)
		slices.SortStableFunc(contents.TombstoneFiles, func(left, right *seguepb.TombstoneFile) int {
			return cmp.Compare(left.GetEndSequence(), right.GetEndSequence())
		})
		return catalog.ListSegmentFiles(lost), nil
	}
	err := a.updateContents(ctx, collectionID, replaceSegment)
	return replayedRowCount, err
}
