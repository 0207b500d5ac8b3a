package worker

import (
	"cmp"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/columnartest"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

func TestFlushAboveTheMemoryLimitEndsEarlyAtAChunk(t *testing.T) {
	f := newFixture(t, 1, columnartest.NewSmallSchema(4))
	for range 4 {
		// The second record is in the chunk of the first.
		f.appendRecord(record.Upsert, 20, 50)
		f.appendRecord(record.Delete, 5, 50)
		f.log.entries[len(f.log.entries)-1].Position = schema.MakePosition(f.log.end-2, 1000)
	}
	f.worker.flushMemory.getLimitBytes = func() int64 { return 1 }
	require.Zero(t, f.runTask(f.newFlushTask()).GetEarlyEndSequence(), "an earlier leader would skip the other records")

	flushCount := 0
	for contents := f.template.GetInputs(); contents.GetFlushSequence() < f.log.end; flushCount++ {
		task := f.newFlushTask()
		task.GetFlush().MayEndEarly = true
		result := f.runTask(task)
		require.EqualValues(t, 20, result.GetInputRowCount())
		contents.FlushSequence = cmp.Or(result.GetEarlyEndSequence(), f.log.end)
		require.Equal(t, contents.GetFlushSequence(), result.GetTombstoneFiles()[0].GetEndSequence())
		contents.Segments = append(contents.Segments, result.GetSegments()...)
		contents.TombstoneFiles = append(contents.TombstoneFiles, result.GetTombstoneFiles()...)
	}
	require.Equal(t, 4, flushCount)
	f.requireModelRows()
}

func TestGatheredColumnIsAllocatedOnce(t *testing.T) {
	const rowCount, valueBytes = 400, 60_000
	var source, gathered column.Column
	source.Append(make([]byte, valueBytes))
	writer := &runWriter{
		sources: []*rowSource{{vectors: make([]column.Vectors, 1)}}, scalars: []column.Batch{{source}},
	}
	var before, after runtime.MemStats
	runtime.ReadMemStats(&before)
	writer.gatherColumn(&gathered, 0, make([]rowAddress, rowCount))
	runtime.ReadMemStats(&after)
	require.Len(t, gathered.Data, rowCount*valueBytes)
	// The race detector's build allocates a temporary slice in slices.Grow.
	require.Less(t, after.TotalAlloc-before.TotalAlloc, uint64(3*rowCount*valueBytes))
}
