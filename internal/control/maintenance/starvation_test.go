package maintenance

import (
	"context"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
)

func TestMergesOfTinyRunsDoNotStarveAShardWithManyDeadRows(t *testing.T) {
	const rowCount, busyShardCount = 2000, 32
	runWithCluster(t, Config{SegmentBytes: 4 * rowCount * testRowBytes}, func(t *testing.T, c *testCluster) {
		busyID, updatedID := c.createCollection("busy", busyShardCount, noMetric), c.createCollection("c", 1, noMetric)
		c.delayRewrites(2 * time.Second)
		flushTinyRuns := func(duration time.Duration) {
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
				c.insertAndFlush(busyID, 0, 2*busyShardCount)
			}
		}
		deadRowCounts := map[string]uint64{}
		for range 3 {
			for _, segment := range c.getContents(updatedID, 1).GetSegments() {
				deadRowCounts[segment.GetId()] = segment.GetRowCount()
			}
			c.insertAndFlush(updatedID, 0, rowCount)
		}
		flushTinyRuns(5 * time.Second)
		require.Len(t, c.getContents(updatedID, 1).GetSegments(), 3)

		c.change(func() { c.deadRowCounts = deadRowCounts })
		flushTinyRuns(15 * time.Second)
		require.Equal(t, 1, len(c.getContents(updatedID, 1).GetSegments()))
		c.requireExpectedRows(updatedID)
	})
}

func TestOldFilesThatAMergeHasClaimedGetTheConversionsShareOfTheSlots(t *testing.T) {
	const rowCount, busyShardCount = 2000, 32
	runWithCluster(t, Config{SegmentBytes: 4 * rowCount * testRowBytes}, func(t *testing.T, c *testCluster) {
		busyID, oldID := c.createCollection("busy", busyShardCount, noMetric), c.createCollection("c", 1, noMetric)
		c.delayRewrites(2 * time.Second)
		flushTinyRuns := func(duration time.Duration) {
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); {
				c.insertAndFlush(busyID, 0, 2*busyShardCount)
			}
		}
		flushTinyRuns(20 * time.Second)
		c.insertAndFlush(oldID, 0, 10)
		c.insertAndFlush(oldID, 10, 10)
		c.armGate()
		c.commitAsProxy()
		flushTinyRuns(30 * time.Second)
		for _, segment := range c.getContents(oldID, 1).GetSegments() {
			require.EqualValues(t, 2, segment.GetFiles()[0].GetVersion())
		}
		c.requireExpectedRows(oldID)
	})
}

func TestMergesOfTinyRunsYieldTheirSlotsToTheConversion(t *testing.T) {
	const shardCount, segmentRowCount, flushedRowCount = 32, 256, 12
	runWithCluster(t, Config{SegmentBytes: segmentRowCount * testRowBytes}, func(t *testing.T, c *testCluster) {
		collectionID, rowCount := c.createCollection("c", shardCount, noMetric), shardCount*segmentRowCount*3/2
		c.insertAndFlush(collectionID, 0, rowCount)
		c.delayRewrites(2 * time.Second)
		flushTinyRuns := func() {
			c.insertAndFlush(collectionID, rowCount, shardCount*flushedRowCount)
			rowCount += shardCount * flushedRowCount
			time.Sleep(4 * time.Second)
		}
		for range 20 {
			flushTinyRuns()
		}
		c.armGate()
		c.commitAsProxy()
		// Each shard needs 3 tasks, so the 4 slots need 48 s.
		startTime := time.Now()
		for flushTinyRuns(); c.manager.GetStorageStatus().GetConversionRemainingBytes() > 0; flushTinyRuns() {
			require.Less(t, time.Since(startTime), 75*time.Second)
		}
		c.requireExpectedRows(collectionID)
	})
}

func TestNoMergeTakesTheConversionsSlotWhileItsTaskCommits(t *testing.T) {
	const busyShardCount, segmentRowCount, conversionCount = 24, 8, 10
	runWithCluster(t, Config{SegmentBytes: segmentRowCount * testRowBytes}, func(t *testing.T, c *testCluster) {
		c.insertAndFlush(c.createCollection("old", 1, noMetric), 0, 100*segmentRowCount)
		c.setConversionPaused(true)
		c.armGate()
		c.commitAsProxy()
		c.delayRewrites(4 * time.Second)
		busyID, rowCount := c.createCollection("busy", busyShardCount, noMetric), 0
		flushRuns := func(duration time.Duration) {
			for deadline := time.Now().Add(duration); time.Now().Before(deadline); rowCount += 4 * busyShardCount {
				c.insertAndFlush(busyID, rowCount, 4*busyShardCount)
			}
		}
		flushRuns(20 * time.Second)
		c.setConversionPaused(false)
		flushRuns(conversionCount * 4 * time.Second)
		require.GreaterOrEqual(t, c.countTasks((*seguepb.Task).GetConversion), conversionCount-1)
	})
}

func (c *testCluster) delayRewrites(delay time.Duration) {
	c.change(func() {
		c.interceptTask = func(ctx context.Context, task *seguepb.Task, _ *seguepb.TaskResult) error {
			if isRewrite(task) {
				syncutil.Sleep(ctx, delay)
			}
			return ctx.Err()
		}
	})
}
