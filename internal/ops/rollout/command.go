package rollout

import (
	"cmp"
	"context"
	"errors"
	"fmt"
	"io"
	"net"
	"os"
	"os/exec"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/ops/admin"
)

const (
	// absenceDelay is how long an unregistered node is left to its supervisor, or to an interrupted run's command.
	absenceDelay          = 10 * time.Second
	maxCommandOutputBytes = 2000
)

// InventoryEntry is one node of an inventory file.
type InventoryEntry struct {
	ID, Role string
	// Host is the optional third column.
	Host string
}

// ParseInventory decodes lines of the form "ID ROLE [HOST]". A # starts a comment.
func ParseInventory(text string) (entries []InventoryEntry, err error) {
	for index, line := range strings.Split(strings.TrimPrefix(text, "\ufeff"), "\n") {
		line, _, _ = strings.Cut(line, "#")
		fields := strings.Fields(line)
		switch {
		case len(fields) == 0:
			continue
		case len(fields) < 2 || len(fields) > 3:
			return nil, fmt.Errorf("line %d has %d columns, expected ID ROLE [HOST]", index+1, len(fields))
		case !hasRole(1, fields[1]) && !hasRole(2, fields[1]):
			return nil, fmt.Errorf("line %d has the unknown role %q", index+1, fields[1])
		case slices.ContainsFunc(entries, func(entry InventoryEntry) bool { return entry.ID == fields[0] }):
			return nil, fmt.Errorf("line %d repeats the ID %q", index+1, fields[0])
		}
		entries = append(entries, InventoryEntry{ID: fields[0], Role: fields[1], Host: strings.Join(fields[2:], "")})
	}
	return entries, nil
}

// CommandConfig describes a platform that runs a shell command for each node.
type CommandConfig struct {
	// Command gets the variables ACTION (restart or stop), NODE_ID, NODE_ROLE, NODE_HOST, GENERATION and BUILD.
	Command string
	// Inventory has the nodes of both releases, because the status omits a node that does not run.
	Inventory  []InventoryEntry
	Generation uint32
	// Build is the target's admin.GetBuild. If it is empty, any build of Generation is the target.
	Build      string
	OnProgress func(message string)
}

// CommandPlatform is the Platform of a CommandConfig.
type CommandPlatform struct {
	config CommandConfig
	nodes  []Node
	// commands holds the latest command of each node, by ID.
	commands map[string]*nodeCommand
	// absenceTimes holds, by node ID, since when a node is unregistered.
	absenceTimes map[string]time.Time
}

type nodeCommand struct {
	// incarnation identifies the process that the command stops. It is 0 if the node was unregistered.
	incarnation uint64
	done        chan struct{}
	err         error
}

// NewCommandPlatform runs nothing. The caller must call WaitForCommands.
func NewCommandPlatform(config CommandConfig) (*CommandPlatform, error) {
	var nodes []Node
	for _, entry := range config.Inventory {
		nodes = append(nodes, Node{Role: entry.Role})
	}
	if err := checkRoles(nodes, config.Generation); err != nil {
		return nil, fmt.Errorf("the inventory is incomplete: %w", err)
	}
	return &CommandPlatform{
		config: config, commands: map[string]*nodeCommand{}, absenceTimes: map[string]time.Time{},
	}, nil
}

func (p *CommandPlatform) isTarget(registration *seguepb.NodeRegistration) bool {
	return registration.GetGeneration() == p.config.Generation &&
		(p.config.Build == "" || p.config.Build == admin.GetBuild(registration))
}

func (p *CommandPlatform) findEntry(id string) (InventoryEntry, bool) {
	index := slices.IndexFunc(p.config.Inventory, func(entry InventoryEntry) bool { return entry.ID == id })
	if index < 0 {
		return InventoryEntry{}, false
	}
	return p.config.Inventory[index], true
}

// ListNodes implements Platform. Without a status, it lists no node.
func (p *CommandPlatform) ListNodes(_ context.Context, status *seguepb.ClusterStatus) (_ []Node, err error) {
	if p.nodes = nil; status == nil {
		return nil, nil
	}
	for _, node := range status.GetNodes() {
		registration := node.GetRegistration()
		if entry, _ := p.findEntry(registration.GetId()); entry.Role != registration.GetRole() {
			err = cmp.Or(err, fmt.Errorf("the inventory lacks the line `%s %s` of a running node",
				registration.GetId(), registration.GetRole()))
		}
	}
	for _, entry := range p.config.Inventory {
		node := Node{ID: entry.ID, Role: entry.Role, Status: admin.FindNode(status, entry.ID)}
		registration, command := node.Status.GetRegistration(), p.commands[entry.ID]
		node.IsStopping = command != nil && node.Status != nil && command.incarnation == registration.GetIncarnation()
		node.IsStartPending = node.Status == nil && command == nil
		if node.IsStopping {
			node.Command = CommandRunning
			if command.isDone() {
				node.Command = CommandEnded
			}
		}
		switch {
		case !hasRole(p.config.Generation, entry.Role):
			if node.Status == nil {
				continue
			}
			node.Action = Retire
		case node.IsStopping:
			// The node counts as starting, so that StartTimeout also ends the wait for a command without effect.
			node.Status = nil
		case node.Status == nil || p.isTarget(registration):
		case command != nil && command.incarnation != 0:
			err = cmp.Or(
				err,
				fmt.Errorf("%s has restarted on generation %d, build %s, expected generation %d, build %s; "+
					"correct the restart command, --to or --build", entry.ID, registration.GetGeneration(),
					admin.GetBuild(registration), p.config.Generation, cmp.Or(p.config.Build, "any")),
			)
		default:
			node.Action = Restart
		}
		p.nodes = append(p.nodes, node)
	}
	return slices.Clone(p.nodes), err
}

