package audit

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"slices"
	"time"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
)

const (
	manualRemedy = "none: no copy exists. Restore the object from the bucket's version history or a backup, " +
		"or drop and purge the collection"
	splitRemedy = "none: the collection's record is older than a split, and no copy exists. Restore the record " +
		"from the bucket's version history or a backup"
)

// remedy is what a repair does about one damage.
type remedy struct {
	*seguepb.Damage
	kind catalog.DamageKind
	// order sorts the remedies of one kind.
	order int
	// apply is nil if nothing can be recovered.
	apply func(context.Context) error
}

func newRemedy(damage catalog.Damage) remedy {
	return remedy{
		Damage: &seguepb.Damage{Key: damage.Key, Problem: damage.Problem, Blocking: damage.IsBlocking()},
		kind:   damage.Kind,
	}
}

// planGlobalRemedies returns the remedies for the cluster record and the directory.
func (a *Auditor) planGlobalRemedies() (remedies []remedy) {
	a.cluster.Mutex.Lock()
	clusterDamage := a.clusterDamage
	a.cluster.Mutex.Unlock()
	if clusterDamage != nil {
		r := newRemedy(*clusterDamage)
		r.Remedy, r.apply = "restore the leader's copy", a.restoreClusterRecord
		remedies = append(remedies, r)
	}
	for _, damage := range a.cluster.Mirror.ListDamages(0) {
		r := a.planRestoration(damage, a.buildDirectoryReplacement(damage))
		if damage.Copy == nil {
			r.Remedy = "create an empty directory. Saves each collection that has its record and manifests, for " +
				"seguectl collection undrop; loses the names of collections and snapshots, and the aliases, and moves " +
				"the files of the other collections to quarantine/. To keep those collections, restore their records first"
			r.LosesData = true
		}
		remedies = append(remedies, r)
	}
	return remedies
}

// buildDirectoryReplacement skips the database IDs that lost versions may have allocated. The bucket's objects show the
// collection IDs.
func (a *Auditor) buildDirectoryReplacement(damage catalog.Damage) *seguepb.Directory {
	directory := proto.CloneOf(cmp.Or[catalog.Record](damage.Copy, &seguepb.Directory{})).(*seguepb.Directory)
	losesVersions := damage.Copy == nil || damage.HasOutdatedCopy || damage.HasDiverged
	if losesVersions && a.cluster.Env.Gate.GetWriteGeneration() >= catalog.DatabaseGeneration {
		directory.LastDatabaseId = max(directory.GetLastDatabaseId(), uint64(time.Now().UnixMilli()))
	}
	return directory
}

func (a *Auditor) restoreClusterRecord(ctx context.Context) error {
	known := proto.CloneOf(a.cluster.Env.Gate.GetCluster())
	// A writer may have committed an armed gate after the leader's last read.
	gate.Commit(known.GetGate())
	return a.cluster.Env.Catalog.RestoreCluster(ctx, known, a.cluster.Mirror.Epoch())
}

func (a *Auditor) planRestoration(damage catalog.Damage, replacement catalog.Record) remedy {
	r := newRemedy(damage)
	r.Remedy = "restore the record from its latest copy; saves every row"
	if epoch := replacement.GetHeader().GetEpoch(); epoch != 0 && epoch+1 < a.cluster.Mirror.Epoch() {
		// The audit shows what an outdated manifest lacks, but not an outdated name or setting.
		r.Remedy += fmt.Sprintf(". The copy is of epoch %d, and the leader's is %d: it lacks any change by a "+
			"coordinator of fe14de3 in between, so check the names, aliases and properties",
			epoch, a.cluster.Mirror.Epoch())
	}
	if damage.HasDiverged {
		r.Remedy = "restore the record from its copy; loses the changes that only the stored version has. To keep that " +
			"version instead, stop the coordinators, copy it to its shadow, and start them"
		r.LosesData = true
	}
	if damage.HasOutdatedCopy {
		r.Remedy = "continue from the latest copy; loses the later changes of names and settings. To keep them, " +
			"restore the record's last version instead"
		r.LosesData = true
	}
	if damage.LacksSchemaChanges {
		r.Remedy = "none: rows may have fields, partitions or shards that every copy of the record lacks. Restore the " +
			"record's last version from the bucket's version history, or the collection from a backup"
		if damage.HasDiverged {
			r.Remedy = "none: rows may have fields, partitions or shards that only the stored version has. Stop the " +
				"coordinators, copy it to its shadow, and start them"
		}
		r.LosesData = false
		return r
	}
	r.apply = func(ctx context.Context) error { return a.cluster.Mirror.RestoreRecord(ctx, damage, replacement) }
	return r
}

// planRemedies returns the remedy of each known damage of a collection. It does no I/O.
func (a *Auditor) planRemedies(collectionID uint64) (remedies []remedy) {
	damages := a.cluster.Mirror.ListDamages(collectionID)
	if len(damages) == 0 {
		return nil
	}
	records := a.cluster.Mirror.GetCollectionRecords(collectionID)
	marker := &lossMarker{mirror: a.cluster.Mirror, collectionID: collectionID, isRebuilt: map[string]bool{}}
	for _, damage := range damages {
		r := a.planRemedy(records, damage, marker)
		r.CollectionName = records.Name
		remedies = append(remedies, r)
	}
	return remedies
}

