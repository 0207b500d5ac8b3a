package coordinator

import (
	"maps"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/placement"
)

// lostCoordinatorRetention is how long a leader that reads the bucket remembers a coordinator that it has lost.
const lostCoordinatorRetention = time.Minute

// bucketSilenceTimeout is less than the 4 s for which the bucket shows the claim of another etcd before it succeeds.
const bucketSilenceTimeout = 3500 * time.Millisecond

// expectCoordinators counts each coordinator that the previous leader knew as lost until it reports, unless it has a
// drain permit. That leader is one of them, and may only be cut off. If it has stored no IDs, those of registrations
// count. Call it before the first session.
func (s *scheduler) expectCoordinators(registrations []*seguepb.NodeRegistration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	nodeIDs := s.storedCoordinatorIDs
	if len(nodeIDs) == 0 {
		for _, registration := range registrations {
			if slices.Contains(registration.GetCapabilities(), placement.CapabilityCoordinate) {
				nodeIDs = append(nodeIDs, registration.GetId())
			}
		}
	}
	for _, id := range nodeIDs {
		if s.nodes[id] == nil || !s.nodes[id].drain.granted {
			s.coordinatorLossTimes[id], s.seenCoordinatorIDs[id] = time.Now(), true
		}
	}
}

// listKnownCoordinatorsLocked returns the value of Assignment.coordinator_ids.
func (s *scheduler) listKnownCoordinatorsLocked() []string {
	nodeIDs := slices.Collect(maps.Keys(s.coordinatorLossTimes))
	for _, node := range s.listLiveNodesLocked(placement.CapabilityCoordinate) {
		nodeIDs = append(nodeIDs, node.registration.GetId())
	}
	slices.Sort(nodeIDs)
	return nodeIDs
}

// listCoordinatorAddressesLocked returns the value of NodeDirective.coordinator_addresses.
func (s *scheduler) listCoordinatorAddressesLocked() (addresses []string) {
	if leader := s.nodes[s.leaderID]; leader == nil || !leader.live || len(s.coordinatorLossTimes) > 0 {
		return nil
	}
	for _, node := range s.listLiveNodesLocked(placement.CapabilityCoordinate) {
		if !node.drain.delivered || node.registration.GetId() == s.leaderID {
			addresses = append(addresses, node.registration.GetAddress())
		}
	}
	return addresses
}

// replaceLostCoordinatorLocked forgets one coordinator that was lost at replacementTime.
func (s *scheduler) replaceLostCoordinatorLocked(replacementTime time.Time) {
	for _, id := range slices.Sorted(maps.Keys(s.coordinatorLossTimes)) {
		if !s.coordinatorLossTimes[id].After(replacementTime) {
			delete(s.coordinatorLossTimes, id)
			s.replacementTimes[id] = replacementTime
			return
		}
	}
}

// recordCoordinatorLivenessLocked follows each change of node.live.
func (s *scheduler) recordCoordinatorLivenessLocked(node *nodeState, now time.Time) {
	id := node.registration.GetId()
	switch {
	case !node.hasCapability(placement.CapabilityCoordinate):
	case node.live:
		delete(s.coordinatorLossTimes, id)
		if replacementTime, wasReplaced := s.replacementTimes[id]; wasReplaced {
			// This coordinator has only reported late, so its replacement is that of another.
			delete(s.replacementTimes, id)
			s.replaceLostCoordinatorLocked(replacementTime)
		} else if !s.seenCoordinatorIDs[id] && s.bucketReachable {
			// A coordinator with a new ID replaces a lost one. It needs the bucket to start, so no isolated zone has one.
			s.replaceLostCoordinatorLocked(now)
		}
		s.seenCoordinatorIDs[id] = true
	case !node.drain.delivered:
		s.coordinatorLossTimes[id] = now
	}
}

// mayBeSupersededLocked reports whether another coordinator can lead unnoticed. It needs another etcd for that, which
// only the bucket would show.
func (s *scheduler) mayBeSupersededLocked() bool {
	if !s.bucketReachable || time.Since(s.bucketReadTime) > bucketSilenceTimeout {
		return len(s.coordinatorLossTimes) > 0
	}
	maps.DeleteFunc(s.coordinatorLossTimes, func(_ string, lossTime time.Time) bool {
		return time.Since(lossTime) > lostCoordinatorRetention
	})
	return false
}
