package localcluster

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"os"
	"slices"
	"syscall"

	"github.com/segue-db/segue/internal/dev/emulator"
)

// NodeOptions selects how a node starts.
type NodeOptions struct {
	// Generation 0 keeps the node's generation. A new node then gets the cluster's.
	Generation uint32
	// Wipe deletes the node's cache, or etcd's data, before the start.
	Wipe bool
}

func (c *Config) checkNodeOptions(node *Node, options NodeOptions) error {
	switch {
	case node.ID == ServiceStore && options.Wipe:
		return errors.New("the store cannot be wiped: it holds the database")
	case node.IsService() && options.Generation != 0:
		return fmt.Errorf("%s has no generation", node.ID)
	case node.IsService():
		return nil
	}
	return c.checkRole(node.Role, cmp.Or(options.Generation, node.Generation))
}

// LaunchNode starts a node or service and returns at once. It does nothing if the node is running.
func (c *Cluster) LaunchNode(ctx context.Context, id string, options NodeOptions) error {
	if id == ServiceRelay {
		return c.updateRelay(ctx)
	}
	return c.updateNode(id, func(state *State, node *Node) error { return c.relaunchLocked(state, node, options) })
}

func (c *Cluster) relaunchLocked(state *State, node *Node, options NodeOptions) error {
	if err := state.Config.checkNodeOptions(node, options); err != nil || node.IsRunning() {
		return err
	}
	if options.Wipe {
		if err := os.RemoveAll(c.GetDataDirectory(node.ID)); err != nil {
			return err
		}
	}
	node.Generation = cmp.Or(options.Generation, node.Generation)
	return c.launchLocked(state, node)
}

// StartNode launches a node and waits until it is ready. If the node refuses to start, the result is
// an *ExitError and the node keeps its previous generation.
func (c *Cluster) StartNode(ctx context.Context, id string, options NodeOptions) error {
	previous, err := c.GetNode(id)
	if err != nil {
		return err
	}
	if err := c.LaunchNode(ctx, id, options); err != nil {
		return err
	}
	err = c.WaitForNode(ctx, id)
	if _, exited := errors.AsType[*ExitError](err); exited {
		return errors.Join(err, c.updateNode(id, func(_ *State, node *Node) error {
			if !node.IsRunning() {
				node.Process, node.Generation = Process{}, previous.Generation
			}
			return nil
		}))
	}
	return err
}

// AddNode starts a new node and returns its ID. A node that refuses to start is removed again.
func (c *Cluster) AddNode(ctx context.Context, role string, options NodeOptions) (id string, err error) {
	err = c.updateState(func(state *State) error {
		generation := cmp.Or(options.Generation, state.Config.Generation)
		if options.Generation == 0 && state.Config.checkRole(role, generation) != nil {
			// The role exists only in the other generation, as when an operator upgrades by hand.
			generation = OldGeneration + NewGeneration - min(generation, NewGeneration)
		}
		if err := state.Config.checkRole(role, generation); err != nil {
			return err
		}
		id = state.addNode(role, generation).ID
		return nil
	})
	if err != nil {
		return "", err
	}
	if err = c.updateRelay(ctx); err == nil {
		err = c.StartNode(ctx, id, NodeOptions{Wipe: true})
	}
	if err != nil {
		return "", errors.Join(err, c.RemoveNode(context.WithoutCancel(ctx), id))
	}
	return id, nil
}

// RemoveNode kills a node, and deletes its cache and its entry.
func (c *Cluster) RemoveNode(ctx context.Context, id string) error {
	return c.updateNode(id, func(state *State, node *Node) error {
		if node.IsService() {
			return fmt.Errorf("%s is a service and cannot be removed", id)
		}
		if err := node.kill(ctx); err != nil {
			return err
		}
		state.Nodes = slices.DeleteFunc(state.Nodes, func(other *Node) bool { return other == node })
		return os.RemoveAll(c.GetDataDirectory(id))
	})
}

// StopNode drains a node and stops it. It stays stopped until it is started by ID.
func (c *Cluster) StopNode(ctx context.Context, id string) error {
	if err := c.drainAndStop(ctx, id); err != nil {
		return err
	}
	return c.updateNode(id, func(_ *State, node *Node) error {
		if !node.IsRunning() {
			node.Process, node.Stopped = Process{}, true
		}
		return nil
	})
}

