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

// viewHold delays the departure of a replica for the search iterators that had begun at startTime, so that the replica
// serves during most of its wait. A later iterator nearly always has a second view on a peer, and the departure waits for
// the others. Each change of the peers starts a new hold.
type viewHold struct {
	// peerIDs are the other serving holders without a permit.
	peerIDs   []string
	startTime time.Time
}

// addViewsLocked sets the Views of nodes.
func (s *scheduler) addViewsLocked(nodes []placement.Node, shards []placement.Shard, now time.Time) {
	plannedNodes := make(map[string]*placement.Node, len(nodes))
	for index := range nodes {
		plannedNodes[nodes[index].ID] = &nodes[index]
	}
	holds, skipsHolds := map[viewHoldKey]viewHold{}, map[string]bool{}
	for id, planned := range plannedNodes {
		// No peer can confirm an unlisted view, so the departure waits for each, and a hold would double that wait.
		skipsHolds[id] = planned.DrainRequested && slices.ContainsFunc(s.nodes[id].report.GetReplicas(),
			func(report *seguepb.ReplicaReport) bool { return report.GetRunningIterations().GetIsTruncated() })
	}
	for index := range shards {
		shard := &shards[index]
		for holderIndex, id := range s.replicas[shard.Key] {
			planned, node := plannedNodes[id], s.nodes[id]
			if planned == nil || !planned.IsAvailable() {
				continue
			}
			// The zero time precedes every view.
			var startTime time.Time
			// Until the routing has the children of a split, the holds of their parent cover them.
			if (holderIndex >= shard.ReplicaCount || planned.DrainRequested) && shard.Parent == nil && !skipsHolds[id] {
				key := viewHoldKey{id, shard.Key}
				hold, isHeld := s.viewHolds[key]
				if peerIDs := s.listServingPeersLocked(key); !isHeld || !slices.Equal(hold.peerIDs, peerIDs) {
					hold = viewHold{peerIDs: peerIDs, startTime: now}
				}
				if holds[key] = hold; now.Sub(hold.startTime) < maxViewHoldTime {
					startTime = hold.startTime
				}
			}
			set := newViewSet(node.replicas[shard.Key].GetRunningIterations(), node.reportTime, startTime)
			if len(set.IDs) == 0 {
				continue
			}
			if planned.Views == nil {
				planned.Views = map[placement.ShardKey]placement.ViewSet{}
			}
			planned.Views[shard.Key] = set
		}
	}
	s.viewHolds = holds
}

// newViewSet returns the views of running, of which those that had begun at startTime are needed.
func newViewSet(running *seguepb.RunningIterations, reportTime, startTime time.Time) (set placement.ViewSet) {
	for _, view := range running.GetViews() {
		set.IDs = append(set.IDs, view.GetId())
		if !reportTime.Add(-getViewAge(view)).After(startTime) {
			set.NeededCount = len(set.IDs)
		}
	}
	set.HasUnlistedView = running.GetIsTruncated() && set.NeededCount == len(set.IDs)
	return set
}

func getViewAge(view *seguepb.RetainedView) time.Duration {
	return time.Duration(view.GetAgeMs()) * time.Millisecond
}

// listServingPeersLocked returns viewHold.peerIDs in ascending order.
func (s *scheduler) listServingPeersLocked(key viewHoldKey) (peerIDs []string) {
	for _, peerID := range s.replicas[key.shard] {
		peer := s.nodes[peerID]
		if peerID != key.nodeID && peer != nil && peer.live && peer.serving[key.shard] && !peer.permit.IsGranted() {
			peerIDs = append(peerIDs, peerID)
		}
	}
	slices.Sort(peerIDs)
	return peerIDs
}

// hasLoadingViewHolderLocked reports whether a node with running search iterators on parent does not serve child yet.
func (s *scheduler) hasLoadingViewHolderLocked(parent, child placement.ShardKey) bool {
	return slices.ContainsFunc(s.replicas[child], func(id string) bool {
		return s.isReplicaServingLocked(parent, id) && !s.nodes[id].serving[child] &&
			len(s.nodes[id].replicas[parent].GetRunningIterations().GetViews()) > 0
	})
}
