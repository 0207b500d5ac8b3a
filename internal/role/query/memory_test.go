package query

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"golang.org/x/sync/semaphore"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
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

func TestReplicaAtTheUnflushedLimitRequestsAFlushAndWaitsForIt(t *testing.T) {
	runWithFixture(t, func(f *fixture) {
		var flushedID atomic.Uint64
		f.component.unflushed.flushCollection = flushedID.Store
		f.component.unflushed.getLimitBytes = func() int64 { return 2 * measurementStepBytes }
		f.appendLargeChunk(record.Delete, largeRowCount)
		f.assignManifest(f.updateManifest(func(*seguepb.Manifest) {}))
		require.Zero(f.t, flushedID.Load())
		// The segment has one row, with the key 1.
		flushed := f.commitManifest(segmentv1.Codec{})

		f.appendLargeChunk(record.Insert, largeRowCount)
		time.Sleep(2 * time.Second)
		held := (*f.component.replicas.Load())[replicaKey{collectionID, 0}]
		require.EqualValues(f.t, 2, held.shard.GetEndSequence())
		require.True(f.t, held.buildReport().GetLagging())
		require.EqualValues(f.t, collectionID, flushedID.Load())

		f.assignManifest(flushed)
		require.False(f.t, held.buildReport().GetLagging())
		f.requireRowCount(true, 1+largeRowCount)
	})
}