// RestartNode drains a running node, stops it and starts it again. See StartNode for the result.
func (c *Cluster) RestartNode(ctx context.Context, id string, options NodeOptions) (err error) {
	state, err := c.ReadState()
	if err != nil {
		return err
	}
	node, err := state.FindNode(id)
	if err != nil {
		return err
	}
	if err := state.Config.checkNodeOptions(node, options); err != nil {
		return err
	}
	if node.IsRunning() && !node.IsService() && countActive(state, node.Role) == 1 {
		substitute, err := c.AddNode(ctx, node.Role, NodeOptions{Generation: node.Generation})
		if err != nil {
			return err
		}
		defer func() {
			if restarted, _ := c.GetNode(
				id,
			); restarted != nil && restarted.IsRunning() &&
				c.drainAndStop(ctx, substitute) == nil {
				_ = c.RemoveNode(ctx, substitute)
			}
		}()
	}
	if err := c.drainAndStop(ctx, id); err != nil {
		return err
	}
	return c.StartNode(ctx, id, options)
}

func countActive(state *State, role string) int {
	return len(slices.DeleteFunc(state.ListRole(role), func(node *Node) bool { return node.Stopped }))
}

// drainAndStop waits for a node's drain permit and ends its process. A service, and a node that the
// coordinator does not list, is killed.
func (c *Cluster) drainAndStop(ctx context.Context, id string) error {
	node, err := c.GetNode(id)
	if err != nil || !node.IsRunning() {
		return err
	}
	if node.IsService() {
		return node.kill(ctx)
	}
	client, err := c.DialAdmin()
	if err != nil {
		return err
	}
	defer client.Close()
	status, err := client.GetStatus(ctx)
	if err != nil {
		return fmt.Errorf("drain %s (`node kill` needs no permit): %w", id, err)
	}
	if findRegistration(status, node) == nil {
		return node.kill(ctx)
	}
	if err := client.DrainNodes(ctx, []string{id}, nil); err != nil {
		cancelContext, cancel := context.WithTimeout(context.WithoutCancel(ctx), callTimeout)
		defer cancel()
		_, _ = client.CancelDrain(cancelContext, []string{id})
		return err
	}
	if err := errors.Join(node.Signal(syscall.SIGTERM), node.Signal(syscall.SIGCONT)); err != nil {
		return err
	}
	return node.waitForExit(ctx)
}

// KillNode sends SIGKILL to a node or service and waits for the exit.
func (c *Cluster) KillNode(ctx context.Context, id string) error {
	return c.updateNode(id, func(_ *State, node *Node) error {
		err := node.kill(ctx)
		if err == nil {
			node.Process = Process{}
		}
		return err
	})
}

// PauseNode sends SIGSTOP to a node or service.
func (c *Cluster) PauseNode(id string) error { return c.signalNode(id, syscall.SIGSTOP) }

// ResumeNode sends SIGCONT to a node or service.
func (c *Cluster) ResumeNode(id string) error { return c.signalNode(id, syscall.SIGCONT) }

func (c *Cluster) signalNode(id string, signal syscall.Signal) error {
	node, err := c.GetNode(id)
	if err != nil {
		return err
	}
	if !node.IsRunning() {
		return fmt.Errorf("%s is not running", id)
	}
	return node.Signal(signal)
}

// PartitionNode stalls a node's connections with peers, etcd and the store; clients still reach a
// proxy. The zero Partition heals the node. A node that is not behind the relay is restarted there first.
func (c *Cluster) PartitionNode(ctx context.Context, id string, partition emulator.Partition) error {
	needsRestart := false
	err := c.updateNode(id, func(_ *State, node *Node) error {
		if node.IsService() {
			return fmt.Errorf("%s is a service and cannot be partitioned; pause it instead", id)
		}
		if partition != (emulator.Partition{}) {
			needsRestart = node.IsRunning() && !slices.Contains(node.Command, "--advertise-address")
			node.Relayed = true
		}
		return nil
	})
	if err == nil && needsRestart {
		if err = c.updateRelay(ctx); err == nil {
			err = c.RestartNode(ctx, id, NodeOptions{})
		}
	}
	if err != nil {
		return err
	}
	err = c.updateNode(id, func(_ *State, node *Node) error {
		node.Partition = partition
		return nil
	})
	return errors.Join(err, c.updateRelay(ctx))
}

// WipeNode deletes the cache of a node that is not running, or the data of a stopped etcd.
func (c *Cluster) WipeNode(id string) error {
	return c.updateNode(id, func(state *State, node *Node) error {
		if node.IsRunning() {
			return fmt.Errorf("%s is running", id)
		}
		if err := state.Config.checkNodeOptions(node, NodeOptions{Wipe: true}); err != nil {
			return err
		}
		return os.RemoveAll(c.GetDataDirectory(id))
	})
}
