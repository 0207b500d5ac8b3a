package verify

import (
	"context"
	"math/rand/v2"
	"net/http"
	"slices"
	"sync"
	"syscall"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/dev/emulator"
	"github.com/segue-db/segue/internal/dev/localcluster"
)

// fault starts, lasts for a few seconds and ends within one call of inject.
type fault struct {
	name   string
	weight int
	inject func(r *run, ctx context.Context, random *rand.Rand)
}

var faults = []fault{
	{"kill", 4, (*run).injectKill},
	{"pause", 4, (*run).injectPause},
	{"partition", 4, (*run).injectPartition},
	{"isolation", 3, (*run).injectIsolation},
	{"leader-partition", 3, (*run).injectLeaderPartition},
	{"terminate", 1, (*run).injectTermination},
	{"restart-order", 2, (*run).injectRestartOrder},
	{"cache", 3, (*run).injectCacheDamage},
	{"disk-full", 1, (*run).injectFullDisk},
	{"cluster-kill", 1, (*run).injectClusterKill},
	{"etcd", 3, (*run).injectEtcdFault},
	{"store", 4, (*run).injectStoreFault},
	{"listing", 2, (*run).injectListingLag},
	{"upload", 2, (*run).injectUploadFaults},
	{"flush-stall", 1, (*run).injectFlushStall},
	{"write-crash", 8, (*run).injectWriteCrash},
	{"zone", 3, (*run).injectZoneLoss},
	{"slow", 3, (*run).injectDelay},
}

// ListFaults returns the names for Config.Faults.
func ListFaults() (names []string) {
	for _, fault := range faults {
		names = append(names, fault.name)
	}
	return names
}

// injectFaults runs one to three overlapping faults of different kinds, and returns when they have ended.
func (r *run) injectFaults(ctx context.Context, random *rand.Rand) {
	var candidates []fault
	for _, candidate := range faults {
		if len(r.config.Faults) == 0 || slices.Contains(r.config.Faults, candidate.name) {
			candidates = append(candidates, slices.Repeat([]fault{candidate}, candidate.weight)...)
		}
	}
	var group sync.WaitGroup
	var delay time.Duration
	for count := drawElement(random, 1, 2, 2, 3); count > 0 && len(candidates) > 0; count-- {
		selected, faultRandom, startDelay := drawElement(
			random,
			candidates...), rand.New(
			rand.NewPCG(random.Uint64(), 0),
		), delay
		candidates = slices.DeleteFunc(
			candidates,
			func(candidate fault) bool { return candidate.name == selected.name },
		)
		delay += drawDuration(random, 0, 1500*time.Millisecond)
		r.faultCount.Add(1)
		group.Go(func() {
			if syncutil.Sleep(ctx, startDelay) {
				selected.inject(r, ctx, faultRandom)
			}
		})
	}
	group.Wait()
}

// drawFaultDuration is sometimes above a node's lease and the staleness bound.
func drawFaultDuration(random *rand.Rand) time.Duration {
	if random.IntN(4) == 0 {
		return drawDuration(random, 5*time.Second, 9*time.Second).Round(time.Millisecond)
	}
	return drawDuration(random, 0, 3*time.Second).Round(time.Millisecond)
}

func getIDs(nodes []*localcluster.Node) (ids []string) {
	for _, node := range nodes {
		ids = append(ids, node.ID)
	}
	return ids
}

// drawNodes returns some nodes of one role: usually one in ten, at least one, and sometimes all.
func (r *run) drawNodes(random *rand.Rand, roles ...string) []*localcluster.Node {
	nodes := r.listNodes(roles...)
	var presentRoles []string
	for _, node := range nodes {
		if !slices.Contains(presentRoles, node.Role) &&
			(len(r.config.FaultRoles) == 0 || slices.Contains(r.config.FaultRoles, node.Role)) {
			presentRoles = append(presentRoles, node.Role)
		}
	}
	if len(presentRoles) == 0 {
		return nil
	}
	role := drawElement(random, presentRoles...)
	nodes = slices.DeleteFunc(nodes, func(node *localcluster.Node) bool { return node.Role != role })
	random.Shuffle(len(nodes), func(i, j int) { nodes[i], nodes[j] = nodes[j], nodes[i] })
	if random.IntN(8) == 0 {
		return nodes
	}
	return nodes[:max(1, len(nodes)/10)]
}

