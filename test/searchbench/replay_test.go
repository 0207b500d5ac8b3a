package searchbench

import (
	"flag"
	"fmt"
	"hash/crc32"
	"runtime"
	"runtime/pprof"
	"testing"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/dev/dataset"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/query/executor"
)

var evictionFlag = flag.Int(
	"eviction-bytes", 2<<20, "bytes that BenchmarkReplay reads before each call, as the other processes of a host do",
)

// listHeadlineCases returns the searches of the scenario headline. Every other query is in a hot region, which moves.
func listHeadlineCases(source dataset.Source) []searchCase {
	const queriesPerRegion = 50
	fillQuery := func(query int, vector []float32) {
		region := float64(dataset.Anywhere)
		if query%2 == 0 {
			region = getFraction(uint64(query / queriesPerRegion))
		}
		source.FillQuery(uint64(query), region, vector)
	}
	cases := []searchCase{{name: "unfiltered", weight: 0.7, fillQuery: fillQuery}}
	for _, share := range []float64{0.0001, 0.0003, 0.001, 0.003, 0.01, 0.03, 0.1, 0.2, 0.5, 0.8} {
		name := "rank=" + formatShare(share)
		cases = append(
			cases,
			searchCase{name: name, makeFilter: filterRanks(share), weight: 0.03, fillQuery: fillQuery},
		)
	}
	return cases
}

// replayTotals sums the searches of one case.
type replayTotals struct {
	searchCount                    float64
	rankTime, shardTime            time.Duration
	listCount, codeCount, rowCount int
	candidateCount                 int
	probeBytes                     int
	// distanceChecksum does not depend on the order of the searches.
	distanceChecksum uint32
}

// addWork adds sign times the work of all replicas so far.
func (t *replayTotals) addWork(c *collection, sign int) {
	for _, replica := range c.replicas {
		total := replica.GetSearchStatistics()
		t.listCount += sign * total.ProbedLists
		t.codeCount += sign * total.ScannedCodes
		t.candidateCount += sign * total.Candidates
		t.rowCount += sign * (total.RefinedRows + total.ExactRows)
	}
}

// evictCaches replaces the contents of the core's caches.
//
//go:noinline
func evictCaches(data []byte) {
	for offset := 0; offset < len(data); offset += 64 {
		data[offset]++
	}
}

// replaySearch times request on one core.
func (c *collection) replaySearch(s *searchCase, request *seguepb.ReadRequest, totals *replayTotals, evicted []byte) {
	start := time.Now()
	c.rankLists(s, request)
	totals.rankTime += time.Since(start)
	totals.searchCount++
	totals.probeBytes += len(request.Search.Probes[0])
	totals.addWork(c, -1)
	for shardIndex := range c.views {
		evictCaches(evicted)
		// A node has just copied its request.
		copy(evicted, request.Search.Probes[0])
		start = time.Now()
		response := c.executeRequest(shardIndex, request)
		totals.shardTime += time.Since(start)
		totals.distanceChecksum += crc32.ChecksumIEEE(column.Cast[byte](response.Distances))
		executor.ReleaseResponse(response)
	}
	totals.addWork(c, 1)
}

// drawCase returns the index of the case of a query, in the proportions of the weights.
func drawCase(cases []searchCase, query int) (index int) {
	for rest := getFraction(uint64(query) + 1<<32); index < len(cases)-1 && rest >= cases[index].weight; index++ {
		rest -= cases[index].weight
	}
	return index
}

// replayCases interleaves b.N searches of cases in the proportions of their weights, and prints the means of each.
func (c *collection) replayCases(cases []searchCase) {
	expected := c.findExactResults(cases)
	for index := range cases {
		c.measureRecall(&cases[index], expected[index][:1])
	}
	c.refreshViews()
	recalls, evicted := make([]float64, len(cases)), make([]byte, *evictionFlag)
	for index := range cases {
		recalls[index] = c.measureRecall(&cases[index], expected[index])
	}
	// Those searches may have requested compact rows.
	c.refreshViews()
	var totals []replayTotals
	c.b.Run("mix", func(b *testing.B) {
		totals = make([]replayTotals, len(cases))
		runtime.GC()
		for query := range b.N {
			index := drawCase(cases, query)
			// The option -tagfocus of pprof selects a case.
			pprof.SetGoroutineLabels(pprof.WithLabels(b.Context(), pprof.Labels("case", cases[index].name)))
			request, _ := c.makeRequest(&cases[index], *recallQueriesFlag+query)
			c.replaySearch(&cases[index], request, &totals[index], evicted)
		}
		var mixedTime, mixedRecall float64
		for index, total := range totals {
			mixedTime += cases[index].weight * total.shardTime.Seconds() * 1e6 / max(total.searchCount, 1)
			mixedRecall += cases[index].weight * recalls[index]
		}
		b.ReportMetric(0, "ns/op")
		b.ReportMetric(mixedTime, "shards-µs")
		b.ReportMetric(mixedRecall, "recall")
	})
	for index, total := range totals {
		count := max(total.searchCount, 1)
		fmt.Printf(
			"%-22s %6.0f shards-µs %4.0f rank-µs %7.0f lists %7.0f codes %5.0f candidates %5.0f rows %.4f recall "+
				"%5.0f probe-bytes\n",
			cases[index].name,
			total.shardTime.Seconds()*1e6/count,
			total.rankTime.Seconds()*1e6/count,
			float64(
				total.listCount,
			)/count,
			float64(total.codeCount)/count,
			float64(total.candidateCount)/count,
			float64(total.rowCount)/count,
			recalls[index],
			float64(total.probeBytes)/count,
		)
	}
}

// BenchmarkReplay has the shards of the scenario headline as they are under its writes: two merged indexes, unflushed
// rows and dead rows. Its times are elapsed times with cold caches, so it needs an idle core.
func BenchmarkReplay(b *testing.B) {
	c := newCollection(b, collectionConfig{
		name: "headline", source: newSynthetic(128), metric: metricL2, rowCount: 10_000_000, shardCount: 6,
		deletedPercent: 4, lateRunCount: 2,
	})
	c.replayCases(listHeadlineCases(c.source))
}
