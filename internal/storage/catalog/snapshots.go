package catalog

import (
	"cmp"
	"maps"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
)

// A snapshot's entry in the directory is in one of three states. It is being created while it is incomplete and has
// no shards, then complete, and being dropped when it is incomplete and has shards. Only the last state releases the
// references in the manifests, because an outdated directory shows one of the others or no entry.

// droppingPrefix precedes the ID in the name of an entry that is being dropped. No snapshot's name can have it.
const droppingPrefix = "~dropping/"

// IsSnapshotDropping reports whether garbage collection may release the references of snapshot.
func IsSnapshotDropping(snapshot *seguepb.Snapshot) bool {
	return !snapshot.GetComplete() && len(snapshot.GetCollection().GetShards()) > 0
}

// SetSnapshot stores an entry in directory.
func SetSnapshot(directory *seguepb.Directory, name string, snapshot *seguepb.Snapshot) {
	if directory.Snapshots == nil {
		directory.Snapshots = map[string]*seguepb.Snapshot{}
	}
	directory.Snapshots[name] = proto.CloneOf(snapshot)
}

// MarkSnapshotDropping replaces the entry of snapshot, if it has one, with one that is being dropped. That frees
// its name at once.
func MarkSnapshotDropping(directory *seguepb.Directory, snapshot *seguepb.Snapshot) {
	maps.DeleteFunc(directory.Snapshots, func(_ string, other *seguepb.Snapshot) bool {
		return other.GetId() == snapshot.GetId()
	})
	collection := &seguepb.CollectionRecord{Id: snapshot.GetCollection().GetId(), Shards: []*seguepb.Shard{{}}}
	entry := &seguepb.Snapshot{Id: snapshot.GetId(), Collection: collection}
	SetSnapshot(directory, droppingPrefix+snapshot.GetId(), entry)
}

// CompleteSnapshot reports whether the manifest of each shard has the references of snapshot. If so, it marks
// snapshot as complete, and sets its collection and size.
func (r CollectionRecords) CompleteSnapshot(snapshot *seguepb.Snapshot) bool {
	sizes, usedCodebooks := map[string]uint64{}, map[uint64]bool{}
	for _, shard := range r.Collection.GetShards() {
		contents := r.Manifests[shard.GetId()].GetSnapshots()[snapshot.GetId()]
		if contents == nil {
			return false
		}
		for _, reference := range ListContentsReferences(contents, UseSnapshot) {
			sizes[reference.File.GetKey()], usedCodebooks[reference.CodebookID] = reference.File.GetSizeBytes(), true
		}
	}
	if r.Collection == nil {
		return false
	}
	record := proto.CloneOf(r.Collection)
	record.Codebooks = slices.DeleteFunc(record.Codebooks, func(codebook *seguepb.CodebookReference) bool {
		return !codebook.GetActive() && !usedCodebooks[codebook.GetId()]
	})
	snapshot.Collection, snapshot.Complete, snapshot.SizeBytes = record, true, 0
	for _, sizeBytes := range sizes {
		snapshot.SizeBytes += sizeBytes
	}
	return true
}

// ListManifestContents returns the contents of a manifest, and those of its snapshots.
func ListManifestContents(manifest *seguepb.Manifest) []*seguepb.ShardContents {
	return slices.AppendSeq([]*seguepb.ShardContents{manifest.GetContents()}, maps.Values(manifest.GetSnapshots()))
}

// SetSnapshotRemovals stores in manifest which rows record removes from snapshot.
func SetSnapshotRemovals(manifest *seguepb.Manifest, snapshot *seguepb.Snapshot, record *seguepb.CollectionRecord) {
	if manifest.SnapshotRemovals == nil {
		manifest.SnapshotRemovals = map[string]*seguepb.SnapshotRemovals{}
	}
	RetainSnapshotRemovals(manifest)
	manifest.SnapshotRemovals[snapshot.GetId()] = &seguepb.SnapshotRemovals{
		CreatedUnixMs: snapshot.GetCreatedUnixMs(), Partitions: record.GetSchema().GetPartitions(),
		LastPartitionId: record.GetSchema().GetLastPartitionId(), TtlSeconds: record.GetSchema().GetTtlSeconds(),
		RowRemoval: record.GetRowRemoval(),
	}
}

// RetainSnapshotRemovals deletes those of the snapshots that manifest no longer references.
func RetainSnapshotRemovals(manifest *seguepb.Manifest) {
	maps.DeleteFunc(manifest.SnapshotRemovals, func(snapshotID string, _ *seguepb.SnapshotRemovals) bool {
		return manifest.GetSnapshots()[snapshotID] == nil
	})
}

// RecoverSnapshotRemovals replaces the current removals in the result of CompleteSnapshot with those of its creation.
// It reports whether a manifest has them.
func (r CollectionRecords) RecoverSnapshotRemovals(snapshot *seguepb.Snapshot) bool {
	for _, manifest := range r.Manifests {
		if removals := proto.CloneOf(manifest.GetSnapshotRemovals()[snapshot.GetId()]); removals != nil {
			record := snapshot.GetCollection()
			record.Schema = cmp.Or(record.GetSchema(), &seguepb.Schema{})
			snapshot.CreatedUnixMs, record.RowRemoval = removals.GetCreatedUnixMs(), removals.GetRowRemoval()
			record.Schema.Partitions, record.Schema.LastPartitionId = removals.GetPartitions(), removals.GetLastPartitionId()
			record.Schema.TtlSeconds = removals.GetTtlSeconds()
			return true
		}
	}
	return false
}
