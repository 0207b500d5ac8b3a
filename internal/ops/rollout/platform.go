package rollout

import (
	"context"
	"fmt"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
)

const standaloneRole = "standalone"

// Action is what a rollout still has to do with a node.
type Action int

const (
	// Keep marks a node that runs the target, or is starting on it.
	Keep Action = iota
	// Restart marks a node of another release.
	Restart
	// Retire marks a node that the target does not have. It stops after every restart.
	Retire
)

// Node is a node that a platform runs, also while the coordinator does not list it.
type Node struct {
	ID, Role string
	Action   Action
	// Status is nil unless the coordinator lists the node's running process.
	Status *seguepb.NodeStatus
	// IsStopping is set once the process has been told to stop.
	IsStopping bool
	// IsStartPending is set for an absent node that a later call of SuperviseNodes starts.
	IsStartPending bool
	// Command is the state of the command that IsStopping refers to. Unlike a signal, it may have no effect.
	Command CommandState
}

// CommandState is the state of a command that is to stop a process which still runs.
type CommandState int

// The states of a command.
const (
	NoCommand CommandState = iota
	CommandRunning
	CommandEnded
)

// Platform starts and stops the processes of one target. One goroutine calls its methods, and none of them waits
// for a process.
type Platform interface {
	// AddNodes starts the nodes of the roles that only the target has.
	AddNodes(ctx context.Context) error
	// ListNodes omits the nodes that have been retired. status is nil if no coordinator answers.
	// It may return the nodes beside an error.
	ListNodes(ctx context.Context, status *seguepb.ClusterStatus) ([]Node, error)
	// StopNodes begins the Action of nodes, which have drain permits or have not joined. It may leave some for a later call.
	StopNodes(ctx context.Context, nodes []Node) error
	// SuperviseNodes starts the nodes of the last listing that have exited, on the target if isRestarting is set.
	// It fails if a node cannot be started.
	SuperviseNodes(ctx context.Context, isRestarting bool) error
}

// ListRoles returns the roles of a generation, without standalone.
func ListRoles(generation uint32) []string {
	if generation == 1 {
		return []string{"coordinator", "proxy", "query", "data", "index"}
	}
	return []string{"coordinator", "proxy", "query", "data", "stream"}
}

func hasRole(generation uint32, role string) bool {
	return role == standaloneRole || slices.Contains(ListRoles(generation), role)
}

// checkRoles fails if nodes lack a role of generation, since the old nodes with its capabilities would get no permit.
func checkRoles(nodes []Node, generation uint32) error {
	for _, role := range ListRoles(generation) {
		if !slices.ContainsFunc(
			nodes,
			func(node Node) bool { return node.Role == role || node.Role == standaloneRole },
		) {
			return fmt.Errorf("no node has the role %s, which generation %d needs", role, generation)
		}
	}
	return nil
}

func selectNodes(nodes []Node, action Action) []Node {
	return slices.DeleteFunc(slices.Clone(nodes), func(node Node) bool { return node.Action != action })
}
