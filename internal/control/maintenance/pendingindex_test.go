package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func TestRowsAwaitTheirIndexUntilTheReplicasServeIt(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, seguepb.Metric_METRIC_L2)
		key := shardKey{collectionID, c.mirror.GetCollection(collectionID).GetShards()[0].GetId()}
		c.change(func() { c.heldPins[key] = 1 })
		c.insertAndFlush(collectionID, 0, 250)
		time.Sleep(time.Minute)
		require.Len(t, c.mirror.GetCollection(collectionID).GetCodebooks(), 1)
		require.Zero(t, c.manager.GetStorageStatus().GetRunningTaskCount())
		require.EqualValues(t, 250, c.manager.GetStorageStatus().GetPendingIndexRowCount())
		c.change(func() { delete(c.heldPins, key) })
		require.Zero(t, c.manager.GetStorageStatus().GetPendingIndexRowCount())
	})
}
