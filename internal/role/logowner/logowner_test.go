package logowner

import (
	"context"
	"crypto/rand"
	"log/slog"
	"net"
	"sync"
	"testing"
	"time"

	"github.com/prometheus/client_golang/prometheus"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/storage/wal"
)

var fullRange = &seguepb.HashRange{End: schema.HashSpace}

type memoryKeys struct{ values sync.Map }

func (k *memoryKeys) GetValue(_ context.Context, name string) ([]byte, error) {
	value, _ := k.values.Load(name)
	data, _ := value.([]byte)
	return data, nil
}

func (k *memoryKeys) SwapValue(_ context.Context, name string, value []byte) ([]byte, error) {
	replaced, _ := k.values.Swap(name, value)
	previous, _ := replaced.([]byte)
	return previous, nil
}

type testNode struct {
	*component
	env    *node.Env
	client *wal.Client
	// stop returns after Run has returned.
	stop func()
}

// startNode serves log 0, with collection 1, on loopback. Log 1 is assigned to another node.
func startNode(t testing.TB, store objstore.Store, config Config) *testNode {
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	env := &node.Env{
		Registration: &seguepb.NodeRegistration{Id: "stream-1", Address: listener.Addr().String()},
		Logger:       slog.New(slog.DiscardHandler), Metrics: prometheus.NewRegistry(),
		Store: store, Catalog: catalog.New(store), Peers: node.NewPeers(),
	}
	t.Cleanup(env.Peers.Close)
	env.Gate = gate.NewKeeper(env.Catalog, 1)
	_, err = env.Catalog.UpdateCluster(t.Context(), func(cluster *seguepb.ClusterRecord) error {
		cluster.Gate = gate.New(1)
		return nil
	})
	require.NoError(t, err)
	mirror, err := catalog.LoadMirror(t.Context(), env.Catalog, 1)
	require.NoError(t, err)
	_, err = mirror.UpdateDirectory(t.Context(), func(directory *seguepb.Directory) error {
		directory.Collections = map[string]uint64{"products": 1}
		return nil
	})
	require.NoError(t, err)

	owner, err := newComponent(env, config, &memoryKeys{}, nil)
	require.NoError(t, err)
	server := node.NewServer()
	owner.Register(server)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	ctx, cancel := context.WithCancel(context.Background())
	var running sync.WaitGroup
	running.Go(func() { assert.NoError(t, owner.Run(ctx)) })
	stop := func() { cancel(); running.Wait() }
	t.Cleanup(stop)

	client := wal.NewClient(
		wal.ClientConfig{
			Store:   store,
			Catalog: env.Catalog,
			Connect: func(address string) (grpc.ClientConnInterface, error) {
				return env.Peers.GetConnection(address)
			},
		},
	)
	t.Cleanup(client.Close)
	directive := &seguepb.NodeDirective{Logs: []*seguepb.LogAssignment{
		{
			Log:          0,
			OwnerId:      "stream-1",
			OwnerAddress: env.Registration.Address,
			Shards:       []*seguepb.ShardLogState{{CollectionId: 1, Range: fullRange, FlushSequence: 1}},
		},
		{Log: 1, OwnerId: "stream-2", OwnerAddress: "127.0.0.1:0"},
	}}
	owner.ApplyDirective(directive)
	client.SetAssignments(directive.Logs)
	return &testNode{owner, env, client, stop}
}

func appendRecord(ctx context.Context, client *wal.Client, record wal.Record) (sequence uint64, err error) {
	const keyHashBytes = 16
	request := &wal.Request{
		ID: wal.NewRequestID(), CollectionID: record.CollectionID, Records: []wal.Record{record},
		KeyHashes: make([]byte, record.RowCount*keyHashBytes),
	}
	_, _ = rand.Read(request.KeyHashes)
	if err := client.AcquireToken(ctx, request); err != nil {
		return 0, err
	}
	return client.AppendIf(ctx, request)
}

func TestComponentServesItsLogsAndReleasesThemAtShutdown(t *testing.T) {
	owner := startNode(t, objstore.NewMemory(), Config{})
	sequence, err := appendRecord(t.Context(), owner.client, wal.Record{
		CollectionID: 1, Range: fullRange, RowCount: 7, Version: 1, Data: []byte("rows"),
	})
	require.NoError(t, err)

	var report seguepb.NodeReport
	owner.FillReport(&report)
	require.Len(t, report.Logs, 1)
	assert.True(t, report.Logs[0].Active)
	assert.Equal(t, sequence+1, report.Logs[0].EndSequence)
	assert.EqualValues(t, 7, report.Logs[0].Shards[0].UnflushedRows)
	families, err := owner.env.Metrics.(prometheus.Gatherer).Gather()
	require.NoError(t, err)
	assert.Len(t, families, 4)

	owner.stop()
	object, _, err := owner.env.Store.Get(t.Context(), catalog.FormatChunkKey(0, sequence+1))
	require.NoError(t, err)
	index, _, err := chunk.Decode(object)
	require.NoError(t, err)
	assert.Equal(t, chunk.Release, index.Type)
}

func TestAssignmentIsFreshOnlyWhileAStreamThatDeliveredADirectiveIsOpen(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		store := objstore.NewMemory()
		env := &node.Env{
			Registration: &seguepb.NodeRegistration{Id: "stream-1", Address: "stream-1"},
			Store:        store,
			Catalog:      catalog.New(store),
		}
		owner, err := newComponent(env, Config{}, &memoryKeys{}, nil)
		require.NoError(t, err)
		owner.FillReport(&seguepb.NodeReport{})
		assert.False(t, owner.directives.IsFresh())
		owner.FillReport(&seguepb.NodeReport{DirectiveRevision: 1})
		assert.True(t, owner.directives.IsFresh())
		time.Sleep(1500 * time.Millisecond)
		assert.False(t, owner.directives.IsFresh())

		_, err = newComponent(env, Config{Limits: wal.Limits{TailBytes: -1}}, &memoryKeys{}, nil)
		assert.Error(t, err)
	})
}

// discardingStore drops data chunks after the delay of a store at 300 MiB/s with 15 ms of latency.
type discardingStore struct{ objstore.Store }

func (s discardingStore) Put(
	ctx context.Context,
	key string,
	data []byte,
	options objstore.PutOptions,
) (string, error) {
	if len(data) < 1<<20 {
		return s.Store.Put(ctx, key, data, options)
	}
	time.Sleep(15*time.Millisecond + time.Duration(len(data))*time.Second/(300<<20))
	return "", nil
}

func BenchmarkBulkAppend(b *testing.B) {
	const recordBytes, writerCount = 4 << 20, 8
	owner := startNode(b, discardingStore{objstore.NewMemory()}, Config{Limits: wal.Limits{UnflushedBytes: 1 << 50}})
	records := []wal.Record{
		{CollectionID: 1, Range: fullRange, RowCount: 8000, Version: 1, Data: make([]byte, recordBytes)},
	}
	b.SetBytes(recordBytes)
	b.ResetTimer()
	var writers sync.WaitGroup
	for writer := range writerCount {
		writers.Go(func() {
			for i := writer; i < b.N; i += writerCount {
				_, err := appendRecord(b.Context(), owner.client, records[0])
				assert.NoError(b, err)
			}
		})
	}
	writers.Wait()
}

func BenchmarkReadIndex(b *testing.B) {
	owner := startNode(b, objstore.NewMemory(), Config{})
	require.NoError(b, owner.client.CheckAppend(b.Context(), 0))
	for b.Loop() {
		_, err := owner.client.ReadIndex(b.Context(), 0)
		require.NoError(b, err)
	}
}