// The errors of the cluster's methods are ignored below: a concurrent fault or rollout may have ended
// or removed the node.

func (r *run) killNodes(ctx context.Context, ids []string, duration time.Duration) {
	r.addEvent("kill %v for %s", ids, duration)
	for _, id := range ids {
		_ = r.cluster.KillNode(ctx, id)
	}
	syncutil.Sleep(ctx, duration)
	for _, id := range ids {
		r.launchNode(ctx, id, localcluster.NodeOptions{})
	}
}

func (r *run) pauseNodes(ctx context.Context, ids []string, duration time.Duration) {
	r.addEvent("pause %v for %s", ids, duration)
	for _, id := range ids {
		_ = r.cluster.PauseNode(id)
	}
	syncutil.Sleep(ctx, duration)
	for _, id := range ids {
		_ = r.cluster.ResumeNode(id)
	}
}

func (r *run) injectKill(ctx context.Context, random *rand.Rand) {
	r.killNodes(ctx, getIDs(r.drawNodes(random)), drawFaultDuration(random))
}

func (r *run) injectPause(ctx context.Context, random *rand.Rand) {
	r.pauseNodes(ctx, getIDs(r.drawNodes(random)), time.Second+drawFaultDuration(random))
}

func (r *run) injectPartition(ctx context.Context, random *rand.Rand) {
	ids, duration := getIDs(r.drawNodes(random)), 2*time.Second+drawFaultDuration(random)
	partition := drawElement(
		random,
		emulator.Partition{Inbound: true},
		emulator.Partition{Outbound: true},
		emulator.Partition{Inbound: true, Outbound: true},
	)
	r.partitionNodes(ctx, ids, partition, duration)
}

// injectIsolation cuts a node off from all but its callers for longer than the staleness bound and the
// timeout of an append attempt. It begins while writes are in flight, and often no coordinator routes around it.
func (r *run) injectIsolation(ctx context.Context, random *rand.Rand) {
	nodes := r.drawNodes(
		random,
		localcluster.RoleQuery,
		localcluster.RoleProxy,
		localcluster.RoleData,
		localcluster.RoleStream,
	)
	duration := drawDuration(random, 6*time.Second, 9*time.Second).Round(time.Millisecond)
	var group sync.WaitGroup
	// Writes accumulate at their log owners, which then answer during the partition.
	group.Go(func() { r.pauseNodes(ctx, []string{localcluster.ServiceStore}, time.Second) })
	syncutil.Sleep(ctx, 700*time.Millisecond)
	if random.IntN(2) == 0 {
		group.Go(func() { r.pauseNodes(ctx, getIDs(r.listNodes(localcluster.RoleCoordinator)), duration) })
	}
	r.partitionNodes(ctx, getIDs(nodes), emulator.Partition{Outbound: true}, duration)
	group.Wait()
}

// injectLeaderPartition cuts nodes off from the coordinators only, for longer than a leader waits for a proxy. They
// continue to serve with outdated routing and schemas, while the other nodes have the current ones.
func (r *run) injectLeaderPartition(ctx context.Context, random *rand.Rand) {
	duration := drawDuration(random, 6*time.Second, 9*time.Second).Round(time.Millisecond)
	r.partitionNodes(
		ctx,
		getIDs(r.drawNodes(random)),
		emulator.Partition{PeerRole: localcluster.RoleCoordinator},
		duration,
	)
}

func (r *run) partitionNodes(ctx context.Context, ids []string, partition emulator.Partition, duration time.Duration) {
	r.addEvent("partition %v %+v for %s", ids, partition, duration)
	for _, id := range ids {
		_ = r.cluster.PartitionNode(ctx, id, partition)
	}
	syncutil.Sleep(ctx, duration)
	for _, id := range ids {
		_ = r.cluster.PartitionNode(ctx, id, emulator.Partition{})
	}
}

// injectTermination sends SIGTERM, and SIGKILL after a grace period, as Kubernetes does.
func (r *run) injectTermination(ctx context.Context, random *rand.Rand) {
	nodes, gracePeriod := r.drawNodes(random), drawDuration(random, 0, 2*time.Second)
	r.addEvent("terminate %v", getIDs(nodes))
	for _, node := range nodes {
		_ = node.Signal(syscall.SIGTERM)
	}
	syncutil.Sleep(ctx, gracePeriod)
	r.killNodes(ctx, getIDs(nodes), 0)
}

