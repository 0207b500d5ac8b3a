package query

import (
	"sync"
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/format/chunk"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/format/record/recordv1"
	"github.com/segue-db/segue/internal/format/segment/segmentv1"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// largeRowCount keys have measurementStepBytes.
const largeRowCount = measurementStepBytes / 8

// appendLargeChunk writes largeRowCount keys from firstKey on.
func (f *fixture) appendLargeChunk(operation record.Operation, firstKey int64) {
	rows := schema.NewBatch(f.collection.GetSchema())
	for key := firstKey; key < firstKey+largeRowCount; key++ {
		rows.Keys().AppendInt64(key)
	}
	f.appendMutation(record.Mutation{Operation: operation, Rows: rows})
}

func (f *fixture) appendMutation(mutation record.Mutation) {
	f.appendMutationTo(collectionID, mutation)
}

func (f *fixture) appendMutationTo(collectionID uint64, mutation record.Mutation) {
	data, err := recordv1.Codec{}.Encode(f.collection.GetSchema(), mutation)
	require.NoError(f.t, err)
	object, _ := chunk.EncodeData(chunk.Identity{Sequence: f.logEnd}, nil, []*seguepb.LogRecord{
		{CollectionId: collectionID, Range: wholeRange, RowCount: uint32(mutation.Rows.Len()), Version: 1, Data: data},
	})
	require.NoError(f.t, objstore.Create(f.t.Context(), f.store, catalog.FormatChunkKey(0, f.logEnd), object, nil))
	f.logEnd++
}

// stalledResponder has a backlog until it receives from sent.
type stalledResponder struct {
	responseChannel
	sent chan struct{}
}

func (r stalledResponder) WaitForBacklog(int) { <-r.sent }

func TestLargeResultsWaitUntilEarlierOnesAreSent(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		const resultBytes = 8 * largeRowCount
		f.component.resultBytes = semaphore.NewWeighted(resultBytes * 3 / 2)
		f.appendLargeChunk(record.Insert, 0)
		f.assignManifest(f.updateManifest(func(*seguepb.Manifest) {}))
		var frames [][]byte
		for requestID := range uint64(3) {
			frame, err := proto.Marshal(&seguepb.ReadRequest{
				RequestId: requestID, CollectionId: collectionID, ShardIds: []uint32{0}, TimeoutMs: 10_000,
			})
			require.NoError(f.t, err)
			frames = append(frames, frame)
		}
		output := stalledResponder{make(responseChannel, len(frames)), make(chan struct{})}
		connection := f.component.newConnection(f.t.Context(), output)
		require.NoError(f.t, connection.admitReads(frames, f.component.scheduler.ReadClock()))
		f.component.scheduler.StartWorkers()
		requireOneResult := func() {
			time.Sleep(time.Second)
			require.Equal(f.t, 1, len(output.responseChannel))
			require.Equal(f.t, resultBytes, len((<-output.responseChannel).GetColumns()[0].GetData()))
		}

		requireOneResult()
		f.requireRowCount(false, largeRowCount)
		output.sent <- struct{}{}
		requireOneResult()
		require.Equal(f.t, seguepb.ReadError_READ_ERROR_OVERLOADED, (<-output.responseChannel).GetError())
		close(output.sent)
		time.Sleep(time.Second)
		require.True(f.t, f.component.resultBytes.TryAcquire(resultBytes*3/2))
		require.True(f.t, connection.results.connection.TryAcquire(maxConnectionResultBytes))
	})
}

// testMemory replaces the measurements of a component, and records its requests.
type testMemory struct {
	// countReleasedBytes, if set, returns the part of heapBytes that is free.
	countReleasedBytes                         atomic.Pointer[func() int64]
	limitBytes, heapBytes, unflushedLimitBytes atomic.Int64
	// flushedIDs has the collections of the flush requests as keys.
	flushedIDs       sync.Map
	refusedLogsCount atomic.Int64
}

// runWithMemory is runWithFixture for a node that may have 2 measurementStepBytes of unflushed rows.
func runWithMemory(t *testing.T, test func(*fixture, *testMemory)) {
	m := &testMemory{}
	m.limitBytes.Store(1 << 30)
	m.unflushedLimitBytes.Store(2 * measurementStepBytes)
	runWithConfiguredFixture(t, func(c *component) {
		c.budget.GetLimitBytes, c.budget.ReadHeapBytes, c.budget.CollectGarbage = m.limitBytes.Load, m.readHeapBytes, func() {}
		c.unflushed.flushCollection = func(collectionID uint64) { m.flushedIDs.Store(collectionID, true) }
		c.unflushed.refuseWrites = func(uint32) { m.refusedLogsCount.Add(1) }
		c.unflushed.getLimitBytes = m.unflushedLimitBytes.Load
	}, func(f *fixture) { test(f, m) })
}

func (m *testMemory) readHeapBytes() int64 {
	if countReleasedBytes := m.countReleasedBytes.Load(); countReleasedBytes != nil {
		return m.heapBytes.Load() - (*countReleasedBytes)()
	}
	return m.heapBytes.Load()
}

