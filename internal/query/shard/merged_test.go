package shard_test

import (
	"context"
	"fmt"
	"math/rand/v2"
	"testing"
	"testing/synctest"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/query/nodeindex"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/filter"
)

const vectorColumnIndex, segmentKeyCount = 3, 400

// newSegmentedCluster returns a shard with 6 indexed segments of both versions.
func newSegmentedCluster(t *testing.T) *testCluster {
	c := newTestCluster(t, seguepb.DataType_DATA_TYPE_INT64)
	c.trainCodebook(2000)
	for segment := range 6 {
		c.version = 2 - c.version/2
		c.writeChunk(testWrite{record.Insert, makeKeyRange(segment*segmentKeyCount, (segment+1)*segmentKeyCount)})
		c.flushLog(c.getEndSequence())
	}
	return c
}

// loadWithoutUpdates returns a replica that does no background work.
func (c *testCluster) loadWithoutUpdates() *shard.Replica {
	return c.loadInto(nodeindex.New(c.schema), wholeRange, 0)
}

// loadInto is loadWithoutUpdates for a replica of index.
func (c *testCluster) loadInto(index *nodeindex.Index, hashRange *seguepb.HashRange, groupID uint64) *shard.Replica {
	canceled, cancel := context.WithCancel(c.t.Context())
	cancel()
	replica := c.addReplica(canceled, index, hashRange)
	index.SetGroup(replica, groupID)
	c.loadRecords(replica, c.getLatest())
	return replica
}

// listMerged returns the merged indexes that serve a search with a filter on filteredColumns.
func listMerged(replica *shard.Replica, filteredColumns filter.ColumnSet) []nodeindex.BoundIndex {
	if field := nodeindex.GetBinding(replica.PeekView()).FindField(vectorColumnIndex, filteredColumns); field != nil {
		return field.Indexes
	}
	return nil
}

func listRowCounts(replica *shard.Replica) (rowCounts []int) {
	for _, bound := range listMerged(replica, 0) {
		rowCounts = append(rowCounts, bound.Source.RowCount)
	}
	return rowCounts
}

func (c *testCluster) getColumn(fieldID uint32) filter.ColumnSet {
	return filter.GetFieldTarget(c.schema, fieldID).GetColumns()
}

func (c *testCluster) searchWithFilter(replica *shard.Replica, text string) {
	view, _ := replica.AcquireView()
	defer view.Release()
	c.searchView(view, text, 1)
}

func (c *testCluster) searchView(view *shard.View, text string, limit uint32) *seguepb.ReadResponse {
	search := &seguepb.Search{
		FieldId: vectorFieldID, Metric: seguepb.Metric_METRIC_L2, Vectors: make([]byte, 4*testDimension),
	}
	return c.executeRead([]*shard.View{view}, text, &seguepb.ReadRequest{Limit: limit, Search: search})
}

func (c *testCluster) checkReads(replica *shard.Replica) {
	view, _ := replica.AcquireView()
	defer view.Release()
	random := rand.New(rand.NewPCG(view.GetRevision(), 4))
	for range 12 {
		c.checkRandomReads(random, []*shard.View{view})
	}
}

func TestCompactionKeepsTheCodesOfTheMergedIndex(t *testing.T) {
	c := newSegmentedCluster(t)
	replica := c.loadWithoutUpdates()
	c.checkReads(replica)
	codes := listMerged(replica, 0)[0].Source.Index
	require.Equal(t, []int{6 * segmentKeyCount}, listRowCounts(replica))

	c.writeChunk(testWrite{record.Delete, makeKeyRange(300, 500)}, testWrite{record.Upsert, makeKeyRange(1000, 1100)})
	c.flushLog(c.getEndSequence())
	segment := 0
	// The manifest is ahead of the log, so the load also replaces the deletes of the remaining members.
	c.loadRecords(
		replica,
		c.compactSegments(c.getEndSequence(), func() bool { segment++; return segment == 2 || segment == 5 }),
	)
	relocated := listMerged(replica, 0)[0].Source.Index
	require.Same(t, &codes.GetLayout().Codes[0], &relocated.GetLayout().Codes[0])
	require.Equal(t, []int{6 * segmentKeyCount, 100}, listRowCounts(replica), "only the upserted rows are copied")
	c.checkReads(replica)

	// This spreads the rows of both indexes over the same two segments.
	c.version = 1
	c.loadRecords(replica, c.compactSegments(c.getEndSequence(), selectAll))
	require.Equal(t, []int{6 * segmentKeyCount, 100}, listRowCounts(replica))
	c.checkReads(replica)

	c.updateIndex(replica)
	require.Equal(t, []int{6*segmentKeyCount - 200}, listRowCounts(replica))
	c.checkReads(replica)
}

