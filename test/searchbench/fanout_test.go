package searchbench

import (
	"fmt"
	"runtime"
	"testing"

	"github.com/segue-db/segue/internal/query/executor"
	"github.com/segue-db/segue/internal/search/ivf"
)

// BenchmarkFanOut has one of the 30 shards of a collection of 250 million rows, and the searches of the scenario
// headline. It prints the size and the cost of one call. It needs 6 GB of files, and measures no recall.
func BenchmarkFanOut(b *testing.B) {
	c := newCollection(b, collectionConfig{
		name: "fanout", source: newSynthetic(128), metric: metricL2, rowCount: 250_000_000, shardCount: 30,
		trainedRowCount: 134_600_000, loadedShardCount: 1, deletedPercent: 1,
	})
	cases, evicted := listHeadlineCases(c.source), make([]byte, *evictionFlag)
	for range 3 {
		for index := range cases {
			s := &cases[index]
			s.levelFactor = new(ivf.LevelFactorEstimate)
			for query := range 100 {
				request, _ := c.makeRequest(s, query)
				c.rankLists(s, request)
				response := c.executeRequest(0, request)
				s.levelFactor.AddFactor(float32(response.LevelFactorPercent) / 100)
				executor.ReleaseResponse(response)
			}
		}
		c.refreshViews()
	}
	runtime.GC()
	totals := make([]replayTotals, len(cases))
	for query := 0; b.Loop(); query++ {
		index := drawCase(cases, query)
		request, _ := c.makeRequest(&cases[index], 100+query)
		c.replaySearch(&cases[index], request, &totals[index], evicted)
	}
	var callTime, rankTime, probeBytes float64
	for index, total := range totals {
		count, weight := max(total.searchCount, 1), cases[index].weight
		fmt.Printf("%-14s %6.1f call-µs %5.1f rank-µs %6.0f lists %6.0f probe-bytes %5.2f level-factor\n",
			cases[index].name, total.shardTime.Seconds()*1e6/count, total.rankTime.Seconds()*1e6/count,
			float64(total.listCount)/count, float64(total.probeBytes)/count, cases[index].levelFactor.GetFactor())
		callTime += weight * total.shardTime.Seconds() * 1e6 / count
		rankTime += weight * total.rankTime.Seconds() * 1e6 / count
		probeBytes += weight * float64(total.probeBytes) / count
	}
	b.ReportMetric(0, "ns/op")
	b.ReportMetric(callTime, "call-µs")
	b.ReportMetric(rankTime, "rank-µs")
	b.ReportMetric(probeBytes, "probe-bytes")
}