func (m *testMemory) hasFlushRequest(collectionID uint64) bool {
	_, isRequested := m.flushedIDs.Load(collectionID)
	return isRequested
}

func (f *fixture) getReplica() *replica {
	return (*f.component.replicas.Load())[replicaKey{collectionID, 0}]
}

func TestReplicaAtTheUnflushedLimitRefusesWritesAndAnswersReads(t *testing.T) {
	runWithMemory(t, func(f *fixture, m *testMemory) {
		f.assignManifest(f.updateManifest(func(*seguepb.Manifest) {}))
		// The node indexes have taken all the memory that they may.
		m.heapBytes.Store(f.component.budget.GetHeapLimitBytes(memory.Optional))
		require.Zero(f.t, m.refusedLogsCount.Load())
		require.False(f.t, m.hasFlushRequest(collectionID))
		f.appendLargeChunk(record.Insert, 0)
		time.Sleep(3 * time.Second)
		// This write was accepted before the refusal, and no flush follows.
		f.appendLargeChunk(record.Insert, largeRowCount)
		time.Sleep(time.Minute)
		f.requireRowCount(false, 2*largeRowCount)
		f.requireRowCount(true, 2*largeRowCount)
		require.True(f.t, f.getReplica().buildReport().GetLagging())
		require.Positive(f.t, m.refusedLogsCount.Load())

		f.assignManifest(f.commitManifest(segmentv1.Codec{}))
		require.False(f.t, f.getReplica().buildReport().GetLagging())
		m.refusedLogsCount.Store(0)
		time.Sleep(time.Minute)
		require.Zero(f.t, m.refusedLogsCount.Load())
	})
}

func TestReplicaAtTheUnflushedLimitRequestsAFlushAndWaitsForIt(t *testing.T) {
	runWithMemory(t, func(f *fixture, m *testMemory) {
		// The heap has room for a load of two rows, and not for a copy of the unflushed rows.
		m.heapBytes.Store(f.component.budget.GetHeapLimitBytes(memory.Required) - measurementStepBytes)
		// A large chunk takes 5 measurementStepBytes, which is just below three quarters of this limit.
		m.unflushedLimitBytes.Store(7 * measurementStepBytes)
		f.appendLargeChunk(record.Delete, largeRowCount)
		f.assignManifest(f.updateManifest(func(*seguepb.Manifest) {}))
		held := f.getReplica()
		require.False(f.t, m.hasFlushRequest(collectionID))
		require.False(f.t, held.buildReport().GetLagging())
		f.appendLargeChunk(record.Delete, 2*largeRowCount)
		time.Sleep(2 * time.Second)
		// The segment has the keys 1 and 2.
		flushed := f.commitManifest(segmentv1.Codec{})

		f.appendLargeChunk(record.Insert, largeRowCount)
		time.Sleep(2 * time.Second)
		require.EqualValues(f.t, 3, held.shard.GetEndSequence())
		require.True(f.t, held.buildReport().GetLagging())
		require.True(f.t, m.hasFlushRequest(collectionID))

		f.assignManifest(flushed)
		require.False(f.t, held.buildReport().GetLagging())
		f.requireRowCount(true, 2+largeRowCount)
	})
}

func TestReplicaWhoseAwaitedBatchExceedsTheUnflushedLimitLagsUntilTheNextFlush(t *testing.T) {
	runWithMemory(t, func(f *fixture, m *testMemory) {
		// The heap has room for a load of one row, and not for a copy of the unflushed rows.
		m.heapBytes.Store(f.component.budget.GetHeapLimitBytes(memory.Required) - measurementStepBytes)
		f.assignManifest(f.updateManifest(func(*seguepb.Manifest) {}))
		require.False(f.t, m.hasFlushRequest(collectionID))
		f.appendLargeChunk(record.Delete, largeRowCount)
		time.Sleep(2 * time.Second)
		// The segment has one row, with the key 1.
		flushed := f.commitManifest(segmentv1.Codec{})

		f.appendLargeChunk(record.Insert, largeRowCount)
		time.Sleep(2 * time.Second)
		held := f.getReplica()
		require.EqualValues(f.t, 2, held.shard.GetEndSequence())
		require.True(f.t, held.buildReport().GetLagging())
		require.True(f.t, m.hasFlushRequest(collectionID))

		f.assignManifest(flushed)
		f.requireRowCount(true, 1+largeRowCount)
		require.True(f.t, held.buildReport().GetLagging())
		f.assignManifest(f.commitManifest(segmentv1.Codec{}))
		require.False(f.t, held.buildReport().GetLagging())
	})
}

