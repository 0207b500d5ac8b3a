package maintenance

import (
	"context"
	"encoding/binary"
	"fmt"
	"log/slog"
	"maps"
	"math"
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
	"github.com/segue-db/segue/internal/control/state"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const vectorFieldID = 101

// testRow is a stored row, a tombstone or a log record. A key is its own hash.
type testRow struct {
	key, position uint64
}

const testRowBytes = 16

func encodeRows(rows []testRow) (data []byte) {
	for _, row := range rows {
		data = binary.LittleEndian.AppendUint64(binary.LittleEndian.AppendUint64(data, row.key), row.position)
	}
	return data
}

func decodeRows(data []byte) (rows []testRow) {
	for ; len(data) >= testRowBytes; data = data[testRowBytes:] {
		rows = append(rows, testRow{binary.LittleEndian.Uint64(data), binary.LittleEndian.Uint64(data[8:])})
	}
	return rows
}

func makeKeys(first, count int) (keys []uint64) {
	for index := range count {
		keys = append(keys, uint64(uint32(first+index)*2654435761))
	}
	return keys
}

type shardKey struct {
	collectionID uint64
	shardID      uint32
}

type testChunk struct {
	collectionID uint64
	rows         []testRow
	isDelete     bool
}

type testNode struct {
	registration *seguepb.NodeRegistration
	// pausedAt is when the node stopped reporting and answering, or zero.
	pausedAt        time.Time
	draining        bool
	isUnreachable   bool
	writeGeneration uint32
	// resources, if set, has the other fields of the node's report.
	resources *seguepb.NodeReport
}

// testCluster runs the real manager, catalog and gate in a synctest bubble, with one simulated log
// and simulated nodes. Its worker stores real keys, so a test can compare the bucket with a model.
type testCluster struct {
	t       *testing.T
	config  Config
	store   *objstore.Memory
	catalog *catalog.Catalog
	keeper  *gate.Keeper
	// leaderStore is the current leader's client of store.
	leaderStore *objstore.Memory
	stopLeader  func()

	mutex   sync.Mutex
	manager *Manager
	mirror  *catalog.Mirror
	nodes   map[string]*testNode
	// chunks[i] has sequence i+1.
	chunks             []testChunk
	firstKnownSequence uint64
	// expected has the position of each live key, by collection ID.
	expected map[uint64]map[uint64]uint64
	// heldPins overrides the pin of the query node, which otherwise follows the manifests.
	heldPins map[shardKey]uint64
	// afterPinRead, if set, runs once after the next read of the pins.
	afterPinRead   func()
	deadRowCounts  map[string]uint64
	incompletePins bool
	tasks          []*seguepb.Task
	taskNodeIDs    []string
	prefetched     map[string]bool
	// listUnknownNodes, if set, returns the registrations in etcd that ListNodes omits.
	listUnknownNodes func() []*seguepb.NodeRegistration
	// listingError is the result of a listing of etcd without listUnknownNodes.
	listingError error
	// cachedFiles is the cache of the query node, by key.
	cachedFiles map[string][]byte
	// staleListing, if set, answers the listings of the leaders.
	staleListing objstore.Store
	// etcdValues has the stored values by name.
	etcdValues sync.Map
	// editReport, if set, changes each report of the logs and the replicas.
	editReport func(*catalog.Mirror, *seguepb.NodeReport)
	// maxFlushChunkCount, unless it is 0, ends a simulated flush early if its task permits that.
	maxFlushChunkCount uint64
	// realWorker, if set, runs the tasks instead of the simulation.
	realWorker seguepb.WorkerServer
	// interceptTask runs after a task has written its outputs.
	interceptTask func(ctx context.Context, task *seguepb.Task, result *seguepb.TaskResult) error
}

func newRegistration(nodeID string, generation format.Generation, capabilities ...string) *seguepb.NodeRegistration {
	ranges := map[string]*seguepb.VersionRange{}
	for kind := format.KindSegment; kind <= format.KindCounter; kind++ {
		ranges[kind.String()] = &seguepb.VersionRange{Min: 1, Max: format.GetVersion(generation, kind)}
	}
	return &seguepb.NodeRegistration{
		Id: nodeID, Address: nodeID, Incarnation: 1, Generation: generation, Capabilities: capabilities,
		ReadVersions: ranges, WriteVersions: ranges, GateChecked: true, CoreCount: 4,
		Features: uint64(feature.GetSupported()),
	}
}

// newTestCluster starts a leader on a cluster that writes generation 1 and has generation-2 binaries.
func newTestCluster(t *testing.T, config Config) *testCluster {
	c := &testCluster{
		t: t, config: config, store: objstore.NewMemory(), nodes: map[string]*testNode{}, firstKnownSequence: 1,
		expected: map[uint64]map[uint64]uint64{}, heldPins: map[shardKey]uint64{}, prefetched: map[string]bool{},
	}
	c.catalog = catalog.New(c.store)
	_, err := c.catalog.UpdateCluster(t.Context(), func(cluster *seguepb.ClusterRecord) error {
		cluster.Gate, cluster.LogCount, cluster.ConvertedGeneration = gate.New(1), 1, 1
		return nil
	})
	require.NoError(t, err)
	c.keeper = gate.NewKeeper(c.catalog, 2)
	require.NoError(t, c.keeper.Check(t.Context()))
	for _, nodeID := range []string{"data-1", "data-2"} {
		c.nodes[nodeID] = &testNode{
			registration: newRegistration(
				nodeID,
				2,
				node.CapabilityFlush,
				node.CapabilityCompact,
				node.CapabilityIndex,
			),
		}
	}
	c.nodes["query"] = &testNode{registration: newRegistration("query", 2, node.CapabilityQuery)}
	c.nodes["proxy"] = &testNode{registration: newRegistration("proxy", 2, node.CapabilityProxy), writeGeneration: 2}
	c.startLeader()
	return c
}

// startLeader starts a term. The previous leader keeps running unless the test has stopped it.
func (c *testCluster) startLeader() {
	cluster, err := c.catalog.AcquireEpoch(c.t.Context())
	require.NoError(c.t, err)
	c.leaderStore = c.store.NewClient()
	store := staleListingStore{c.leaderStore, c}
	env := &node.Env{Logger: slog.New(slog.DiscardHandler), Store: store, Catalog: catalog.New(store), Gate: c.keeper}
	mirror, err := catalog.LoadMirror(c.t.Context(), env.Catalog, cluster.GetHeader().GetEpoch())
	require.NoError(c.t, err)
	manager := newManager(
		state.New(env, mirror, c, c),
		c.config,
		c,
		c.listRegistrations,
		func(address string) (grpc.ClientConnInterface, error) {
			return testConnection{cluster: c, nodeID: address}, nil
		},
	)
	c.change(func() { c.manager, c.mirror = manager, mirror })
	ctx, cancel := context.WithCancel(context.Background())
	var group sync.WaitGroup
	group.Go(func() { _ = manager.Run(ctx) })
	group.Go(func() {
		for syncutil.Sleep(ctx, 250*time.Millisecond) {
			manager.ObserveReport(c.buildReport(mirror))
		}
	})
	c.stopLeader = func() { cancel(); group.Wait() }
	c.t.Cleanup(c.stopLeader)
}

func (c *testCluster) change(mutate func()) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	mutate()
}

