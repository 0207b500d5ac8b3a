package localcluster

import (
	"cmp"
	"context"
	"fmt"
	"maps"
	"runtime"
	"slices"
	"strings"
	"syscall"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/ops/admin"
)

const (
	pollInterval = 50 * time.Millisecond
	callTimeout  = 3 * time.Second
	// crashRestartDelay is how long a node that exits unasked stays down, as under a process supervisor.
	crashRestartDelay = 3 * time.Second
	// maxStartFailures bounds the error exits of one node in one run.
	maxStartFailures   = 3
	progressInterval   = 2 * time.Second
	maxListedNodeCount = 4
	// All nodes share this host, so a whole wave that started at once would take the processors of the
	// nodes that still serve. A restart counts against the limit for at most maxRestartDuration.
	coresPerRestart    = 8
	maxRestartDuration = 2 * time.Second

	noCoordinator = "no coordinator answers"
)

// rollout moves every node to one generation. Each step derives its actions from cluster.json and the
// cluster's status, so a new rollout continues an interrupted one.
type rollout struct {
	cluster    *Cluster
	client     *admin.Client
	generation uint32
	// previousGeneration is the generation that the nodes leave.
	previousGeneration uint32
	roles              []string
	options            UpgradeOptions

	// terminated holds the processes that have a permit and have received SIGTERM.
	terminated map[Process]bool
	// restartTimes holds, by node ID, when each restart in progress began.
	restartTimes map[string]time.Time
	downSince    map[string]time.Time
	failureCount map[string]int
	// restarting is set while nodes that exit come back on the target generation.
	restarting bool
}

// step returns what it is waiting for, or "" when it is complete. status is nil if no coordinator answers.
type step func(ctx context.Context, state *State, status *seguepb.ClusterStatus) (blocker string, err error)

func (c *Cluster) newRollout(previousGeneration, generation uint32, options UpgradeOptions) (*rollout, error) {
	state, err := c.ReadState()
	if err != nil {
		return nil, err
	}
	if err := c.CheckUp(); err != nil {
		return nil, err
	}
	if err := state.Config.checkRole(RoleQuery, generation); err != nil {
		return nil, err
	}
	client, err := c.DialAdmin()
	return &rollout{
		cluster:            c,
		client:             client,
		options:            options,
		generation:         generation,
		previousGeneration: previousGeneration,
		roles:              state.Config.getRelease(generation).roles,
		terminated:         map[Process]bool{},
		restartTimes:       map[string]time.Time{},
		downSince:          map[string]time.Time{},
		failureCount:       map[string]int{},
	}, err
}

func (r *rollout) reportStage(stage Stage) {
	if r.options.OnStage != nil {
		r.options.OnStage(stage)
	}
}

func (r *rollout) reportProgress(message string, arguments ...any) {
	if r.options.OnProgress != nil {
		r.options.OnProgress(fmt.Sprintf(message, arguments...))
	}
}

// repeatStep runs next until it is complete, and restarts the nodes that exit meanwhile.
func (r *rollout) repeatStep(ctx context.Context, next step) error {
	reportedAt := time.Now()
	for {
		callContext, cancel := context.WithTimeout(ctx, time.Second)
		status, _ := r.client.GetStatus(callContext)
		cancel()
		state, err := r.cluster.ReadState()
		if err != nil {
			return err
		}
		blocker, err := next(ctx, state, status)
		if err != nil || blocker == "" {
			return err
		}
		if err := r.restartExitedNodes(state); err != nil {
			return err
		}
		if time.Since(reportedAt) > progressInterval {
			reportedAt = time.Now()
			r.reportProgress("waiting: %s", blocker)
		}
		if err := syncutil.SleepOrError(ctx, pollInterval); err != nil {
			return fmt.Errorf("%s: %w", blocker, err)
		}
	}
}

func (r *rollout) hasRole(node *Node) bool { return slices.Contains(r.roles, node.Role) }

