package coordinator

import (
	"context"
	"errors"
	"fmt"
	"log/slog"
	"maps"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/placement"
	"github.com/segue-db/segue/internal/control/state"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	testLogCount = 4
	// replicaLoadTime is how long a simulated node takes to serve a replica.
	replicaLoadTime = 400 * time.Millisecond
)

var errOutage = errors.New("simulated outage")

// testCluster runs real coordinators on an in-memory bucket, with a simulated etcd and simulated nodes.
type testCluster struct {
	*testing.T
	ctx     context.Context
	running sync.WaitGroup
	store   *objstore.Memory
	config  Config
	// newMaintainer, if set before the first node starts, replaces idleMaintainer.
	newMaintainer func() maintainer
	// addedFeatures are those that the nodes have beside feature.Baseline.
	addedFeatures feature.Set

	mutex       sync.Mutex
	nodes       map[string]*testNode
	leaderID    string
	values      map[string][]byte
	etcdDown    bool
	etcdFull    bool
	barrierLogs []uint32
	// etcdReadDelay is the duration of GetValue.
	etcdReadDelay time.Duration
	// nextWinnerID, if set, wins the next election.
	nextWinnerID string
	// unreachableAddress accepts no connection.
	unreachableAddress string
	// silentAddress lets each probe time out.
	silentAddress string
	// extraRegistrations are in etcd and have no stream.
	extraRegistrations []*seguepb.NodeRegistration
	incarnation        uint64
	// zones has the zone of each node that starts later, by ID.
	zones map[string]string
	// unflushedShards has one element for each write. Every log owner reports them.
	unflushedShards []*seguepb.ShardLogState
}

// runSimulation runs test in a synctest bubble, on a cluster that generation 1 has created.
func runSimulation(t *testing.T, config Config, test func(*testCluster)) {
	bubble.RunTest(t, func(t *testing.T) {
		ctx, cancel := context.WithCancel(t.Context())
		cluster := &testCluster{
			T:      t,
			ctx:    ctx,
			store:  objstore.NewMemory(),
			config: config,
			nodes:  map[string]*testNode{},
			values: map[string][]byte{},
		}
		defer cluster.running.Wait()
		defer cancel()
		_, err := catalog.New(cluster.store).UpdateCluster(ctx, func(record *seguepb.ClusterRecord) error {
			record.ClusterId, record.Gate, record.LogCount = "test", gate.New(1), testLogCount
			return nil
		})
		require.NoError(t, err)
		test(cluster)
	})
}

func (c *testCluster) runLocked(action func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	action()
}

// Campaign implements registry.
func (c *testCluster) Campaign(ctx context.Context, address string) (context.Context, func(), error) {
	for elected := false; ; {
		c.runLocked(func() {
			canWin := c.nextWinnerID == "" || c.nextWinnerID == address
			if elected = c.leaderID == "" && !c.etcdDown && canWin; elected {
				c.leaderID, c.nextWinnerID = address, ""
			}
		})
		if elected {
			term, cancel := context.WithCancel(ctx)
			return term, sync.OnceFunc(func() {
				cancel()
				c.runLocked(func() {
					if c.leaderID == address {
						c.leaderID = ""
					}
				})
			}), nil
		}
		if !syncutil.Sleep(ctx, 20*time.Millisecond) {
			return nil, nil, ctx.Err()
		}
	}
}

// ListNodes implements registry.
func (c *testCluster) ListNodes(context.Context) ([]*seguepb.NodeRegistration, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.etcdDown {
		return nil, errOutage
	}
	registrations := slices.Clone(c.extraRegistrations)
	for _, member := range c.nodes {
		registrations = append(registrations, member.registration)
	}
	return registrations, nil
}

// GetValue implements registry.
func (c *testCluster) GetValue(_ context.Context, name string) ([]byte, error) {
	var delay time.Duration
	c.runLocked(func() { delay = c.etcdReadDelay })
	time.Sleep(delay)
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.etcdDown {
		return nil, errOutage
	}
	return c.values[name], nil
}

