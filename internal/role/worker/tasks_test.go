package worker

import (
	"fmt"
	"os"
	"slices"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/columnartest"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/wal"
)

// distinctKeyCount is so large that a test's random keys rarely repeat.
const distinctKeyCount = 99_999_999

func newFlushedFixture(t testing.TB, dimension, rowCount int) *fixture {
	f := newFixture(t, 1, columnartest.NewSmallSchema(dimension))
	f.appendRecord(record.Insert, rowCount, distinctKeyCount)
	f.commitFlush()
	return f
}

func TestRandomTaskSequencesKeepEveryLiveRowOnceWithItsPosition(t *testing.T) {
	for seed := range 6 {
		t.Run(fmt.Sprint(seed), func(t *testing.T) {
			t.Parallel()
			keyType := []seguepb.DataType{seguepb.DataType_DATA_TYPE_INT64, seguepb.DataType_DATA_TYPE_STRING}[seed%2]
			f := newFixture(t, seed, columnartest.NewFullSchema(keyType, 5))
			f.template.TargetSegmentBytes = 30 << 10
			f.appendRecord(record.Insert, 300, 400)
			f.commitFlush()
			for step := range 30 {
				f.template.WriteGeneration = uint32(1 + step/15)
				switch choice := f.random.IntN(20); {
				case choice < 9:
					for range f.random.IntN(5) {
						f.appendRecord(record.Operation(1+f.random.IntN(3)), 1+f.random.IntN(40), 400)
					}
					f.commitFlush()
				case choice < 13:
					f.commitRewrite(f.random.IntN(len(f.template.GetInputs().GetSegments())))
				case choice < 16:
					f.commitTombstoneMerge(choice == 15)
				case choice < 19:
					f.commitCodebook([]uint32{embeddingFieldID, thumbnailFieldID}[choice%2], 5000)
				default:
					f.template.Shard.Range.End -= f.template.Shard.Range.End / 5
				}
				f.requireModelRows()
			}
			f.commitRewrite(0)
			require.Empty(t, f.commitTombstoneMerge(false).GetTombstoneFiles())
			f.requireModelRows()
			require.EqualValues(t, len(f.liveRows), countRows(f.template.GetInputs().GetSegments()))
			cached, err := os.ReadDir(f.cacheDirectory)
			require.NoError(t, err)
			require.LessOrEqual(
				t,
				len(cached),
				len(f.template.GetCollection().GetCodebooks()),
				"only codebooks stay in the cache",
			)
		})
	}
}

func TestARewriteCutsASortedRunAtListBoundariesAndKeepsEachRowsList(t *testing.T) {
	const targetBytes = 64 << 10
	f := newFlushedFixture(t, 16, 3000)
	f.commitCodebook(embeddingFieldID, 20_000)
	f.appendRecord(record.Insert, 3000, distinctKeyCount)
	f.commitFlush()
	f.template.WriteGeneration, f.template.TargetSegmentBytes = 2, targetBytes
	for range 2 {
		segments, previousEnd := f.commitRewrite(0).GetSegments(), uint32(0)
		require.Greater(t, len(segments), 5)
		for _, stored := range segments {
			require.InDelta(t, targetBytes, stored.GetFiles()[0].GetSizeBytes(), targetBytes/2)
			reference := stored.GetIndexes()[0]
			lists, codebook := f.readLists(reference)
			require.True(t, slices.IsSorted(lists))
			require.Equal(
				t,
				[2]uint32{lists[0], lists[len(lists)-1] + 1},
				[2]uint32{reference.GetFirstList(), reference.GetEndList()},
			)
			require.GreaterOrEqual(t, reference.GetFirstList(), previousEnd)
			require.Greater(t, reference.GetSquaredListRowCount(), stored.GetRowCount())
			previousEnd = reference.GetEndList()
			assigned := make([]uint32, len(lists))
			codebook.Assign(
				column.NewVectors(column.Cast[float32](f.readSegment(stored).Find(embeddingFieldID).Data), 16),
				0,
				assigned,
			)
			require.Equal(t, assigned, lists)
		}
		f.requireModelRows()
	}
}

func TestConversionDoesNotReassignRows(t *testing.T) {
	f := newFlushedFixture(t, 16, 1000)
	f.commitCodebook(embeddingFieldID, 20_000)
	stored := f.commitRewrite(0).GetSegments()[0]
	// An index with lists that no assignment would produce shows whether the conversion reads them.
	lists, codebook := f.readLists(stored.GetIndexes()[0])
	for row := range lists {
		lists[row] = uint32(row * 2 / len(lists))
	}
	f.replaceIndex(stored, codebook, lists)
	f.template.WriteGeneration = 2
	f.template.TargetSegmentBytes = stored.GetFiles()[1].GetSizeBytes() * 5 / 4
	converted := f.commitRewrite(0).GetSegments()
	require.Len(t, converted, 1, "an input of at most 1.5 times the target stays one segment")
	convertedLists, _ := f.readLists(converted[0].GetIndexes()[0])
	require.Equal(t, lists, convertedLists)
	require.Equal(
		t,
		columnartest.FormatRows(f.readSegment(stored)),
		columnartest.FormatRows(f.readSegment(converted[0])),
	)
}

