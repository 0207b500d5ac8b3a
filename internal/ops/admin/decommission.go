package admin

import (
	"cmp"
	"context"
	"fmt"
	"slices"

	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
)

// findDrainingNode is FindNode, but replaces the permit of a node that has taken logs again with a blocker.
func findDrainingNode(current *seguepb.ClusterStatus, id string) *seguepb.NodeStatus {
	node := FindNode(current, id)
	if node.GetDrainPermitted() && len(node.GetLogs()) > 0 {
		node = proto.CloneOf(node)
		node.DrainPermitted, node.DrainBlocker = false, "it owns logs, because no other node can take them"
	}
	return node
}

// DecommissionNodes returns when every node has a drain permit or has left the cluster, and other nodes serve all
// of their replicas and logs. onBlocker receives each new reason for which a node waits.
func (c *Client) DecommissionNodes(ctx context.Context, nodeIDs []string, onBlocker func(id, blocker string)) error {
	current, err := c.requestDecommission(ctx, nodeIDs)
	movedIDs := map[string]bool{}
	for blockers := map[string]string{}; err == nil; {
		// A restart of the node, or a failure of the coordinator, can lose a request.
		var forgottenIDs []string
		isFinished, clusterBlocker := current.GetServing() && current.GetUnderReplicatedShardCount() == 0, ""
		if !isFinished {
			clusterBlocker = fmt.Sprintf("serving is %t, and %d shards lack replicas",
				current.GetServing(), current.GetUnderReplicatedShardCount())
		}
		reportBlocker := func(id, blocker string) {
			if blocker = cmp.Or(blocker, clusterBlocker); blocker != "" && blocker != blockers[id] {
				blockers[id] = blocker
				onBlocker(id, blocker)
			}
		}
		for _, id := range nodeIDs {
			node := findDrainingNode(current, id)
			blocker := node.GetDrainBlocker()
			switch {
			case node == nil && (movedIDs[id] || current.GetIncompleteShardCount() == 0):
				reportBlocker(id, "")
				continue
			case node == nil:
				blocker = "it is unreachable, and the other nodes do not serve every configured replica"
			case node.GetDrainCancelled():
				return fmt.Errorf("%s: %w", id, errDrainCancelled)
			case !node.GetDecommissionRequested():
				forgottenIDs = append(forgottenIDs, id)
			}
			reportBlocker(id, blocker)
			movedIDs[id] = node.GetDecommissionRequested() && node.GetDrainPermitted() && node.GetReplicaCount() == 0
			isFinished = isFinished && movedIDs[id]
		}
		switch {
		case isFinished:
			return nil
		case !syncutil.Sleep(ctx, pollInterval):
			err = ctx.Err()
		case len(forgottenIDs) > 0:
			current, err = c.requestDecommission(ctx, forgottenIDs)
		default:
			current, err = c.GetStatus(ctx)
		}
	}
	return err
}

func (c *Client) requestDecommission(ctx context.Context, nodeIDs []string) (*seguepb.ClusterStatus, error) {
	request := &seguepb.DrainNodesRequest{NodeIds: nodeIDs, Decommission: true}
	current, err := callWithRetry(ctx, c, withAttemptTimeout(c.service.DrainNodes), request)
	isIgnored := func(id string) bool {
		node := FindNode(current, id)
		return node.GetDrainRequested() && !node.GetDecommissionRequested()
	}
	if err == nil && slices.ContainsFunc(nodeIDs, isIgnored) {
		return nil, fmt.Errorf(
			"%w: the leading coordinator is too old to decommission nodes, and drains them instead; "+
				"run `seguectl node drain --cancel ID...`",
			ErrRefused,
		)
	}
	return current, err
}