// PutValue implements registry.
func (c *testCluster) PutValue(_ context.Context, name string, value []byte) error {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.etcdDown || c.etcdFull {
		return errOutage
	}
	c.values[name] = value
	return nil
}

// idleMaintainer runs no task.
type idleMaintainer struct{ maintainer }

func (idleMaintainer) Run(ctx context.Context) error                { <-ctx.Done(); return nil }
func (idleMaintainer) ObserveReport(*seguepb.NodeReport)            {}
func (idleMaintainer) ListCollections() []*seguepb.CollectionStatus { return nil }
func (idleMaintainer) RequestSweep()                                {}
func (idleMaintainer) ListDamages() []*seguepb.Damage               { return nil }
func (idleMaintainer) GetStorageStatus() *seguepb.StorageStatus     { return &seguepb.StorageStatus{} }

// testNode follows its directives as a real node does. The cluster's mutex guards its mutable fields.
type testNode struct {
	// loadDuration, if longer, replaces replicaLoadTime.
	loadDuration time.Duration
	registration *seguepb.NodeRegistration
	coordinator  *coordinator
	bucket       *objstore.Memory
	stop         context.CancelFunc

	directive      *seguepb.NodeDirective
	directiveCount int
	hasStalledLogs bool
	takeovers      testTakeovers
	loadTimes      map[placement.ShardKey]time.Time
	drainRequested bool
	// paused stops the node's reports and its handling of directives.
	paused bool
	// delay is the duration of a probe of the node.
	delay time.Duration
	// lagging marks each replica in the reports.
	lagging bool
	// isAtRowLimit does so too.
	isAtRowLimit bool
	// viewStartTimes describes the running iterations of each replica.
	viewStartTimes map[uint64]time.Time
	// neverLoads keeps new replicas from serving.
	neverLoads bool
	// isStale reports the node as not ready, and its replicas as loaded and not serving.
	isStale              bool
	bucketError          string
	isEtcdUnreachable    bool
	unreachableAddresses []string
	usedCores            float32
	// readRate is that of each replica, whose reads take all of usedCores.
	readRate   float32
	filterUses map[uint64]*seguepb.FilterUses
	// audits are sent with the next report.
	audits []*seguepb.RecallAudit
	// These addresses are reported once the node's directive has them.
	unconfirmedAddresses       []string
	disconnectedQueryAddresses []string
	maxDirectiveBytes          int
	// extendReport, if set, completes each report under the cluster's mutex.
	extendReport func(*seguepb.NodeReport)
}

func newRegistration(id string, generation format.Generation, capabilities ...string) *seguepb.NodeRegistration {
	ranges := map[string]*seguepb.VersionRange{}
	for kind, version := range format.Generations[generation] {
		ranges[kind.String()] = &seguepb.VersionRange{Min: 1, Max: version}
	}
	return &seguepb.NodeRegistration{
		Id: id, Address: id, CoreCount: 10, Role: capabilities[0], Generation: generation, Capabilities: capabilities,
		ReadVersions: ranges, WriteVersions: ranges, GateChecked: true, Features: uint64(feature.Baseline),
	}
}