func (c *testCluster) buildReport(mirror *catalog.Mirror) *seguepb.NodeReport {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	log := &seguepb.LogReport{
		Active:             true,
		EndSequence:        uint64(len(c.chunks)) + 1,
		FirstKnownSequence: c.firstKnownSequence,
	}
	report := &seguepb.NodeReport{Logs: []*seguepb.LogReport{log}}
	for _, collectionID := range mirror.GetDirectory().GetCollections() {
		for _, shard := range mirror.GetCollection(collectionID).GetShards() {
			state := &seguepb.ShardLogState{
				CollectionId:  collectionID,
				ShardId:       shard.GetId(),
				FlushSequence: mirror.GetManifest(collectionID, shard.GetId()).GetContents().GetFlushSequence(),
			}
			for _, chunk := range c.chunks[max(state.FlushSequence, c.firstKnownSequence)-1:] {
				if chunk.collectionID == collectionID {
					state.UnflushedRows += uint64(len(selectInRange(chunk.rows, shard.GetRange())))
				}
			}
			state.UnflushedBytes = state.UnflushedRows * testRowBytes
			log.Shards = append(log.Shards, state)
			report.Replicas = append(report.Replicas, &seguepb.ReplicaReport{
				CollectionId:  collectionID,
				ShardId:       shard.GetId(),
				Serving:       true,
				DeadRowCounts: c.deadRowCounts,
				LiveRowCount: uint64(
					len(c.expected[collectionID]),
				) * (shard.GetRange().GetEnd() - shard.GetRange().GetStart()) / schema.HashSpace,
			})
		}
	}
	if c.editReport != nil {
		c.editReport(mirror, report)
	}
	return report
}

