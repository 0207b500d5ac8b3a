package gc

import (
	"context"
	"maps"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// releaseSnapshots removes the references of the collection's snapshots that are being dropped, and then their
// entries. It also removes the entry of an earlier term's creation that has left no reference.
func (s *Service) releaseSnapshots(ctx context.Context, collectionID uint64) error {
	mirror := s.cluster.Mirror
	records := mirror.GetCollectionRecords(collectionID)
	for _, snapshot := range records.Snapshots {
		var holderIDs []uint32
		for shardID, manifest := range records.Manifests {
			if manifest.GetSnapshots()[snapshot.GetId()] != nil {
				holderIDs = append(holderIDs, shardID)
			}
		}
		isAbandoned := !snapshot.GetComplete() && !catalog.IsAttemptOfEpoch(snapshot.GetId(), mirror.Epoch())
		if !catalog.IsSnapshotDropping(snapshot) && (!isAbandoned || len(holderIDs) > 0) {
			continue
		}
		for _, shardID := range holderIDs {
			s.invalidateSuspects(
				collectionID,
				catalog.ListFiles(records.Manifests[shardID].GetSnapshots()[snapshot.GetId()]),
			)
		}
		if err := s.releaseSnapshot(ctx, collectionID, snapshot.GetId(), holderIDs); err != nil {
			return err
		}
	}
	return nil
}

func containsOldFile(files []*seguepb.FileReference, generation format.Generation) bool {
	return slices.ContainsFunc(
		files,
		func(file *seguepb.FileReference) bool { return compaction.IsOldFile(file, generation) },
	)
}

// countOldSnapshotReferences returns the value of CollectionGraceTimes.old_snapshot_reference_count.
func countOldSnapshotReferences(records catalog.CollectionRecords, generation format.Generation) (count uint32) {
	for _, manifest := range records.Manifests {
		for _, contents := range manifest.GetSnapshots() {
			if containsOldFile(catalog.ListFiles(contents), generation) {
				count++
			}
		}
	}
	return count
}

// hasUnreleasedOldSnapshot reports whether a dropped snapshot still references a file that is older than generation.
func (s *Service) hasUnreleasedOldSnapshot(generation format.Generation) bool {
	for _, snapshot := range s.cluster.Mirror.GetDirectory().GetSnapshots() {
		if !catalog.IsSnapshotDropping(snapshot) {
			continue
		}
		for _, manifest := range s.cluster.Mirror.GetCollectionRecords(snapshot.GetCollection().GetId()).Manifests {
			if containsOldFile(catalog.ListFiles(manifest.GetSnapshots()[snapshot.GetId()]), generation) {
				return true
			}
		}
	}
	return false
}

// invalidateSuspects makes an unfinished conversion select the collection's suspects again, if one of
// releasedFiles has an old format. It also discards the suspects of an earlier leader.
func (s *Service) invalidateSuspects(collectionID uint64, releasedFiles []*seguepb.FileReference) {
	s.cluster.Mutex.Lock()
	defer s.cluster.Mutex.Unlock()
	collection, generation := s.collections[collectionID], gate.GetConversionTarget(s.cluster.Record.GetGate())
	if collection == nil || generation <= gate.GetCleanGeneration(s.cluster.Record) ||
		!containsOldFile(releasedFiles, generation) {
		return
	}
	collection.resetSuspects(s.graceTimes)
}

func (c *collectionState) resetSuspects(graceTimes map[uint64]*seguepb.CollectionGraceTimes) {
	c.cleanGeneration, c.suspects = 0, nil
	if times := graceTimes[c.ID]; times != nil {
		graceTimes[c.ID] = &seguepb.CollectionGraceTimes{StartUnixMs: times.GetStartUnixMs()}
	}
}

func (s *Service) releaseSnapshot(
	ctx context.Context, collectionID uint64, snapshotID string, holderIDs []uint32,
) error {
	for _, shardID := range holderIDs {
		err := s.cluster.UpdateManifest(ctx, collectionID, shardID, func(manifest *seguepb.Manifest) error {
			retireSnapshotFiles(manifest, snapshotID)
			return nil
		})
		if err != nil {
			return err
		}
	}
	_, err := s.cluster.Mirror.UpdateDirectory(ctx, func(directory *seguepb.Directory) error {
		maps.DeleteFunc(directory.Snapshots, func(_ string, entry *seguepb.Snapshot) bool {
			return entry.GetId() == snapshotID
		})
		return nil
	})
	// An audit may have reported the references.
	s.cluster.RequestAudit(collectionID)
	return err
}

func retireSnapshotFiles(manifest *seguepb.Manifest, snapshotID string) {
	isCurrent := map[string]bool{}
	for _, file := range catalog.ListFiles(manifest.GetContents()) {
		// A sealed manifest's contents keep nothing once its readers are gone.
		isCurrent[file.GetKey()] = !manifest.GetSealed()
	}
	files := catalog.ListFiles(manifest.GetSnapshots()[snapshotID])
	files = slices.DeleteFunc(files, func(file *seguepb.FileReference) bool { return isCurrent[file.GetKey()] })
	compaction.RetireFiles(manifest, files...)
	delete(manifest.Snapshots, snapshotID)
	catalog.RetainSnapshotRemovals(manifest)
}