func (c *testCluster) startNode(id string, generation format.Generation, capabilities ...string) *testNode {
	ctx, stop := context.WithCancel(c.ctx)
	member := &testNode{
		registration: newRegistration(id, generation, capabilities...),
		stop:         stop,
		bucket:       c.store.NewClient(),
	}
	member.registration.Features |= uint64(c.addedFeatures)
	if capabilities[0] == node.CapabilityCoordinate {
		records := catalog.New(member.bucket)
		env := &node.Env{
			Registration: member.registration,
			Logger:       slog.New(slog.DiscardHandler),
			Catalog:      records,
			Gate:         gate.NewKeeper(records, generation),
		}
		env.Store = member.bucket
		member.coordinator = newCoordinator(env, c.config, c)
		member.coordinator.canReachPort = c.canReachPort
		member.coordinator.newMaintainer = func(*catalog.Mirror, state.Host) (maintainer, error) {
			if c.newMaintainer != nil {
				return c.newMaintainer(), nil
			}
			return idleMaintainer{}, nil
		}
		member.coordinator.runLogBarrier = func(_ context.Context, log uint32) (uint64, error) {
			c.runLocked(func() { c.barrierLogs = append(c.barrierLogs, log) })
			return 0, nil
		}
	}
	c.runLocked(func() {
		c.incarnation++
		member.registration.Incarnation, member.registration.Zone = c.incarnation, c.zones[id]
		c.nodes[id] = member
	})
	if member.coordinator != nil {
		c.running.Go(func() { _ = member.coordinator.Run(ctx) })
	}
	c.running.Go(func() {
		for ctx.Err() == nil {
			if leader := c.findLeader(); leader != nil && c.canReachPort(ctx, leader.registration.GetAddress()) {
				streamContext, cancel := context.WithCancel(ctx)
				_ = leader.Sync(
					&testStream{ctx: streamContext, cluster: c, node: member, applied: make(chan uint64, 1)},
				)
				cancel()
			}
			syncutil.Sleep(ctx, 50*time.Millisecond)
		}
	})
	return member
}

// startNodes starts two coordinators, proxies and log nodes, and queryCount query nodes.
func (c *testCluster) startNodes(generation format.Generation, queryCount int) {
	for capability, count := range map[string]int{node.CapabilityCoordinate: 2, node.CapabilityProxy: 2, node.CapabilityLog: 2, node.CapabilityQuery: queryCount} {
		for index := range count {
			c.startNode(fmt.Sprintf("%s-%d", capability, index), generation, capability)
		}
	}
	c.waitUntil("the cluster serves", func() bool { return c.getStatus().GetServing() })
	// The status can change before the proxy has received the directive of the same pass.
	c.waitUntil("proxy-0 knows every log's owner", func() bool {
		ownerIDs := c.listLogOwners()
		return len(ownerIDs) == testLogCount && !slices.Contains(ownerIDs, "")
	})
}

func (c *testCluster) canReachPort(ctx context.Context, address string) (isReachable bool) {
	var isSilent bool
	var delay time.Duration
	c.runLocked(func() {
		if c.nodes[address] != nil {
			delay = c.nodes[address].delay
		}
		isSilent = address == c.silentAddress
		isReachable = c.nodes[address] != nil && address != c.unreachableAddress && !isSilent
	})
	if isSilent {
		<-ctx.Done()
	}
	time.Sleep(delay)
	return isReachable
}

func (c *testCluster) stopNode(id string) {
	c.runLocked(func() {
		c.nodes[id].stop()
		delete(c.nodes, id)
	})
}

func (c *testCluster) findLeader() *coordinator {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if leader := c.nodes[c.leaderID]; leader != nil {
		return leader.coordinator
	}
	return nil
}

func (c *testCluster) getLeader() *coordinator {
	c.waitUntil("a coordinator leads", func() bool { return c.getStatus() != nil })
	return c.findLeader()
}

func (c *testCluster) getTerm() *term {
	current, err := c.getLeader().getTerm(c.ctx)
	require.NoError(c, err)
	return current
}

// getStatus returns nil while no coordinator leads.
func (c *testCluster) getStatus() *seguepb.ClusterStatus {
	leader := c.findLeader()
	if leader == nil {
		return nil
	}
	result, _ := leader.GetStatus(c.ctx, &seguepb.GetStatusRequest{})
	return result
}

func (c *testCluster) waitUntil(description string, condition func() bool) {
	c.Helper()
	for deadline := time.Now().Add(5 * time.Minute); !condition(); time.Sleep(10 * time.Millisecond) {
		require.True(c, time.Now().Before(deadline), "timeout while waiting until %s", description)
	}
}

func (c *testCluster) getDirective(id string) *seguepb.NodeDirective {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return c.nodes[id].directive
}

func (c *testCluster) listNodeIDs() []string {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return slices.Sorted(maps.Keys(c.nodes))
}

