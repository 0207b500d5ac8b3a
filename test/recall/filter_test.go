package recall

import (
	"fmt"
	"testing"

	"github.com/stretchr/testify/assert"
)

func TestAFilterOnARandomFieldReadsLessThanNoFilter(t *testing.T) {
	t.Parallel()
	config, queries := newOrdinaryConfig(t, metricL2, 1000, 1)
	random := newClusteredRows(0, 0, 0)
	for row := range config.tags {
		config.tags[row] = random.Int64N(20)
	}
	config.isDeleted = func(row int) bool { return row%23 == 0 }
	c := newCollection(t, config)
	unfiltered := c.measureSearches(queries, searchCase{})
	for filter, matchesTag := range map[string]func(tag int64) bool{
		"4 <= tag < 8":             func(tag int64) bool { return tag >= 4 && tag < 8 },
		"tag in [0, 9, 19]":        func(tag int64) bool { return tag == 0 || tag == 9 || tag == 19 },
		"tag < 4 and tag % 2 == 1": func(tag int64) bool { return tag == 1 || tag == 3 },
		"tag >= 18":                func(tag int64) bool { return tag >= 18 },
		"tag == 7":                 func(tag int64) bool { return tag == 7 },
	} {
		result := c.measureSearches(queries, searchCase{filter: filter, matchesTag: matchesTag})
		assertRecall(t, result, filter)
		assert.Less(t, result.readBytes, 0.6*unfiltered.readBytes, filter)
	}
}

// Each scanned code has its row tested, and the exact scan that follows tests every row again.
func TestARareUnindexedFilterIsNotTestedTwiceOnMostRows(t *testing.T) {
	t.Parallel()
	config, queries := newOrdinaryConfig(t, metricL2, 1000, 1)
	for row := range config.tags {
		config.tags[row] = int64(row)
	}
	c := newCollection(t, config)
	const modulus, searchCount = 5000, 20
	c.measureOneEffort(queries[:searchCount], searchCase{
		filter: fmt.Sprintf("tag %% %d == 1", modulus), matchesTag: func(tag int64) bool { return tag%modulus == 1 },
	})
	assert.Less(t, c.replicas[0].GetSearchStatistics().ScannedCodes/(searchCount+1), rowCount/8)
}
