package catalog

import (
	"iter"
	"maps"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

// CollectionRecords is every record that can reference a file of one collection.
type CollectionRecords struct {
	ID uint64
	// Name is empty if Dropped is set.
	Name string
	// Collection is nil if the record is absent.
	Collection *seguepb.CollectionRecord
	// Dropped is set if the directory has no name for the collection.
	Dropped bool
	// Manifests has every manifest in the bucket, also those of split parents, by shard ID.
	Manifests map[uint32]*seguepb.Manifest
	// Snapshots has the directory's entries for the collection, by name.
	Snapshots map[string]*seguepb.Snapshot
}

// NewCollectionRecords returns the records of a collection with what the directory says about it.
func NewCollectionRecords(directory *seguepb.Directory, collectionID uint64) CollectionRecords {
	records := CollectionRecords{
		ID:        collectionID,
		Dropped:   true,
		Manifests: map[uint32]*seguepb.Manifest{},
		Snapshots: map[string]*seguepb.Snapshot{},
	}
	for name, id := range directory.GetCollections() {
		if id == collectionID {
			records.Name, records.Dropped = name, false
		}
	}
	for name, snapshot := range directory.GetSnapshots() {
		if snapshot.GetCollection().GetId() == collectionID {
			records.Snapshots[name] = snapshot
		}
	}
	return records
}

// IsLiveShard reports whether queries read the shard.
func (r CollectionRecords) IsLiveShard(shardID uint32) bool {
	return !r.Dropped && schema.FindShard(r.Collection, shardID) != nil
}

// ListRequiredShardIDs returns the shards whose manifests a query or a complete snapshot needs.
func (r CollectionRecords) ListRequiredShardIDs() (shardIDs []uint32) {
	var shards []*seguepb.Shard
	if !r.Dropped {
		shards = slices.Clone(r.Collection.GetShards())
	}
	for _, snapshot := range r.Snapshots {
		if snapshot.GetComplete() {
			shards = append(shards, snapshot.GetCollection().GetShards()...)
		}
	}
	for _, shard := range shards {
		shardIDs = append(shardIDs, shard.GetId())
	}
	slices.Sort(shardIDs)
	return slices.Compact(shardIDs)
}

// Use is what needs a file.
type Use int

// The uses of a file.
const (
	// UseNone marks a file that a record still names, and that only the readers of earlier revisions need.
	UseNone Use = iota
	UseSnapshot
	UseQuery
)

// Reference is one mention of a file in a record.
type Reference struct {
	File *seguepb.FileReference
	Use  Use
	// Segment is set for a segment's data and index files.
	Segment *seguepb.Segment
	// CodebookID is set for index and codebook files.
	CodebookID uint64
}

// ListContentsReferences returns a reference with the given use for each file of contents.
func ListContentsReferences(contents *seguepb.ShardContents, use Use) (references []Reference) {
	for _, segment := range contents.GetSegments() {
		for _, file := range segment.GetFiles() {
			references = append(references, Reference{File: file, Use: use, Segment: segment})
		}
		for _, index := range segment.GetIndexes() {
			references = append(references, Reference{index.GetFile(), use, segment, index.GetCodebookId()})
		}
	}
	for _, tombstones := range contents.GetTombstoneFiles() {
		references = append(references, Reference{File: tombstones.GetFile(), Use: use})
	}
	return references
}

// listContents yields the contents of each manifest and of each snapshot in it.
func (r CollectionRecords) listContents() iter.Seq2[*seguepb.ShardContents, Use] {
	return func(yield func(*seguepb.ShardContents, Use) bool) {
		for shardID, manifest := range r.Manifests {
			use := UseNone
			if r.IsLiveShard(shardID) {
				use = UseQuery
			}
			if !yield(manifest.GetContents(), use) {
				return
			}
			for _, contents := range manifest.GetSnapshots() {
				if !yield(contents, UseSnapshot) {
					return
				}
			}
		}
	}
}

// IndexReferences returns, by key, the reference with the highest use of each file. It omits retired files.
func (r CollectionRecords) IndexReferences() map[string]Reference {
	references, codebookUses := map[string]Reference{}, map[uint64]Use{}
	addReference := func(reference Reference) {
		key := reference.File.GetKey()
		if reference.Use >= references[key].Use {
			references[key] = reference
		}
	}
	for contents, use := range r.listContents() {
		for _, reference := range ListContentsReferences(contents, use) {
			addReference(reference)
			codebookUses[reference.CodebookID] = max(codebookUses[reference.CodebookID], use)
		}
	}
	for _, codebook := range r.Collection.GetCodebooks() {
		use := codebookUses[codebook.GetId()]
		if codebook.GetActive() && !r.Dropped {
			use = UseQuery
		}
		addReference(Reference{File: codebook.GetFile(), Use: use, CodebookID: codebook.GetId()})
	}
	for _, snapshot := range r.Snapshots {
		for _, codebook := range snapshot.GetCollection().GetCodebooks() {
			addReference(Reference{File: codebook.GetFile(), Use: UseSnapshot, CodebookID: codebook.GetId()})
		}
	}
	return references
}

// SelectUnreferenced returns those of keys that are no record, and that no record names, even as retired.
func (r CollectionRecords) SelectUnreferenced(keys []string) []string {
	references, known := r.IndexReferences(), map[string]bool{FormatCollectionKey(r.ID): true}
	for shardID, manifest := range r.Manifests {
		known[FormatManifestKey(r.ID, shardID)] = true
		for _, retired := range manifest.GetRetiredFiles() {
			known[retired.GetKey()] = true
		}
	}
	return slices.DeleteFunc(slices.Clone(keys), func(key string) bool {
		return known[key] || references[key].File != nil
	})
}

// ListCollectionIDs returns, in ascending order, every collection of the directory, dropped ones included.
func ListCollectionIDs(directory *seguepb.Directory) []uint64 {
	collectionIDs := slices.Clone(directory.GetDroppedCollectionIds())
	collectionIDs = slices.AppendSeq(collectionIDs, maps.Values(directory.GetCollections()))
	for _, snapshot := range directory.GetSnapshots() {
		collectionIDs = append(collectionIDs, snapshot.GetCollection().GetId())
	}
	slices.Sort(collectionIDs)
	return slices.Compact(collectionIDs)
}
