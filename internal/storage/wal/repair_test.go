package wal

import (
	"testing"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/internal/storage/catalog"
)

func TestOwnerReplacesNoChunkThatThePlanLacks(t *testing.T) {
	runWithAndWithoutCopies(t, func(c *testCluster, hasCopies bool) {
		first := c.startOwner("a", Limits{})
		first.copiesFail.Store(!hasCopies)
		c.appendNumbers(6)
		c.requireStoredEnd(8, hasCopies)
		first.kill()
		c.replaceObject(formatTestKey(3), nil)
		c.requireRefusal(c.startOwnerOfShards("b", Limits{}, makeShard(testCollection, 1)), 3)
		plan, err := c.client.RepairLog(c.ctx, testLog, nil)
		require.NoError(c, err)
		c.replaceObject(formatTestKey(5), nil)
		if hasCopies {
			c.replaceObject(catalog.FormatChunkCopyKey(testLog, 5), nil)
		}
		_, err = c.client.RepairLog(c.ctx, testLog, plan)
		require.ErrorContains(c, err, "changed since the plan")
		require.NotContains(c, c.readTypes(), uint64(5))
		require.Len(c, c.repairLog(), 2)
	})
}