func selectInRange(rows []testRow, hashRange *seguepb.HashRange) []testRow {
	return slices.DeleteFunc(
		slices.Clone(rows),
		func(row testRow) bool { return !schema.ContainsHash(hashRange, row.key) },
	)
}

func (c *testCluster) ListNodes() (nodes []state.Node) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, nodeID := range slices.Sorted(maps.Keys(c.nodes)) {
		member, reportTime := c.nodes[nodeID], time.Now()
		if !member.pausedAt.IsZero() {
			reportTime = member.pausedAt
		}
		report := &seguepb.NodeReport{WriteGeneration: member.writeGeneration, DrainRequested: member.draining}
		proto.Merge(report, member.resources)
		nodes = append(nodes, state.Node{
			Registration: member.registration, Report: report,
			ReportTime: reportTime, Draining: member.draining, IsUnreachable: member.isUnreachable,
		})
	}
	return nodes
}

func (c *testCluster) listRegistrations(context.Context) ([]*seguepb.NodeRegistration, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	if c.listUnknownNodes == nil {
		return nil, c.listingError
	}
	return c.listUnknownNodes(), nil
}

func (c *testCluster) ListReplicas(collectionID uint64, shardID uint32) []state.Replica {
	afterPinRead := func() {}
	c.change(func() {
		if c.afterPinRead != nil {
			afterPinRead, c.afterPinRead = c.afterPinRead, nil
		}
	})
	defer afterPinRead()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	pin, isHeld := c.heldPins[shardKey{collectionID, shardID}]
	if !isHeld {
		if schema.FindShard(c.mirror.GetCollection(collectionID), shardID) == nil ||
			slices.Contains(c.mirror.GetDirectory().GetDroppedCollectionIds(), collectionID) {
			return nil
		}
		pin = math.MaxUint64
	}
	report := &seguepb.ReplicaReport{PinnedRevision: pin, Serving: isHeld, ServingRevision: pin}
	replicas := []state.Replica{{NodeID: "query", Report: report}}
	for _, nodeID := range []string{corruptingNodeID, slowNodeID} {
		if c.nodes[nodeID] != nil {
			replicas = append(replicas, state.Replica{NodeID: nodeID, Report: report})
		}
	}
	return replicas
}

func (c *testCluster) HasCompletePins() bool {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return !c.incompletePins
}

func (c *testCluster) GetValue(_ context.Context, name string) ([]byte, error) {
	value, _ := c.etcdValues.Load(name)
	data, _ := value.([]byte)
	return data, nil
}

