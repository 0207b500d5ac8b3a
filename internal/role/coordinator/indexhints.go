package coordinator

import (
	"cmp"
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
)

// The query nodes of a collection share their filter uses through the coordinator, so that a new or restarted
// replica builds the indexes of its peers before it serves. A new leader learns them from the next reports.

const (
	// maxFilterUses bounds the uses of one collection.
	maxFilterUses = 128
	// maxFilterUseBytes bounds their total size, because a directive repeats them for each shard.
	maxFilterUseBytes = 8 << 10
)

func isSameUse(left, right *seguepb.FilterUse) bool {
	isSameStep := func(left, right *seguepb.PathStep) bool { return proto.Equal(left, right) }
	return left.GetStructure() == right.GetStructure() && left.GetFieldId() == right.GetFieldId() &&
		left.GetIsElements() == right.GetIsElements() && slices.EqualFunc(left.GetPath(), right.GetPath(), isSameStep)
}

// mergeFilterUses returns the unexpired uses of both arguments, each once with its later expiry.
func mergeFilterUses(known, reported []*seguepb.FilterUse, now time.Time) (merged []*seguepb.FilterUse) {
	candidates := slices.Concat(known, reported)
	slices.SortStableFunc(candidates, func(left, right *seguepb.FilterUse) int {
		return cmp.Compare(right.GetExpiryUnixSeconds(), left.GetExpiryUnixSeconds())
	})
	remainingBytes := maxFilterUseBytes
	for _, use := range candidates {
		if proto.Size(use) > remainingBytes {
			continue
		}
		isRepeated := slices.ContainsFunc(merged, func(other *seguepb.FilterUse) bool { return isSameUse(use, other) })
		if !isRepeated && use.GetExpiryUnixSeconds() > now.Unix() && len(merged) < maxFilterUses {
			merged = append(merged, use)
			remainingBytes -= proto.Size(use)
		}
	}
	return merged
}

// mergeFilterUsesLocked returns whether the report has changed the uses of a collection.
func (s *scheduler) mergeFilterUsesLocked(report *seguepb.NodeReport, now time.Time) (isChanged bool) {
	for id, reported := range report.GetFilterUses() {
		collection := s.collections[id]
		if collection == nil {
			continue
		}
		merged := mergeFilterUses(collection.filterUses.GetUses(), reported.GetUses(), now)
		if !slices.Equal(merged, collection.filterUses.GetUses()) {
			collection.filterUses, isChanged = &seguepb.FilterUses{Uses: merged}, true
		}
	}
	return isChanged
}

// updateIndexHintsLocked replaces the shard's assignment if its filter uses or its nodes have changed.
func (s *scheduler) updateIndexHintsLocked(shard *shardState) {
	var groupID uint64
	for _, id := range s.replicas[shard.key] {
		groupID += xxhash.Sum64String(id)
	}
	previous, uses := shard.assignment, s.collections[shard.key.CollectionID].filterUses
	if previous.GetGroupId() != groupID || previous.GetFilterUses() != uses {
		shard.assignment = &seguepb.ReplicaAssignment{
			Collection: previous.GetCollection(), ShardId: previous.GetShardId(), Manifest: previous.GetManifest(),
			FilterUses: uses, GroupId: groupID,
		}
	}
}