func (a *Auditor) planRemedy(records catalog.CollectionRecords, damage catalog.Damage, marker *lossMarker) remedy {
	r := newRemedy(damage)
	switch {
	case damage.Copy != nil && damage.HasDiverged && damage.Key != catalog.FormatCollectionKey(records.ID):
		return marker.addLossMark(a.planRestoration(damage, damage.Copy))
	case damage.Copy != nil:
		return a.planRestoration(damage, damage.Copy)
	case damage.Kind == catalog.DamageCodebookEntry || damage.IsDerived():
		r.Remedy = "index the affected segments again; loses nothing"
		r.apply = func(ctx context.Context) error { return a.removeIndexes(ctx, records.ID, damage) }
	case damage.Kind == catalog.DamageFile && isReplacedInLaterShards(records, damage.Key):
		r.Remedy = splitRemedy
	case damage.Kind == catalog.DamageFile:
		return a.planFileRemoval(records.ID, damage, marker)
	case damage.Kind == catalog.DamageSnapshotReference:
		r.Remedy, r.LosesData = fmt.Sprintf("drop snapshot %q; loses that snapshot", damage.SnapshotName), true
		r.apply = func(ctx context.Context) error { return a.dropSnapshot(ctx, records.Snapshots[damage.SnapshotName]) }
	case damage.Kind == catalog.DamageUnlistedSnapshot:
		r, _ = a.planUnlistedSnapshot(records, damage)
	case damage.Key == catalog.FormatCollectionKey(records.ID):
		r.Remedy = manualRemedy
	case hasLaterShards(records) && records.IsLiveShard(damage.ShardID):
		r.Remedy = splitRemedy
	default:
		return a.planShardRestart(records, damage, marker)
	}
	return r
}

// hasLaterShards reports whether a manifest has a higher shard ID than the record lists.
func hasLaterShards(records catalog.CollectionRecords) bool {
	lastID := compaction.GetLastShardID(records.Collection)
	return slices.ContainsFunc(slices.Collect(maps.Keys(records.Manifests)), func(shardID uint32) bool {
		return shardID > lastID
	})
}

// isReplacedInLaterShards reports whether a sealed shard of the record has the file at key, and its descendants no
// longer have. The two children of an unfinished split have each file of their parent.
func isReplacedInLaterShards(records catalog.CollectionRecords, key string) bool {
	lastID, laterCount, isInParent := compaction.GetLastShardID(records.Collection), 0, false
	for shardID, manifest := range records.Manifests {
		hasFile := slices.ContainsFunc(
			catalog.ListContentsReferences(manifest.GetContents(), catalog.UseQuery),
			func(reference catalog.Reference) bool { return reference.File.GetKey() == key })
		switch {
		case shardID <= lastID:
			isInParent = isInParent || hasFile && manifest.GetSealed() && records.IsLiveShard(shardID)
		case hasFile && !manifest.GetSealed():
			return false
		default:
			laterCount++
		}
	}
	return isInParent && laterCount > 1
}

// planShardRestart is the remedy for a manifest of which no copy is recent enough.
func (a *Auditor) planShardRestart(
	records catalog.CollectionRecords,
	damage catalog.Damage,
	marker *lossMarker,
) remedy {
	if !records.IsLiveShard(damage.ShardID) {
		r := a.planRestoration(damage, &seguepb.Manifest{Sealed: true})
		r.Remedy, r.LosesData = "create an empty manifest, and drop the snapshots that used it; loses those snapshots", true
		return r
	}
	mirror, log := a.cluster.Mirror, schema.FindShard(records.Collection, damage.ShardID).GetLog()
	trimPoint := mirror.GetTrimPoint(log)
	r := a.planRestoration(damage, &seguepb.Manifest{Contents: &seguepb.ShardContents{FlushSequence: trimPoint}})
	if damage.Kind == catalog.DamageFlushSequence {
		r.apply = func(ctx context.Context) error {
			_, err := mirror.UpdateManifest(ctx, records.ID, damage.ShardID, func(manifest *seguepb.Manifest) error {
				manifest.Contents.FlushSequence = trimPoint
				return catalog.SupersedeLostVersions(manifest)
			})
			return err
		}
	}
	flushSequence := max(records.Manifests[damage.ShardID].GetContents().GetFlushSequence(), 1)
	r.Remedy = fmt.Sprintf("continue shard %d at chunk %d of log %d", damage.ShardID, trimPoint, log)
	r.LosesData = flushSequence < trimPoint
	if r.LosesData {
		r.Remedy += fmt.Sprintf(
			". Saves the later writes; loses the shard's writes and deletes in chunks [%d, %d), and "+
				"deletes the files that hold them. To keep them, restore the manifest's last version instead",
			flushSequence,
			trimPoint,
		)
		return marker.addLossMark(r)
	}
	return r
}

// lossMarker changes a collection's loss mark once for the remedies of one plan, between which the collection refuses
// writes. Each former mark costs a keyed write one lookup.
type lossMarker struct {
	mirror       *catalog.Mirror
	collectionID uint64
	isMarked     bool
	// isRebuilt has the result of rebuildSegmentFile by key.
	isRebuilt map[string]bool
}

func (m *lossMarker) markLoss(ctx context.Context) error {
	if m.isMarked {
		return nil
	}
	err := m.mirror.MarkLoss(ctx, m.collectionID)
	m.isMarked = err == nil
	return err
}

// addLossMark makes r change the collection's loss mark first, so that a failure of the leader cannot omit it.
func (m *lossMarker) addLossMark(r remedy) remedy {
	apply := r.apply
	r.apply = func(ctx context.Context) error {
		if err := m.markLoss(ctx); err != nil {
			return err
		}
		return apply(ctx)
	}
	return r
}
