package searchbench

import (
	"fmt"
	"runtime"
	"runtime/pprof"
	"testing"

	"github.com/stretchr/testify/assert"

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
	b.Run("mix", func(b *testing.B) {
		totals := [2][]replayTotals{make([]replayTotals, len(cases)), make([]replayTotals, len(cases))}
		// Both encodings get the same queries, but not while the caches have their lists.
		for step := range 2 * b.N {
			encoding := step % 2
			query := (step/2 + encoding*b.N/2) % b.N
			index := drawCase(cases, query)
			cases[index].hasUnpackedProbes = encoding == 0
			// The option -tagfocus of pprof selects a case or an encoding.
			pprof.SetGoroutineLabels(pprof.WithLabels(b.Context(),
				pprof.Labels("case", cases[index].name, "encoding", encodingNames[encoding])))
			request, _ := c.makeRequest(&cases[index], 100+query)
			c.replaySearch(&cases[index], request, &totals[encoding][index], evicted)
		}
		for index, unpacked := range totals[0] {
			packed := totals[1][index]
			assert.Equal(b, unpacked.distanceChecksum, packed.distanceChecksum, cases[index].name)
			assert.Equal(b, unpacked.codeCount, packed.codeCount, cases[index].name)
		}
		for encoding := 0; encoding < len(totals) && b.N > 1; encoding++ {
			printCallCosts(encodingNames[encoding], cases, totals[encoding])
		}
	})
}

var encodingNames = [2]string{"unpacked", "packed"}

func printCallCosts(encodingName string, cases []searchCase, totals []replayTotals) {
	const format = "%-8s %-10s %6.1f call-µs %5.1f rank-µs %6.0f probe-bytes %6.0f lists\n"
	var sums [4]float64
	for index, total := range totals {
		means := [4]float64{
			total.shardTime.Seconds() * 1e6, total.rankTime.Seconds() * 1e6, float64(total.probeBytes),
			float64(total.listCount),
		}
		for column := range means {
			means[column] /= max(total.searchCount, 1)
			sums[column] += cases[index].weight * means[column]
		}
		fmt.Printf(format, encodingName, cases[index].name, means[0], means[1], means[2], means[3])
	}
	fmt.Printf(format, encodingName, "mix", sums[0], sums[1], sums[2], sums[3])
}