func TestRelocationDoesNotReuseTheColumnsOfAReplacedRow(t *testing.T) {
	c := newTestCluster(t, seguepb.DataType_DATA_TYPE_INT64)
	c.trainCodebook(2000)
	c.lastSerial = firstDuplicateSerial
	c.writeChunk(testWrite{record.Insert, makeKeyRange(0, 1000)})
	c.flushLog(c.getEndSequence())
	replica := c.loadWithoutUpdates()
	// The replica learns of these rows, which keep their keys and vectors, only from the compaction's output.
	c.writeChunk(testWrite{record.Upsert, makeKeyRange(0, 50)})
	c.flushLog(c.getEndSequence())
	c.loadRecords(replica, c.compactSegments(c.getEndSequence(), selectAll))

	require.Len(t, listMerged(replica, c.getColumn(serialFieldID)), 2)
	view := acquireView(t, replica)
	response := c.searchView(view, fmt.Sprint("serial > ", firstDuplicateSerial+1000), 1000)
	c.checkColumns(c.getExpectedRows(view)[:50], response, "upserted rows")
}

func TestNewRowsAreCopiedWithoutTheRestOfTheShard(t *testing.T) {
	c := newTestCluster(t, seguepb.DataType_DATA_TYPE_INT64)
	c.trainCodebook(2000)
	const firstRowCount, flushRowCount, flushCount = 20_000, 20, 100
	c.writeChunk(testWrite{record.Insert, makeKeyRange(0, firstRowCount)})
	c.flushLog(c.getEndSequence())
	replica := c.loadWithoutUpdates()
	isCounted, copiedRowCount := map[*nodeindex.Merged]bool{listMerged(replica, 0)[0].Merged: true}, 0
	for flush := range flushCount {
		first := firstRowCount + flush*flushRowCount
		c.writeChunk(testWrite{record.Insert, makeKeyRange(first, first+flushRowCount)})
		c.loadRecords(replica, c.flushLog(c.getEndSequence()))
		c.updateIndex(replica)
		require.LessOrEqual(t, len(listMerged(replica, 0)), 3)
		for _, bound := range listMerged(replica, 0) {
			if !isCounted[bound.Merged] {
				isCounted[bound.Merged] = true
				copiedRowCount += bound.Source.RowCount
			}
		}
	}
	require.Equal(t, firstRowCount, listRowCounts(replica)[0])
	require.Less(t, copiedRowCount, 20*flushCount*flushRowCount)
}

func TestEveryIndexedSegmentIsMergedBeforeItServesDuringRetraining(t *testing.T) {
	c := newSegmentedCluster(t)
	replica := c.loadWithoutUpdates()
	c.trainCodebook(1000)
	segment := 0
	c.loadRecords(replica, c.compactSegments(c.getEndSequence(), func() bool { segment++; return segment <= 4 }))
	require.ElementsMatch(t, []int{2 * segmentKeyCount, 4 * segmentKeyCount}, listRowCounts(replica))
	c.checkReads(replica)
}

func TestSearchAmongIdenticalVectorsSkipsTheRowsOfReplacedSegments(t *testing.T) {
	for replaced := 1; replaced <= 4; replaced++ {
		c := newTestCluster(t, seguepb.DataType_DATA_TYPE_INT64)
		c.trainCodebook(2000)
		c.lastSerial = firstDuplicateSerial
		for segment := range 4 {
			c.writeChunk(testWrite{record.Insert, makeKeyRange(segment*segmentKeyCount, (segment+1)*segmentKeyCount)})
			c.flushLog(c.getEndSequence())
		}
		replica := c.loadWithoutUpdates()
		// The new codebook keeps the rows of the replaced segment from being relocated.
		c.trainCodebook(1000)
		segment := 0
		c.loadRecords(
			replica,
			c.compactSegments(c.getEndSequence(), func() bool { segment++; return segment == replaced }),
		)
		require.Contains(t, listRowCounts(replica), 4*segmentKeyCount)

		view, _ := replica.AcquireView()
		search := &seguepb.Search{
			FieldId: vectorFieldID,
			Metric:  seguepb.Metric_METRIC_L2,
			Vectors: column.Cast[byte](makeVector(firstDuplicateSerial)),
		}
		c.checkColumns(
			c.getExpectedRows(view)[:10],
			c.executeRead([]*shard.View{view}, "", &seguepb.ReadRequest{Limit: 10, Search: search}),
			"lowest keys",
		)
		view.Release()
	}
}

