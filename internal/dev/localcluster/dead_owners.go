package localcluster

import (
	"context"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// DeclareExitedNodesDead does what `seguectl node declare-dead` does, for each log owner without a process. A new
// etcd would wait for ever for one that has been removed, or has lost its cache in a reboot.
func (c *Cluster) DeclareExitedNodesDead(ctx context.Context) error {
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	state, err := c.ReadState()
	if err != nil {
		return err
	}
	store, err := state.ObjectStore.Connect()
	if err != nil {
		return err
	}
	_, err = catalog.New(store).RemoveLogOwners(ctx, func(owner *seguepb.LogOwner) bool {
		// This read follows that of the entry, so it shows the process that has written it.
		state, err := c.ReadState()
		if err != nil {
			return false
		}
		node, err := state.FindNode(owner.GetNodeId())
		return err != nil || !node.IsRunning()
	})
	return err
}
