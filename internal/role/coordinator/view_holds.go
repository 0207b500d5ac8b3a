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

// viewHold is the wait of a departing replica for its search iterators. The replicas of a shard depart one at a time, so an
// iterator that begins after startTime has a second view on a peer that stays, and does not extend the wait. Each change
// of the peers starts a new hold. See journal/search/departing-replicas.md.
type viewHold struct {
	// peerIDs are the other serving holders without a permit. The routing has them from the pass with revision.
	peerIDs    []string
	revision   uint64
	changeTime time.Time
	// routedTime is when every proxy had that routing, and startTime that of the node's next report. Both begin as zero.
	routedTime, startTime time.Time
}

// addViewsLocked sets the Views of nodes.
func (s *scheduler) addViewsLocked(nodes []placement.Node, shards []placement.Shard, now time.Time) {
	plannedNodes := make(map[string]*placement.Node, len(nodes))
	for index := range nodes {
		plannedNodes[nodes[index].ID] = &nodes[index]
	}
	holds, appliedRevision := map[viewHoldKey]viewHold{}, s.getAppliedRoutingRevisionLocked(s.revision-1)
	for index := range shards {
		shard := &shards[index]
		for holderIndex, id := range s.replicas[shard.Key] {
			planned, node := plannedNodes[id], s.nodes[id]
			if planned == nil || !planned.IsAvailable() {
				continue
			}
			// The zero time precedes every view.
			var startTime time.Time
			var set placement.ViewSet
			// Until the routing has the children of a split, the holds of their parent cover them.
			if (holderIndex >= shard.ReplicaCount || planned.DrainRequested) && shard.Parent == nil {
				key := viewHoldKey{id, shard.Key}
				hold := s.advanceViewHoldLocked(key, appliedRevision, now)
				if holds[key] = hold; hold.startTime.IsZero() {
					startTime, set.IsOutdated, s.timerPending = now, node.serving[shard.Key], true
				} else if now.Sub(hold.startTime) < maxViewHoldTime {
					startTime = hold.startTime
				}
			}
			addViews(&set, node.replicas[shard.Key].GetRunningIterations(), node.reportTime, startTime)
			if len(set.IDs) == 0 && !set.IsOutdated {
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

// advanceViewHoldLocked returns the hold of key for this pass. Every proxy has applied the pass with appliedRevision. One
// that applies no directive delays a hold for at most handoverTimeout.
func (s *scheduler) advanceViewHoldLocked(key viewHoldKey, appliedRevision uint64, now time.Time) viewHold {
	hold, isHeld := s.viewHolds[key]
	if peerIDs := s.listServingPeersLocked(key); !isHeld || !slices.Equal(hold.peerIDs, peerIDs) {
		return viewHold{peerIDs: peerIDs, revision: s.revision, changeTime: now}
	}
	switch reportTime := s.nodes[key.nodeID].reportTime; {
	case hold.routedTime.IsZero():
		if hold.revision <= appliedRevision || now.Sub(hold.changeTime) > handoverTimeout {
			hold.routedTime = now
		}
	case hold.startTime.IsZero() && reportTime.After(hold.routedTime):
		hold.startTime = reportTime
	}
	return hold
}

// addViews adds running to set, and marks the views that had begun at startTime as needed.
func addViews(set *placement.ViewSet, running *seguepb.RunningIterations, reportTime, startTime time.Time) {
	for _, view := range running.GetViews() {
		set.IDs = append(set.IDs, view.GetId())
		if !reportTime.Add(-time.Duration(view.GetAgeMs()) * time.Millisecond).After(startTime) {
			set.NeededCount = len(set.IDs)
		}
	}
	set.HasUnlistedView = running.GetIsTruncated() && set.NeededCount == len(set.IDs)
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
