package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func TestACompletedCompactionHasRemovedEarlierDeletes(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 2, seguepb.Metric_METRIC_UNSPECIFIED)
		c.insertAndFlush(collectionID, 0, 1000)
		var deletedCount int
		deleteAndCompact := func() {
			c.write(collectionID, makeKeys(deletedCount, 5), true)
			deletedCount += 5
			c.compact(collectionID)
		}
		requireRemoval := func(scenario string) {
			var state *seguepb.CollectionState
			c.waitUntil(time.Minute, scenario, func() bool {
				var err error
				state, err = c.manager.GetCollectionState(
					t.Context(),
					&seguepb.CollectionRequest{CollectionId: collectionID},
				)
				require.NoError(t, err)
				return !state.GetCompacting()
			})
			var rowCount uint64
			for _, segment := range state.GetSegments() {
				rowCount += segment.GetRowCount()
			}
			require.EqualValues(t, 1000-deletedCount, rowCount, scenario)
		}
		deleteAndCompact()
		requireRemoval("without a flush")

		release := c.holdTasks(isRewrite)
		deleteAndCompact()
		time.Sleep(time.Second)
		deleteAndCompact()
		release()
		requireRemoval("during another compaction")

		release = c.holdTasks(isRewrite)
		deleteAndCompact()
		c.stopLeader()
		release()
		c.startLeader()
		requireRemoval("across a change of leader")
	})
}
