// Package inspect reads a bucket directly, without a running cluster. It never writes.
package inspect

import (
	"context"
	"errors"
	"fmt"
	"path"
	"slices"
	"strconv"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// references is what the catalog says about the objects of one collection.
type references struct {
	// collection is nil if its record is absent.
	collection *seguepb.CollectionRecord
	// required holds the files that a query or a snapshot can read, and segments the segment of each.
	required map[string]*seguepb.FileReference
	segments map[string]*seguepb.Segment
	// known holds the records, and the files that garbage collection is about to delete.
	known map[string]bool
	// dropped is set if the whole collection awaits garbage collection.
	dropped  bool
	problems []Problem
}

// isDamaged reports whether err is a property of an object, and not a failure of the store.
func isDamaged(err error) bool {
	return errors.Is(err, objstore.ErrNotFound) || errors.Is(err, format.ErrCorrupt) || errors.Is(err, format.ErrUnsupportedVersion)
}

func (r *references) addContents(contents *seguepb.ShardContents, required bool) {
	for _, file := range catalog.ListFiles(contents) {
		if r.known[file.GetKey()] = true; required {
			r.required[file.GetKey()] = file
		}
	}
	for _, segment := range contents.GetSegments() {
		for _, file := range catalog.ListSegmentFiles(segment) {
			r.segments[file.GetKey()] = segment
		}
	}
}

func (r *references) addCodebooks(collection *seguepb.CollectionRecord) {
	for _, codebook := range collection.GetCodebooks() {
		r.required[codebook.GetFile().GetKey()] = codebook.GetFile()
	}
}

// readReferences reads the record and every manifest of a collection.
func readReferences(ctx context.Context, store objstore.Store, directory *seguepb.Directory, collectionID uint64) (*references, error) {
	records := catalog.New(store)
	r := &references{
		required: map[string]*seguepb.FileReference{}, segments: map[string]*seguepb.Segment{},
		known:   map[string]bool{catalog.FormatCollectionKey(collectionID): true},
		dropped: true,
	}
	for _, id := range directory.GetCollections() {
		r.dropped = r.dropped && id != collectionID
	}
	var err error
	if r.collection, err = records.ReadCollection(ctx, collectionID); err != nil && !isDamaged(err) {
		return nil, err
	} else if err != nil && !r.dropped {
		r.problems = append(r.problems, newProblem(catalog.FormatCollectionKey(collectionID), err))
	}
	var liveShardIDs []uint32
	if !r.dropped {
		r.addCodebooks(r.collection)
		for _, shard := range r.collection.GetShards() {
			liveShardIDs = append(liveShardIDs, shard.GetId())
		}
	}
	shardIDs := slices.Clone(liveShardIDs)
	for _, snapshot := range directory.GetSnapshots() {
		if snapshot.GetCollection().GetId() == collectionID && snapshot.GetComplete() {
			r.addCodebooks(snapshot.GetCollection())
			for _, shard := range snapshot.GetCollection().GetShards() {
				shardIDs = append(shardIDs, shard.GetId())
			}
		}
	}
	requiredShardIDs := slices.Clone(shardIDs)
	manifests, err := objstore.List(ctx, store, path.Dir(catalog.FormatManifestKey(collectionID, 0))+"/", "", 0)
	if err != nil {
		return nil, fmt.Errorf("list the manifests of collection %d: %w", collectionID, err)
	}
	for _, object := range manifests {
		if shardID, err := strconv.ParseUint(path.Base(object.Key), 10, 32); err == nil {
			shardIDs = append(shardIDs, uint32(shardID))
		}
	}
	slices.Sort(shardIDs)
	for _, shardID := range slices.Compact(shardIDs) {
		key := catalog.FormatManifestKey(collectionID, shardID)
		manifest, err := records.ReadManifest(ctx, collectionID, shardID)
		if err != nil && !isDamaged(err) {
			return nil, err
		} else if err != nil && (slices.Contains(requiredShardIDs, shardID) || !errors.Is(err, objstore.ErrNotFound)) {
			r.problems = append(r.problems, newProblem(key, err))
		}
		r.known[key] = true
		r.addContents(manifest.GetContents(), slices.Contains(liveShardIDs, shardID))
		for _, contents := range manifest.GetSnapshots() {
			r.addContents(contents, true)
		}
		for _, retired := range manifest.GetRetiredFiles() {
			r.known[retired.GetKey()] = true
		}
	}
	return r, nil
}