func (c *testCluster) PutValue(_ context.Context, name string, value []byte) error {
	c.etcdValues.Store(name, value)
	return nil
}

func (c *testCluster) GetLogOwner(uint32) string { return "data-1" }

func (c *testCluster) SetOverloadedCollections(map[uint64]bool) {}

func (c *testCluster) RunBarrier(ctx context.Context, log uint32) (uint64, error) {
	return c.ReadIndex(ctx, log)
}

func (c *testCluster) ReadIndex(context.Context, uint32) (uint64, error) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	return uint64(len(c.chunks)) + 1, nil
}

func (*testCluster) AddRememberedIDs(context.Context, *chunk.RequestArchive) error { return nil }

func (c *testCluster) Trim(ctx context.Context, log uint32, sequence uint64) error {
	_, err := c.catalog.RaiseTrimPoint(ctx, log, sequence)
	return err
}

func (c *testCluster) getTrimPoint() uint64 {
	trimPoint, err := c.catalog.ReadTrimPoint(c.t.Context(), 0)
	require.NoError(c.t, err)
	return trimPoint
}

func (c *testCluster) createCollection(name string, shardCount int, metric seguepb.Metric) uint64 {
	ctx := c.t.Context()
	creation, err := c.mirror.BeginCreation(ctx)
	require.NoError(c.t, err)
	defer creation.End(ctx)
	contents := map[uint32]*seguepb.ShardContents{}
	record := &seguepb.CollectionRecord{Schema: &seguepb.Schema{Fields: []*seguepb.Field{
		{Id: vectorFieldID, Type: seguepb.DataType_DATA_TYPE_FLOAT_VECTOR, Metric: metric},
	}}}
	record.CreatedUnixMs = time.Now().UnixMilli()
	for index := range uint64(shardCount) {
		hashRange := &seguepb.HashRange{
			Start: index * schema.HashSpace / uint64(shardCount),
			End:   (index + 1) * schema.HashSpace / uint64(shardCount),
		}
		record.Shards = append(record.Shards, &seguepb.Shard{Id: uint32(index + 1), Range: hashRange})
		contents[uint32(index+1)] = &seguepb.ShardContents{}
	}
	require.NoError(c.t, creation.Commit(ctx, name, record, contents))
	c.change(func() { c.expected[record.GetId()] = map[uint64]uint64{} })
	return record.GetId()
}

func (c *testCluster) dropCollection(name string) {
	_, err := c.mirror.UpdateDirectory(c.t.Context(), func(directory *seguepb.Directory) error {
		directory.DroppedCollectionIds = append(directory.DroppedCollectionIds, directory.Collections[name])
		delete(directory.Collections, name)
		return nil
	})
	require.NoError(c.t, err)
}

// write logs one chunk.
func (c *testCluster) write(collectionID uint64, keys []uint64, isDelete bool) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	chunk := testChunk{collectionID: collectionID, isDelete: isDelete}
	for index, key := range keys {
		position := uint64(schema.MakePosition(uint64(len(c.chunks))+1, index))
		chunk.rows, c.expected[collectionID][key] = append(chunk.rows, testRow{key, position}), position
		if isDelete {
			delete(c.expected[collectionID], key)
		}
	}
	c.chunks = append(c.chunks, chunk)
}

// insertAndFlush writes count rows from index first and flushes them.
func (c *testCluster) insertAndFlush(collectionID uint64, first, count int) {
	c.write(collectionID, makeKeys(first, count), false)
	_, err := c.manager.FlushCollection(c.t.Context(), &seguepb.CollectionRequest{CollectionId: collectionID})
	require.NoError(c.t, err)
}

func (c *testCluster) compact(collectionID uint64) {
	_, err := c.manager.CompactCollection(c.t.Context(), &seguepb.CollectionRequest{CollectionId: collectionID})
	require.NoError(c.t, err)
}

