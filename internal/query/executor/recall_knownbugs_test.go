//go:build !race

package executor_test

import (
	"fmt"
	"testing"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

// Collections of up to 400,000 rows did not show the bug. This one is too large for the race detector.
func TestKnownBugLooseGroupsInAMillionRowsHaveLowRecall(t *testing.T) {
	t.Parallel()
	vectors, groups, queries := drawGroupedRows(1_000_000, 250, 200, 0.75)
	c := newCollection(t, collectionConfig{metric: metricL2, vectors: vectors, tags: groups})
	var violation error
	if recall := c.measureSearches(queries, searchCase{}).recall; recall < 0.95 {
		violation = fmt.Errorf("the recall is %.4f, expected at least 0.95", recall)
	}
	knownbug.ExpectFailure(t, "BUG-794", violation)
}
