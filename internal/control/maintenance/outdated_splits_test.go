package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"
)

// requireRefusalAfterRollback rolls the record of collection 1 back with its shadow, and puts it back after a repair.
func (c *testCluster) requireRefusalAfterRollback(oldRecord []byte) {
	lastRecord := c.readObject(recordKey)
	c.failOverWithoutShadows(recordKey, oldRecord)
	time.Sleep(time.Second)
	result := c.repair()
	require.Empty(c.t, result.GetRepaired())
	require.Contains(c.t, result.GetRemaining()[0].GetRemedy(), "older than a split")
	c.requireFrozen(1)
	c.replaceObject(recordKey, lastRecord)
	c.requireRecovered(1)
}

func TestRecordFromBeforeSeveralSplitsIsNotRepairedAtTheCostOfTheirShards(t *testing.T) {
	config := newTestConfig()
	config.SplitRows = 500
	runWithCluster(t, config, func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		oldRecord := c.readObject(recordKey)
		c.insertAndFlush(collectionID, 0, 1500)
		time.Sleep(3 * settleDelay)
		require.Len(t, c.mirror.GetCollectionRecords(collectionID).Manifests, 4)
		c.requireRefusalAfterRollback(oldRecord)
	})
}

func TestFileThatLaterShardsHaveReplacedIsNotRemoved(t *testing.T) {
	config := newTestConfig()
	config.SplitRows = 500
	runWithCluster(t, config, func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		c.insertAndFlush(collectionID, 0, 300)
		// The snapshot keeps the parent's manifest, but not its later segment.
		c.createSnapshot("backup", "c")
		oldRecord := c.readObject(recordKey)
		c.insertAndFlush(collectionID, 300, 300)
		time.Sleep(settleDelay)
		c.compact(collectionID)
		time.Sleep(settleDelay)
		c.requireRefusalAfterRollback(oldRecord)
	})
}
