package shard

import (
	"math/rand/v2"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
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

// loadWithoutMerger returns a replica without initial columns. After its load, it merges only when the test calls MergeIndexes.
func (c *testCluster) loadWithoutMerger() *Replica {
	replica := c.newReplica(wholeRange)
	replica.merger.isRunning, replica.merger.initialColumns = true, 0
	c.loadRecords(replica, c.getLatest())
	return replica
}

func getMergedIndex(replica *Replica) *boundIndex {
	return replica.view.Load().findMergedIndex(vectorColumnIndex)
}

func (c *testCluster) checkReads(replica *Replica) {
	view, _ := replica.AcquireView()
	defer view.Release()
	random := rand.New(rand.NewPCG(view.GetRevision(), 4))
	for range 12 {
		c.checkRandomReads(random, []*View{view})
	}
}

func TestMergedIndexServesAfterItsSegmentsAreReplacedAndTheirRowsDeleted(t *testing.T) {
	c := newSegmentedCluster(t)
	replica := c.loadWithoutMerger()
	c.checkReads(replica)
	replica.MergeIndexes()
	merged := getMergedIndex(replica).mergedIndex
	require.Equal(t, 6*segmentKeyCount, merged.index.RowCount())

	c.writeChunk(testWrite{record.Delete, makeKeyRange(300, 500)}, testWrite{record.Upsert, makeKeyRange(1000, 1100)})
	c.flushLog(c.getEndSequence())
	segment := 0
	// The manifest is ahead of the log, so the load also replaces the deletes of the remaining members.
	c.loadRecords(replica, c.compactSegments(c.getEndSequence(), func() bool { segment++; return segment == 2 || segment == 5 }))
	require.Same(t, merged, getMergedIndex(replica).mergedIndex)
	require.Contains(t, getMergedIndex(replica).partIndexes, int32(-1))
	c.checkReads(replica)

	replica.MergeIndexes()
	require.Equal(t, 6*segmentKeyCount-200, getMergedIndex(replica).index.RowCount())
	c.checkReads(replica)

	c.loadRecords(replica, c.compactSegments(c.getEndSequence(), func() bool { return true }))
	require.Nil(t, getMergedIndex(replica))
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
		replica := c.loadWithoutMerger()
		replica.MergeIndexes()
		segment := 0
		c.loadRecords(replica, c.compactSegments(c.getEndSequence(), func() bool { segment++; return segment == replaced }))
		require.Contains(t, getMergedIndex(replica).partIndexes, int32(-1))

		view, _ := replica.AcquireView()
		search := &seguepb.Search{FieldId: vectorFieldID, Metric: seguepb.Metric_METRIC_L2, Vectors: column.Cast[byte](makeVector(firstDuplicateSerial))}
		c.checkColumns(c.getExpectedRows(view)[:10], c.executeRead([]*View{view}, "", &seguepb.ReadRequest{Limit: 10, Search: search}), "lowest keys")
		view.Release()
	}
}

func TestFirstLoadMergesTheInitialColumnsUntilASearchHasAFilter(t *testing.T) {
	c := newSegmentedCluster(t)
	replica := c.newReplica(wholeRange)
	replica.merger.isRunning = true
	c.loadRecords(replica, c.getLatest())
	labelColumn := filter.GetColumnSet(filter.GetColumnIndex(c.schema, labelFieldID))
	require.Equal(t, filter.GetColumnSet(filter.GetColumnIndex(c.schema, serialFieldID)), getMergedIndex(replica).copiedColumns)

	replica.merger.recordUse(labelColumn)
	require.Equal(t, labelColumn, replica.merger.getUsedColumnsLocked())
}

func TestMergedIndexCopiesOnlyTheColumnsThatSearchesFilterOn(t *testing.T) {
	c := newSegmentedCluster(t)
	replica := c.loadWithoutMerger()
	replica.MergeIndexes()
	codes := getMergedIndex(replica).index
	require.Zero(t, getMergedIndex(replica).copiedColumns)

	view, _ := replica.AcquireView()
	defer view.Release()
	c.executeRead([]*View{view}, "serial > 5", &seguepb.ReadRequest{Count: true})
	search := &seguepb.Search{FieldId: vectorFieldID, Metric: seguepb.Metric_METRIC_L2, Vectors: make([]byte, 4*testDimension)}
	c.executeRead([]*View{view}, "label == 'label3'", &seguepb.ReadRequest{Limit: 1, Search: search})
	replica.MergeIndexes()
	require.Equal(t, filter.GetColumnSet(filter.GetColumnIndex(c.schema, labelFieldID)), getMergedIndex(replica).copiedColumns)
	require.Same(t, codes, getMergedIndex(replica).index)
	require.Equal(t, codes.RowCount(), getMergedIndex(replica).table.CountIndexedRows(filter.GetFieldTarget(c.schema, labelFieldID)))
}

func TestReplicaMergesInTheBackgroundAfterALoad(t *testing.T) {
	c := newSegmentedCluster(t)
	replica := c.loadLatest(wholeRange)
	first := getMergedIndex(replica).mergedIndex
	c.writeChunk(testWrite{record.Insert, makeKeyRange(6*segmentKeyCount, 7*segmentKeyCount)})
	c.flushLog(c.getEndSequence())
	c.loadRecords(replica, c.getLatest())
	require.Eventually(t, func() bool { return getMergedIndex(replica).mergedIndex != first }, time.Minute, time.Millisecond)
}
