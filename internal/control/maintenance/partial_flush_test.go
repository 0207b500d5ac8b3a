package maintenance

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/feature"
)

func TestFlushThatEndsEarlyIsContinued(t *testing.T) { checkPartialFlushes(t, true) }

func TestWorkerOfAnEarlierReleaseIsNotAskedToEndAFlushEarly(t *testing.T) {
	checkPartialFlushes(t, false)
}

func checkPartialFlushes(t *testing.T, hasFeature bool) {
	runWithCluster(t, Config{}, func(t *testing.T, c *testCluster) {
		c.change(func() {
			c.maxFlushChunkCount = 2
			for _, member := range c.nodes {
				if !hasFeature {
					member.registration.Features &^= uint64(feature.PartialFlushes)
				}
			}
		})
		collectionID := c.createCollection("c", 1, noMetric)
		for index := range 5 {
			c.write(collectionID, makeKeys(5*index, 10), index == 3)
		}
		c.insertAndFlush(collectionID, 100, 10)
		c.requireExpectedRows(collectionID)
		flushCount := c.countTasks(func(task *seguepb.Task) bool { return task.GetFlush() != nil })
		require.Equal(t, hasFeature, flushCount > 1, "%d flushes", flushCount)
	})
}