func TestLargestCollectionThatIsNotFlushedDelaysNoOtherFlush(t *testing.T) {
	runWithMemory(t, func(f *fixture, m *testMemory) {
		// The other collection has fewer unflushed bytes than half of the limit, and more than an equal share.
		const otherID, emptyCount = collectionID + 1, 8
		f.appendLargeChunk(record.Insert, 0)
		rows := schema.NewBatch(f.collection.GetSchema())
		for key := range int64(largeRowCount / 8) {
			rows.Keys().AppendInt64(key)
		}
		f.appendMutationTo(otherID, record.Mutation{Operation: record.Insert, Rows: rows})
		directive, manifest := &seguepb.NodeDirective{}, f.updateManifest(func(*seguepb.Manifest) {})
		for index := range uint64(2 + emptyCount) {
			collection := proto.CloneOf(f.collection)
			collection.Id += index
			directive.Replicas = append(
				directive.Replicas,
				&seguepb.ReplicaAssignment{Collection: collection, Manifest: manifest},
			)
		}
		f.component.ApplyDirective(directive)
		time.Sleep(time.Minute)
		require.True(f.t, m.hasFlushRequest(otherID))
		require.False(f.t, m.hasFlushRequest(otherID+1))
	})
}

// blockingCodec counts the calls of Decode, which wait until resume is closed.
type blockingCodec struct {
	recordv1.Codec
	callCount atomic.Int64
	resume    chan struct{}
}

func (c *blockingCodec) Decode(collection *seguepb.Schema, data []byte) (record.Mutation, error) {
	c.callCount.Add(1)
	<-c.resume
	return c.Codec.Decode(collection, data)
}

func TestConcurrentBatchesCountTowardsTheUnflushedLimit(t *testing.T) {
	runWithMemory(t, func(f *fixture, m *testMemory) {
		records := &blockingCodec{resume: make(chan struct{})}
		defer close(records.resume)
		f.component.env.Codecs.Records[0] = records
		m.heapBytes.Store(f.component.budget.GetHeapLimitBytes(memory.Required))
		rows := schema.NewBatch(f.collection.GetSchema())
		for key := range int64(largeRowCount) {
			rows.Keys().AppendInt64(key)
		}
		directive, manifest := &seguepb.NodeDirective{}, f.updateManifest(func(*seguepb.Manifest) {})
		for index := range uint64(4) {
			collection := proto.CloneOf(f.collection)
			collection.Id += index
			f.appendMutationTo(collection.Id, record.Mutation{Operation: record.Insert, Rows: rows})
			directive.Replicas = append(
				directive.Replicas,
				&seguepb.ReplicaAssignment{Collection: collection, Manifest: manifest},
			)
		}
		f.component.ApplyDirective(directive)
		time.Sleep(5 * time.Second)
		require.EqualValues(f.t, 1, records.callCount.Load())
	})
}

func TestLoadWaitsForMemoryWhileReadsContinue(t *testing.T) {
	runWithMemory(t, func(f *fixture, m *testMemory) {
		f.assignManifest(f.updateManifest(func(*seguepb.Manifest) {}))
		f.appendChunk(recordv1.Codec{})
		m.heapBytes.Store(m.limitBytes.Load())
		flushed := f.commitManifest(segmentv1.Codec{})
		f.assignManifest(flushed)
		require.Contains(f.t, f.getReplica().buildReport().GetError(), "a memory limit of 1024 MiB")
		f.requireRowCount(true, 1)

		m.heapBytes.Store(0)
		time.Sleep(time.Second)
		report := f.getReplica().buildReport()
		require.Empty(f.t, report.GetError())
		require.Equal(f.t, flushed.GetHeader().GetRevision(), report.GetServingRevision())
	})
}

// loadStoredRows returns the manifest of 100 flushed rows, which the replica has loaded.
func (f *fixture) loadStoredRows() *seguepb.Manifest {
	const rowCount = 100
	for range rowCount {
		f.appendChunk(recordv1.Codec{})
	}
	manifest := f.commitManifest(segmentv1.Codec{})
	f.assignManifest(manifest)
	f.requireRowCount(true, rowCount)
	return manifest
}

func TestStoredRowsThatFitCauseNoBackpressure(t *testing.T) {
	runWithMemory(t, func(f *fixture, m *testMemory) {
		// The heap may have 32 bytes per row.
		m.limitBytes.Store(10_000)
		f.loadStoredRows()
		require.False(f.t, f.getReplica().buildReport().GetLagging())
		require.False(f.t, f.getReplica().buildReport().GetIsAtRowLimit())
		require.Zero(f.t, m.refusedLogsCount.Load())
	})
}

func TestNewRowsAreRefusedBeforeARestartCannotLoadThem(t *testing.T) {
	runWithMemory(t, func(f *fixture, m *testMemory) {
		manifest := f.loadStoredRows()
		// Each lower limit stands for growth by flushes, each of which needs less memory than a first load.
		limitBytes := int64(10_000)
		for ; !f.getReplica().buildReport().GetIsAtRowLimit(); limitBytes = limitBytes * 9 / 10 {
			require.Greater(f.t, limitBytes, int64(1000))
			m.limitBytes.Store(limitBytes)
			f.assignManifest(manifest)
		}
		require.False(f.t, f.getReplica().buildReport().GetLagging())
		f.component.ApplyDirective(&seguepb.NodeDirective{})
		f.assignManifest(manifest)
		f.requireRowCount(true, 100)

		m.limitBytes.Store(1 << 30)
		time.Sleep(time.Second)
		require.False(f.t, f.getReplica().buildReport().GetIsAtRowLimit())
	})
}
