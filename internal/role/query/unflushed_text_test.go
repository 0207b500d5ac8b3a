package query

import (
	"sync/atomic"
	"testing"
	"time"

	"github.com/stretchr/testify/require"
	"google.golang.org/protobuf/proto"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/schema"
)

const textValueBytes = 8 << 10

// assignTextCollection adds a string field to the schema, and loads the empty shard.
func (f *fixture) assignTextCollection() {
	f.collection = proto.CloneOf(f.collection)
	f.collection.Schema.Fields = append(f.collection.Schema.Fields, &seguepb.Field{
		Id: 101, Name: "text", Type: seguepb.DataType_DATA_TYPE_STRING, MaxLength: textValueBytes,
	})
	f.assignManifest(f.updateManifest(func(*seguepb.Manifest) {}))
}

// appendTextChunk inserts rowCount new keys, and leaves the replica time to apply them.
func (f *fixture) appendTextChunk(rowCount int64) {
	rows := schema.NewBatch(f.collection.GetSchema())
	for row := range rowCount {
		rows.Keys().AppendInt64(int64(f.logEnd)<<32 + row)
		rows[1].Append(make([]byte, textValueBytes))
	}
	f.appendMutation(record.Mutation{Operation: record.Insert, Rows: rows})
	time.Sleep(3 * time.Second)
}

// assignEmptyFlush assigns a manifest without segments, whose flush sequence is sequence.
func (f *fixture) assignEmptyFlush(sequence uint64) {
	f.assignManifest(f.updateManifest(func(manifest *seguepb.Manifest) {
		manifest.Contents = &seguepb.ShardContents{FlushSequence: sequence}
	}))
}

func TestTextColumnIsAllocatedOncePerBatchAndLoad(t *testing.T) {
	runWithMemory(t, func(f *fixture, _ *testMemory) {
		requireCapacity := func(expectedRowCount int) {
			view, isLoaded := f.getReplica().shard.AcquireView()
			require.True(f.t, isLoaded)
			defer view.Release()
			require.Equal(f.t, expectedRowCount*textValueBytes, cap(view.GetUnflushedPart().Table.Columns[1].Data))
		}
		f.assignTextCollection()
		f.appendTextChunk(1000)
		requireCapacity(1000)
		f.appendTextChunk(100)
		requireCapacity(1500)
		f.assignEmptyFlush(2)
		requireCapacity(100)
	})
}

// limitMappings leaves RLIMIT_DATA unlimited until exhaust is called.
func (f *fixture) limitMappings() (exhaust func()) {
	var mappableBytes atomic.Uint64
	mappableBytes.Store(memory.Unlimited)
	f.component.budget.GetMappableBytes = mappableBytes.Load
	return func() { mappableBytes.Store(0) }
}

func TestColumnGrowthAndLoadsBeyondTheDataLimitUseTheCacheDisk(t *testing.T) {
	runWithMemory(t, func(f *fixture, _ *testMemory) {
		const rowCount = 2500
		f.limitMappings()()
		f.assignTextCollection()
		for _, chunkRowCount := range []int64{1, rowCount, 1} {
			f.appendTextChunk(chunkRowCount)
		}
		f.requireRowCount(true, rowCount+2)
		require.Less(f.t, f.getReplica().shard.CountContiguousBytes(), int64(measurementStepBytes))
		f.assignEmptyFlush(2)
		require.Empty(f.t, f.getReplica().buildReport().GetError())
		f.requireRowCount(true, rowCount+1)
		require.Less(f.t, f.getReplica().shard.CountContiguousBytes(), int64(measurementStepBytes))
	})
}

func TestColumnGrowthBeyondTheDataLimitWaitsForAFlush(t *testing.T) {
	runWithMemory(t, func(f *fixture, _ *testMemory) {
		const rowCount = 2500
		f.component.spillCache = nil
		exhaustMappings := f.limitMappings()
		f.assignTextCollection()
		f.appendTextChunk(rowCount)
		f.requireRowCount(true, rowCount)

		exhaustMappings()
		f.appendTextChunk(1)
		require.Equal(f.t, f.logEnd-1, f.getReplica().shard.GetEndSequence())
		require.True(f.t, f.getReplica().buildReport().GetLagging())

		f.assignEmptyFlush(f.logEnd - 1)
		time.Sleep(3 * time.Second)
		f.requireRowCount(true, 1)
		require.False(f.t, f.getReplica().buildReport().GetLagging())
	})
}

func TestLoadThatWouldCopyAColumnBeyondTheDataLimitWaitsForALaterFlush(t *testing.T) {
	runWithMemory(t, func(f *fixture, _ *testMemory) {
		const rowCount = 2500
		f.component.spillCache = nil
		exhaustMappings := f.limitMappings()
		f.assignTextCollection()
		for _, chunkRowCount := range []int64{1, rowCount, 1} {
			f.appendTextChunk(chunkRowCount)
		}
		exhaustMappings()
		f.assignEmptyFlush(2)
		require.Contains(f.t, f.getReplica().buildReport().GetError(), "RLIMIT_DATA")
		f.requireRowCount(true, rowCount+2)
		f.assignEmptyFlush(3)
		require.Empty(f.t, f.getReplica().buildReport().GetError())
		f.requireRowCount(true, 1)
	})
}