func TestSplitRowsKeepsEveryRowAndBoundsAPartWhateverTheListSizes(t *testing.T) {
	for seed := range 300 {
		random, run := columnartest.NewRandom(seed), sortedRun{}
		rowCount, targetRowCount := 0, 1+random.IntN(50)
		for range 1 + random.IntN(20) {
			rowCount += random.IntN(1 << random.IntN(10))
			run.listEnds = append(run.listEnds, rowCount)
		}
		for row := range rowCount {
			run.rows = append(run.rows, rowAddress{0, uint32(row)})
		}
		run.sources = []*rowSource{{rowBytes: 100, liveRows: make([]uint32, rowCount)}}
		parts := run.splitRows(100 * targetRowCount)
		require.Equal(t, run.rows, append([]rowAddress(nil), slices.Concat(parts...)...), "seed %d", seed)
		for _, part := range parts {
			require.NotEmpty(t, part)
			require.LessOrEqual(t, len(part), 5*targetRowCount/2+2, "seed %d", seed)
		}
	}
}

func TestAFlushOfOnlyDeletesOrOfNothingWritesNoSegment(t *testing.T) {
	f := newFixture(t, 1, columnartest.NewSmallSchema(4))
	f.log.end = 5
	require.Empty(t, f.commitFlush().GetTombstoneFiles())
	f.appendRecord(record.Insert, 10, 1)
	f.appendRecord(record.Delete, 1, 1)
	result := f.commitFlush()
	require.Empty(t, result.GetSegments())
	require.EqualValues(t, 10, result.GetDroppedRowCount())
	require.EqualValues(t, 1, result.GetTombstoneFiles()[0].GetTombstoneCount())
}

func TestAFlushNeverSkipsTrimmedChunks(t *testing.T) {
	f := newFixture(t, 1, columnartest.NewSmallSchema(4))
	f.log.end, f.log.trimPoint = 50, 50
	f.appendRecord(record.Insert, 10, distinctKeyCount)
	_, err := f.worker.RunTask(t.Context(), f.newFlushTask())
	require.ErrorIs(t, err, wal.ErrTrimmed)
}

func TestATombstoneMergeKeepsOnlyCoveringTombstonesAndReadsOnlyKeysAndPositions(t *testing.T) {
	for _, generation := range []uint32{1, 2} {
		f := newFixture(t, 1, columnartest.NewSmallSchema(128))
		f.template.WriteGeneration = generation
		f.appendRecord(record.Insert, 1000, 2000)
		rowCount := f.commitFlush().GetSegments()[0].GetRowCount()
		f.appendRecord(record.Delete, 300, 2000)
		f.commitFlush()
		merged := f.commitTombstoneMerge(false).GetTombstoneFiles()[0]
		require.Equal(t, rowCount-uint64(len(f.liveRows)), merged.GetTombstoneCount())
		require.Less(t, f.transfers.byteCount.Load(), int64(rowCount)*32)
		f.requireModelRows()
	}
}

func TestTrainingReadsOnlyItsSample(t *testing.T) {
	for _, generation := range []uint32{1, 2} {
		f := newFixture(t, 1, columnartest.NewSmallSchema(64))
		f.template.WriteGeneration, f.template.TargetSegmentBytes = generation, 400<<10
		f.appendRecord(record.Insert, 5000, distinctKeyCount)
		f.commitFlush()
		storedVectors := map[[64]float32]bool{}
		for _, stored := range f.template.GetInputs().GetSegments() {
			for vector := range slices.Chunk(column.Cast[float32](f.readSegment(stored).Find(embeddingFieldID).Data), 64) {
				storedVectors[[64]float32(vector)] = true
			}
		}
		f.transfers.byteCount.Store(0)
		current := attempt{
			worker:  f.worker,
			task:    f.template,
			schema:  f.getSchema(),
			threads: f.worker.background.threads,
		}
		reads, readRows, err := current.openSample(
			t.Context(),
			schema.FindField(f.getSchema(), embeddingFieldID),
			200,
			f.random,
		)
		require.NoError(t, err)
		var sample []float32
		for _, read := range reads {
			values, err := readRows(read)
			require.NoError(t, err)
			sample = append(sample, values...)
		}
		require.Len(t, sample, 200*64)
		require.Less(t, f.transfers.byteCount.Load(), int64(4*len(sample)*11/10))
		for vector := range slices.Chunk(sample, 64) {
			require.True(t, storedVectors[[64]float32(vector)])
			delete(storedVectors, [64]float32(vector))
		}
	}
}

