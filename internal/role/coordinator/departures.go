package coordinator

import (
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/placement"
)

// departure is the state of a replica from the grant of its node's permit, or from the plan that drops it, until it may
// end. Its route lists it as a fallback, so it gets the later pages of search iterators, and no first page.
//
// Invariant: a replica ends by plan only after a report, from after every proxy has had that route, in which each view
// is also on a replica that stays, or is older than maxViewHoldTime. See journal/search/departing-replicas.md.
type departure struct {
	// peerIDs are the replicas that stayed at startTime.
	peerIDs   []string
	startTime time.Time
	// revision is the first pass with the fallback route. Every proxy had that route at the pass with routedRevision.
	revision, routedRevision uint64
	// routedTime is the time of that pass, and reportTime that of the node's next report. Both begin as zero.
	routedTime, reportTime time.Time
	// blocker is empty once the replica may end.
	blocker string
}

// updateDeparturesLocked follows placement.PlanReplicas, which has turned previous into s.replicas. A dropped replica
// stays in s.replicas, as a temporary one, until its departure ends.
func (s *scheduler) updateDeparturesLocked(previous placement.Replicas, shards []placement.Shard, now time.Time) {
	departures, appliedRevision := map[viewHoldKey]departure{}, s.getAppliedRoutingRevisionLocked(s.revision-1)
	for index := range shards {
		shard := &shards[index]
		var droppedIDs, departingIDs []string
		for _, id := range previous[shard.Key] {
			node := s.nodes[id]
			if node == nil || !node.live || node.permit.IsDelivered() ||
				!node.serving[shard.Key] && node.replicas[shard.Key].GetRunningIterations() == nil {
				continue
			}
			if s.isDroppedLocked(id, shard) {
				droppedIDs = append(droppedIDs, id)
			} else if !node.permit.IsGranted() {
				continue
			}
			departingIDs = append(departingIDs, id)
		}
		if len(departingIDs) == 0 {
			continue
		}
		s.replicas[shard.Key] = slices.DeleteFunc(slices.Clone(s.replicas[shard.Key]), func(id string) bool {
			return slices.Contains(droppedIDs, id)
		})
		peerIDs := s.listServingPeersLocked(viewHoldKey{shard: shard.Key})
		for _, id := range departingIDs {
			key := viewHoldKey{id, shard.Key}
			current, isFound := s.departures[key]
			if !isFound {
				current = departure{peerIDs: peerIDs, startTime: now, revision: s.revision}
			}
			s.advanceDepartureLocked(&current, s.nodes[id], appliedRevision, now)
			if !current.reportTime.IsZero() && s.hasLastViewLocked(key, current, peerIDs, now) {
				current.blocker = placement.DescribeViewBlocker(shard.Key)
				s.postponeRestartLocked(s.nodes[id], shard, now)
			}
			if slices.Contains(droppedIDs, id) {
				if current.blocker == "" {
					continue
				}
				s.replicas[shard.Key] = append(s.replicas[shard.Key], id)
			}
			departures[key] = current
		}
	}
	s.departures = departures
}

// isDroppedLocked reports whether the replica of shard on the node with id is to end. An earlier plan's decision holds
// while the replica is temporary and its peers stay, because the departure changes the loads that the planners see.
func (s *scheduler) isDroppedLocked(id string, shard *placement.Shard) bool {
	key, holderIndex := viewHoldKey{id, shard.Key}, slices.Index(s.replicas[shard.Key], id)
	earlier, isFound := s.departures[key]
	if holderIndex < shard.ReplicaCount || !isFound {
		return holderIndex < 0
	}
	peerIDs := s.listServingPeersLocked(key)
	return !slices.ContainsFunc(earlier.peerIDs, func(peerID string) bool { return !slices.Contains(peerIDs, peerID) })
}

