package catalog

import (
	"fmt"
	"maps"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
)

// AuditRecords returns the contradictions between the records of a collection and the trim points, which are
// indexed by log and were read before the records. It ignores absent records, which their reader reports.
func AuditRecords(records CollectionRecords, trimPoints map[uint32]uint64) []Damage {
	return slices.Concat(auditShards(records, trimPoints), auditSnapshots(records))
}

func auditShards(records CollectionRecords, trimPoints map[uint32]uint64) (damages []Damage) {
	reportedCodebooks := map[uint64]bool{0: true}
	for _, codebook := range records.Collection.GetCodebooks() {
		reportedCodebooks[codebook.GetId()] = true
	}
	for _, shard := range records.Collection.GetShards() {
		manifest := records.Manifests[shard.GetId()]
		if manifest == nil || records.Dropped {
			continue
		}
		flushSequence, trimPoint := max(manifest.GetContents().GetFlushSequence(), 1), trimPoints[shard.GetLog()]
		if flushSequence < trimPoint {
			damages = append(damages, Damage{
				Kind:    DamageFlushSequence,
				Key:     FormatManifestKey(records.ID, shard.GetId()),
				ShardID: shard.GetId(),
				Problem: fmt.Sprintf(
					"the manifest is outdated: its flush sequence %d is below the trim point %d of log %d",
					flushSequence,
					trimPoint,
					shard.GetLog(),
				),
			})
		}
		for _, reference := range ListContentsReferences(manifest.GetContents(), UseQuery) {
			if reportedCodebooks[reference.CodebookID] {
				continue
			}
			reportedCodebooks[reference.CodebookID] = true
			damages = append(damages, Damage{
				Kind: DamageCodebookEntry, Key: FormatCollectionKey(records.ID), Reference: reference,
				Problem: fmt.Sprintf("the record is outdated: it lacks codebook %d, which shard %d uses",
					reference.CodebookID, shard.GetId()),
			})
		}
	}
	return damages
}

func auditSnapshots(records CollectionRecords) (damages []Damage) {
	for _, name := range slices.Sorted(maps.Keys(records.Snapshots)) {
		snapshot := records.Snapshots[name]
		index := slices.IndexFunc(snapshot.GetCollection().GetShards(), func(shard *seguepb.Shard) bool {
			manifest := records.Manifests[shard.GetId()]
			return manifest != nil && manifest.GetSnapshots()[snapshot.GetId()] == nil
		})
		if index < 0 || !snapshot.GetComplete() {
			continue
		}
		shardID := snapshot.GetCollection().GetShards()[index].GetId()
		damages = append(damages, Damage{
			Kind:         DamageSnapshotReference,
			Key:          FormatManifestKey(records.ID, shardID),
			ShardID:      shardID,
			SnapshotName: name,
			Problem: fmt.Sprintf(
				"the manifest or the directory is outdated: the manifest lacks snapshot %q",
				name,
			),
		})
	}
	return damages
}

// ListPossibleShardIDs returns every shard ID that can have a manifest: those of the record, of its split
// parents, of the children of an unfinished split, and of the snapshots. So no reader depends on a listing.
func (r CollectionRecords) ListPossibleShardIDs() []uint32 {
	const childCount = 2
	shardIDs, lastID := r.ListRequiredShardIDs(), uint32(0)
	for _, shard := range r.Collection.GetShards() {
		lastID = max(lastID, shard.GetId())
	}
	for shardID := range lastID + childCount + 1 {
		shardIDs = append(shardIDs, shardID)
	}
	slices.Sort(shardIDs)
	return slices.Compact(shardIDs)
}