func TestASampleIsDistinctEvenlySpreadAndBoundedInRequests(t *testing.T) {
	rowCounts := []int{100_000, 0, 1, 59_999, 40_000}
	segmentStarts := []int{0, 100_000, 100_000, 100_001, 160_000}
	for _, sampleCount := range []int{1, 100, 9000, 49_999, 50_000, 199_999, 200_000} {
		reads := planSample(rowCounts, sampleCount, 512, columnartest.NewRandom(sampleCount))
		require.LessOrEqual(t, len(reads), max(minSampleRequests, sampleCount/maxAdjacentRows)+len(rowCounts))
		var rows []int
		var countsByDecile [10]int
		for _, read := range reads {
			require.Equal(t, len(rows), read.sampleIndex)
			require.Less(t, slices.Max(read.rows), rowCounts[read.segment])
			for _, row := range read.rows {
				rows = append(rows, segmentStarts[read.segment]+row)
				countsByDecile[rows[len(rows)-1]/20_000]++
			}
		}
		require.True(t, slices.IsSorted(rows))
		require.Len(t, slices.Compact(rows), sampleCount)
		for _, count := range countsByDecile {
			require.InDelta(t, sampleCount/10, count, 8)
		}
	}
}

func TestACopyHasTheSameBytesInTheTasksCollection(t *testing.T) {
	f := newFlushedFixture(t, 4, 100)
	task := f.newTask()
	files := catalog.ListFiles(task.GetInputs())
	task.Collection, task.Operation = &seguepb.CollectionRecord{
		Id: 8,
	}, &seguepb.Task_Copy{
		Copy: &seguepb.CopyTask{Files: files},
	}
	copies := f.runTask(task).GetCopies()
	require.Len(t, copies, len(files))
	for index, copied := range copies {
		require.Contains(t, copied.GetKey(), catalog.FormatDataPrefix(8)+task.GetAttemptId())
		require.Equal(t, f.readFile(files[index]), f.readFile(copied))
	}
}

func TestAPartitionedRewritePutsEachRowInASegmentOfItsHashRange(t *testing.T) {
	f := newFlushedFixture(t, 16, 3000)
	f.commitCodebook(embeddingFieldID, 20_000)
	f.appendRecord(record.Insert, 3000, distinctKeyCount)
	f.commitFlush()
	f.template.TargetSegmentBytes = 32 << 10
	task := f.newRewriteTask()
	task.GetRewrite().PartitionDepth = 2
	f.template.Inputs.Segments = f.runTask(task).GetSegments()
	f.requireModelRows()
	ranges := map[[2]uint64]bool{}
	for _, stored := range f.template.GetInputs().GetSegments() {
		ranges[[2]uint64{stored.GetRange().GetStart(), stored.GetRange().GetEnd()}] = true
		keys := f.readSegment(stored).Keys()
		for row := range keys.Len() {
			require.True(t, schema.ContainsHash(stored.GetRange(), schema.HashKey(keys.Bytes(row))))
		}
		lists, _ := f.readLists(stored.GetIndexes()[0])
		require.True(t, slices.IsSorted(lists))
	}
	const quarter = schema.HashSpace / 4
	require.Equal(t, map[[2]uint64]bool{
		{0, quarter}:               true,
		{quarter, 2 * quarter}:     true,
		{2 * quarter, 3 * quarter}: true,
		{3 * quarter, 4 * quarter}: true,
	}, ranges)

	converted := f.commitRewrite(len(f.template.GetInputs().GetSegments()) - 1).GetSegments()
	require.EqualValues(
		t,
		3*quarter,
		converted[0].GetRange().GetStart(),
		"a rewrite within a partition keeps its range",
	)
	require.Zero(t, f.commitRewrite(0).GetSegments()[0].GetRange().GetStart())
	f.requireModelRows()

	task = f.newRewriteTask()
	task.GetRewrite().PartitionDepth = maxPartitionDepth + 1
	_, err := f.worker.RunTask(t.Context(), task)
	require.ErrorContains(t, err, "partition_depth is 5")
}

func TestALargeSampleOfNarrowRowsIsReadInLargeRanges(t *testing.T) {
	const rowCount, sampleCount = 2_600_000, 320_000
	narrowReads := planSample([]int{rowCount}, sampleCount, 512, columnartest.NewRandom(1))
	require.LessOrEqual(t, len(narrowReads), rowCount*512/denseReadBytes+1)
	require.Greater(
		t,
		len(planSample([]int{rowCount}, sampleCount, 3072, columnartest.NewRandom(1))),
		minSampleRequests,
	)
}