// listHolders returns the nodes whose latest directive assigns each shard.
func (c *testCluster) listHolders() placement.Replicas {
	holders := placement.Replicas{}
	for _, id := range c.listNodeIDs() {
		for _, replica := range c.getDirective(id).GetReplicas() {
			key := placement.ShardKey{CollectionID: replica.GetCollection().GetId(), ShardID: replica.GetShardId()}
			holders[key] = append(holders[key], id)
		}
	}
	return holders
}

func (c *testCluster) listLogOwners() (ownerIDs []string) {
	for _, log := range c.getDirective("proxy-0").GetLogs() {
		ownerIDs = append(ownerIDs, log.GetOwnerId())
	}
	return ownerIDs
}

func (c *testCluster) requestDrain(nodeIDs ...string) {
	c.runLocked(func() {
		for _, id := range nodeIDs {
			c.nodes[id].drainRequested = true
		}
	})
}

// requireRoutable checks that each running proxy has an address that serves each of its shards.
func (c *testCluster) requireRoutable() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for proxyID, proxy := range c.nodes {
		for _, route := range proxy.directive.GetRouting().GetCollections() {
			for index, shard := range route.GetCollection().GetShards() {
				key := placement.ShardKey{CollectionID: route.GetCollection().GetId(), ShardID: shard.GetId()}
				require.True(c, slices.ContainsFunc(route.GetShards()[index].GetAddresses(), func(address string) bool {
					return c.nodes[address] != nil && c.nodes[address].isServing(key)
				}), "%s has no serving address for %s: %v", proxyID, key, route.GetShards()[index])
			}
		}
	}
}

// requireRoutableFor runs requireRoutable every 10 ms for duration.
func (c *testCluster) requireRoutableFor(duration time.Duration) {
	for deadline := time.Now().Add(duration); time.Now().Before(deadline); time.Sleep(10 * time.Millisecond) {
		c.requireRoutable()
	}
}

func newCreateRequest(name string, shardCount uint32) *seguepb.CreateCollectionRequest {
	return &seguepb.CreateCollectionRequest{
		Name:       name,
		ShardCount: shardCount,
		Schema: &seguepb.Schema{Fields: []*seguepb.Field{
			{Id: 100, Name: "id", Type: seguepb.DataType_DATA_TYPE_INT64, PrimaryKey: true},
			{Id: 101, Name: "vector", Type: seguepb.DataType_DATA_TYPE_FLOAT_VECTOR, Dimension: 4},
		}},
	}
}

// createCollection returns the collection's ID once all of its replicas serve.
func (c *testCluster) createCollection(name string, shardCount uint32) uint64 {
	change, err := c.getLeader().CreateCollection(c.ctx, newCreateRequest(name, shardCount))
	require.NoError(c, err)
	c.requireRoutable()
	time.Sleep(time.Second)
	return change.GetCollectionId()
}

func (n *testNode) isServing(key placement.ShardKey) bool {
	loadTime, held := n.loadTimes[key]
	return held && !n.neverLoads && !n.isStale && time.Since(loadTime) >= max(replicaLoadTime, n.loadDuration)
}

// testStream is the coordinator's end of a node's Sync stream.
type testStream struct {
	grpc.ServerStream
	ctx      context.Context
	cluster  *testCluster
	node     *testNode
	applied  chan uint64
	revision uint64
	started  bool
}

func (s *testStream) Context() context.Context { return s.ctx }

func (s *testStream) waitWhilePaused() error {
	for paused := true; paused; {
		if s.cluster.runLocked(
			func() { paused = s.node.paused },
		); paused &&
			!syncutil.Sleep(s.ctx, 50*time.Millisecond) {
			break
		}
	}
	return s.ctx.Err()
}