// AddNodes implements Platform.
func (p *CommandPlatform) AddNodes(context.Context) error {
	for _, node := range p.nodes {
		isRegistered := func(other Node) bool { return other.Role == node.Role && other.Status != nil }
		if !slices.ContainsFunc(p.nodes, isRegistered) {
			if err := p.startCommand(node); err != nil {
				return err
			}
		}
	}
	return nil
}

// StopNodes implements Platform.
func (p *CommandPlatform) StopNodes(_ context.Context, nodes []Node) error {
	for _, node := range nodes {
		if command := p.commands[node.ID]; command == nil || command.isDone() {
			if err := p.startCommand(node); err != nil {
				return err
			}
		}
	}
	return nil
}

// SuperviseNodes implements Platform. It runs the command once for a node that stays unregistered.
func (p *CommandPlatform) SuperviseNodes(_ context.Context, isRestarting bool) error {
	for _, command := range p.commands {
		if command.isDone() && command.err != nil {
			return command.takeError()
		}
	}
	absenceTimes := map[string]time.Time{}
	for _, node := range p.nodes {
		if node.Status != nil || p.commands[node.ID] != nil || !isRestarting {
			continue
		}
		absenceTimes[node.ID] = cmp.Or(p.absenceTimes[node.ID], time.Now())
		if time.Since(absenceTimes[node.ID]) > absenceDelay {
			if err := p.startCommand(node); err != nil {
				return err
			}
		}
	}
	p.absenceTimes = absenceTimes
	return nil
}

// WaitForCommands returns the failures that SuperviseNodes has not returned. After ctx ends, the commands continue.
func (p *CommandPlatform) WaitForCommands(ctx context.Context) (err error) {
	for _, command := range p.commands {
		select {
		case <-command.done:
			err = errors.Join(err, command.takeError())
		case <-ctx.Done():
		}
	}
	return err
}

func (p *CommandPlatform) startCommand(node Node) error {
	action := "restart"
	if node.Action == Retire {
		action = "stop"
	}
	entry, _ := p.findEntry(node.ID)
	registeredHost, _, _ := net.SplitHostPort(node.Status.GetRegistration().GetAddress())
	// The command has its own session and writes to a file, so that the end of this process cannot interrupt it
	// between the stop and the start of a node.
	output, err := os.CreateTemp("", "segue-restart-")
	if err != nil {
		return err
	}
	_ = os.Remove(output.Name())
	process := exec.Command("sh", "-c", p.config.Command)
	process.Env = append(os.Environ(), "ACTION="+action, "NODE_ID="+node.ID, "NODE_ROLE="+node.Role,
		"NODE_HOST="+cmp.Or(entry.Host, registeredHost), fmt.Sprint("GENERATION=", p.config.Generation),
		"BUILD="+p.config.Build)
	process.Stdout, process.Stderr, process.SysProcAttr = output, output, &syscall.SysProcAttr{Setsid: true}
	if err := process.Start(); err != nil {
		return errors.Join(err, output.Close())
	}
	command := &nodeCommand{incarnation: node.Status.GetRegistration().GetIncarnation(), done: make(chan struct{})}
	p.commands[node.ID] = command
	p.config.OnProgress(action + " " + node.ID)
	go func() {
		defer close(command.done)
		defer output.Close()
		if err := process.Wait(); err != nil {
			size, _ := output.Seek(0, io.SeekEnd)
			tail, _ := io.ReadAll(
				io.NewSectionReader(output, max(0, size-maxCommandOutputBytes), maxCommandOutputBytes),
			)
			command.err = fmt.Errorf("the command to %s %s failed: %w: %s",
				action, node.ID, err, strings.TrimSpace(string(tail)))
		}
	}()
	return nil
}

func (c *nodeCommand) isDone() bool {
	select {
	case <-c.done:
		return true
	default:
		return false
	}
}

// takeError requires isDone, and returns a failure only once.
func (c *nodeCommand) takeError() (err error) {
	err, c.err = c.err, nil
	return err
}
