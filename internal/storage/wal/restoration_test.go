package wal

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

func TestChunkThatARepairPlanFindsMissingIsStoredAgainWithItsRequestIDs(t *testing.T) {
	runCluster(t, func(c *testCluster) {
		owner := c.startOwnerOfShards("a", Limits{}, makeShard(testCollection, 1))
		sequence, err := c.resendRequest(firstSequence + 1)
		require.NoError(c, err)
		expected := c.readObject(formatTestKey(sequence))
		c.replaceObject(formatTestKey(sequence), nil)
		plan, err := c.client.RepairLog(c.ctx, testLog, nil)
		require.NoError(c, err)
		require.Len(c, plan, 1)

		time.Sleep(2 * time.Second)
		owner.kill()
		require.Equal(c, expected, c.readObject(formatTestKey(sequence)))
		c.startOwnerOfShards("b", Limits{}, makeShard(testCollection, 1))
		c.requireDeduplicated(sequence)
	})
}