// injectRestartOrder moves nodes to the generation of the latest rollout without a drain permit.
func (r *run) injectRestartOrder(ctx context.Context, random *rand.Rand) {
	for range 3 {
		nodes := r.drawNodes(
			random,
			localcluster.RoleCoordinator,
			localcluster.RoleProxy,
			localcluster.RoleQuery,
			localcluster.RoleData,
		)
		r.addEvent("restart %v on the target generation without a permit", getIDs(nodes))
		for _, node := range nodes {
			if state, err := r.cluster.ReadState(); err == nil {
				_ = r.cluster.KillNode(ctx, node.ID)
				r.launchNode(ctx, node.ID, localcluster.NodeOptions{Generation: state.Config.Generation})
			}
		}
		syncutil.Sleep(ctx, drawDuration(random, 0, 500*time.Millisecond))
	}
}

func (r *run) injectClusterKill(ctx context.Context, random *rand.Rand) {
	wipeCaches := random.IntN(2) == 0
	r.addEvent("kill every process, with wipe=%t", wipeCaches)
	if err := r.restartCluster(ctx, wipeCaches); err != nil {
		r.addEvent("kill every process: %v", err)
	}
}

func (r *run) injectEtcdFault(ctx context.Context, random *rand.Rand) {
	duration := drawFaultDuration(random)
	if random.IntN(2) == 0 {
		r.pauseNodes(ctx, []string{localcluster.ServiceEtcd}, time.Second+duration)
		return
	}
	wipe := random.IntN(3) > 0
	r.addEvent("kill etcd for %s, with wipe=%t", duration, wipe)
	_ = r.cluster.KillNode(ctx, localcluster.ServiceEtcd)
	syncutil.Sleep(ctx, duration)
	r.launchNode(ctx, localcluster.ServiceEtcd, localcluster.NodeOptions{Wipe: wipe})
}

// writePatterns match the keys of each kind of conditional PUT; see docs/formats/README.md.
var writePatterns = []string{
	"^logs/",
	"^logs/",
	"/manifests/",
	"/manifests/",
	"/manifests/",
	"/record$",
	"/record$",
	"^directory$",
	"^trim/",
	"/data/",
	"^(cluster|auto-id)$",
}

func (r *run) injectWriteCrash(ctx context.Context, random *rand.Rand) {
	pattern := drawElement(random, writePatterns...)
	var group sync.WaitGroup
	if pattern == "^(cluster|auto-id)$" {
		// These records change only when a coordinator takes over or a proxy starts.
		ids := getIDs(r.listNodes(drawElement(random, localcluster.RoleCoordinator, localcluster.RoleProxy)))
		group.Go(func() {
			syncutil.Sleep(ctx, 100*time.Millisecond)
			r.killNodes(ctx, ids, 0)
		})
	}
	r.interruptWriter(ctx, random, pattern, 0)
	group.Wait()
}

// interruptWriter waits for a PUT to a key that matches pattern, after skipCount others, and kills or
// pauses its sender. The PUT is dropped, applied before that, or applied seconds later.
func (r *run) interruptWriter(ctx context.Context, random *rand.Rand, pattern string, skipCount int) {
	state, err := r.cluster.ReadState()
	if err != nil {
		return
	}
	trap := emulator.Trap{
		Method:     http.MethodPut,
		KeyPattern: pattern,
		SkipCount:  skipCount,
		Hold:       time.Second,
		Timeout:    8 * time.Second,
	}
	if trap.Action = drawElement(
		random,
		emulator.TrapDrop,
		emulator.TrapApplyFirst,
		emulator.TrapApplyFirst,
		emulator.TrapApplyLate,
	); trap.Action == emulator.TrapApplyLate {
		trap.Hold += drawFaultDuration(random)
	}
	stopProcesses, duration := drawElement(random, r.killNodes, r.killNodes, r.pauseNodes), drawFaultDuration(random)
	request, err := emulator.WaitForTrap(ctx, state.ObjectStore.Endpoint, trap)
	if err != nil {
		r.addEvent("trapped no PUT: %v", err)
		return
	}
	id, err := r.cluster.FindConnectionOwner(ctx, request.RemoteAddress)
	if r.addEvent("trapped PUT %s of %q: %s for %s", request.Key, id, trap.Action, trap.Hold); err == nil {
		stopProcesses(ctx, []string{id}, duration)
	}
}
