package coordinator

import (
	"slices"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/routing"
)

// The query nodes of a collection share their filter uses through the coordinator, so that a new or restarted
// replica builds the indexes of its peers before it serves. A new leader learns them from the next reports.

// mergeFilterUsesLocked returns whether the report has changed the uses of a collection.
func (s *scheduler) mergeFilterUsesLocked(report *seguepb.NodeReport, now time.Time) (isChanged bool) {
	for id, reported := range report.GetFilterUses() {
		collection := s.collections[id]
		if collection == nil {
			continue
		}
		merged := routing.MergeFilterUses(collection.filterUses.GetUses(), reported.GetUses(), now)
		if !slices.Equal(merged, collection.filterUses.GetUses()) {
			collection.filterUses, isChanged = &seguepb.FilterUses{Uses: merged}, true
		}
	}
	return isChanged
}

// updateIndexHintsLocked replaces the shard's assignment if its filter uses, its nodes or its availability have changed.
func (s *scheduler) updateIndexHintsLocked(shard *shardState) {
	var groupID uint64
	for _, id := range s.replicas[shard.key] {
		groupID += xxhash.Sum64String(id)
	}
	previous, uses := shard.assignment, s.collections[shard.key.CollectionID].filterUses
	isUnserved := len(shard.route.GetAddresses()) == 0
	isOverloaded := !isUnserved && s.isWaitingForReplicaLocked(shard)
	if previous.GetGroupId() != groupID || previous.GetFilterUses() != uses || previous.GetIsUnserved() != isUnserved ||
		previous.GetIsOverloaded() != isOverloaded {
		shard.assignment = &seguepb.ReplicaAssignment{
			Collection: previous.GetCollection(), ShardId: previous.GetShardId(), Manifest: previous.GetManifest(),
			FilterUses: uses, GroupId: groupID, IsUnserved: isUnserved, IsOverloaded: isOverloaded,
		}
	}
}

// isWaitingForReplicaLocked reports whether a replica of shard does not serve, while all that do are saturated.
func (s *scheduler) isWaitingForReplicaLocked(shard *shardState) bool {
	isServing := func(id string) bool { return s.nodes[id].live && s.nodes[id].serving[shard.key] }
	nodeIDs := s.replicas[shard.key]
	return slices.ContainsFunc(nodeIDs, func(id string) bool { return !isServing(id) }) &&
		!slices.ContainsFunc(
			nodeIDs,
			func(id string) bool { return isServing(id) && !s.nodes[id].report.GetIsSaturated() },
		)
}
