// Package routing builds the parts of the nodes' directives. A part is immutable and shared between directives, and
// keeps its pointer while its content is unchanged, so a comparison of pointers detects a change.
package routing

import (
	"slices"

	"github.com/segue-db/segue/api/seguepb"
)

// Holder is a node to which a shard is assigned.
type Holder struct {
	// Address is empty for a node that has not registered in this term.
	Address           string
	IsLive, IsServing bool
	// HasPermit is set from the grant of a drain permit or the plan to drop the replica, and IsStopping from SIGTERM.
	HasPermit, IsStopping bool
}

// BuildShardRoute returns the route to holders. previous may be nil.
func BuildShardRoute(previous *seguepb.ShardRoute, holders []Holder) *seguepb.ShardRoute {
	var addresses, fallbackAddresses []string
	hasUndrainedReplica := slices.ContainsFunc(holders, func(holder Holder) bool {
		return holder.IsLive && !holder.HasPermit && holder.IsServing
	})
	for _, holder := range holders {
		// A proxy reports a collection as loaded only if each shard has an address that is no fallback.
		isLastResort := !hasUndrainedReplica && !holder.IsStopping
		switch {
		case holder.Address == "" || !holder.IsLive && holder.HasPermit:
		case holder.IsLive && (!holder.HasPermit || isLastResort) && holder.IsServing:
			addresses = append(addresses, holder.Address)
		default:
			fallbackAddresses = append(fallbackAddresses, holder.Address)
		}
	}
	if len(addresses) == 0 {
		// The nodes may be cut off from the coordinator alone, so their last addresses remain worth a try.
		for _, address := range slices.Concat(previous.GetAddresses(), previous.GetFallbackAddresses()) {
			if !slices.Contains(fallbackAddresses, address) {
				fallbackAddresses = append(fallbackAddresses, address)
			}
		}
	}
	if previous != nil && slices.Equal(addresses, previous.GetAddresses()) &&
		slices.Equal(fallbackAddresses, previous.GetFallbackAddresses()) {
		return previous
	}
	return &seguepb.ShardRoute{Addresses: addresses, FallbackAddresses: fallbackAddresses}
}

// GetReplicaOrdinal returns an element of NodeDirective.replica_ordinals for the node at address.
func GetReplicaOrdinal(route *seguepb.ShardRoute, address string) uint32 {
	if len(route.GetAddresses()) < 2 {
		return 0
	}
	return uint32(1 + slices.Index(route.GetAddresses(), address))
}

// HasSameContent reports whether next, apart from its revision, repeats last, which may be nil.
func HasSameContent(next, last *seguepb.NodeDirective) bool {
	return last != nil && next.GetCluster() == last.GetCluster() && next.GetRouting() == last.GetRouting() &&
		next.GetDrainPermitted() == last.GetDrainPermitted() && next.GetDrainBlocker() == last.GetDrainBlocker() &&
		slices.Equal(next.GetLogs(), last.GetLogs()) && slices.Equal(next.GetReplicas(), last.GetReplicas()) &&
		slices.Equal(next.GetReplicaOrdinals(), last.GetReplicaOrdinals()) &&
		next.GetEffortCalibration() == last.GetEffortCalibration() &&
		next.GetMayBeSuperseded() == last.GetMayBeSuperseded() &&
		next.GetIsEjected() == last.GetIsEjected() &&
		next.GetHasNodeWithoutChunkCopies() == last.GetHasNodeWithoutChunkCopies() &&
		next.GetDeclinesElection() == last.GetDeclinesElection() &&
		slices.Equal(next.GetLogNodeAddresses(), last.GetLogNodeAddresses()) &&
		slices.Equal(next.GetCoordinatorAddresses(), last.GetCoordinatorAddresses()) &&
		slices.Equal(next.GetShiftedAddresses(), last.GetShiftedAddresses()) &&
		next.GetRequestsUploadProbe() == last.GetRequestsUploadProbe()
}
