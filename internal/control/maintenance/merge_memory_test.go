package maintenance

import (
	"strings"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/compaction"
)

// setWorkerMemory gives every worker availableBytes above the reserve of its limit.
func (c *testCluster) setWorkerMemory(availableBytes uint64) {
	const limitBytes, reserveBytes = 64 << 30, 128 << 20
	report := &seguepb.NodeReport{MemoryLimitBytes: limitBytes, MemoryAvailableBytes: reserveBytes + availableBytes}
	c.setResources(node.CapabilityCompact, 0, report)
	c.setResources(node.CapabilityIndex, 0, report)
}

func (c *testCluster) joinBlockers() string {
	return strings.Join(c.manager.GetStorageStatus().GetBlockers(), "\n")
}

func (c *testCluster) countRuns(collectionID uint64) int {
	runIDs := map[string]bool{}
	for _, segment := range c.getContents(collectionID, 1).GetSegments() {
		runIDs[segment.GetRunId()] = true
	}
	return len(runIDs)
}

func TestMergeWaitsForAWorkerWithMemory(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		c.setResources(node.CapabilityCompact, collectionID, &seguepb.NodeReport{MemoryLimitBytes: 1 << 30})
		c.insertAndFlush(collectionID, 0, 100)
		c.insertAndFlush(collectionID, 100, 100)
		time.Sleep(time.Minute)
		require.Zero(t, c.countTasks(isRewrite))
		require.Regexp(t, `shard 1 of collection c waits, .* has 0 MiB of available memory, and needs 103 MiB`,
			c.joinBlockers())

		c.setWorkerMemory(1 << 20)
		c.waitUntil(time.Minute, "the merge", func() bool { return c.countRuns(collectionID) == 1 })
		require.Empty(t, c.joinBlockers())
		c.requireExpectedRows(collectionID)
	})
}

func TestSmallMergesContinueWhileARequestedOneWaitsForMemory(t *testing.T) {
	runWithCluster(t, Config{SegmentBytes: 1000 * testRowBytes}, func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		c.insertAndFlush(collectionID, 0, 10_000)
		c.setWorkerMemory(100_000)
		c.write(collectionID, makeKeys(0, 5), true)
		c.compact(collectionID)
		for index := range 5 {
			c.insertAndFlush(collectionID, 10_000+index, 1)
		}
		time.Sleep(time.Minute)
		require.Equal(t, 2, c.countRuns(collectionID))
		state, err := c.manager.GetCollectionState(t.Context(), &seguepb.CollectionRequest{CollectionId: collectionID})
		require.NoError(t, err)
		require.True(t, state.GetCompacting())

		c.setWorkerMemory(1 << 30)
		c.waitUntil(time.Minute, "the merge", func() bool { return c.countRuns(collectionID) == 1 })
		c.requireExpectedRows(collectionID)
	})
}

func TestWorkerWithLittleMemoryWritesSmallerSegments(t *testing.T) {
	const segmentBytes = 1000 * testRowBytes
	runWithCluster(t, Config{SegmentBytes: segmentBytes}, func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		c.insertAndFlush(collectionID, 0, 1000)
		c.insertAndFlush(collectionID, 1000, 1000)
		inputs := c.getContents(collectionID, 1)
		merge := compaction.Task{Inputs: inputs, InputBytes: 2 * segmentBytes, TargetSegmentBytes: segmentBytes}
		c.setWorkerMemory(merge.EstimateWorkerDemand(4).MemoryBytes)
		c.compact(collectionID)
		c.waitUntil(time.Minute, "the merge", func() bool { return c.countRuns(collectionID) == 1 })
		require.Zero(t, c.countTasks(func(task *seguepb.Task) bool {
			return isRewrite(task) && task.GetTargetSegmentBytes() >= segmentBytes
		}))
		c.requireExpectedRows(collectionID)
	})
}

func TestTrainingWaitsForAWorkerWithMemory(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, seguepb.Metric_METRIC_L2)
		c.setWorkerMemory(0)
		c.insertAndFlush(collectionID, 0, 1000)
		time.Sleep(time.Minute)
		countTrainings := func() int { return c.countTasks(func(task *seguepb.Task) bool { return task.GetTrain() != nil }) }
		require.Zero(t, countTrainings())
		require.Contains(t, c.joinBlockers(), "the training of collection c waits")
		c.setWorkerMemory(1 << 30)
		c.waitUntil(time.Minute, "the training", func() bool { return countTrainings() > 0 })
	})
}
