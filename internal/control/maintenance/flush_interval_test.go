package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func TestFlushIntervalContinuesAcrossTerms(t *testing.T) {
	const interval = time.Minute
	runWithCluster(t, Config{FlushInterval: interval}, func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		runTerms := func(termCount int) {
			for range termCount {
				c.stopLeader()
				c.startLeader()
				time.Sleep(interval * 2 / 5)
			}
		}
		countFlushes := func() int { return c.countTasks(func(task *seguepb.Task) bool { return task.GetFlush() != nil }) }
		// The first interval begins with the collection, and the second one with the first flush.
		c.write(collectionID, makeKeys(0, 10), false)
		runTerms(2)
		require.Zero(t, countFlushes())
		runTerms(1)
		require.Equal(t, 1, countFlushes())
		c.write(collectionID, makeKeys(10, 10), false)
		runTerms(1)
		require.Equal(t, 1, countFlushes())
		runTerms(2)
		require.Equal(t, 2, countFlushes())
		c.requireExpectedRows(collectionID)

		// A write to a shard that this leader has seen without records gets a whole interval.
		runTerms(1)
		c.write(collectionID, makeKeys(20, 10), false)
		time.Sleep(interval * 9 / 10)
		require.Equal(t, 2, countFlushes())
	})
}
