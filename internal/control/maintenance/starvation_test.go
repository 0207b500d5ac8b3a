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
		c.change(func() {
			c.interceptTask = func(ctx context.Context, task *seguepb.Task, _ *seguepb.TaskResult) error {
				if isRewrite(task) {
					syncutil.Sleep(ctx, 2*time.Second)
				}
				return ctx.Err()
			}
		})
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
		c.change(func() {
			c.interceptTask = func(ctx context.Context, task *seguepb.Task, _ *seguepb.TaskResult) error {
				if isRewrite(task) {
					syncutil.Sleep(ctx, 2*time.Second)
				}
				return ctx.Err()
			}
		})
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
