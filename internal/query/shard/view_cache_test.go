package shard_test

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/bubble"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/query/shard"
)

// newNodeCluster is newFlushedCluster whose replicas share a cache with limitBytes.
func newNodeCluster(t *testing.T, limitBytes int) (*testCluster, *shard.Replica) {
	c, _ := newFlushedCluster(t)
	c.views = shard.NewViewCache(func() int { return limitBytes })
	return c, c.loadLatest(wholeRange)
}

// replaceRows rewrites keys, and leaves no file with their earlier rows.
func (c *testCluster) replaceRows(keys []int, replicas ...*shard.Replica) {
	c.writeChunk(testWrite{record.Upsert, keys})
	c.flushLog(c.getEndSequence())
	compacted := c.compactSegments(c.getEndSequence(), selectAll)
	for _, replica := range replicas {
		c.loadRecords(replica, compacted)
	}
}

func TestChildrenOfASplitAnswerFromTheViewOfTheirParent(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		c, parent := newNodeCluster(t, 1<<30)
		c.writeChunk(testWrite{record.Upsert, makeKeyRange(990, 1010)})
		c.applyLog(parent, c.getEndSequence())
		firstView := parent.PeekView()
		expectedSerials, expectedFingerprint := c.readIterationPage(1, "", parent)
		c.replaceRows(makeKeyRange(0, 500), parent)
		lower, upper := c.loadLatest(halfRanges[0]), c.loadLatest(halfRanges[1])
		parent.Close()
		time.Sleep(2 * shard.IterationSweepPeriod)

		for range 2 {
			serials, fingerprint := c.readIterationPage(1, "", lower, upper)
			require.Equal(t, expectedSerials, serials)
			require.Equal(t, expectedFingerprint, fingerprint)
		}
		lower.Close()
		upper.Close()
		time.Sleep(2 * shard.IterationSweepPeriod)
		require.Zero(t, firstView.CountReferences())
	})
}

// retainUnflushedViews starts an iterator on each of count tails of 1,000 rows, and returns whether each has its view.
func retainUnflushedViews(c *testCluster, replica *shard.Replica, count int) (listRetained func() []bool) {
	var views []*shard.View
	for id := range count {
		c.writeChunk(testWrite{record.Upsert, makeKeyRange(0, 1000)})
		c.applyLog(replica, c.getEndSequence())
		views = append(views, replica.PeekView())
		c.readIterationPage(uint64(id), "", replica)
		c.loadRecords(replica, c.flushLog(c.getEndSequence()))
	}
	return func() (areRetained []bool) {
		replica.SweepIterations()
		for _, view := range views {
			areRetained = append(areRetained, view.CountReferences() > 0)
		}
		return areRetained
	}
}

func TestRetainedViewsOfAllReplicasShareOneLimit(t *testing.T) {
	// A tail has at least its vectors.
	const tailBytes = 1000 * 4 * testDimension
	c, first := newNodeCluster(t, 2*tailBytes)
	listFirst := retainUnflushedViews(c, first, 4)
	require.Equal(t, []bool{false, false, false, true}, listFirst())
	c.replaceRows([]int{0}, first)
	second := c.loadLatest(halfRanges[0])
	c.writeChunk(testWrite{record.Upsert, makeKeyRange(0, 4000)})
	c.applyLog(second, c.getEndSequence())
	c.readIterationPage(9, "id < 10", second)
	c.loadRecords(second, c.flushLog(c.getEndSequence()))
	require.NotContains(t, listFirst(), true)
}

func TestShortageEvictsTheLeastRecentlyUsedViews(t *testing.T) {
	c, replica := newNodeCluster(t, 1<<30)
	listRetained := retainUnflushedViews(c, replica, 5)
	require.NotContains(t, listRetained(), false)
	c.readIterationPage(0, "", replica)
	c.views.ReportShortage()
	require.Equal(t, []bool{true, false, false, false, true}, listRetained())
}

