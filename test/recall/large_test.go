//go:build !race

package recall

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"

	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/search/ivf"
)

// These collections are too large for the race detector.

func TestRecallOutsideLooseGroupsInAMillionRows(t *testing.T) {
	t.Parallel()
	vectors, groups, queries := drawGroupedRows(1_000_000, 250, 200, 0.75)
	c := newCollection(t, collectionConfig{metric: metricL2, vectors: vectors, tags: groups})
	result := c.measureSearches(queries, searchCase{})
	t.Logf("%+v", result)
	assert.GreaterOrEqual(t, min(result.recall, result.baseRecall), 0.95)
}

// The codebook is trained on three quarters of the rows.
func TestRecallOutsideLooseGroupsAfterGrowth(t *testing.T) {
	t.Parallel()
	vectors, _, queries := drawGroupedRows(1_000_000, 250, 200, 0.75)
	scaleElements(slices.Concat(vectors, queries), -0.1)
	trained := trainCodebook(t, metricCosine, vectors[:750_000], 1)
	c := newCollection(t, collectionConfig{metric: metricCosine, vectors: vectors, codebook: trained})
	result := c.measureSearches(queries, searchCase{})
	t.Logf("%+v", result)
	assert.GreaterOrEqual(t, min(result.recall, result.baseRecall), 0.95)
}

func TestUnlikeQueriesHaveEqualResultsInBothVersions(t *testing.T) {
	t.Parallel()
	vectors, queries := drawSyntheticRows(1_000_000, 100, 2)
	trained := trainCodebook(t, metricCosine, vectors, 2)
	var results []measurement
	var codeCounts []int
	for _, version := range []format.Version{1, 2} {
		c := newCollection(t, collectionConfig{
			metric: metricCosine, vectors: vectors, codebook: trained, shardCount: 2, version: version,
		})
		results = append(results, c.measureOneEffort(queries, searchCase{effort: ivf.BaseEffort}))
		codeCounts = append(codeCounts,
			c.replicas[0].GetSearchStatistics().ScannedCodes+c.replicas[1].GetSearchStatistics().ScannedCodes)
	}
	t.Logf("%+v, %v codes", results, codeCounts)
	assert.GreaterOrEqual(t, results[0].recall, 0.97)
	assert.Equal(t, results[0].recall, results[1].recall)
	assert.Equal(t, codeCounts[0], codeCounts[1])
}
