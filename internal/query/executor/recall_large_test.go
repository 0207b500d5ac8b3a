//go:build !race

package executor_test

import "testing"

// Such groups need no second pass in up to 400,000 rows. This collection is too large for the race detector.
func TestRecallOutsideLooseGroupsInAMillionRows(t *testing.T) {
	t.Parallel()
	vectors, groups, queries := drawGroupedRows(1_000_000, 250, 200, 0.75)
	c := newCollection(t, collectionConfig{metric: metricL2, vectors: vectors, tags: groups})
	if recall := c.measureSearches(queries, searchCase{}).recall; recall < 0.95 {
		t.Errorf("the recall is %.4f, expected at least 0.95", recall)
	}
}
