package ivf_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/segue-db/segue/internal/dev/dataset"
	"github.com/segue-db/segue/internal/search/ivf"
)

func countProbedLists(query ivf.Query, queries [][]float32, sources []ivf.Source) (listCount float64) {
	searcher := ivf.AcquireSearcher()
	defer searcher.Release()
	for _, query.Vector = range queries {
		searcher.Search(&query, sources)
		listCount += float64(searcher.GetStatistics().ProbedLists)
	}
	return listCount
}

func TestReassignmentKeepsRecallAndProbesEachCodebookAsIfItHadAllRows(t *testing.T) {
	skipRecallTestIfShort(t)
	const rowCount, trainedRowCount = 120_000, 40_000
	source := dataset.NewSynthetic(
		dataset.SyntheticConfig{
			Dimension:     testDimension,
			Seed:          3,
			DriftStart:    trainedRowCount,
			DriftRowCount: rowCount,
		},
	)
	rows := dataset.GetRows(source, 0, rowCount)
	queries := slices.Collect(slices.Chunk(dataset.GetRows(source, rowCount, 300), testDimension))
	oldCodebook := trainCodebook(t, rows[:trainedRowCount*testDimension], testDimension, metricL2)
	newCodebook := trainCodebook(t, rows, testDimension, metricL2)
	query := ivf.Query{Metric: metricL2, K: 10, Effort: ivf.BaseEffort}
	separateCount := countProbedLists(query, queries, buildRun(t, allCodecs[1], oldCodebook, rows, 1)) +
		countProbedLists(query, queries, buildRun(t, allCodecs[1], newCodebook, rows, 1))
	// The evidence of half of the rows is twice as far from the query in rank.
	for percent, maxRatio := range map[int]float64{2: 1.15, 50: 1.5, 98: 1.15} {
		boundary := rowCount * percent / 100 * testDimension
		sources := slices.Concat(
			buildRun(t, allCodecs[1], newCodebook, rows[:boundary], 1),
			buildRun(t, allCodecs[1], oldCodebook, rows[boundary:], 1),
		)
		assert.GreaterOrEqual(t, measureRecall(t, query, queries, sources), 0.95, "%d%% reassigned", percent)
		assert.Less(t, countProbedLists(query, queries, sources)/separateCount, maxRatio, "%d%% reassigned", percent)
	}
}
