package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func TestRetrainingReplacesTheCodebookOnce(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, seguepb.Metric_METRIC_L2)
		request := &seguepb.CollectionRequest{CollectionId: collectionID}
		_, err := c.manager.RetrainCollection(t.Context(), request)
		require.ErrorContains(t, err, "0 codebooks and 0 flushed rows")

		c.insertAndFlush(collectionID, 0, 250)
		time.Sleep(time.Minute)
		previousIDs := listActiveCodebookIDs(c.mirror.GetCollection(collectionID))
		_, err = c.manager.RetrainCollection(t.Context(), request)
		require.NoError(t, err)
		nextIDs := listActiveCodebookIDs(c.mirror.GetCollection(collectionID))
		require.Len(t, nextIDs, 1)
		require.NotEqual(t, previousIDs, nextIDs)
		time.Sleep(time.Minute)
		require.Equal(t, nextIDs, listActiveCodebookIDs(c.mirror.GetCollection(collectionID)))
		require.Zero(t, c.manager.GetStorageStatus().GetPendingIndexRowCount())
	})
}

func TestASlowTrainingIsRepeatedOnAnotherWorker(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, seguepb.Metric_METRIC_L2)
		isTraining := func(task *seguepb.Task) bool { return task.GetTrain() != nil }
		c.holdTasks(func(task *seguepb.Task) bool { return isTraining(task) && c.countTasks(isTraining) == 1 })
		c.insertAndFlush(collectionID, 0, 250)
		time.Sleep(trainingHedgeDelay - time.Second)
		require.Equal(t, 1, c.countTasks(isTraining))

		c.waitUntil(10*time.Second, "the reassignment", func() bool {
			status := c.manager.GetStorageStatus()
			return status.GetPendingIndexRowCount() == 0 && status.GetRunningTaskCount() == 0
		})
		var nodeIDs []string
		for index, task := range c.tasks {
			if isTraining(task) {
				nodeIDs = append(nodeIDs, c.taskNodeIDs[index])
			}
		}
		require.ElementsMatch(t, []string{"data-1", "data-2"}, nodeIDs)
		require.Len(t, c.mirror.GetCollection(collectionID).GetCodebooks(), 1)
		c.waitUntil(
			time.Minute,
			"the deletion of the unused codebook",
			func() bool { return c.hasNoGarbage(collectionID) },
		)
	})
}

func TestRunsAreMergedDuringALongTraining(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, seguepb.Metric_METRIC_L2)
		c.holdTasks(func(task *seguepb.Task) bool { return task.GetTrain() != nil })
		for flush := range 60 {
			c.insertAndFlush(collectionID, 50*flush, 50)
		}
		require.Positive(t, c.countTasks(isRewrite))
	})
}
