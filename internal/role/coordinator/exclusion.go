package coordinator

import (
	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
)

// excludeNode serves the stream of a node that lacks feature.Baseline. It discards the reports, because the node would
// replace a closed stream at once.
func (c *coordinator) excludeNode(stream seguepb.Coordinator_SyncServer, node *seguepb.NodeRegistration) error {
	c.logger.Error("refusing a node that "+gate.ExclusionReason, "node_id", node.GetId(), "address", node.GetAddress())
	err := stream.Send(gate.NewExclusionDirective(c.keeper.GetCluster().GetClusterId()))
	for err == nil {
		_, err = stream.Recv()
	}
	return err
}