func TestMergedIndexAddsAColumnThatASearchFiltersOnAndKeepsItsCodes(t *testing.T) {
	c := newSegmentedCluster(t)
	replica := c.loadWithoutUpdates()
	// The compaction leaves rows without a segment in the index.
	c.writeChunk(testWrite{record.Delete, makeKeyRange(0, 50)})
	c.flushLog(c.getEndSequence())
	c.loadRecords(replica, c.compactSegments(c.getEndSequence(), selectAll))
	codes := listMerged(replica, c.getColumn(serialFieldID))[0].Source.Index

	c.executeRead([]*shard.View{acquireView(t, replica)}, "label > 'a'", &seguepb.ReadRequest{Count: true})
	c.updateIndex(replica)
	require.Empty(t, listMerged(replica, c.getColumn(labelFieldID)), "only a search needs the copy")

	c.searchWithFilter(replica, "label == 'label3'")
	c.updateIndex(replica)
	merged := listMerged(replica, c.getColumn(labelFieldID))[0]
	require.Same(t, codes, merged.Source.Index)
	c.checkReads(replica)
	require.Equal(t, 6*segmentKeyCount, merged.Table.CountIndexedRows(filter.GetFieldTarget(c.schema, labelFieldID)))
}

func TestReplicaMergesInTheBackgroundAfterALoad(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		c := newSegmentedCluster(t)
		replica := c.loadLatest(wholeRange)
		c.writeChunk(testWrite{record.Insert, makeKeyRange(6*segmentKeyCount, 7*segmentKeyCount)})
		c.loadRecords(replica, c.flushLog(c.getEndSequence()))
		synctest.Wait()
		require.Equal(t, []int{7 * segmentKeyCount}, listRowCounts(replica))
	})
}

func TestScalarIndexesFollowTheReads(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		c, replica := newFlushedCluster(t)
		countIndexedRows := func(partIndex int, fieldID uint32) int {
			return replica.PeekView().Parts[partIndex].Table.CountIndexedRows(filter.GetFieldTarget(c.schema, fieldID))
		}
		require.Equal(t, 1000, countIndexedRows(0, serialFieldID))
		require.Zero(t, countIndexedRows(0, labelFieldID))
		c.executeRead([]*shard.View{acquireView(t, replica)}, "label == 'label1'", &seguepb.ReadRequest{Count: true})
		c.writeChunk(testWrite{record.Insert, makeKeyRange(1000, 1600)})
		c.applyLog(replica, c.getEndSequence())
		synctest.Wait()
		require.Equal(t, 1000, countIndexedRows(0, labelFieldID))
		require.Equal(t, 600, countIndexedRows(1, labelFieldID), "unflushed rows")

		time.Sleep(time.Hour)
		c.updateIndex(replica)
		require.Zero(t, countIndexedRows(0, labelFieldID), "an unused index expires")
	})
}

func TestNewSegmentHasItsScalarIndexesBeforeItServes(t *testing.T) {
	c, _ := newFlushedCluster(t)
	replica := c.loadWithoutUpdates()
	c.searchWithFilter(replica, "label == 'label1'")
	c.writeChunk(testWrite{record.Insert, makeKeyRange(1000, 1600)})
	c.loadRecords(replica, c.flushLog(c.getEndSequence()))
	require.Equal(
		t,
		600,
		replica.PeekView().Parts[1].Table.CountIndexedRows(filter.GetFieldTarget(c.schema, labelFieldID)),
	)
}

