//go:build !race

package executor_test

import (
	"fmt"
	"slices"
	"testing"

	"github.com/segue-db/segue/internal/dev/knownbug"
)

// The codebook is trained on three quarters of the rows. This collection is too large for the race detector.
func TestKnownBugRecallOutsideLooseGroupsIsLowAfterGrowth(t *testing.T) {
	t.Parallel()
	vectors, _, queries := drawGroupedRows(1_000_000, 250, 200, 0.75)
	scaleElements(slices.Concat(vectors, queries), -0.1)
	trained := trainCodebook(t, metricCosine, vectors[:750_000], 1)
	c := newCollection(t, collectionConfig{metric: metricCosine, vectors: vectors, codebook: trained})
	var violation error
	if recall := c.measureSearches(queries, searchCase{}).recall; recall < 0.95 {
		violation = fmt.Errorf("the recall is %.4f, expected at least 0.95", recall)
	}
	knownbug.ExpectFailure(t, "BUG-794", violation)
}
