package coordinator

import (
	"maps"
	"time"

	"github.com/segue-db/segue/internal/control/placement"
)

// lostCoordinatorRetention is how long a leader that reads the bucket remembers a coordinator that it has lost.
const lostCoordinatorRetention = time.Minute

// recordCoordinatorLivenessLocked follows each change of node.live.
func (s *scheduler) recordCoordinatorLivenessLocked(node *nodeState, now time.Time) {
	id := node.registration.GetId()
	if node.live {
		delete(s.coordinatorLossTimes, id)
	} else if node.hasCapability(placement.CapabilityCoordinate) && !node.drain.delivered {
		s.coordinatorLossTimes[id] = now
	}
}

// mayBeSupersededLocked reports whether another coordinator can lead unnoticed. It needs another etcd for that, which
// only the bucket would show.
func (s *scheduler) mayBeSupersededLocked() bool {
	if !s.bucketReachable {
		return len(s.coordinatorLossTimes) > 0
	}
	maps.DeleteFunc(s.coordinatorLossTimes, func(_ string, lossTime time.Time) bool {
		return time.Since(lossTime) > lostCoordinatorRetention
	})
	return false
}
