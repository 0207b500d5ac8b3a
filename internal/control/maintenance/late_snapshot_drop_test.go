package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
)

func TestConversionWaitsForTheOldFilesOfADroppedSnapshot(t *testing.T) {
	t.Run("same leader", func(t *testing.T) { checkLateSnapshotDrop(t, false) })
	t.Run("new leader", func(t *testing.T) { checkLateSnapshotDrop(t, true) })
}

func checkLateSnapshotDrop(t *testing.T, replacesLeader bool) {
	config := newTestConfig()
	config.GracePeriod = time.Minute
	runWithCluster(t, config, func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("c", 1, noMetric)
		c.insertAndFlush(collectionID, 0, 300)
		c.createSnapshot("backup", "c")
		// The grace period of these files, which the snapshot lacks, delays the end of the conversion.
		c.insertAndFlush(collectionID, 300, 300)
		c.armGate()
		time.Sleep(config.GracePeriod / 2)
		require.False(t, c.isConverted())

		_, err := c.manager.DropSnapshot(t.Context(), &seguepb.SnapshotRequest{Name: "backup"})
		require.NoError(t, err)
		if replacesLeader {
			time.Sleep(5 * time.Second)
			c.stopLeader()
			c.startLeader()
		}
		c.waitUntil(2*config.GracePeriod, "conversion", c.isConverted)
		require.Empty(t, c.listOldKeys())
		c.requireExpectedRows(collectionID)
	})
}
