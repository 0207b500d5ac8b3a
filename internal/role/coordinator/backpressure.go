package coordinator

import (
	"slices"
)

// isLaggingLocked reports whether the reads of shard are about to fail as stale: a replica lags, and no other one
// serves without lag. One slow or paused replica therefore delays no write.
func (s *scheduler) isLaggingLocked(shard *shardState) (hasLagging bool) {
	for _, id := range s.replicas[shard.key] {
		node := s.nodes[id]
		if node == nil || !node.live {
			continue
		}
		if report := node.replicas[shard.key]; report.GetLagging() {
			hasLagging = true
		} else if report.GetServing() {
			return false
		}
	}
	return hasLagging
}

// isOverloadedLocked returns the next value of CollectionRoute.overloaded.
func (s *scheduler) isOverloadedLocked(collectionID uint64) bool {
	collection := s.collections[collectionID]
	isLagging := slices.ContainsFunc(collection.routedShards, s.isLaggingLocked)
	if isLagging && !collection.route.GetOverloaded() {
		s.logger.Warn("refusing writes", "collection", collection.name, "replicas_lagging", true)
	}
	return isLagging || s.overloadedIDs[collectionID]
}
