package rollout

import (
	"cmp"
	"context"
	"fmt"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
)

// runCanaryStage restarts one node of each role, and observes the cluster.
func (r *rollout) runCanaryStage(ctx context.Context) error {
	duration := r.options.CanaryDuration
	if err := r.runSteps(ctx, r.restartCanaries, r.newLeadershipTransfer(), r.newObserver(duration)); err != nil {
		return err
	}
	if len(r.listUncountedProxies(selectNodes(r.nodes, Restart))) == 0 {
		return nil
	}
	// The observation has missed the clients of those proxies, which may be all clients.
	restartProxies := func(ctx context.Context, nodes []Node, status *seguepb.ClusterStatus) (string, error) {
		blocker, _ := r.checkNewNodesReady(ctx, nodes, status)
		proxies := slices.DeleteFunc(selectNodes(nodes, Restart), func(node Node) bool { return node.Role != "proxy" })
		if len(proxies) == 0 {
			return blocker, nil
		}
		return r.drainNextNodes(ctx, proxies, blocker)
	}
	return r.runSteps(ctx, restartProxies, r.newObserver(duration))
}

// listUncountedProxies returns the ready proxies whose requests Limits.MaxFailureFraction needs and the status lacks.
// Proxies and leaders of d58eb88 and cb30d00 report none.
func (r *rollout) listUncountedProxies(nodes []Node) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool {
		return r.options.Limits.MaxFailureFraction == 0 || !node.Status.GetReady() ||
			!slices.Contains(node.Status.GetRegistration().GetCapabilities(), "proxy") ||
			node.Status.GetRequestCounts() != nil
	})
}

// restartCanaries restarts one node of each role that has none on the target.
func (r *rollout) restartCanaries(ctx context.Context, nodes []Node, status *seguepb.ClusterStatus) (string, error) {
	blocker, _ := r.checkNewNodesReady(ctx, nodes, status)
	coveredRoles := map[string]bool{}
	for _, node := range selectNodes(nodes, Keep) {
		coveredRoles[node.Role] = true
	}
	candidates := selectNodes(nodes, Restart)
	slices.SortStableFunc(candidates, func(left, right Node) int {
		return cmp.Compare(rankCanary(left, status), rankCanary(right, status))
	})
	var canaries []Node
	for _, node := range candidates {
		if !coveredRoles[node.Role] {
			coveredRoles[node.Role], canaries = true, append(canaries, node)
		}
	}
	if len(canaries) == 0 {
		return blocker, nil
	}
	return r.drainNextNodes(ctx, canaries, blocker)
}

// rankCanary is lowest for a node whose restart has begun, and then for one whose work shows a defect.
func rankCanary(node Node, status *seguepb.ClusterStatus) int {
	hasCalls := func(proxy *seguepb.NodeStatus) bool {
		return proxy.GetRequestCounts().GetCallCounts()[node.Status.GetRegistration().GetAddress()].GetTotalCount() > 0
	}
	switch {
	case node.IsStopping || node.Status.GetDrainRequested():
		return 0
	case !hasReported(node.Status):
		return 1
	case slices.ContainsFunc(status.GetNodes(), hasCalls):
		return 2
	case node.Status.GetReplicaCount() > 0:
		return 3
	}
	return 4
}

// newLeadershipTransfer returns a step that ends when the leader reports the requests of the restarted proxies, or
// runs the target. It drains each earlier leader until another coordinator leads.
func (r *rollout) newLeadershipTransfer() step {
	var drainedID string
	return func(ctx context.Context, nodes []Node, status *seguepb.ClusterStatus) (string, error) {
		if blocker, _ := r.checkNewNodesReady(ctx, nodes, status); blocker != "" {
			return blocker, nil
		}
		outdated := selectNodes(nodes, Restart)
		for _, node := range outdated {
			if node.ID == drainedID && !node.Status.GetLeader() && node.Status.GetDrainRequested() {
				_ = r.cancelDrains(ctx, []Node{node})
				return node.ID + " returns to service", nil
			}
		}
		index := slices.IndexFunc(outdated, func(node Node) bool { return node.Status.GetLeader() })
		if index < 0 || len(r.listUncountedProxies(selectNodes(nodes, Keep))) == 0 {
			return "", nil
		}
		leader := outdated[index]
		blocker := leader.Status.GetDrainBlocker()
		if drainedID = leader.ID; !leader.Status.GetDrainRequested() {
			blocker = r.requestDrains(ctx, []string{leader.ID})
		}
		return fmt.Sprintf("%s reports no request counts, so it passes the leadership on (%s)",
			leader.ID, cmp.Or(blocker, "requested")), nil
	}
}

// newObserver returns a step that ends when the new nodes have been ready and without a fault for duration.
func (r *rollout) newObserver(duration time.Duration) step {
	var startTime time.Time
	return func(ctx context.Context, nodes []Node, status *seguepb.ClusterStatus) (string, error) {
		newNodes := selectNodes(nodes, Keep)
		blocker, _ := r.checkNewNodesReady(ctx, nodes, status)
		for _, node := range newNodes {
			if fault := node.Status.GetFault(); fault != "" {
				blocker = node.ID + " has a fault: " + fault
			}
		}
		if blocker != "" {
			startTime = time.Time{}
			return blocker, nil
		}
		if startTime.IsZero() {
			startTime = time.Now()
			clear(r.monitor.callCounts)
		}
		switch remaining := duration - time.Since(startTime); {
		case remaining > 0 && !r.hasOutdatedNodes:
			return fmt.Sprintf("the nodes are observed for %s more", remaining.Round(time.Second)), nil
		case remaining > 0:
			return fmt.Sprintf("the restarted nodes are observed for %s more", remaining.Round(time.Second)), nil
		case duration < monitorWindow:
			// The first calls of a node are slow.
			return "", nil
		}
		if r.hasOutdatedNodes && !r.monitor.hasCalls(newNodes) {
			r.reportProgress("not examined: the proxies have reported no read of a restarted query node")
		}
		hasCompared := func(node *seguepb.NodeStatus) bool {
			return node.GetRequestCounts().GetReplicaComparisonCount() > 0
		}
		if len(selectNodes(nodes, Restart)) > 0 && !slices.ContainsFunc(status.GetNodes(), hasCompared) {
			r.reportProgress("not examined: no proxy has compared two replicas of different releases")
		}
		return "", r.monitor.checkCalls(newNodes)
	}
}
