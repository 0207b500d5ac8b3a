package shard_test

import (
	"fmt"
	"math/rand/v2"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/query/executor"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/ivf"
)

// probedKeyCount is large enough for sparse scans and widened searches, which modelKeyCount is not.
const probedKeyCount = 60_000

// checkProbingSearch requires min(limit, matching rows) distinct matching rows from a random search.
func (c *testCluster) checkProbingSearch(random *rand.Rand, view *shard.View, liveRows []storedRow) {
	low, width := liveRows[random.IntN(len(liveRows))].serial, 1<<random.IntN(17)
	text, matches := "", func(int) bool { return true }
	switch random.IntN(5) {
	case 0, 1:
		text, matches = fmt.Sprintf(
			"%d <= serial < %d",
			low,
			low+width,
		), func(serial int) bool { return low <= serial && serial < low+width }
	case 2:
		text, matches = fmt.Sprintf(
			"label == 'label3' and serial < %d",
			low,
		), func(serial int) bool { return serial < low && serial%40 == 3 && makeLabel(serial) != "" }
	case 3:
		text, matches = fmt.Sprintf("serial %% %d == 0", width), func(serial int) bool { return serial%width == 0 }
	}
	unseenSerials := map[int64]bool{}
	for _, row := range liveRows {
		if matches(row.serial) {
			unseenSerials[int64(row.serial)] = true
		}
	}
	limit, query := 1+random.IntN(
		1<<random.IntN(11),
	), makeVector(
		drawElement(random, random.Int(), random.Int(), firstDuplicateSerial),
	)
	search := &seguepb.Search{
		FieldId: vectorFieldID, Metric: seguepb.Metric_METRIC_L2, Vectors: column.Cast[byte](query),
		HashFraction: drawElement[float32](random, 1, 0.2), ProbeCount: drawElement[uint32](random, 0, 0, 2),
		IsProbeCountFixed: random.IntN(2) == 0,
	}
	if random.IntN(2) == 0 {
		search.Probes = [][]byte{
			c.codebook.Rank(
				nil,
				query,
				ivf.RankOptions{K: limit, ProbeCount: int(search.ProbeCount), Filtered: text != ""},
			),
		}
	}
	response := c.executeRead([]*shard.View{view}, text, &seguepb.ReadRequest{Limit: uint32(limit), Search: search})
	serials := column.Cast[int64](response.GetColumns()[1].GetData())
	require.Len(c.t, serials, min(limit, len(unseenSerials)), text)
	for _, serial := range serials {
		require.True(c.t, unseenSerials[serial], "serial %d is dead, repeated or does not match %q", serial, text)
		delete(unseenSerials, serial)
	}
	executor.ReleaseResponse(response)
}

func drawElement[T any](random *rand.Rand, elements ...T) T {
	return elements[random.IntN(len(elements))]
}

func TestProbingSearchesAreCompleteWhileTheMergedIndexIsOutdated(t *testing.T) {
	random := rand.New(rand.NewPCG(1, 5))
	c := newTestCluster(t, seguepb.DataType_DATA_TYPE_INT64)
	c.trainCodebook(probedKeyCount / 2)
	// The last quarter of the rows has one vector.
	c.lastSerial = firstDuplicateSerial - probedKeyCount*3/4
	const segmentCount = 8
	for segment := range segmentCount {
		c.version = format.Version(1 + segment%2)
		c.writeChunk(
			testWrite{
				record.Insert,
				makeKeyRange(segment*probedKeyCount/segmentCount, (segment+1)*probedKeyCount/segmentCount),
			},
		)
		c.flushLog(c.getEndSequence())
	}
	c.lastSerial = 2 * firstDuplicateSerial
	replica := c.loadWithoutUpdates()
	c.searchWithFilter(replica, "serial > 0 and label > ''")
	c.updateIndex(replica)
	require.NotNil(t, c.findOrderedCodes(replica))
	compactEveryFourthSegment := func() {
		segment := 0
		c.compactSegments(
			c.flushLog(c.getEndSequence()).manifest.GetContents().GetFlushSequence(),
			func() bool { segment++; return segment%4 == 0 },
		)
	}
	for _, change := range []func(){
		func() {}, compactEveryFourthSegment, func() { c.trainCodebook(probedKeyCount / 4) }, func() { c.updateIndex(replica) }, compactEveryFourthSegment,
	} {
		key := random.IntN(probedKeyCount)
		c.writeChunk(
			testWrite{record.Delete, makeKeyRange(key, key+3000)},
			testWrite{record.Upsert, makeKeyRange(key/2, key/2+1000)},
		)
		c.applyLog(replica, c.getEndSequence())
		change()
		c.loadRecords(replica, c.getLatest())
		require.NotEmpty(t, listMerged(replica, 0))
		view, _ := replica.AcquireView()
		liveRows := c.getExpectedRows(view)
		for range 60 {
			c.checkProbingSearch(random, view, liveRows)
		}
		view.Release()
	}
	require.Positive(t, replica.GetSearchStatistics().ProbedLists)
}

// Pages by offset need equal results from replicas whose merged indexes have different histories.
func TestRestartedReplicaReturnsTheHitsOfItsPeer(t *testing.T) {
	c := newTestCluster(t, seguepb.DataType_DATA_TYPE_INT64)
	c.trainCodebook(probedKeyCount / 2)
	c.writeChunk(testWrite{record.Insert, makeKeyRange(0, probedKeyCount)})
	c.flushLog(c.getEndSequence())
	peer := c.loadWithoutUpdates()
	c.writeChunk(testWrite{record.Delete, makeKeyRange(0, 1500)}, testWrite{record.Upsert, makeKeyRange(2000, 3500)})
	c.loadRecords(peer, c.flushLog(c.getEndSequence()))
	c.version = 2
	c.loadRecords(peer, c.compactSegments(c.getEndSequence(), selectAll))
	restarted := c.loadWithoutUpdates()
	require.Len(t, listMerged(peer, 0), 2)
	require.Len(t, listMerged(restarted, 0), 1)

	views := []*shard.View{acquireView(t, peer), acquireView(t, restarted)}
	for serial := range 300 {
		search := &seguepb.Search{
			FieldId: vectorFieldID, Metric: seguepb.Metric_METRIC_L2, Vectors: column.Cast[byte](makeVector(-serial)),
		}
		readKeys := func(view *shard.View) []int64 {
			response := c.executeRead([]*shard.View{view}, "", &seguepb.ReadRequest{Limit: 10, Search: search})
			return column.Cast[int64](response.GetColumns()[0].GetData())
		}
		assert.Equal(t, readKeys(views[0]), readKeys(views[1]), "query %d", serial)
	}
}
