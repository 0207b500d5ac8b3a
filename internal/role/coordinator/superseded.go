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

// expectCoordinators counts each coordinator of registrations without a drain permit as lost until it reports.
// The previous leader is one of them, and may only be cut off. Call it before the first session.
func (s *scheduler) expectCoordinators(registrations []*seguepb.NodeRegistration) {
	s.mutex.Lock()
	defer s.mutex.Unlock()
	for _, registration := range registrations {
		id := registration.GetId()
		isPermitted := s.nodes[id] != nil && s.nodes[id].drain.granted
		if slices.Contains(registration.GetCapabilities(), placement.CapabilityCoordinate) && !isPermitted {
			s.coordinatorLossTimes[id], s.seenCoordinatorIDs[id] = time.Now(), true
		}
	}
}

// recordCoordinatorLivenessLocked follows each change of node.live.
func (s *scheduler) recordCoordinatorLivenessLocked(node *nodeState, now time.Time) {
	id := node.registration.GetId()
	switch {
	case !node.hasCapability(placement.CapabilityCoordinate):
	case node.live:
		// A coordinator with a new ID replaces a lost one. It needs the bucket to start, so no isolated zone has one.
		if !s.seenCoordinatorIDs[id] && s.bucketReachable && len(s.coordinatorLossTimes) > 0 {
			delete(s.coordinatorLossTimes, slices.Min(slices.Collect(maps.Keys(s.coordinatorLossTimes))))
		}
		delete(s.coordinatorLossTimes, id)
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
