package coordinator

import (
	"cmp"
	"fmt"
	"maps"
	"slices"
	"strconv"
	"strings"

	"github.com/segue-db/segue/internal/control/placement"
)

// findOnlyZone returns the zone of nodes if all have the same one, or "".
func findOnlyZone(nodes []*nodeState) string {
	if len(nodes) == 0 {
		return ""
	}
	zone := nodes[0].registration.GetZone()
	if slices.ContainsFunc(nodes, func(node *nodeState) bool {
		return node.registration.GetZone() != zone
	}) {
		return ""
	}
	return zone
}

// findOnlyRoutedZoneLocked returns the zone whose loss would stop a shard, or "". A replica that a proxy does not
// use yet is no protection.
func (s *scheduler) findOnlyRoutedZoneLocked(shard *shardState, appliedRevision uint64) string {
	var servingNodes, routedNodes []*nodeState
	addresses := shard.getAppliedRoute(appliedRevision).GetAddresses()
	for _, nodeID := range s.replicas[shard.key] {
		if node := s.nodes[nodeID]; s.isReplicaServingLocked(shard.key, nodeID) {
			servingNodes = append(servingNodes, node)
			if slices.Contains(addresses, node.registration.GetAddress()) {
				routedNodes = append(routedNodes, node)
			}
		}
	}
	return cmp.Or(findOnlyZone(routedNodes), findOnlyZone(servingNodes))
}

// listZoneRisksLocked returns the value of ClusterStatus.zone_risks.
func (s *scheduler) listZoneRisksLocked() (risks []string) {
	if findOnlyZone(s.listMembersLocked()) != "" {
		return nil
	}
	for _, capability := range []string{placement.CapabilityProxy, placement.CapabilityCoordinate, placement.CapabilityLog} {
		if zone := findOnlyZone(s.listLiveNodesLocked(capability)); zone != "" {
			risks = append(risks, fmt.Sprintf("%s has every running node with the capability %q", zone, capability))
		}
	}
	appliedRevision := s.getAppliedRoutingRevisionLocked(s.revision)
	for _, id := range s.collectionIDs {
		shardIDsByZone := map[string][]string{}
		for _, shard := range s.collections[id].routedShards {
			if zone := s.findOnlyRoutedZoneLocked(shard, appliedRevision); zone != "" {
				shardIDsByZone[zone] = append(shardIDsByZone[zone], strconv.Itoa(int(shard.key.ShardID)))
			}
		}
		for _, zone := range slices.Sorted(maps.Keys(shardIDsByZone)) {
			risks = append(risks, fmt.Sprintf("%s has every serving replica of these shards of %s: %s",
				zone, s.collections[id].name, strings.Join(shardIDsByZone[zone], ", ")))
		}
	}
	return risks
}