func TestFirstLoadBuildsTheDeclaredIndexesAndThoseOfItsPeer(t *testing.T) {
	c := newSegmentedCluster(t)
	peer := c.loadWithoutUpdates()
	c.searchWithFilter(peer, "label == 'label3'")
	label, key := filter.GetFieldTarget(c.schema, labelFieldID), filter.GetFieldTarget(c.schema, keyFieldID)
	index, shared := nodeindex.New(c.schema), &seguepb.FilterUses{Uses: c.indexes[peer].ListUnsharedUses()}
	index.SetExternalUses([]filter.IndexTarget{key}, shared)
	c.compactSegments(c.getEndSequence(), selectAll)
	replica := c.loadInto(index, wholeRange, 0)

	require.Equal(t, 6*segmentKeyCount, listMerged(replica, label.GetColumns())[0].Table.CountIndexedRows(label))
	segment := replica.PeekView().Parts[0]
	require.Equal(t, segment.RowCount, segment.Table.CountIndexedRows(label))
	require.Equal(t, segment.RowCount, segment.Table.CountIndexedRows(key))
	require.Zero(t, segment.Table.CountIndexedRows(filter.GetFieldTarget(c.schema, serialFieldID)), "no read uses it")

	index.SetExternalUses(nil, nil)
	require.Len(t, index.ListUnsharedUses(), len(shared.GetUses()), "a new coordinator learns the inherited uses")
}

func TestShardsOfAGroupShareTheirMergedIndexes(t *testing.T) {
	c := newSegmentedCluster(t)
	index := nodeindex.New(c.schema)
	lower, upper := c.loadInto(index, halfRanges[0], 1), c.loadInto(index, halfRanges[1], 1)
	checkGroup := func() {
		c.checkReads(lower)
		c.checkReads(upper)
		c.checkRandomReads(rand.New(rand.NewPCG(1, 1)), []*shard.View{acquireView(t, lower), acquireView(t, upper)})
	}
	require.Equal(t, []int{6 * segmentKeyCount}, listRowCounts(lower))
	require.Same(t, listMerged(lower, 0)[0].Merged, listMerged(upper, 0)[0].Merged)
	checkGroup()

	c.loadRecords(upper, c.compactSegments(c.getEndSequence(), selectAll))
	require.Equal(t, []int{6 * segmentKeyCount}, listRowCounts(upper))
	require.Same(t, listMerged(lower, 0)[0].Merged, listMerged(upper, 0)[0].Merged)
	checkGroup()

	index.SetGroup(upper, 2)
	c.updateIndex(lower)
	require.Equal(t, []int{lower.PeekView().CountLiveRows()}, listRowCounts(lower))
	checkGroup()
}

// slowYielder stands for the scheduler of a busy node.
type slowYielder struct{}

func (slowYielder) Yield(ctx context.Context) error {
	time.Sleep(time.Second)
	return ctx.Err()
}

func TestIndexesOfANewFilterAreBuiltWithoutYielding(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		c := newSegmentedCluster(t)
		ctx := context.WithValue(t.Context(), preempt.YielderKey{}, slowYielder{})
		replica := c.addReplica(ctx, nodeindex.New(c.schema), wholeRange)
		c.loadRecords(replica, c.getLatest())
		c.searchWithFilter(replica, "label == 'label3'")
		synctest.Wait()
		require.NotEmpty(t, listMerged(replica, c.getColumn(labelFieldID)))
	})
}

func TestReplicaWithoutWritesGetsTheMergedIndexOfAFirstLoad(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		c := newSegmentedCluster(t)
		replica := c.loadLatest(wholeRange)
		c.writeChunk(testWrite{record.Delete, makeKeyRange(0, 20)}, testWrite{record.Upsert, makeKeyRange(500, 530)})
		c.loadRecords(replica, c.flushLog(c.getEndSequence()))
		c.writeChunk(testWrite{record.Upsert, makeKeyRange(900, 910)})
		c.applyLog(replica, c.getEndSequence())
		time.Sleep(time.Minute)
		require.Equal(t, []int{6 * segmentKeyCount, 30}, listRowCounts(replica), "unflushed rows postpone the rebuild")

		c.loadRecords(replica, c.flushLog(c.getEndSequence()))
		time.Sleep(time.Minute)
		require.Equal(t, listRowCounts(c.loadWithoutUpdates()), listRowCounts(replica))
		c.checkReads(replica)
	})
}
