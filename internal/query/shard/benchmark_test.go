package shard_test

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/record"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/query/executor"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/filter"
)

const benchmarkRowCount = 1_700_000

func readHeapBytes() float64 {
	var statistics runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&statistics)
	return float64(statistics.HeapAlloc)
}

// BenchmarkReplica measures a shard of 1.7 million rows in 9 segments, with 100,000 tombstones. The
// vectors are short, so that the figures show this package's costs rather than the vector index's.
func BenchmarkReplica(b *testing.B) {
	for _, version := range []format.Version{1, 2} {
		b.Run(fmt.Sprint("version ", version), func(b *testing.B) { runReplicaBenchmarks(b, version) })
	}
}

func runReplicaBenchmarks(b *testing.B, version format.Version) {
	c, random := newTestCluster(b, seguepb.DataType_DATA_TYPE_INT64), rand.New(rand.NewPCG(1, 1))
	c.version = version
	c.trainCodebook(100_000)
	keys := random.Perm(benchmarkRowCount)
	for first := 0; first < benchmarkRowCount; first += benchmarkRowCount / 8 {
		c.writeChunk(testWrite{record.Insert, keys[first : first+benchmarkRowCount/8]})
		c.flushLog(c.getEndSequence())
	}
	c.writeChunk(testWrite{record.Upsert, makeKeyRange(0, 100_000)})
	// A compaction that has applied the earlier flushes' tombstones leaves only the last file.
	c.commit(func(_ *seguepb.CollectionRecord, contents *seguepb.ShardContents) {
		for _, segment := range contents.Segments {
			segment.DeletesAppliedSequence = contents.FlushSequence
		}
	})
	c.flushLog(c.getEndSequence())
	heapBytes := readHeapBytes()
	replica := c.loadLatest(wholeRange)
	heapBytes = readHeapBytes() - heapBytes

	b.Run("cold load", func(b *testing.B) {
		for b.Loop() {
			c.loadLatest(wholeRange).Close()
		}
		b.ReportMetric(heapBytes/(benchmarkRowCount+100_000), "heap-B/row")
	})
	for first := 0; first < 20_000; first += 100 {
		c.writeChunk(testWrite{record.Upsert, makeKeyRange(200_000+first, 200_100+first)})
	}
	b.Run("apply 200 chunks of 100 upserts", func(b *testing.B) {
		for b.Loop() {
			b.StopTimer()
			writer := c.newReplica(wholeRange)
			c.loadRecords(writer, c.getLatest())
			b.StartTimer()
			c.applyLog(writer, c.getEndSequence())
			writer.Close()
		}
	})
	c.applyLog(replica, c.getEndSequence())
	search := &seguepb.Search{
		FieldId: vectorFieldID,
		Metric:  seguepb.Metric_METRIC_L2,
		Vectors: column.Cast[byte](makeVector(0)),
	}
	for _, read := range []struct {
		name, filter string
		request      *seguepb.ReadRequest
	}{
		{"get", "id == 77", &seguepb.ReadRequest{OutputFieldIds: []uint32{vectorFieldID}}},
		{"query page", "id > 800000", &seguepb.ReadRequest{Limit: 100}},
		{"count 0.01%", "500000 <= serial < 500170", &seguepb.ReadRequest{Count: true}},
		{"count 0.01% unindexed", "500000 <= serial + 0 < 500170", &seguepb.ReadRequest{Count: true}},
		{"count 50%", "serial < 850000", &seguepb.ReadRequest{Count: true}},
		{"search", "", &seguepb.ReadRequest{Limit: 10, Search: search}},
		{"search 0.01%", "500000 <= serial < 500170", &seguepb.ReadRequest{Limit: 10, Search: search}},
		{"search 1%", "500000 <= serial < 517000", &seguepb.ReadRequest{Limit: 10, Search: search}},
		{"search 1% unindexed", "serial % 100 == 0", &seguepb.ReadRequest{Limit: 10, Search: search}},
		{"search 2%", "label == 'label3'", &seguepb.ReadRequest{Limit: 10, Search: search}},
	} {
		b.Run(read.name, func(b *testing.B) {
			var err error
			read.request.Filter, err = filter.Parse(c.schema, read.filter, nil)
			require.NoError(b, err)
			views := []*shard.View{acquireView(b, replica)}
			require.Empty(b, executor.Execute(b.Context(), views, read.request).GetErrorMessage())
			c.updateIndex(replica)
			views[0] = acquireView(b, replica)
			b.ReportAllocs()
			for b.Loop() {
				executor.Execute(b.Context(), views, read.request)
			}
		})
	}
}
