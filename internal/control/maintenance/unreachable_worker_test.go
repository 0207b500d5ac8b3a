package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestUnreachableWorkersAreReportedAsABlocker(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		c.change(func() { c.nodes["data-1"].isUnreachable, c.nodes["data-2"].isUnreachable = true, true })
		c.write(collectionID, makeKeys(0, 10), false)
		time.Sleep(time.Second)
		require.Equal(t, []string{"no available node has the capability flush for generation 1"},
			c.manager.GetStorageStatus().GetBlockers())

		c.change(func() { c.nodes["data-2"].isUnreachable = false })
		c.insertAndFlush(collectionID, 10, 10)
		require.Empty(t, c.manager.GetStorageStatus().GetBlockers())
		c.change(func() { require.NotContains(t, c.taskNodeIDs, "data-1") })
	})
}
