package shard_test

import (
	"math/rand/v2"
	"slices"
	"strings"
	"syscall"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/query/executor"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/filter"
)

func measureCPU(b *testing.B, job func()) time.Duration {
	var before, after syscall.Rusage
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &before))
	job()
	require.NoError(b, syscall.Getrusage(syscall.RUSAGE_SELF, &after))
	return time.Duration(after.Utime.Nano() + after.Stime.Nano() - before.Utime.Nano() - before.Stime.Nano())
}

// BenchmarkChanges reports the CPU time of what changes a shard of a million rows in 40 segments: deletes from the
// log, flushes of 2,000 rows, and a conversion in 8 commits. Searches filter on a number and a string.
func BenchmarkChanges(b *testing.B) {
	const rowCount, segmentCount, deleteCount, flushCount, commitCount, pageCount = 1_000_000, 40, 20_000, 10, 8, 500
	c, random := newTestCluster(b, seguepb.DataType_DATA_TYPE_INT64), rand.New(rand.NewPCG(1, 1))
	c.trainCodebook(100_000)
	for keys := range slices.Chunk(random.Perm(rowCount), rowCount/segmentCount) {
		c.writeChunk(testWrite{record.Insert, keys})
		c.flushLog(c.getEndSequence())
	}
	c.commit(func(_ *seguepb.CollectionRecord, contents *seguepb.ShardContents) {
		for _, segment := range contents.Segments {
			segment.DeletesAppliedSequence = contents.FlushSequence
		}
	})
	initial := len(c.history)
	for keys := range slices.Chunk(random.Perm(rowCount)[:deleteCount], 50) {
		c.writeChunk(testWrite{record.Delete, keys})
	}
	deleteEnd := c.getEndSequence()
	for flush := range flushCount {
		c.writeChunk(testWrite{record.Insert, makeKeyRange(rowCount+2000*flush, rowCount+2000*(flush+1))})
		c.flushLog(c.getEndSequence())
	}
	c.version = 2
	for range commitCount {
		selectedCount := 0
		c.compactSegments(c.getEndSequence(), func() bool {
			selectedCount++
			return selectedCount <= segmentCount/commitCount
		})
	}
	changes := c.history[initial:]
	c.history = c.history[:initial]

	for b.Loop() {
		replica := c.loadWithoutUpdates()
		c.searchWithFilter(replica, "serial > 0 and label == 'label3'")
		c.updateIndex(replica)
		measureLoads := func(revisions []records) (total time.Duration) {
			for _, next := range revisions {
				c.applyLog(replica, next.manifest.GetContents().GetFlushSequence())
				total += measureCPU(b, func() {
					c.loadRecords(replica, next)
					c.updateIndex(replica)
				})
			}
			return total
		}
		deleteTime := measureCPU(b, func() { c.applyLog(replica, deleteEnd) })
		flushTime := measureLoads(changes[:flushCount])
		conversionTime := measureLoads(changes[flushCount:])

		request := &seguepb.ReadRequest{OutputFieldIds: []uint32{serialFieldID, labelFieldID, vectorFieldID}}
		views, pageTime := []*shard.View{acquireView(b, replica)}, time.Duration(0)
		for range pageCount {
			request.Filter = c.parseKeyList(random, 200, rowCount)
			pageTime += measureCPU(
				b,
				func() { executor.ReleaseResponse(executor.Execute(b.Context(), views, request)) },
			)
		}
		b.ReportMetric(float64(deleteTime.Nanoseconds())/deleteCount, "ns/delete")
		b.ReportMetric(flushTime.Seconds()*1000/flushCount, "ms/flush")
		b.ReportMetric(conversionTime.Seconds()*1000, "ms/conversion")
		b.ReportMetric(float64(pageTime.Microseconds())/pageCount, "µs/get-200")
		replica.Close()
	}
}

func (c *testCluster) parseKeyList(random *rand.Rand, count, keyCount int) *seguepb.Expression {
	var keys []string
	for range count {
		keys = append(keys, c.formatKey(random.IntN(keyCount)))
	}
	expression, err := filter.Parse(c.schema, "id in ["+strings.Join(keys, ",")+"]", nil)
	require.NoError(c.t, err)
	return expression
}
