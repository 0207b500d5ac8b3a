package query

import (
	"errors"
	"fmt"
	"os"
	"path/filepath"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/dev/knownbug"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/storage/filecache"
)

const (
	vectorDimension, vectorChunkRowCount = 1024, 1024
	vectorChunkBytes                     = 4 * vectorDimension * vectorChunkRowCount
)

// assignVectorCollection adds a vector field to the schema, and loads the empty shard.
func (f *fixture) assignVectorCollection() {
	f.collection = proto.CloneOf(f.collection)
	f.collection.Schema.Fields = append(f.collection.Schema.Fields, &seguepb.Field{
		Id: 101, Name: "vector", Type: seguepb.DataType_DATA_TYPE_FLOAT_VECTOR, Dimension: vectorDimension,
	})
	f.assignManifest(f.updateManifest(func(*seguepb.Manifest) {}))
}

// appendVectorChunks inserts new keys, and leaves the replica time to apply each chunk.
func (f *fixture) appendVectorChunks(chunkCount int) {
	for range chunkCount {
		rows := schema.NewBatch(f.collection.GetSchema())
		for row := range int64(vectorChunkRowCount) {
			rows.Keys().AppendInt64(int64(f.logEnd)*vectorChunkRowCount + row)
			rows[1].Append(make([]byte, 4*vectorDimension))
		}
		f.appendMutation(record.Mutation{Operation: record.Insert, Rows: rows})
		time.Sleep(3 * time.Second)
	}
}

func TestReplicaAppliesAcceptedWritesWithoutMemoryToCopyItsVectors(t *testing.T) {
	runWithMemory(t, func(f *fixture, m *testMemory) {
		f.assignVectorCollection()
		m.heapBytes.Store(f.component.budget.GetHeapLimitBytes(memory.Required) - 3*vectorChunkBytes)
		f.appendVectorChunks(4)
		time.Sleep(time.Minute)
		f.requireRowCount(false, 4*vectorChunkRowCount)
		f.requireRowCount(true, 4*vectorChunkRowCount)
		require.True(f.t, f.getReplica().buildReport().GetLagging())
	})
}

func TestLoadWithoutMemoryToCopyUnflushedRowsWaitsForALaterFlush(t *testing.T) {
	runWithMemory(t, func(f *fixture, m *testMemory) {
		f.component.spillCache = nil
		f.assignVectorCollection()
		f.appendVectorChunks(4)
		m.heapBytes.Store(f.component.budget.GetHeapLimitBytes(memory.Essential) - 2*vectorChunkBytes)
		// The manifests have no segments, so the count shows the rows that a load has copied.
		assignFlushSequence := func(sequence uint64) {
			f.assignManifest(f.updateManifest(func(manifest *seguepb.Manifest) {
				manifest.Contents = &seguepb.ShardContents{FlushSequence: sequence}
			}))
		}
		assignFlushSequence(2)
		require.Contains(f.t, f.getReplica().buildReport().GetError(), memory.ErrExhausted.Error())
		f.requireRowCount(true, 4*vectorChunkRowCount)
		assignFlushSequence(4)
		require.Empty(f.t, f.getReplica().buildReport().GetError())
		f.requireRowCount(true, vectorChunkRowCount)
	})
}

func TestAcceptedWritesBeyondTheHeapAreReadWithoutAFlush(t *testing.T) {
	runWithMemory(t, func(f *fixture, m *testMemory) {
		f.assignVectorCollection()
		f.appendVectorChunks(1)
		m.heapBytes.Store(f.component.budget.GetHeapLimitBytes(memory.Required))
		f.appendVectorChunks(3)
		time.Sleep(time.Minute)
		f.requireRowCount(false, 4*vectorChunkRowCount)
		f.requireRowCount(true, 4*vectorChunkRowCount)
		require.True(f.t, f.getReplica().buildReport().GetLagging())

		// The load has no heap for a copy of the remaining rows either.
		m.heapBytes.Store(f.component.budget.GetHeapLimitBytes(memory.Essential) - vectorChunkBytes)
		f.assignEmptyFlush(2)
		require.Empty(f.t, f.getReplica().buildReport().GetError())
		f.requireRowCount(true, 3*vectorChunkRowCount)
		require.True(f.t, f.getReplica().shard.IsSpilled())

		f.assignEmptyFlush(f.logEnd)
		require.False(f.t, f.getReplica().shard.IsSpilled())
		require.False(f.t, f.getReplica().buildReport().GetLagging())
	})
}

func TestKnownBugAcceptedKeysBeyondTheHeapFailReadsUntilAFlush(t *testing.T) {
	var violation error
	runWithMemory(t, func(f *fixture, m *testMemory) {
		f.appendLargeChunk(record.Insert, 0)
		f.assignManifest(f.updateManifest(func(*seguepb.Manifest) {}))
		f.requireRowCount(true, largeRowCount)
		m.heapBytes.Store(f.component.budget.GetHeapLimitBytes(memory.Required))
		f.appendLargeChunk(record.Insert, largeRowCount)
		time.Sleep(time.Minute)
		if response := f.countRows(false); response.GetError() != 0 {
			violation = fmt.Errorf("a read without a flush failed with %s", response.GetError())
		}
	})
	knownbug.ExpectFailure(t, "BUG-840", violation)
}

func TestBatchThatIsRefusedAgainAfterEachWaitIsSpilled(t *testing.T) {
	runWithMemory(t, func(f *fixture, _ *testMemory) {
		f.assignVectorCollection()
		f.appendVectorChunks(1)
		held := f.getReplica()
		// Each wait ends at once, and the batch is not applied.
		for range 2 * urgencyDelay / unflushedPollInterval {
			held.awaitedSize = shard.BatchSize{TotalBytes: vectorChunkBytes}
			require.NoError(f.t, f.component.unflushed.waitForCapacity(f.t.Context(), held))
			time.Sleep(unflushedPollInterval)
		}
		require.True(f.t, held.shard.IsSpilled())
	})
}

func TestWritesThatFitNeitherTheHeapNorTheDiskAreAppliedOnceTheDiskWorks(t *testing.T) {
	runWithMemory(t, func(f *fixture, m *testMemory) {
		directory := filepath.Join(f.t.TempDir(), "cache")
		var err error
		f.component.spillCache, err = filecache.New(directory, f.nodeStore, f.component.env.Logger)
		require.NoError(f.t, err)
		require.NoError(f.t, errors.Join(os.Remove(directory), os.WriteFile(directory, nil, 0o600)))
		f.assignVectorCollection()
		f.appendVectorChunks(1)
		m.heapBytes.Store(f.component.budget.GetHeapLimitBytes(memory.Required))
		f.appendVectorChunks(1)
		require.Equal(f.t, f.logEnd-1, f.getReplica().shard.GetEndSequence())
		require.True(f.t, f.getReplica().buildReport().GetLagging())

		require.NoError(f.t, os.Remove(directory))
		time.Sleep(2 * spillRetryDelay)
		f.requireRowCount(true, 2*vectorChunkRowCount)
	})
}
