//go:build !race

package recall

import (
	"slices"
	"testing"

	"github.com/stretchr/testify/assert"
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