func (c *testCluster) armGate() {
	_, err := c.keeper.Apply(c.t.Context(), func(state *seguepb.Gate) bool {
		return gate.Propose(state, 2) && gate.Arm(state, state.GetProposalNumber())
	})
	require.NoError(c.t, err)
}

func (c *testCluster) waitUntil(timeout time.Duration, description string, isDone func() bool) {
	c.t.Helper()
	for deadline := time.Now().Add(timeout); !isDone(); time.Sleep(50 * time.Millisecond) {
		require.True(
			c.t,
			time.Now().Before(deadline),
			"timeout after %v: %s; status: %v",
			timeout,
			description,
			c.manager.GetStorageStatus(),
		)
	}
}

func (c *testCluster) listKeys(prefix string) (keys []string) {
	objects, err := c.store.List(c.t.Context(), prefix, "", 0)
	require.NoError(c.t, err)
	for _, object := range objects {
		keys = append(keys, object.Key)
	}
	return keys
}

func (c *testCluster) getContents(collectionID uint64, shardID uint32) *seguepb.ShardContents {
	manifest, err := c.catalog.ReadManifest(c.t.Context(), collectionID, shardID)
	require.NoError(c.t, err)
	return manifest.GetContents()
}

func (c *testCluster) listReferencedKeys(collectionID uint64) []string {
	record, err := c.catalog.ReadCollection(c.t.Context(), collectionID)
	require.NoError(c.t, err)
	keys := []string{catalog.FormatCollectionKey(collectionID)}
	for _, codebook := range record.GetCodebooks() {
		keys = append(keys, codebook.GetFile().GetKey())
	}
	for _, shard := range record.GetShards() {
		keys = append(keys, catalog.FormatManifestKey(collectionID, shard.GetId()))
		for _, file := range catalog.ListFiles(c.getContents(collectionID, shard.GetId())) {
			keys = append(keys, file.GetKey())
		}
	}
	slices.Sort(keys)
	return slices.Compact(keys)
}

func (c *testCluster) hasNoGarbage(collectionID uint64) bool {
	return slices.Equal(c.listReferencedKeys(collectionID), c.listKeys(catalog.FormatCollectionPrefix(collectionID)))
}

// requireExpectedRows reads the collection from the bucket and the untrimmed log, as a new replica does.
func (c *testCluster) requireExpectedRows(collectionID uint64) {
	c.t.Helper()
	trimPoint := c.getTrimPoint()
	record, err := c.catalog.ReadCollection(c.t.Context(), collectionID)
	require.NoError(c.t, err)
	actual := map[uint64]uint64{}
	for _, shard := range record.GetShards() {
		contents := c.getContents(collectionID, shard.GetId())
		rows, tombstones, err := c.readContents(c.t.Context(), contents)
		require.NoError(c.t, err)
		logRows, logTombstones := c.readLog(
			collectionID,
			shard,
			max(contents.GetFlushSequence(), trimPoint),
			math.MaxUint64,
		)
		maps.Copy(tombstones, logTombstones)
		for _, row := range selectLive(selectInRange(append(rows, logRows...), shard.GetRange()), tombstones) {
			if _, isDuplicate := actual[row.key]; isDuplicate {
				require.FailNow(c.t, fmt.Sprintf("key %d is live twice", row.key))
			}
			actual[row.key] = row.position
		}
		for _, segment := range contents.GetSegments() {
			for _, index := range segment.GetIndexes() {
				require.True(
					c.t,
					slices.ContainsFunc(
						record.GetCodebooks(),
						func(codebook *seguepb.CodebookReference) bool { return codebook.GetId() == index.GetCodebookId() },
					),
				)
			}
		}
	}
	c.mutex.Lock()
	defer c.mutex.Unlock()
	require.True(
		c.t,
		maps.Equal(c.expected[collectionID], actual),
		"%d live rows, expected %d",
		len(actual),
		len(c.expected[collectionID]),
	)
}
