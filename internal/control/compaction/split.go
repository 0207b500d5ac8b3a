package compaction

import (
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

// NeedsSplit reports whether a shard has reached maxBytes or maxRowCount, or has an unfinished split.
func NeedsSplit(shard Shard, maxBytes, maxRowCount uint64) bool {
	if shard.Manifest.GetSealed() {
		return true
	}
	rowCount, sizeBytes := shard.EstimateLiveSize()
	return rowCount >= 2 && getWidth(shard.Shard.GetRange()) >= 2 && (sizeBytes >= maxBytes || rowCount >= maxRowCount)
}

// GetLastShardID returns the highest shard ID that the collection has ever listed.
func GetLastShardID(collection *seguepb.CollectionRecord) (shardID uint32) {
	for _, shard := range collection.GetShards() {
		shardID = max(shardID, shard.GetId())
	}
	return shardID
}

// PlanChildren returns the halves of parent. A collection splits one shard at a time, so a split
// that resumes after a crash gets the same children.
func PlanChildren(collection *seguepb.CollectionRecord, parent *seguepb.Shard) []*seguepb.Shard {
	start, end := parent.GetRange().GetStart(), parent.GetRange().GetEnd()
	middle, lastID := (start+end)/2, GetLastShardID(collection)
	return []*seguepb.Shard{
		{Id: lastID + 1, Log: parent.GetLog(), Range: &seguepb.HashRange{Start: start, End: middle}},
		{Id: lastID + 2, Log: parent.GetLog(), Range: &seguepb.HashRange{Start: middle, End: end}},
	}
}

// FillChildManifest gives an unlisted child the contents of its sealed parent, without the segments outside
// childRange. Snapshots and retired files stay with the parent.
func FillChildManifest(child, parent *seguepb.Manifest, childRange *seguepb.HashRange) {
	child.Contents, child.FlushedRowCount = proto.CloneOf(parent.GetContents()), parent.GetFlushedRowCount()/2
	child.FlushUnixMs = parent.GetFlushUnixMs()
	if child.Contents != nil {
		child.Contents.Segments = slices.DeleteFunc(child.Contents.Segments, func(segment *seguepb.Segment) bool {
			return getWidth(segment.GetRange()) > 0 && !schema.OverlapsRange(childRange, segment.GetRange())
		})
	}
}

// CommitSplit replaces the parent with its children, and reports whether the parent was listed.
func CommitSplit(collection *seguepb.CollectionRecord, parentID uint32, children []*seguepb.Shard) bool {
	index := slices.IndexFunc(
		collection.GetShards(),
		func(shard *seguepb.Shard) bool { return shard.GetId() == parentID },
	)
	if index >= 0 {
		collection.Shards = slices.Replace(collection.Shards, index, index+1, children...)
	}
	return index >= 0
}
