package rollout

import (
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

const (
	// minMemoryIncreaseBytes is the growth that shows that a node which is not ready still loads its replicas.
	minMemoryIncreaseBytes = 32 << 20
	// unreportedLoadFactor multiplies Options.StartTimeout for a query node whose status cannot show its downloads.
	unreportedLoadFactor = 10

	forcedStopAdvice = "read its log, or end its process with SIGINT and repeat the command"
)

// nodeHistory is what the statuses of one run have shown of a node.
type nodeHistory struct {
	// action is that of the latest listing.
	action Action
	// waitDuration sums the intervals in which the node had a problem, so that it also grows for one that keeps crashing.
	waitDuration time.Duration
	// The peaks are those since the action began, so a node that repeats its start makes no progress.
	peakMemoryBytes, peakLoadProgress uint64
	// unjoinedTime is since when every status has lacked a report of the node, or zero.
	unjoinedTime time.Time
	hasJoined    bool
}

// hasReported reports whether status has a value from a session of the node's process. The leader also lists a
// process that is only registered in etcd.
func hasReported(status *seguepb.NodeStatus) bool {
	return status.GetReady() || status.GetDrainPermitted() || status.GetDrainBlocker() != "" ||
		status.GetMemoryUsedBytes() > 0 || status.GetRequestCounts() != nil
}

// recordNodes updates the histories, and returns ErrHalted if a wait has exceeded Options.StartTimeout. The
// coordinator would otherwise move the replicas of an absent node, and permit the next wave on fewer nodes.
func (r *rollout) recordNodes(nodes []Node, status *seguepb.ClusterStatus, now time.Time) error {
	timeout := r.options.StartTimeout
	if status == nil {
		for _, history := range r.histories {
			history.unjoinedTime = time.Time{}
		}
		if r.isRestarting && timeout > 0 && now.Sub(r.statusTime) > timeout {
			return fmt.Errorf("%w: no coordinator has answered for %s", ErrHalted, timeout)
		}
		r.listingTime = now
		return nil
	}
	interval := now.Sub(r.listingTime)
	r.statusTime, r.listingTime = now, now
	// Under a leader of d58eb88 or cb30d00, a query node that loads its replicas has no value from its reports.
	hasMemoryReports := slices.ContainsFunc(nodes, func(node Node) bool { return node.Status.GetMemoryUsedBytes() > 0 })
	isSettled := !slices.ContainsFunc(nodes, func(node Node) bool {
		return node.IsStopping || node.Action == Keep && !node.Status.GetReady()
	})
	for _, node := range nodes {
		history, isKnown := r.histories[node.ID]
		if !isKnown {
			history = &nodeHistory{}
			r.histories[node.ID] = history
		}
		mayBeLoading := !r.isRollback && !hasMemoryReports && node.Status != nil && node.Role == "query"
		if hasReported(node.Status) || mayBeLoading {
			history.unjoinedTime, history.hasJoined = time.Time{}, true
		} else if history.unjoinedTime.IsZero() {
			history.unjoinedTime = now
		}
		nodeTimeout := timeout
		if mayLoadUnreported(node, hasMemoryReports) {
			nodeTimeout *= unreportedLoadFactor
		}
		problem := r.describeProblem(node, isSettled, nodeTimeout)
		switch {
		case !isKnown || node.Action != history.action || problem == "" && !r.isRestarting:
			history.action, history.waitDuration = node.Action, 0
			history.peakMemoryBytes, history.peakLoadProgress = 0, 0
		case problem == "":
		case history.recordProgress(node.Status):
			history.waitDuration = 0
		default:
			history.waitDuration += interval
		}
		if problem != "" && timeout > 0 && history.waitDuration > nodeTimeout {
			return fmt.Errorf("%w: %s %s", ErrHalted, node.ID, problem)
		}
	}
	return nil
}

// recordProgress reports whether a node that is not ready has loaded more than in any earlier status.
func (h *nodeHistory) recordProgress(status *seguepb.NodeStatus) (hasProgress bool) {
	if status.GetReady() {
		return false
	}
	if memoryBytes := status.GetMemoryUsedBytes(); memoryBytes > h.peakMemoryBytes+minMemoryIncreaseBytes {
		h.peakMemoryBytes, hasProgress = memoryBytes, true
	}
	if progress := status.GetRequestCounts().GetLoadProgress(); progress > h.peakLoadProgress {
		h.peakLoadProgress, hasProgress = progress, true
	}
	return hasProgress
}

// mayLoadUnreported reports whether a restarted node may be downloading replicas, although its status has no progress.
// That is a node before 0.8.0, or any under a leader without hasMemoryReports.
func mayLoadUnreported(node Node, hasMemoryReports bool) bool {
	status := node.Status
	counts := status.GetRequestCounts()
	return node.Action == Keep && status.GetReplicaCount() > 0 && !status.GetReady() && status.GetFault() == "" &&
		(hasReported(status) || !hasMemoryReports) && (counts == nil || counts.LoadProgress == nil)
}

// describeProblem returns "" unless timeout bounds the node's state. isSettled is set if no node stops or starts.
func (r *rollout) describeProblem(node Node, isSettled bool, timeout time.Duration) string {
	status := node.Status
	switch isKept, blocker := node.Action == Keep, status.GetDrainBlocker(); {
	case node.IsStartPending:
	case isKept && status == nil:
		return fmt.Sprintf("has not joined the cluster within %s; read its log", timeout)
	case !r.isRestarting:
	case isKept && !hasReported(status):
		return fmt.Sprintf("has registered, and has not reported as ready within %s; read its log", timeout)
	case isKept && status.GetFault() != "" && (!r.isRollback || !status.GetReady()):
		return fmt.Sprintf("has had a fault for %s: %s", timeout, status.GetFault())
	case isKept && !status.GetReady():
		return fmt.Sprintf("has joined, and has not become ready or shown progress for %s; read its log, "+
			"or raise --start-timeout", timeout)
	case isKept:
	case node.IsStopping && blocker == "":
		return fmt.Sprintf("has not stopped within %s; %s", timeout, forcedStopAdvice)
	case blocker != "" && status.GetFault() != "" && isSettled:
		return fmt.Sprintf("has a fault, and has got no drain permit within %s (%s); %s",
			timeout, blocker, forcedStopAdvice)
	case blocker == "" && !status.GetReady() && !status.GetDrainPermitted() &&
		(status.GetDrainRequested() || node.Action == Restart && !hasReported(status)):
		return fmt.Sprintf(
			"has not reached the leader for %s, so it gets no drain permit; %s",
			timeout,
			forcedStopAdvice,
		)
	}
	return ""
}

// isUnjoined reports whether node is stopped without a permit. It can get none, and has no work. An upgrade excludes a
// node that it has seen working, because the new release may be what has cut it off.
func (r *rollout) isUnjoined(node Node) bool {
	history := r.histories[node.ID]
	if history == nil || node.IsStopping || history.hasJoined && !r.isRollback || history.unjoinedTime.IsZero() ||
		time.Since(history.unjoinedTime) <= r.getUnjoinedDelay() {
		return false
	}
	// The status may be that of another cluster.
	return slices.ContainsFunc(r.nodes, func(other Node) bool { return other.Status.GetLeader() })
}

func (r *rollout) getUnjoinedDelay() time.Duration {
	if r.options.StartTimeout > 0 {
		return min(absenceDelay, r.options.StartTimeout/2)
	}
	return absenceDelay
}

// restartUnjoinedNodes precedes next. The permits of other nodes may wait for such a node, so it goes first.
func (r *rollout) restartUnjoinedNodes(next step) step {
	return func(ctx context.Context, nodes []Node, status *seguepb.ClusterStatus) (string, error) {
		unjoined := slices.DeleteFunc(selectNodes(nodes, Restart), func(node Node) bool { return !r.isUnjoined(node) })
		if len(unjoined) > 0 {
			if err := r.platform.StopNodes(ctx, unjoined); err != nil {
				return "", err
			}
		}
		return next(ctx, nodes, status)
	}
}
