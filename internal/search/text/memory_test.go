package text

import (
	"fmt"
	"math/rand/v2"
	"runtime"
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

func measureRetainedBytes(build func() *Index) int {
	var before, after runtime.MemStats
	runtime.GC()
	runtime.ReadMemStats(&before)
	index := build()
	runtime.GC()
	runtime.ReadMemStats(&after)
	runtime.KeepAlive(index)
	return int(after.HeapAlloc) - int(before.HeapAlloc)
}

func TestMemoryEstimatesHoldForAnyShareOfDistinctTerms(t *testing.T) {
	const rowCount, rowTermCount = 10_000, 16
	random := rand.New(rand.NewPCG(1, 2))
	for name, drawTerm := range map[string]func() uint64{
		"distinct": func() uint64 { return uint64(random.Int32()) },
		"Zipf":     rand.NewZipf(random, 1.1, 1, 1<<20).Uint64,
		"repeated": func() uint64 { return random.Uint64N(1000) },
	} {
		for _, analyzer := range []*seguepb.Analyzer{standardAnalyzer, nil} {
			var values column.Column
			for range rowCount {
				var value []byte
				for position := range uint64(rowTermCount) {
					if analyzer != nil {
						value = fmt.Appendf(value, "%x ", drawTerm())
					} else {
						value = schema.AppendSparseElement(value, uint32(position<<28|drawTerm()%(1<<27)), 1)
					}
				}
				values.Append(value)
			}
			// The build also has a second copy of the postings.
			builtBytes := measureRetainedBytes(func() *Index { return BuildIndex(analyzer, &values, nil) }) +
				8*rowCount*rowTermCount
			grownBytes := measureRetainedBytes(func() *Index {
				index := NewGrowingIndex(analyzer)
				index.AppendRows(&values)
				return index
			})
			buildRatio := float64(EstimateBuildBytes(analyzer, &values, nil)) / float64(builtBytes)
			growthRatio := float64(EstimateGrowthBytes(analyzer, &values)) / float64(grownBytes)
			t.Logf(
				"%s, text %t: estimate/actual is %.2f built, %.2f grown",
				name,
				analyzer != nil,
				buildRatio,
				growthRatio,
			)
			for _, ratio := range []float64{buildRatio, growthRatio} {
				require.Greater(t, ratio, 0.8, name)
				require.Less(t, ratio, 4.0, name)
			}
			runtime.KeepAlive(values)
		}
	}
}
