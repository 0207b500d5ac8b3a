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

// buildReassignment returns sources in which the first 5% of the rows have the new codebook.
func buildReassignment(t *testing.T) (oldCodebook, newCodebook *ivf.Codebook, sources []ivf.Source, queries []float32) {
	const rowCount, boundary = 20_000, 1000 * testDimension
	source := dataset.NewSynthetic(dataset.SyntheticConfig{Dimension: testDimension, Seed: 3})
	rows := dataset.GetRows(source, 0, rowCount)
	oldCodebook = trainCodebook(t, rows[:len(rows)/2], testDimension, metricL2)
	newCodebook = trainCodebook(t, rows[len(rows)/2:], testDimension, metricL2)
	return oldCodebook, newCodebook, slices.Concat(
		buildRun(t, allCodecs[1], newCodebook, rows[:boundary], 1),
		buildRun(t, allCodecs[1], oldCodebook, rows[boundary:], 1),
	), dataset.GetRows(source, rowCount, 50)
}

func TestSearchDuringAReassignment(t *testing.T) {
	oldCodebook, newCodebook, sources, queries := buildReassignment(t)
	searcher := ivf.AcquireSearcher()
	defer searcher.Release()
	search := func(vector []float32, probes []byte, sources []ivf.Source) []ivf.Hit {
		query := ivf.Query{Metric: metricL2, K: 10, Vector: vector, Probes: probes}
		return slices.Clone(searcher.Search(&query, sources))
	}
	rank := func(vector []float32, others ...*ivf.Codebook) []byte {
		return ivf.RankCodebooks(nil, newCodebook, others, vector, ivf.RankOptions{K: 10})
	}
	vector, otherVector := queries[:testDimension], queries[testDimension:][:testDimension]

	t.Run("reports the inactive codebook", func(t *testing.T) {
		for _, probes := range [][]byte{rank(vector), rank(vector, oldCodebook)} {
			search(vector, probes, sources)
			assert.Equal(t, oldCodebook.Fingerprint(), searcher.GetOtherFingerprint())
			search(vector, probes, sources[:1])
			assert.Zero(t, searcher.GetOtherFingerprint())
		}
	})
	t.Run("uses the probes of both codebooks", func(t *testing.T) {
		for _, part := range [][]ivf.Source{sources[:1], sources[1:]} {
			expected := search(vector, nil, part)
			assert.Equal(t, expected, search(vector, rank(vector, oldCodebook), part))
			assert.NotEqual(t, expected, search(vector, rank(otherVector, oldCodebook), part))
		}
	})
	t.Run("accepts truncated probes", func(t *testing.T) {
		probes := rank(vector, oldCodebook)
		for size := range probes {
			assert.Len(t, search(vector, probes[:size], sources), 10)
		}
	})
	t.Run("reranks about as many rows as with one codebook", func(t *testing.T) {
		countRerankedRows := func(sources []ivf.Source) (rowCount float64) {
			for vector := range slices.Chunk(queries, testDimension) {
				search(vector, nil, sources)
				rowCount += float64(searcher.GetStatistics().RefinedRows + searcher.GetStatistics().ExactRows)
			}
			return rowCount
		}
		ratio := countRerankedRows(sources) / countRerankedRows(sources[1:])
		assert.Less(t, ratio, 1.15)
	})
}
