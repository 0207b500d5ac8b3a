package proxy

import (
	"context"
	"log/slog"
	"maps"
	"math/rand/v2"
	"net"
	"slices"
	"sync"
	"testing"
	"time"

	"github.com/anishathalye/porcupine"
	"github.com/prometheus/client_golang/prometheus/testutil"
	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"
	"google.golang.org/grpc"
	"google.golang.org/grpc/credentials/insecure"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/format/record/recordv2"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
	"github.com/segue-db/segue/internal/storage/wal"
)

type ownershipKeys struct{ values sync.Map }

func (k *ownershipKeys) GetValue(_ context.Context, name string) ([]byte, error) {
	value, _ := k.values.Load(name)
	data, _ := value.([]byte)
	return data, nil
}

func (k *ownershipKeys) PutValue(_ context.Context, name string, value []byte) error {
	k.values.Store(name, value)
	return nil
}

// logFixture is a real owner of logs 0 and 1. A row's value is its only vector component, and 0 means no row.
type logFixture struct {
	*testing.T
	store       *objstore.Memory
	connection  *grpc.ClientConn
	assignments []*seguepb.LogAssignment
	collection  *milvusapi.Collection

	mutex        sync.Mutex
	values       map[int64]float32
	appliedCount [2]uint64
}

func startLogFixture(t *testing.T) *logFixture {
	f := &logFixture{T: t, store: objstore.NewMemory(), collection: makeCollection(nil, nil, nil), values: map[int64]float32{}}
	mirror, err := catalog.LoadMirror(t.Context(), catalog.New(f.store), 1)
	require.NoError(t, err)
	_, err = mirror.UpdateDirectory(t.Context(), func(directory *seguepb.Directory) error {
		directory.Collections = map[string]uint64{f.collection.Name: f.collection.Collection.Id}
		return nil
	})
	require.NoError(t, err)
	listener, err := net.Listen("tcp", "127.0.0.1:0")
	require.NoError(t, err)
	address := listener.Addr().String()
	f.connection, err = grpc.NewClient(address, grpc.WithTransportCredentials(insecure.NewCredentials()), grpc.WithNoProxy())
	require.NoError(t, err)
	t.Cleanup(func() { _ = f.connection.Close() })
	owner, err := wal.NewServer(wal.ServerConfig{
		NodeID: "owner", Address: address, Store: f.store, Catalog: catalog.New(f.store), Keys: &ownershipKeys{},
		Connect: f.getConnection, IsAssignmentFresh: func() bool { return true }, Logger: slog.New(slog.DiscardHandler),
		CheckGate: func(context.Context) error { return nil }, Limits: wal.Limits{CommitInterval: time.Millisecond},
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

func (f *logFixture) getConnection(string) (grpc.ClientConnInterface, error) {
	return f.connection, nil
}

// addWriter returns the writer of another proxy.
func (f *logFixture) addWriter() *writer {
	client := wal.NewClient(wal.ClientConfig{Store: f.store, Catalog: catalog.New(f.store), Connect: f.getConnection})
	f.Cleanup(client.Close)
	client.SetAssignments(f.assignments)
	return newTestWriter(f.T, client, 2)
}

// readValue is a strong read.
func (f *logFixture) readValue(key int64) float32 {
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

func (f *logFixture) applyChunk(object []byte) {
	_, records, err := chunk.Decode(object)
	assert.NoError(f, err)
	for _, logged := range records {
		if logged.CollectionId != f.collection.Collection.Id {
			continue
		}
		mutation, err := recordv2.Codec{}.Decode(makeSchema(), logged.Data)
		assert.NoError(f, err)
		for row, key := range column.Cast[int64](mutation.Rows.Keys().Data) {
			delete(f.values, key)
			if mutation.Operation != record.Delete {
				f.values[key] = column.Cast[float32](mutation.Rows[1].Data)[row]
			}
		}
	}
}

func makeRows(value float32, keys ...int64) column.Batch {
	rows := schema.NewBatch(makeSchema())
	for _, key := range keys {
		rows[0].AppendInt64(key)
		rows[1].Append(column.Cast[byte]([]float32{value}))
	}
	return rows
}

func (f *logFixture) upsertRows(w *writer, value float32, keys ...int64) error {
	mutation := record.Mutation{Operation: record.Upsert, Rows: makeRows(value, keys...)}
	_, err := w.Write(f.Context(), &milvusapi.WriteRequest{Collection: f.collection, Mutation: mutation})
	return err
}

func (f *logFixture) writeAfterRead(w *writer, operation record.Operation, readRows func() column.Batch) error {
	_, err := w.Write(f.Context(), &milvusapi.WriteRequest{
		Collection: f.collection, Mutation: record.Mutation{Operation: operation},
		ReadRows: func(context.Context) (column.Batch, error) { return readRows(), nil },
	})
	return err
}

func TestAbandonedAttemptDoesNotFollowTheLaterWriteOfItsClient(t *testing.T) {
	f := startLogFixture(t)
	paused, other := f.addWriter(), f.addWriter()
	// The client abandons the call after the first PING, or after the one that follows a conflict.
	for key := int64(1); key <= 2; key++ {
		pingCount := int64(0)
		paused.confirmCaller = func(context.Context) error {
			pingCount++
			if pingCount > key {
				return context.Canceled
			}
			return f.upsertRows(other, 2, key)
		}
		err := f.upsertRows(paused, 1, key)
		assert.EqualValues(t, 2, f.readValue(key))
		if key == 1 {
			assert.ErrorIs(t, err, milvusapi.ErrUnavailable)
		}
	}
}

func TestAbandonedAttemptThatArrivesDuringALaterDeleteDoesNotReplaceIt(t *testing.T) {
	for _, isByFilter := range []bool{false, true} {
		f := startLogFixture(t)
		delayed, deleter := f.addWriter(), f.addWriter()
		require.NoError(t, f.upsertRows(delayed, 1, 1))
		confirmed, released, result := make(chan struct{}), make(chan struct{}), make(chan error)
		delayed.confirmCaller = func(context.Context) error {
			if syncutil.IsClosed(confirmed) {
				return context.Canceled
			}
			close(confirmed)
			<-released
			return nil
		}
		go func() { result <- f.upsertRows(delayed, 2, 1) }()
		<-confirmed
		deliverAttempt := sync.OnceValue(func() error {
			close(released)
			return <-result
		})
		deleter.confirmCaller = func(context.Context) error {
			_ = deliverAttempt()
			return nil
		}
		keys := makeRows(0, 1)[:1]
		if isByFilter {
			require.NoError(t, f.writeAfterRead(deleter, record.Delete, func() column.Batch { return keys }))
			assert.ErrorIs(t, deliverAttempt(), milvusapi.ErrUnavailable, "the delete has revoked its token")
		} else {
			mutation := record.Mutation{Operation: record.Delete, Rows: keys}
			_, err := deleter.Write(t.Context(), &milvusapi.WriteRequest{Collection: f.collection, Mutation: mutation})
			require.NoError(t, err)
			assert.NoError(t, deliverAttempt(), "it is logged between the delete's token and its append")
		}
		assert.Zero(t, f.readValue(1))
	}
}

func TestDeleteAfterAReadKeepsARowThatWasReplacedSince(t *testing.T) {
	f := startLogFixture(t)
	deleter, other := f.addWriter(), f.addWriter()
	require.NoError(t, f.upsertRows(other, 1, 1, 2, 3, 4))
	replaceRow := sync.OnceValue(func() error { return f.upsertRows(other, 2, 3) })
	result, err := deleter.Write(t.Context(), &milvusapi.WriteRequest{
		Collection: f.collection, Mutation: record.Mutation{Operation: record.Delete},
		ReadRows: func(context.Context) (column.Batch, error) {
			matches := slices.DeleteFunc([]int64{1, 2, 3, 4}, func(key int64) bool { return f.readValue(key) != 1 })
			return makeRows(0, matches...)[:1], replaceRow()
		},
	})
	require.NoError(t, err)
	assert.Equal(t, 3, result.RowCount)
	assert.Equal(t, []float32{0, 0, 2, 0}, []float32{f.readValue(1), f.readValue(2), f.readValue(3), f.readValue(4)})
}

func TestLargeWriteFinishesWhileItsKeysAreWrittenContinually(t *testing.T) {
	const keyCount = 100_000
	f := startLogFixture(t)
	w, other := f.addWriter(), f.addWriter()
	ctx, cancel := context.WithCancel(t.Context())
	var writers sync.WaitGroup
	for seed := range uint64(8) {
		writers.Go(func() {
			for random := rand.New(rand.NewPCG(seed, 0)); ctx.Err() == nil; {
				assert.NoError(t, f.upsertRows(other, 2, random.Int64N(keyCount)))
			}
		})
	}
	keys := make([]int64, keyCount)
	for index := range keys {
		keys[index] = int64(index)
	}
	err := f.upsertRows(w, 1, keys...)
	cancel()
	writers.Wait()
	require.NoError(t, err)
	for _, key := range keys {
		require.NotZero(t, f.readValue(key))
	}
	assert.Less(t, testutil.ToFloat64(w.metrics.writeConflicts), 100.0)
}

// registerStep is one operation on one key. An increment writes the next value, and returns nothing.
type registerStep struct {
	key                 int64
	isRead, isIncrement bool
	value               float32
}

var registerModel = porcupine.Model{
	Partition: func(history []porcupine.Operation) (partitions [][]porcupine.Operation) {
		byKey := map[int64][]porcupine.Operation{}
		for _, operation := range history {
			key := operation.Input.(registerStep).key
			byKey[key] = append(byKey[key], operation)
		}
		return slices.Collect(maps.Values(byKey))
	},
	Init: func() any { return float32(0) },
	Step: func(state, input, _ any) (bool, any) {
		switch step := input.(registerStep); {
		case step.isRead:
			return state == step.value, state
		case step.isIncrement:
			return true, state.(float32) + 1
		default:
			return true, step.value
		}
	},
}

func TestConcurrentBlindAndDependentWritesAreLinearizable(t *testing.T) {
	const clientCount, stepCount, keyCount = 6, 150, 5
	f := startLogFixture(t)
	writers, startTime := []*writer{f.addWriter(), f.addWriter()}, time.Now()
	var histories [clientCount][]porcupine.Operation
	var clients sync.WaitGroup
	for client := range clientCount {
		clients.Go(func() {
			random := rand.New(rand.NewPCG(uint64(client), 1))
			for index := range stepCount {
				w, key, callTime := writers[random.IntN(len(writers))], random.Int64N(keyCount), time.Since(startTime)
				steps := []registerStep{{key: key}}
				switch random.IntN(3) {
				case 0:
					steps[0].isRead, steps[0].value = true, f.readValue(key)
				case 1:
					steps[0].isIncrement = true
					err := f.writeAfterRead(w, record.Upsert, func() column.Batch { return makeRows(f.readValue(key)+1, key) })
					assert.NoError(t, err)
				default:
					value, nextKey := float32(1000*(client*stepCount+index+1)), (key+1)%keyCount
					steps = []registerStep{{key: key, value: value}, {key: nextKey, value: value}}
					assert.NoError(t, f.upsertRows(w, value, key, nextKey))
				}
				for _, step := range steps {
					operation := porcupine.Operation{Input: step, Call: int64(callTime), Return: int64(time.Since(startTime))}
					histories[client] = append(histories[client], operation)
				}
			}
		})
	}
	clients.Wait()
	assert.True(t, porcupine.CheckOperations(registerModel, slices.Concat(histories[:]...)))
	assert.Positive(t, testutil.ToFloat64(writers[0].metrics.writeConflicts))
}