func (r *rollout) restartExitedNodes(state *State) error {
	launches := map[string]NodeOptions{}
	for _, node := range state.Nodes {
		if node.Stopped || node.IsRunning() {
			delete(r.downSince, node.ID)
			continue
		}
		if planned := r.terminated[node.Process]; planned && (node.Temporary || !r.hasRole(node)) {
			continue
		} else if !planned {
			if _, known := r.downSince[node.ID]; !known {
				r.downSince[node.ID] = time.Now()
			}
			if time.Since(r.downSince[node.ID]) < crashRestartDelay {
				continue
			}
			if exit := r.cluster.GetExitError(node); exit.ExitCode > 0 {
				if r.failureCount[node.ID]++; r.failureCount[node.ID] >= maxStartFailures {
					return exit
				}
			}
		}
		options := NodeOptions{Generation: node.Generation}
		if r.restarting && r.hasRole(node) && node.Generation != r.generation {
			options = NodeOptions{Generation: r.generation, Wipe: r.options.WipeCaches}
		}
		delete(r.downSince, node.ID)
		launches[node.ID] = options
	}
	if len(launches) == 0 {
		return nil
	}
	var launchedIDs []string
	err := r.cluster.updateState(func(current *State) error {
		for _, node := range current.Nodes {
			if options, found := launches[node.ID]; found && !node.IsRunning() {
				if err := r.cluster.relaunchLocked(current, node, options); err != nil {
					return err
				}
				launchedIDs = append(launchedIDs, fmt.Sprintf("%s (generation %d)", node.ID, node.Generation))
			}
		}
		return nil
	})
	if count := len(launchedIDs); count > maxListedNodeCount {
		r.reportProgress(
			"restarted %s and %d more",
			strings.Join(launchedIDs[:maxListedNodeCount], ", "),
			count-maxListedNodeCount,
		)
	} else if count > 0 {
		r.reportProgress("restarted %s", strings.Join(launchedIDs, ", "))
	}
	return err
}

func (r *rollout) restartAll(ctx context.Context) error {
	r.reportStage(StageStarted)
	r.restarting = true
	if err := r.addNodes(ctx); err != nil {
		return err
	}
	if err := r.repeatStep(ctx, r.checkNewNodesReady); err != nil {
		return err
	}
	r.reportStage(StageDraining)
	for _, next := range []step{r.restartOldNodes, r.retireNodes, r.checkReplicated} {
		if err := r.repeatStep(ctx, next); err != nil {
			return err
		}
	}
	r.reportStage(StageRestarted)
	return nil
}

// addNodes launches the nodes of the roles that only the target generation has, and a substitute for
// each node that is alone in its role and so could get no permit.
func (r *rollout) addNodes(ctx context.Context) error {
	var added []*Node
	err := r.cluster.updateState(func(state *State) error {
		previousRoles := state.Config.getRelease(r.previousGeneration).roles
		state.Config.Generation = r.generation
		state.Nodes = slices.DeleteFunc(state.Nodes, func(node *Node) bool { return node.Stopped && !r.hasRole(node) })
		for _, node := range state.Nodes {
			if node.Stopped {
				node.Generation = r.generation
			}
		}
		for _, role := range r.roles {
			nodes := state.ListRole(role)
			if !slices.Contains(previousRoles, role) {
				for range state.Config.getNodeCounts()[role] - len(nodes) {
					added = append(added, state.addNode(role, r.generation))
				}
			} else if countActive(state, role) == 1 && slices.ContainsFunc(nodes, func(node *Node) bool { return node.Generation != r.generation }) {
				substitute := state.addNode(role, r.generation)
				substitute.Temporary = true
				added = append(added, substitute)
			}
		}
		return nil
	})
	if err == nil {
		err = r.cluster.updateRelay(ctx)
	}
	for _, node := range added {
		if err == nil {
			err = r.cluster.LaunchNode(ctx, node.ID, NodeOptions{})
			r.reportProgress("%s added on generation %d", node.ID, r.generation)
		}
	}
	return err
}

// findRegistration returns the status of node, unless the registration is that of another generation's process.
func findRegistration(status *seguepb.ClusterStatus, node *Node) *seguepb.NodeStatus {
	if found := admin.FindNode(status, node.ID); found.GetRegistration().GetGeneration() == node.Generation {
		return found
	}
	return nil
}

// checkNewNodesReady also withdraws stale drain requests, which could keep a node from becoming ready.
func (r *rollout) checkNewNodesReady(ctx context.Context, state *State, status *seguepb.ClusterStatus) (string, error) {
	if status == nil {
		return noCoordinator, nil
	}
	if err := r.cancelStaleDrains(ctx, state, status); err != nil {
		return err.Error(), nil
	}
	for _, node := range state.Nodes {
		if node.Generation == r.generation && !node.Stopped && !node.Temporary &&
			(!node.IsRunning() || !findRegistration(status, node).GetReady()) {
			return node.ID + " is not ready", nil
		}
	}
	return "", nil
}

