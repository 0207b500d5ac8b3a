package coordinator

import (
	"slices"

	"github.com/segue-db/segue/api/seguepb"
)

// hasOnlyLimitedReplicasLocked reports whether a shard of collection has a replica for which isLimited holds, and no other
// one that serves. One slow or paused replica therefore delays no write.
func (s *scheduler) hasOnlyLimitedReplicasLocked(
	collection *collectionState, isLimited func(*seguepb.ReplicaReport) bool,
) bool {
	return slices.ContainsFunc(collection.routedShards, func(shard *shardState) (hasLimited bool) {
		for _, id := range s.replicas[shard.key] {
			node := s.nodes[id]
			if node == nil || !node.live {
				continue
			}
			if report := node.replicas[shard.key]; isLimited(report) {
				hasLimited = true
			} else if report.GetServing() {
				return false
			}
		}
		return hasLimited
	})
}

// isAtRowLimitLocked returns the next value of CollectionRoute.is_at_row_limit.
func (s *scheduler) isAtRowLimitLocked(collection *collectionState) bool {
	isAtLimit := s.hasOnlyLimitedReplicasLocked(collection, (*seguepb.ReplicaReport).GetIsAtRowLimit)
	if isAtLimit && !collection.route.GetIsAtRowLimit() {
		s.logger.Warn(
			"refusing new rows, which the query nodes could not load after a restart",
			"collection",
			collection.name,
		)
	}
	return isAtLimit
}

// isOverloadedLocked returns the next value of CollectionRoute.overloaded.
func (s *scheduler) isOverloadedLocked(collectionID uint64) bool {
	collection := s.collections[collectionID]
	// The reads of such a shard are about to fail as stale.
	isLagging := s.hasOnlyLimitedReplicasLocked(collection, (*seguepb.ReplicaReport).GetLagging)
	if isLagging && !collection.route.GetOverloaded() {
		s.logger.Warn("refusing writes", "collection", collection.name, "replicas_lagging", true)
	}
	return isLagging || s.overloadedIDs[collectionID]
}