func TestIterationKeepsTheExpiryBoundOfItsFirstPage(t *testing.T) {
	c := newTestCluster(t, seguepb.DataType_DATA_TYPE_INT64)
	c.applyChange(&seguepb.SchemaChange{Change: &seguepb.SchemaChange_TtlSeconds{TtlSeconds: 1}})
	// The write time of each row is its serial, from 1 to 100.
	c.writeChunk(testWrite{record.Insert, makeKeyRange(0, 100)})
	replica := c.loadLatest(wholeRange)
	readPage := func(source *shard.Replica, features feature.Set, bound int64) *seguepb.ReadResponse {
		return c.executePage(&seguepb.Iteration{Id: 1, ExpiryBoundUnixMs: &bound}, features, "", source)
	}
	first, later := readPage(replica, 0, 10), readPage(replica, feature.IterationViews, 60)
	require.Len(t, first.GetDistances(), 90)
	require.Equal(t, first.GetDistances(), later.GetDistances())
	require.EqualValues(t, 10, later.GetIterationViews()[0].GetExpiryBoundUnixMs())

	// The fingerprint is that of 0.6.0, which covers the expired rows too.
	withoutBound := c.executePage(&seguepb.Iteration{Id: 1}, feature.IterationViews, "", c.loadLatest(wholeRange))
	require.Equal(t, withoutBound.GetFingerprint(), first.GetFingerprint())

	// A proxy of 0.6.0 sends the views of a response to nodes that refuse unknown fields.
	response := c.executePage(&seguepb.Iteration{Id: 1}, feature.IterationViews, "", replica)
	require.Nil(t, response.GetIterationViews()[0].ExpiryBoundUnixMs)
}

func TestPinnedReadsUseOneViewUntilTheLastOne(t *testing.T) {
	c, replica := newFlushedCluster(t)
	countRows := func(pin *seguepb.ViewPin) (rowCount, endSequence uint64) {
		view, _ := replica.AcquireView()
		defer view.Release()
		response := c.executeRead([]*shard.View{view}, "", &seguepb.ReadRequest{Count: true, ViewPin: pin})
		return response.GetCount(), response.GetIterationViews()[0].GetEndSequence()
	}
	firstView := replica.PeekView()
	_, firstSequence := countRows(&seguepb.ViewPin{Id: 1})
	c.writeChunk(testWrite{record.Delete, makeKeyRange(0, 10)})
	c.loadRecords(replica, c.flushLog(c.getEndSequence()))

	rowCount, endSequence := countRows(&seguepb.ViewPin{Id: 1, IsLastRead: true})
	require.Equal(t, []uint64{1000, firstSequence}, []uint64{rowCount, endSequence})
	require.Zero(t, firstView.CountReferences())
	rowCount, endSequence = countRows(&seguepb.ViewPin{Id: 1, IsLastRead: true})
	require.Equal(t, []uint64{990, firstSequence + 1}, []uint64{rowCount, endSequence})
}

func TestOnlyTheViewOfARunningIteratorIsReported(t *testing.T) {
	bubble.RunTest(t, func(t *testing.T) {
		c, replica := newNodeCluster(t, 1<<30)
		cache := c.views
		countViews := func() int { return len(cache.ListRunningIterations(time.Minute)[replica].GetViews()) }
		first := c.executePage(&seguepb.Iteration{Id: 1}, 0, "", replica)
		require.Equal(t, 1, countViews(), "a write can follow the restart")
		c.writeChunk(testWrite{record.Upsert, []int{5}})
		c.applyLog(replica, c.getEndSequence())
		require.Equal(t, 1, countViews())

		c.views = shard.NewViewCache(func() int { return 1 << 30 })
		peer := c.loadLatest(wholeRange)
		c.executePage(&seguepb.Iteration{Id: 1, Views: first.GetIterationViews()}, feature.IterationViews, "", peer)
		require.Equal(t, cache.ListRunningIterations(time.Minute)[replica].GetViews()[0].GetId(),
			c.views.ListRunningIterations(time.Minute)[peer].GetViews()[0].GetId())

		time.Sleep(2 * time.Minute)
		require.Zero(t, countViews(), "the iterator is idle")
		c.readIterationPage(1, "", replica)
		time.Sleep(3 * time.Minute)
		require.Equal(t, 1, countViews(), "the iterator has long pauses")
		c.executePage(&seguepb.Iteration{Id: 1, IsFinished: true}, feature.IterationViews, "", replica)
		require.Zero(t, countViews(), "the iterator has finished")
	})
}
