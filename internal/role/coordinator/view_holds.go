package coordinator

import (
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/placement"
)

// maxViewHoldTime bounds the time for which search iterators delay a permit or the end of a move.
const maxViewHoldTime = 10 * time.Minute

type viewHoldKey struct {
	nodeID string
	shard  placement.ShardKey
}

// viewHold is the wait of a departing replica for its search iterators. Those that begin after startTime get a second view
// on a serving peer, and do not extend the wait. See journal/search/retained-views.md.
type viewHold struct {
	// startTime is since when the replica has been departing with peerCount serving peers.
	startTime time.Time
	peerCount int
}

// addViewsLocked sets the Views of nodes.
func (s *scheduler) addViewsLocked(nodes []placement.Node, now time.Time) {
	holds := map[viewHoldKey]viewHold{}
	for index := range nodes {
		planned, node := &nodes[index], s.nodes[nodes[index].ID]
		for key, report := range node.replicas {
			running := report.GetRunningIterations()
			if len(running.GetViews()) == 0 || s.collections[key.CollectionID] == nil {
				continue
			}
			// The zero time precedes every view.
			var startTime time.Time
			isTemporary := slices.Index(
				s.replicas[key],
				planned.ID,
			) >= s.getReplicaCount(
				s.collections[key.CollectionID],
			)
			if holdKey := (viewHoldKey{planned.ID, key}); isTemporary || planned.DrainRequested {
				hold, isHeld := s.viewHolds[holdKey]
				if peerCount := s.countServingPeersLocked(planned.ID, key); !isHeld || hold.peerCount != peerCount {
					hold = viewHold{now, peerCount}
				}
				if holds[holdKey] = hold; now.Sub(hold.startTime) < maxViewHoldTime {
					startTime = hold.startTime
				}
			}
			if planned.Views == nil {
				planned.Views = map[placement.ShardKey]placement.ViewSet{}
			}
			planned.Views[key] = buildViewSet(running, node.reportTime, startTime)
		}
	}
	s.viewHolds = holds
}

// buildViewSet marks the views that had begun at startTime as needed.
func buildViewSet(running *seguepb.RunningIterations, reportTime, startTime time.Time) (set placement.ViewSet) {
	for _, view := range running.GetViews() {
		set.IDs = append(set.IDs, view.GetId())
		if !reportTime.Add(-time.Duration(view.GetAgeMs()) * time.Millisecond).After(startTime) {
			set.NeededCount = len(set.IDs)
		}
	}
	set.HasUnlistedView = running.GetIsTruncated() && set.NeededCount == len(set.IDs)
	return set
}

func (s *scheduler) countServingPeersLocked(nodeID string, key placement.ShardKey) (peerCount int) {
	for _, peerID := range s.replicas[key] {
		peer := s.nodes[peerID]
		if peerID != nodeID && peer != nil && peer.live && peer.serving[key] && !peer.permit.IsGranted() {
			peerCount++
		}
	}
	return peerCount
}
