// Package writetest has a collection and a real log owner for the tests of a proxy's writes.
package writetest

import (
	"context"
	"log/slog"
	"net"
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/format/record/recordv1"
	"github.com/segue-db/segue/internal/format/record/recordv2"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/storage/wal"
)

// MakeSchema returns a schema with an integer key and a vector of one dimension.
func MakeSchema() *seguepb.Schema {
	return &seguepb.Schema{Fields: []*seguepb.Field{
		{Id: 100, Name: "id", Type: seguepb.DataType_DATA_TYPE_INT64, PrimaryKey: true},
		{
			Id:        101,
			Name:      "vector",
			Type:      seguepb.DataType_DATA_TYPE_FLOAT_VECTOR,
			Dimension: 1,
			Metric:    seguepb.Metric_METRIC_L2,
		},
	}}
}

// MakeShard returns shard index of shardCount equal shards. The ID encodes both numbers.
func MakeShard(shardCount, index int) *seguepb.Shard {
	getBound := func(index int) uint64 { return schema.HashSpace * uint64(index) / uint64(shardCount) }
	return &seguepb.Shard{
		Id:    uint32(100*shardCount + index),
		Log:   uint32(index % 2),
		Range: &seguepb.HashRange{Start: getBound(index), End: getBound(index + 1)},
	}
}

// MakeCollection returns a collection without replicas whose shards alternate between logs 0 and 1.
func MakeCollection(shardCount int) *milvusapi.Collection {
	record := &seguepb.CollectionRecord{Id: 1, Schema: MakeSchema()}
	for index := range shardCount {
		record.Shards = append(record.Shards, MakeShard(shardCount, index))
	}
	return &milvusapi.Collection{Name: "products", Collection: record}
}

// MakeRows returns one row for each of keys, with the vector [value].
func MakeRows(value float32, keys ...int64) column.Batch {
	rows := schema.NewBatch(MakeSchema())
	for _, key := range keys {
		rows[0].AppendInt64(key)
		rows[1].Append(column.Cast[byte]([]float32{value}))
	}
	return rows
}

type ownershipKeys struct{ values sync.Map }

func (k *ownershipKeys) GetValue(_ context.Context, name string) ([]byte, error) {
	value, _ := k.values.Load(name)
	data, _ := value.([]byte)
	return data, nil
}

func (k *ownershipKeys) SwapValue(_ context.Context, name string, value []byte) ([]byte, error) {
	replaced, _ := k.values.Swap(name, value)
	previous, _ := replaced.([]byte)
	return previous, nil
}

// LogFixture is a real owner of logs 0 and 1. A row's value is its only vector component, and 0 means no row.
type LogFixture struct {
	*testing.T
	store       *objstore.Memory
	connection  *grpc.ClientConn
	assignments []*seguepb.LogAssignment
	Collection  *milvusapi.Collection
	// Generation is that of the gate in the bucket, at first 2. The owner starts with a cached value of 1.
	Generation atomic.Uint32
	// LastRecordVersion is that of the last record that ReadValue has applied.
	LastRecordVersion uint32

	mutex        sync.Mutex
	values       map[int64]float32
	appliedCount [2]uint64
}

// StartLogFixture starts the owner on a loopback port, until the end of t.
func StartLogFixture(t *testing.T) *LogFixture {
	f := &LogFixture{T: t, store: objstore.NewMemory(), Collection: MakeCollection(3), values: map[int64]float32{}}
	mirror, err := catalog.LoadMirror(t.Context(), catalog.New(f.store), 1)
	require.NoError(t, err)
	_, err = mirror.UpdateDirectory(t.Context(), func(directory *seguepb.Directory) error {
		directory.Collections = map[string]uint64{f.Collection.Name: f.Collection.Collection.Id}
		return nil
	})
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := listener.Addr().String()
	f.connection, err = grpc.NewClient(
		address,
		grpc.WithTransportCredentials(insecure.NewCredentials()),
		grpc.WithNoProxy(),
	)
	require.NoError(t, err)
	t.Cleanup(func() { _ = f.connection.Close() })
	var cachedGeneration atomic.Uint32
	cachedGeneration.Store(1)
	f.Generation.Store(2)
	owner, err := wal.NewServer(wal.ServerConfig{
		NodeID: "owner", Address: address, Store: f.store, Catalog: catalog.New(f.store), Keys: &ownershipKeys{},
		Connect: f.getConnection, IsAssignmentFresh: func() bool { return true }, Logger: slog.New(slog.DiscardHandler),
		CheckGate:           func(context.Context) error { cachedGeneration.Store(f.Generation.Load()); return nil },
		GetMaxRecordVersion: cachedGeneration.Load, Limits: wal.Limits{CommitInterval: time.Millisecond},
	})
	require.NoError(t, err)
	t.Cleanup(owner.Close)
	server := grpc.NewServer(grpc.MaxRecvMsgSize(wal.MaxMessageBytes))
	seguepb.RegisterLogServer(server, owner)
	go func() { _ = server.Serve(listener) }()
	t.Cleanup(server.Stop)
	for log := range uint32(2) {
		f.assignments = append(f.assignments, &seguepb.LogAssignment{Log: log, OwnerId: "owner", OwnerAddress: address})
	}
	owner.SetAssignments(f.assignments)
	return f
}

func (f *LogFixture) getConnection(string) (grpc.ClientConnInterface, error) {
	return f.connection, nil
}

// AddClient returns the log client of another proxy.
func (f *LogFixture) AddClient() *wal.Client {
	client := wal.NewClient(wal.ClientConfig{Store: f.store, Catalog: catalog.New(f.store), Connect: f.getConnection})
	f.Cleanup(client.Close)
	client.SetAssignments(f.assignments)
	return client
}

// ReadValue is a strong read.
func (f *LogFixture) ReadValue(key int64) float32 {
	f.mutex.Lock()
	defer f.mutex.Unlock()
	for log := range f.appliedCount {
		for {
			object, _, err := f.store.Get(f.Context(), catalog.FormatChunkKey(uint32(log), f.appliedCount[log]+1))
			if err != nil {
				break
			}
			f.applyChunk(object)
			f.appliedCount[log]++
		}
	}
	return f.values[key]
}

func (f *LogFixture) applyChunk(object []byte) {
	_, records, err := chunk.Decode(object)
	assert.NoError(f, err)
	for _, logged := range records {
		if logged.CollectionId != f.Collection.Collection.Id {
			continue
		}
		f.LastRecordVersion = logged.Version
		mutation, err := record.Decode(
			format.Codecs[record.Codec]{recordv1.Codec{}, recordv2.Codec{}},
			MakeSchema(),
			logged.Data,
		)
		assert.NoError(f, err)
		for row, key := range column.Cast[int64](mutation.Rows.Keys().Data) {
			delete(f.values, key)
			if mutation.Operation != record.Delete {
				f.values[key] = column.Cast[float32](mutation.Rows[1].Data)[row]
			}
		}
	}
}
