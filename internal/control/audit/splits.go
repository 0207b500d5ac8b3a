package audit

import (
	"cmp"
	"maps"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// splitHistory recovers the ranges of the parents that an earlier release has split, which no record stores. The
// first n shards have the IDs below n and equal ranges.
// Each split halves a range, and gives the halves the next two IDs.
type splitHistory struct {
	records catalog.CollectionRecords
	// shards has the current and the earlier shards whose IDs are known.
	shards map[uint32]*seguepb.Shard
	// unknownPairs has the children of the splits whose IDs are not known, because both have split again.
	unknownPairs [][]*seguepb.Shard
}

// recoverShards returns the shards with the given IDs in range order, or false if one of their ranges is ambiguous.
func recoverShards(records catalog.CollectionRecords, shardIDs []uint32) (shards []*seguepb.Shard, isKnown bool) {
	history := splitHistory{records: records, shards: map[uint32]*seguepb.Shard{}}
	if !history.undoSplits() {
		clear(history.shards)
	}
	for _, shardID := range shardIDs {
		shard := cmp.Or(
			schema.FindShard(records.Collection, shardID),
			records.Manifests[shardID].GetSealedShard(),
			history.shards[shardID],
		)
		if shard == nil {
			return nil, false
		}
		shards = append(shards, shard)
	}
	slices.SortFunc(shards, func(left, right *seguepb.Shard) int {
		return cmp.Compare(left.GetRange().GetStart(), right.GetRange().GetStart())
	})
	return shards, true
}

// undoSplits returns false if no sequence of splits gives the record's shards.
func (h *splitHistory) undoSplits() bool {
	lastID := compaction.GetLastShardID(h.records.Collection)
	initialCount := 2*len(h.records.Collection.GetShards()) - int(lastID) - 1
	if initialCount < 1 {
		return false
	}
	for index := range uint64(initialCount) {
		root := &seguepb.Shard{Range: &seguepb.HashRange{
			Start: index * schema.HashSpace / uint64(
				initialCount,
			),
			End: (index + 1) * schema.HashSpace / uint64(initialCount),
		}}
		if _, isValid := h.visitShard(root); !isValid {
			return false
		}
		h.assignIDs(uint32(index), root)
	}
	for previousCount := -1; previousCount != len(h.shards); {
		previousCount = len(h.shards)
		for leftID := uint32(initialCount); leftID < lastID; leftID += 2 {
			if h.shards[leftID] == nil {
				h.identifyPair(leftID)
			}
		}
	}
	return true
}

// visitShard sets the log of shard and adds its descendants. It returns the current shard with its range, or nil.
func (h *splitHistory) visitShard(shard *seguepb.Shard) (current *seguepb.Shard, isValid bool) {
	currentShards := h.records.Collection.GetShards()
	index := slices.IndexFunc(currentShards, func(other *seguepb.Shard) bool {
		return schema.ContainsRange(shard.GetRange(), other.GetRange())
	})
	if index < 0 {
		return nil, false
	}
	shard.Log = currentShards[index].GetLog()
	if schema.ContainsRange(currentShards[index].GetRange(), shard.GetRange()) {
		return currentShards[index], true
	}
	children := compaction.PlanChildren(nil, shard)
	left, isLeftValid := h.visitShard(children[0])
	right, isRightValid := h.visitShard(children[1])
	switch {
	case left != nil:
		h.assignIDs(left.GetId(), children...)
	case right != nil:
		h.assignIDs(right.GetId()-1, children...)
	default:
		h.unknownPairs = append(h.unknownPairs, children)
	}
	return nil, isLeftValid && isRightValid
}

func (h *splitHistory) assignIDs(firstID uint32, shards ...*seguepb.Shard) {
	for index, shard := range shards {
		shard.Id = firstID + uint32(index)
		h.shards[shard.Id] = shard
	}
}

// identifyPair gives leftID and its successor to the only unknown pair that can have them.
func (h *splitHistory) identifyPair(leftID uint32) {
	earlierShards := slices.DeleteFunc(slices.Collect(maps.Values(h.shards)), func(shard *seguepb.Shard) bool {
		return shard.GetId() >= leftID
	})
	var candidateIndexes []int
	for index, pair := range h.unknownPairs {
		// A parent has a lower ID than its children.
		mayHaveParent := len(earlierShards) < int(leftID) ||
			slices.ContainsFunc(earlierShards, func(s *seguepb.Shard) bool {
				return s.Range.Start == pair[0].Range.Start && s.Range.End == pair[1].Range.End
			})
		if mayHaveParent && h.matchesSegments(leftID, pair[0]) && h.matchesSegments(leftID+1, pair[1]) {
			candidateIndexes = append(candidateIndexes, index)
		}
	}
	if len(candidateIndexes) == 1 {
		index := candidateIndexes[0]
		h.assignIDs(leftID, h.unknownPairs[index]...)
		h.unknownPairs = slices.Delete(h.unknownPairs, index, index+1)
	}
}

// matchesSegments reports whether the manifest of shardID can be that of shard. A segment has the range of the shard
// that wrote it, which may be an ancestor, or a part of that range.
func (h *splitHistory) matchesSegments(shardID uint32, shard *seguepb.Shard) bool {
	for _, contents := range catalog.ListManifestContents(h.records.Manifests[shardID]) {
		for _, segment := range contents.GetSegments() {
			if segment.GetRange() != nil && !schema.OverlapsRange(segment.GetRange(), shard.GetRange()) {
				return false
			}
		}
	}
	return true
}
