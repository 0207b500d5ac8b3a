package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func TestConversionsUseExtraSlotsAndPreferTheShardWithTheMostOldBytes(t *testing.T) {
	// Each of the two workers has 2 background slots and 8 extra slots.
	const slotCount, smallShardCount = 20, 32
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		largeID, smallID := c.createCollection(
			"large",
			1,
			noMetric,
		), c.createCollection(
			"small",
			smallShardCount,
			noMetric,
		)
		c.insertAndFlush(largeID, 0, 40*segmentRows)
		c.insertAndFlush(smallID, 0, smallShardCount*segmentRows)
		c.delayRewrites(time.Minute)
		c.armGate()
		time.Sleep(30 * time.Second)
		require.Equal(t, slotCount, c.countTasks((*seguepb.Task).GetConversion))
		require.Equal(t, maxPreferredRank, c.countTasks(func(task *seguepb.Task) bool {
			return task.GetConversion() && task.GetCollection().GetId() == largeID
		}))
		c.waitUntil(time.Hour, "conversion", c.isConverted)
		c.requireExpectedRows(largeID)
		c.requireExpectedRows(smallID)
	})
}

func TestConversionsGetNoExtraSlotsWhileAnUrgentMergeRuns(t *testing.T) {
	const rowCount, backgroundSlotCount = 2000, 4
	runWithCluster(t, Config{SegmentBytes: 4 * rowCount * testRowBytes}, func(t *testing.T, c *testCluster) {
		oldID, busyID := c.createCollection("old", 32, noMetric), c.createCollection("busy", 1, noMetric)
		c.insertAndFlush(oldID, 0, rowCount)
		c.delayRewrites(time.Hour)
		for index := 0; c.manager.GetStorageStatus().GetCompactionPressure() < urgentPressure; index++ {
			require.Less(t, index, 200)
			c.insertAndFlush(busyID, index*rowCount, rowCount)
		}
		c.armGate()
		time.Sleep(30 * time.Second)
		require.Equal(t, backgroundSlotCount, c.countTasks(isRewrite))
	})
}
