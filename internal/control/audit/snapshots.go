package audit

import (
	"cmp"
	"context"
	"fmt"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// planUnlistedSnapshot lists a snapshot whose references cover the hash space, and releases one that is known
// to lack a shard.
func (a *Auditor) planUnlistedSnapshot(
	records catalog.CollectionRecords,
	damage catalog.Damage,
) (r remedy, isPartial bool) {
	r = newRemedy(damage)
	snapshot := &seguepb.Snapshot{
		Id:             damage.SnapshotID,
		CollectionName: cmp.Or(records.Snapshots[damage.SnapshotName].GetCollectionName(), records.Name),
		CreatedUnixMs:  cmp.Or(records.Snapshots[damage.SnapshotName].GetCreatedUnixMs(), time.Now().UnixMilli()),
		Collection:     &seguepb.CollectionRecord{Id: records.ID},
	}
	var shardIDs []uint32
	for shardID, manifest := range records.Manifests {
		if manifest.GetSnapshots()[snapshot.GetId()] != nil {
			shardIDs = append(shardIDs, shardID)
		}
	}
	shards, hasRanges := recoverShards(records, shardIDs)
	if !hasRanges && records.Collection != nil {
		r.Remedy = "none: its shards have split since, and their ranges are unknown. Restore the directory from the " +
			"bucket's version history or a backup. Its files are kept"
		if damage.SnapshotName != "" {
			r.Remedy += fmt.Sprintf(
				". If its creation has failed, run `seguectl snapshot drop %s`",
				damage.SnapshotName,
			)
		}
		return r, false
	}
	// The shards of a snapshot are from one version of the record, so they are disjoint.
	var hashCount uint64
	for _, shard := range shards {
		hashCount += shard.GetRange().GetEnd() - shard.GetRange().GetStart()
	}
	isComplete := hashCount == schema.HashSpace
	if isComplete {
		records.Collection = proto.CloneOf(records.Collection)
		records.Collection.Shards = shards
	}
	if !isComplete || !records.CompleteSnapshot(snapshot) {
		r.Remedy = "release its files, because it lacks a shard of the collection; loses that partial snapshot"
		r.LosesData = true
		r.apply = func(ctx context.Context) error { return a.dropSnapshot(ctx, snapshot) }
		return r, true
	}
	name := cmp.Or(damage.SnapshotName, "recovered-"+damage.SnapshotID)
	r.Remedy = fmt.Sprintf("list it as snapshot %q; loses nothing", name)
	record := snapshot.GetCollection()
	removesRows := len(schema.ListRemovalRules(record, nil)) > 0 || record.GetSchema().GetTtlSeconds() > 0
	if !records.RecoverSnapshotRemovals(snapshot) && removesRows {
		r.Remedy = fmt.Sprintf("list it as snapshot %q; loses its rows that have expired since its creation, or whose "+
			"partition was dropped since", name)
		r.LosesData = true
	}
	r.apply = func(ctx context.Context) error {
		_, err := a.cluster.Mirror.UpdateDirectory(ctx, func(directory *seguepb.Directory) error {
			// A call may have dropped or replaced the incomplete entry since the audit.
			current := directory.GetSnapshots()[name]
			if damage.SnapshotName != "" && (current.GetId() != snapshot.GetId() || current.GetComplete()) {
				return catalog.ErrUnchanged
			}
			catalog.SetSnapshot(directory, name, snapshot)
			return nil
		})
		return err
	}
	return r, false
}

// endInterruptedSnapshots ends the creations that earlier leaders have left incomplete. An outdated directory shows an
// acknowledged snapshot in the same way, so one that has every shard is completed, and only the others are released.
func (a *Auditor) endInterruptedSnapshots(ctx context.Context, collectionID uint64) error {
	mirror, isChanged := a.cluster.Mirror, false
	for _, damage := range mirror.ListDamages(collectionID) {
		// A damaged manifest or record can hide a shard.
		if damage.Kind != catalog.DamageUnlistedSnapshot || damage.SnapshotName == "" ||
			cmp.Or(mirror.CheckIntact(0), mirror.CheckIntact(collectionID)) != nil {
			continue
		}
		records := mirror.GetCollectionRecords(collectionID)
		r, isPartial := a.planUnlistedSnapshot(records, damage)
		if records.Collection == nil || r.apply == nil || r.GetLosesData() && !isPartial {
			continue
		}
		a.cluster.Logger.Warn(
			"ending an interrupted snapshot",
			"snapshot",
			damage.SnapshotName,
			"remedy",
			r.GetRemedy(),
		)
		if err := r.apply(ctx); err != nil {
			return err
		}
		isChanged = true
	}
	if !isChanged {
		return nil
	}
	return a.auditCollection(ctx, collectionID, depth{})
}

func (a *Auditor) dropSnapshot(ctx context.Context, snapshot *seguepb.Snapshot) error {
	_, err := a.cluster.Mirror.UpdateDirectory(ctx, func(directory *seguepb.Directory) error {
		catalog.MarkSnapshotDropping(directory, snapshot)
		return nil
	})
	return err
}
