package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
)

// commitAsProxy does what a proxy does before it encodes a write.
func (c *testCluster) commitAsProxy() {
	_, err := c.keeper.AcquireWriteGeneration(c.t.Context())
	require.NoError(c.t, err)
}

func (c *testCluster) getGateState() seguepb.GateState {
	return c.keeper.GetCluster().GetGate().GetState()
}

func TestClusterWithNothingToWriteStaysArmedAndIsConverted(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.createCollection("empty", 2, noMetric)
		c.insertAndFlush(c.createCollection("dropped", 1, noMetric), 0, 100)
		c.dropCollection("dropped")
		// The log has a new owner, so only a flush task can show that the empty shards have no record.
		c.write(c.createCollection("other", 1, noMetric), nil, false)
		c.change(func() { c.firstKnownSequence = uint64(len(c.chunks)) + 1 })
		taskCount := c.countTasks(func(*seguepb.Task) bool { return true })
		c.armGate()
		require.False(t, c.isConverted())
		c.waitUntil(time.Minute, "conversion", c.isConverted)
		require.Greater(t, c.countTasks(func(*seguepb.Task) bool { return true }), taskCount)
		require.Empty(t, c.listOldKeys())
		require.EqualValues(t, len(c.chunks)+1, c.getTrimPoint())

		time.Sleep(time.Hour)
		require.True(t, c.isConverted())
		require.Equal(t, gate.Armed, c.getGateState())
		require.EqualValues(t, 1, c.readConvertedGeneration())

		c.commitAsProxy()
		c.waitUntil(time.Minute, "conversion", c.isConverted)
		require.EqualValues(t, 2, c.readConvertedGeneration())
	})
}

// A proxy that has not seen the armed gate still writes old records.
func TestOldRecordUnderAnArmedGateIsFlushedAndConverted(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		c.armGate()
		c.waitUntil(time.Minute, "conversion", c.isConverted)
		c.write(collectionID, makeKeys(0, 5), false)
		time.Sleep(time.Second)
		require.False(t, c.isConverted())
		c.waitUntil(2*time.Minute, "conversion", c.isConverted)
		require.Equal(t, gate.Committed, c.getGateState())
		require.Empty(t, c.listOldKeys())
		c.requireExpectedRows(collectionID)
	})
}

func TestFlushDoesNotCommitTheGateWhileConversionIsPaused(t *testing.T) {
	runWithCluster(t, newTestConfig(), func(t *testing.T, c *testCluster) {
		c.write(c.createCollection("c", 1, noMetric), makeKeys(0, 5), false)
		c.setConversionPaused(true)
		c.armGate()
		time.Sleep(time.Hour)
		require.Equal(t, map[uint32]uint64{1: 1}, c.manager.GetStorageStatus().GetSegmentCounts())
		require.Equal(t, gate.Armed, c.getGateState())
		require.False(t, c.isConverted())
	})
}
