package rollout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"slices"
	"strings"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/ops/admin"
)

func (r *rollout) restartAll(ctx context.Context) (err error) {
	r.reportStage(StageStarted)
	r.isAdmitted, r.isRestarting = true, true
	defer func() {
		if r.isRestarting = false; err != nil {
			err = errors.Join(err, r.withdrawDrainRequests(ctx))
		}
	}()
	if err := r.platform.AddNodes(ctx); err != nil {
		return err
	}
	startTime := time.Now()
	waitForNewNodes := func(ctx context.Context, nodes []Node, status *seguepb.ClusterStatus) (string, error) {
		blocker, err := r.checkNewNodesReady(ctx, nodes, status)
		// The release that a rollback removes may be what keeps a node from becoming ready.
		if r.isRollback && status != nil && time.Since(startTime) > r.getUnjoinedDelay() {
			return "", nil
		}
		return blocker, err
	}
	if err := r.runSteps(ctx, waitForNewNodes); err != nil {
		return err
	}
	r.reportStage(StageDraining)
	steps := []step{r.restartOldNodes, r.retireNodes, r.checkReplicated}
	if duration := r.options.CanaryDuration; duration > 0 {
		if len(selectNodes(r.nodes, Restart)) > 0 {
			if err := r.runCanaryStage(ctx); err != nil {
				return err
			}
		}
		steps = append(steps, r.newObserver(min(duration, monitorWindow)))
	}
	if err := r.runSteps(ctx, steps...); err != nil {
		return err
	}
	r.reportStage(StageRestarted)
	if !r.hasOutdatedNodes {
		r.reportProgress(
			"no node was restarted, because each one already has the target. To apply changed flags, " +
				"node tokens, CA files or S3 keys, send SIGTERM to the nodes; on Kubernetes, run helm upgrade first",
		)
	}
	return nil
}

// runSteps completes steps of the restart in their order.
func (r *rollout) runSteps(ctx context.Context, steps ...step) error {
	for _, next := range steps {
		if err := r.repeatStep(ctx, refuseDecommissionedNodes(r.restartUnjoinedNodes(next))); err != nil {
			return err
		}
	}
	return nil
}

// refuseDecommissionedNodes guards next. A decommission ends with its process, so a restart would return the node to
// service after its operator was told to remove it. So would the start of such a node after the operator stops it.
func refuseDecommissionedNodes(next step) step {
	return func(ctx context.Context, nodes []Node, status *seguepb.ClusterStatus) (string, error) {
		var ids []string
		for _, node := range nodes {
			if node.Status.GetDecommissionRequested() && node.Action != Retire {
				ids = append(ids, node.ID)
			}
		}
		if len(ids) > 0 {
			return "", fmt.Errorf("the restart is %w while nodes are decommissioned: %s. Stop them and remove them "+
				"from the inventory or the Helm release, or run `seguectl node drain --cancel %[2]s`",
				admin.ErrRefused, strings.Join(ids, " "))
		}
		return next(ctx, nodes, status)
	}
}

// withdrawDrainRequests returns to service the nodes that a failed rollout will not stop. Until ctx ends, it waits for
// the commands of the nodes that still run, since each may fail.
func (r *rollout) withdrawDrainRequests(ctx context.Context) error {
	for reportedMessage := ""; r.hasOutdatedNodes; {
		stoppingIDs, err := r.cancelUnusedDrains(ctx)
		if err != nil {
			return fmt.Errorf("drain requests may remain until `seguectl node drain --cancel ID...`: %w", err)
		}
		if len(stoppingIDs) == 0 {
			break
		}
		ids := strings.Join(stoppingIDs, " ")
		if message := "waiting: the commands of " + ids + " still run"; message != reportedMessage {
			reportedMessage = message
			r.reportProgress(message)
		}
		if !syncutil.Sleep(ctx, r.options.PollInterval) {
			return fmt.Errorf("if their commands fail, nodes stay drained until `seguectl node drain --cancel %s`", ids)
		}
	}
	return nil
}

// cancelUnusedDrains returns the nodes whose commands still run. A command that has ended may have sent SIGTERM, and
// the coordinator then keeps that node's permit.
func (r *rollout) cancelUnusedDrains(ctx context.Context) (stoppingIDs []string, err error) {
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), cleanupTimeout)
	defer cancel()
	status, err := r.client.GetStatus(ctx)
	if err != nil {
		return nil, err
	}
	// A failure of the platform has been reported already. Without a listing, the previous one serves.
	nodes, _ := r.platform.ListNodes(ctx, status)
	isCurrent := len(nodes) > 0
	if !isCurrent {
		nodes = r.nodes
	}
	var unused []Node
	for _, node := range nodes {
		switch {
		case node.Command == CommandRunning && isCurrent:
			stoppingIDs = append(stoppingIDs, node.ID)
		case node.Command == CommandEnded || node.Action != Keep && !node.IsStopping:
			unused = append(unused, Node{ID: node.ID, Status: admin.FindNode(status, node.ID)})
		}
	}
	return stoppingIDs, r.cancelDrains(ctx, unused)
}