func (r *rollout) restartOldNodes(ctx context.Context, state *State, status *seguepb.ClusterStatus) (string, error) {
	oldNodes := slices.DeleteFunc(slices.Clone(state.Nodes), func(node *Node) bool {
		return node.Generation == r.generation || node.Stopped || node.Temporary || !r.hasRole(node)
	})
	if blocker, _ := r.checkNewNodesReady(ctx, state, status); r.options.OneAtATime && len(oldNodes) > 0 {
		if blocker != "" {
			return blocker, nil
		}
		oldNodes = oldNodes[:1]
	}
	return r.drainNodes(ctx, oldNodes, status)
}

// cancelStaleDrains withdraws what an interrupted rollout in the opposite direction requested.
func (r *rollout) cancelStaleDrains(ctx context.Context, state *State, status *seguepb.ClusterStatus) error {
	var ids []string
	for _, node := range state.Nodes {
		if node.Generation == r.generation && !node.Temporary && findRegistration(status, node).GetDrainRequested() {
			ids = append(ids, node.ID)
		}
	}
	if len(ids) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, callTimeout)
	defer cancel()
	_, err := r.client.CancelDrain(ctx, ids)
	return err
}

// drainNodes requests the missing permits, and sends SIGTERM to each node that has one.
func (r *rollout) drainNodes(
	ctx context.Context,
	nodes []*Node,
	status *seguepb.ClusterStatus,
) (blocker string, err error) {
	if len(nodes) == 0 {
		return "", nil
	}
	maps.DeleteFunc(r.restartTimes, func(id string, startTime time.Time) bool {
		restarted := admin.FindNode(status, id)
		return time.Since(startTime) > maxRestartDuration ||
			restarted.GetRegistration().GetGeneration() == r.generation && restarted.GetReady()
	})
	var unrequested []string
	for _, node := range nodes {
		switch registration := findRegistration(status, node); {
		case registration == nil || r.terminated[node.Process] || !node.IsRunning():
		case registration.GetDrainPermitted():
			if len(r.restartTimes) >= max(runtime.NumCPU()/coresPerRestart, 2) {
				continue
			}
			r.terminated[node.Process], r.restartTimes[node.ID] = true, time.Now()
			if err := node.Signal(syscall.SIGTERM); err != nil {
				return "", err
			}
		case !registration.GetDrainRequested():
			unrequested = append(unrequested, node.ID)
		case registration.GetDrainBlocker() != "":
			blocker = node.ID + ": " + registration.GetDrainBlocker()
		}
	}
	if len(unrequested) > 0 {
		ctx, cancel := context.WithTimeout(ctx, callTimeout)
		defer cancel()
		if _, err := r.client.RequestDrain(ctx, unrequested); err != nil {
			blocker = err.Error()
		}
	}
	return fmt.Sprintf("%d nodes to drain (%s)", len(nodes), cmp.Or(blocker, nodes[0].ID)), nil
}

// retireNodes removes the substitutes, and the nodes whose role the target generation lacks.
func (r *rollout) retireNodes(ctx context.Context, state *State, status *seguepb.ClusterStatus) (string, error) {
	var running []*Node
	for _, node := range slices.Clone(state.Nodes) {
		if r.hasRole(node) && !node.Temporary {
			continue
		}
		if node.IsRunning() {
			running = append(running, node)
			continue
		}
		if err := r.cluster.RemoveNode(ctx, node.ID); err != nil {
			return "", err
		}
		state.Nodes = slices.DeleteFunc(state.Nodes, func(other *Node) bool { return other == node })
		r.reportProgress("%s retired", node.ID)
	}
	return r.drainNodes(ctx, running, status)
}

func (r *rollout) checkReplicated(ctx context.Context, state *State, status *seguepb.ClusterStatus) (string, error) {
	if blocker, _ := r.checkNewNodesReady(ctx, state, status); blocker != "" {
		return blocker, nil
	}
	for _, node := range status.GetNodes() {
		if registration := node.GetRegistration(); registration.GetGeneration() != r.generation {
			return fmt.Sprintf(
				"%s is registered on generation %d",
				registration.GetId(),
				registration.GetGeneration(),
			), nil
		}
	}
	enoughQueryNodes := countActive(state, RoleQuery) >= state.Config.ReplicaCount
	if count := status.GetUnderReplicatedShardCount(); !status.GetServing() || count > 0 && enoughQueryNodes {
		return fmt.Sprintf("serving is %t, and %d shards lack replicas", status.GetServing(), count), nil
	}
	return "", nil
}
