package localcluster

import (
	"context"
	"fmt"

	"github.com/segue-db/segue/internal/dev/emulator"
)

// KillAndEditCache kills a node and calls edit. Nothing can start the node before edit returns.
func (c *Cluster) KillAndEditCache(ctx context.Context, id string, edit func()) error {
	return c.updateNode(id, func(_ *State, node *Node) error {
		err := node.kill(ctx)
		if err == nil {
			node.Process = Process{}
			edit()
		}
		return err
	})
}

// FindConnectionOwner returns the ID of the relayed node whose connection a server sees as remoteAddress.
func (c *Cluster) FindConnectionOwner(ctx context.Context, remoteAddress string) (string, error) {
	state, err := c.ReadState()
	if err != nil {
		return "", err
	}
	relay, err := state.FindNode(ServiceRelay)
	if err != nil {
		return "", err
	}
	source, err := emulator.GetConnectionSource(ctx, relay.Address, remoteAddress)
	if err != nil {
		return "", err
	}
	for _, node := range state.Nodes {
		if formatAddress(node.FirstPort+advertisedPort) == source {
			return node.ID, nil
		}
	}
	return "", fmt.Errorf("%w: no node owns the connection from %s", ErrUnknownNode, remoteAddress)
}