// advanceDepartureLocked waits for the proxies, which have applied the pass with appliedRevision, and then for a report of
// node. A process that applies no directive delays each step for at most handoverTimeout.
func (s *scheduler) advanceDepartureLocked(current *departure, node *nodeState, appliedRevision uint64, now time.Time) {
	current.blocker = ""
	if !current.reportTime.IsZero() {
		return
	}
	s.timerPending = true
	if current.routedTime.IsZero() {
		if current.revision > appliedRevision && now.Sub(current.startTime) <= handoverTimeout {
			current.blocker = proxyRouteBlocker
			return
		}
		current.routedTime, current.routedRevision = now, s.revision
	} else if !node.reportTime.Before(current.routedTime) &&
		(node.hasApplied(current.routedRevision) || now.Sub(current.routedTime) > handoverTimeout) {
		current.reportTime = node.reportTime
		return
	}
	// A permit's new blocker is a new directive, to which the node responds at once.
	current.blocker = "it has yet to report its running search iterators"
}

// hasLastViewLocked reports whether a running search iterator needs the replica of key, and none of peerIDs has its view.
// The views from after current.reportTime are not those of first pages, so they do not extend the wait.
func (s *scheduler) hasLastViewLocked(key viewHoldKey, current departure, peerIDs []string, now time.Time) bool {
	node := s.nodes[key.nodeID]
	running := node.replicas[key.shard].GetRunningIterations()
	views := newViewSet(running, node.reportTime, current.reportTime)
	return now.Sub(current.startTime) < maxViewHoldTime && views.HasLastView(func(index int) bool {
		own := running.GetViews()[index]
		return getViewAge(own) >= maxViewHoldTime || slices.ContainsFunc(peerIDs, func(peerID string) bool {
			return slices.ContainsFunc(s.nodes[peerID].replicas[key.shard].GetRunningIterations().GetViews(),
				func(other *seguepb.RetainedView) bool { return other.GetId() == own.GetId() })
		})
	})
}

// postponeRestartLocked keeps the last views of shard reachable on node, if that has a permit.
func (s *scheduler) postponeRestartLocked(node *nodeState, shard *placement.Shard, now time.Time) {
	switch {
	case !node.permit.IsGranted():
	case shard.Superseded:
		// Only a node without a permit gets the children of a split.
		node.permit.Revoke()
		s.requestPass()
	default:
		// Config.RestartTimeout counts from the end of the wait.
		node.permit.Postpone(now)
	}
}

// reviewPostponedPermitsLocked revokes each permit that has waited for a view, if the other replicas would no longer
// allow its grant.
func (s *scheduler) reviewPostponedPermitsLocked(nodes []placement.Node, shards []placement.Shard) {
	for index := range nodes {
		permit := &s.nodes[nodes[index].ID].permit
		if !permit.IsPostponed() || permit.IsDelivered() || !nodes[index].Live {
			continue
		}
		if blocker := placement.ReviewPermit(nodes, index, shards, s.replicas); blocker != "" {
			s.logger.Warn("revoking a drain permit", "node_id", nodes[index].ID, "blocker", blocker)
			permit.Revoke()
			nodes[index].Permitted = false
		}
	}
}

// isDepartingLocked reports whether the route of shard must list the node with id as a fallback.
func (s *scheduler) isDepartingLocked(id string, shard placement.ShardKey) bool {
	_, isFound := s.departures[viewHoldKey{id, shard}]
	return isFound || s.nodes[id].permit.IsGranted()
}

// findDepartureBlockerLocked returns what the first waiting replica of node waits for, or "".
func (s *scheduler) findDepartureBlockerLocked(node *nodeState) string {
	for _, report := range node.report.GetReplicas() {
		shard := placement.ShardKey{CollectionID: report.GetCollectionId(), ShardID: report.GetShardId()}
		if blocker := s.departures[viewHoldKey{node.registration.GetId(), shard}].blocker; blocker != "" {
			return blocker
		}
	}
	return ""
}