func (s *testStream) Send(directive *seguepb.NodeDirective) error {
	if err := s.waitWhilePaused(); err != nil {
		return err
	}
	sizeBytes := proto.Size(directive)
	if err := node.DecodeDirective(nil, directive); err != nil {
		return err
	}
	if s.node.coordinator != nil {
		s.node.coordinator.ApplyDirective(directive)
	}
	s.cluster.runLocked(func() {
		s.node.maxDirectiveBytes = max(s.node.maxDirectiveBytes, sizeBytes)
		loadTimes := map[placement.ShardKey]time.Time{}
		for _, replica := range directive.GetReplicas() {
			key := placement.ShardKey{CollectionID: replica.GetCollection().GetId(), ShardID: replica.GetShardId()}
			if loadTimes[key] = s.node.loadTimes[key]; loadTimes[key].IsZero() {
				loadTimes[key] = time.Now()
			}
		}
		s.node.directive, s.node.loadTimes = directive, loadTimes
		s.node.directiveCount++
	})
	select {
	case <-s.applied:
	default:
	}
	s.applied <- directive.GetRevision()
	return nil
}

func (s *testStream) Recv() (*seguepb.NodeReport, error) {
	if s.started {
		timer := time.NewTimer(250 * time.Millisecond)
		defer timer.Stop()
		select {
		case s.revision = <-s.applied:
		case <-timer.C:
		case <-s.ctx.Done():
		}
	}
	s.started = true
	if err := s.waitWhilePaused(); err != nil {
		return nil, err
	}
	s.cluster.mutex.Lock()
	defer s.cluster.mutex.Unlock()
	report := &seguepb.NodeReport{
		Registration:         s.node.registration,
		DirectiveRevision:    s.revision,
		Ready:                s.node.directive != nil && !s.node.isStale,
		BucketError:          new(s.node.bucketError),
		DrainRequested:       s.node.drainRequested,
		DrainPermitted:       s.node.directive.GetDrainPermitted(),
		UsedCores:            s.node.usedCores,
		FilterUses:           s.node.filterUses,
		IsEtcdUnreachable:    s.node.isEtcdUnreachable,
		UnreachableAddresses: s.node.unreachableAddresses,
	}
	for _, address := range slices.Concat(s.node.unreachableAddresses, s.node.unconfirmedAddresses) {
		if slices.Contains(s.node.directive.GetLogNodeAddresses(), address) {
			report.UnconfirmedAddresses = append(report.UnconfirmedAddresses, address)
		}
	}
	for _, address := range s.node.disconnectedQueryAddresses {
		for _, route := range s.node.directive.GetRouting().GetCollections() {
			if slices.ContainsFunc(route.GetShards(), func(shard *seguepb.ShardRoute) bool {
				return slices.Contains(shard.GetAddresses(), address)
			}) {
				report.DisconnectedQueryAddresses = append(report.DisconnectedQueryAddresses, address)
			}
		}
	}
	if s.revision == 0 {
		report.AssignedShards = node.ListAssignedShards(s.node.directive)
		report.EffortCalibration = s.node.directive.GetEffortCalibration()
	}
	report.IsSaturated = s.node.usedCores > 8
	report.RecallAudits, s.node.audits = s.node.audits, nil
	for key := range s.node.loadTimes {
		report.Replicas = append(report.Replicas, &seguepb.ReplicaReport{
			CollectionId:      key.CollectionID,
			ShardId:           key.ShardID,
			Serving:           s.node.isServing(key),
			ReadRate:          s.node.readRate,
			ReadCores:         s.node.usedCores,
			Lagging:           s.node.lagging,
			IsAtRowLimit:      s.node.isAtRowLimit,
			RunningIterations: listViews(s.node.viewStartTimes),
			ServingRevision:   map[bool]uint64{true: 1}[s.node.isStale || s.node.isServing(key)],
		})
	}
	for _, log := range s.node.directive.GetLogs() {
		if s.node.hasTakenOver(log) {
			report.Logs = append(report.Logs, &seguepb.LogReport{
				Log: log.GetLog(), Active: true, Stalled: s.node.hasStalledLogs,
				EndSequence: 7 + uint64(len(s.cluster.unflushedShards)), Shards: s.cluster.unflushedShards,
			})
		}
	}
	if s.node.extendReport != nil {
		s.node.extendReport(report)
	}
	return report, nil
}
