package searchbench

import (
	"fmt"
	"testing"
	"time"

	"github.com/segue-db/segue/internal/query/nodeindex"
	"github.com/segue-db/segue/internal/search/ivf"
)

// fixedProbeCount replaces the stopping rule, whose calibration has no spilled rows.
var fixedProbeCount int

// BenchmarkSpill compares the unfiltered searches of BenchmarkReplay with and without spilled rows.
func BenchmarkSpill(b *testing.B) {
	c := newCollection(b, collectionConfig{
		name: "headline", source: newSynthetic(128), metric: metricL2, rowCount: 10_000_000, shardCount: 6,
		deletedPercent: 4, lateRunCount: 2,
	})
	cases := listHeadlineCases(c.source)
	expected := c.findExactResults(cases)
	c.measureRecall(&cases[0], expected[0][:1])
	c.refreshViews()
	spillTime := measureCPU(b, c.shardCount, func(shardIndex int) {
		for _, bound := range nodeindex.GetBinding(c.views[shardIndex]).FindField(4, 0).Indexes {
			bound.Source.Index = bound.Source.SpillRows()
		}
	})
	fmt.Printf("%.1f µs per spilled row\n", spillTime/float64(c.rowCount))
	type variant struct {
		isSpilled  bool
		probeCount int
		totals     replayTotals
	}
	variants := []variant{{probeCount: 0}}
	for _, probeCount := range []int{30, 45, 64, 90, 128, 180} {
		variants = append(variants, variant{probeCount: 2 * probeCount}, variant{isSpilled: true, probeCount: probeCount})
	}
	evicted := make([]byte, *evictionFlag)
	for batch := range 20 {
		for index := range variants {
			ivf.UsesSpilledRows, fixedProbeCount = variants[index].isSpilled, variants[index].probeCount
			for query := range 100 {
				request, _ := c.makeRequest(&cases[0], 1000+100*batch+query)
				c.replaySearch(&cases[0], request, &variants[index].totals, evicted)
			}
		}
	}
	for _, v := range variants {
		ivf.UsesSpilledRows, fixedProbeCount = v.isSpilled, v.probeCount
		count := int(v.totals.searchCount)
		fmt.Printf("spilled %-5t %3d lists: %v, ranking %v, %6d codes, %3d rows, recall %.4f\n", v.isSpilled, v.probeCount,
			v.totals.shardTime/time.Duration(count), v.totals.rankTime/time.Duration(count), v.totals.codeCount/count,
			v.totals.rowCount/count, c.measureRecall(&cases[0], expected[0]))
	}
	b.SkipNow()
}
