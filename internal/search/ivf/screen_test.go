package ivf_test

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/dev/dataset"
	"github.com/segue-db/segue/internal/search/ivf"
)

// memberFilter excludes member 0 of a merged index. It counts its calls, and the reads of that member.
type memberFilter struct {
	index                        *ivf.Index
	callCount, excludedReadCount int
}

func (f *memberFilter) isExcluded(row uint32) bool {
	member, _ := f.index.Origins().Locate(row)
	return member == 0
}

func (f *memberFilter) Matches(row uint32) bool {
	f.callCount++
	return !f.isExcluded(row)
}

func (f *memberFilter) EstimateCount() int { return f.index.RowCount() * 7 / 8 }

func (f *memberFilter) AppendRows(rows []uint32) []uint32 {
	for row := range uint32(f.index.RowCount()) {
		if !f.isExcluded(row) {
			rows = append(rows, row)
		}
	}
	return rows
}

func (f *memberFilter) RecordRead(row uint32, _ []byte) {
	if f.isExcluded(row) {
		f.excludedReadCount++
	}
}

func TestScreeningKeepsTheHitsAndReadsOnlyOpenMembers(t *testing.T) {
	t.Parallel()
	const dimension, rowCount = 32, 20_000
	rows := dataset.GetRows(newSynthetic(dimension), 0, rowCount)
	codebook := trainCodebook(t, rows, dimension, metricL2)
	queries := getQueries(dataset.NewSynthetic(dataset.SyntheticConfig{Dimension: dimension, Seed: 99}), 50)
	for _, codec := range allCodecs {
		merged := mergeAllRows(buildRun(t, codec, codebook, rows, 8))[0]
		searchAll := func(source ivf.Source) (hits []ivf.Hit, filter *memberFilter) {
			filter = &memberFilter{index: source.Index}
			source.Filter, source.Recorder = filter, filter
			for _, vector := range queries {
				query := ivf.Query{Vector: vector, Metric: metricL2, K: 10}
				hits = append(hits, searchSources(query, []ivf.Source{source})...)
			}
			return hits, filter
		}
		expected, unscreened := searchAll(merged)
		assert.Zero(t, unscreened.excludedReadCount)

		merged.HasOpenMembers = true
		actual, screened := searchAll(merged)
		require.Equal(t, expected, actual)
		assert.Positive(t, screened.excludedReadCount)
		assert.Less(t, screened.callCount, unscreened.callCount*3/4)

		merged.Members = slices.Clone(merged.Members)
		merged.Members[0] = ivf.Member{}
		actual, screened = searchAll(merged)
		require.Equal(t, expected, actual)
		assert.Zero(t, screened.excludedReadCount)
	}
}