func (r *rollout) cancelDrains(ctx context.Context, nodes []Node) error {
	var ids []string
	for _, node := range nodes {
		if node.Status.GetDrainRequested() && !node.Status.GetDecommissionRequested() && !node.IsStopping {
			ids = append(ids, node.ID)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	if _, err := r.client.CancelDrain(ctx, ids); err != nil {
		return err
	}
	// The request of a node that has received SIGTERM remains, so each poll cancels it again.
	if message := "cancelled the drain of " + strings.Join(ids, " "); message != r.cancellationMessage {
		r.cancellationMessage = message
		r.reportProgress(message)
	}
	return nil
}

// checkNewNodesReady also withdraws what an interrupted rollout in the opposite direction has requested.
func (r *rollout) checkNewNodesReady(ctx context.Context, nodes []Node, status *seguepb.ClusterStatus) (string, error) {
	if status == nil {
		return noCoordinator, nil
	}
	newNodes := selectNodes(nodes, Keep)
	if err := r.cancelDrains(ctx, newNodes); err != nil {
		return err.Error(), nil
	}
	for _, node := range newNodes {
		if !node.Status.GetReady() {
			return node.ID + " is not ready", nil
		}
	}
	return "", nil
}

func (r *rollout) restartOldNodes(ctx context.Context, nodes []Node, status *seguepb.ClusterStatus) (string, error) {
	blocker, _ := r.checkNewNodesReady(ctx, nodes, status)
	if status == nil {
		return blocker, nil
	}
	return r.drainNextNodes(ctx, selectNodes(nodes, Restart), blocker)
}

// drainNextNodes applies OneAtATime. readinessBlocker is the result of checkNewNodesReady.
func (r *rollout) drainNextNodes(ctx context.Context, nodes []Node, readinessBlocker string) (string, error) {
	if r.options.OneAtATime && len(nodes) > 0 {
		if readinessBlocker != "" {
			return readinessBlocker, nil
		}
		nodes = nodes[:1]
	}
	return r.drainNodes(ctx, nodes)
}

// drainNodes requests the missing permits, and stops each node that has one. So the coordinator forms the waves.
func (r *rollout) drainNodes(ctx context.Context, nodes []Node) (blocker string, err error) {
	if len(nodes) == 0 {
		return "", nil
	}
	var permitted []Node
	var unrequestedIDs []string
	for _, node := range nodes {
		switch {
		case node.IsStopping:
		case node.Status.GetDrainPermitted() || node.Action == Retire && r.isUnjoined(node):
			permitted = append(permitted, node)
		case node.Status == nil || !r.histories[node.ID].unjoinedTime.IsZero():
			// The leader would refuse the whole request for a node that has not reported.
			blocker = node.ID + " has not joined"
		case !node.Status.GetDrainRequested():
			unrequestedIDs = append(unrequestedIDs, node.ID)
		case node.Status.GetDrainBlocker() != "":
			blocker = node.ID + ": " + node.Status.GetDrainBlocker()
			// The request may be that of an upgrade, or have passed to a new leader.
			if r.isRollback && time.Since(r.requestTime) > progressInterval {
				unrequestedIDs = append(unrequestedIDs, node.ID)
			}
		}
	}
	if err := r.platform.StopNodes(ctx, permitted); err != nil {
		return "", err
	}
	if len(unrequestedIDs) > 0 {
		blocker = cmp.Or(r.requestDrains(ctx, unrequestedIDs), blocker)
	}
	return fmt.Sprintf("%d nodes to drain (%s)", len(nodes), cmp.Or(blocker, nodes[0].ID)), nil
}

// requestDrains returns the call's error as a blocker, or "".
func (r *rollout) requestDrains(ctx context.Context, ids []string) string {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	requestDrain := r.client.RequestDrain
	if r.requestTime = time.Now(); r.isRollback {
		requestDrain = r.client.RequestRollbackDrain
	}
	if _, err := requestDrain(ctx, ids); err != nil {
		return err.Error()
	}
	return ""
}

func (r *rollout) retireNodes(ctx context.Context, nodes []Node, status *seguepb.ClusterStatus) (string, error) {
	if status == nil {
		return noCoordinator, nil
	}
	return r.drainNodes(ctx, selectNodes(nodes, Retire))
}

// checkReplicated also drains a node that was unreachable during the earlier steps, and has returned on its old release.
func (r *rollout) checkReplicated(ctx context.Context, nodes []Node, status *seguepb.ClusterStatus) (string, error) {
	if blocker, _ := r.checkNewNodesReady(ctx, nodes, status); blocker != "" {
		return blocker, nil
	}
	if remaining := slices.Concat(selectNodes(nodes, Restart), selectNodes(nodes, Retire)); len(remaining) > 0 {
		return r.drainNodes(ctx, remaining)
	}
	for _, node := range status.GetNodes() {
		if registration := node.GetRegistration(); registration.GetGeneration() != r.options.Generation {
			return fmt.Sprintf(
				"%s is registered on generation %d",
				registration.GetId(),
				registration.GetGeneration(),
			), nil
		}
	}
	if count := status.GetUnderReplicatedShardCount(); !status.GetServing() || count > 0 {
		return fmt.Sprintf("serving is %t, and %d shards lack replicas", status.GetServing(), count), nil
	}
	return "", nil
}
