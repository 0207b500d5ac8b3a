package maintenance

import (
	"context"
	"sync"
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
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

// checkDropBeforeTheEndOfAConversion runs dropSnapshot while only a grace period delays the end of a conversion.
func checkDropBeforeTheEndOfAConversion(t *testing.T, dropSnapshot func(t *testing.T, c *testCluster)) {
	config := newTestConfig()
	config.GracePeriod = time.Minute
	runWithCluster(t, config, func(t *testing.T, c *testCluster) {
		c.insertAndFlush(c.createCollection("c", 1, noMetric), 0, 300)
		c.createSnapshot("backup", "c")
		c.insertAndFlush(1, 300, 300)
		c.armGate()
		time.Sleep(config.GracePeriod / 2)
		dropSnapshot(t, c)
		c.waitUntil(2*config.GracePeriod, "conversion", c.isConverted)
		require.Empty(t, c.listOldKeys())
	})
}

func TestConversionWaitsForASnapshotThatTheLeaderReleasedJustBeforeItFailed(t *testing.T) {
	checkDropBeforeTheEndOfAConversion(t, func(t *testing.T, c *testCluster) {
		graceTimes, _ := c.etcdValues.Load("grace-times")
		require.NotEmpty(t, graceTimes)
		_, err := c.manager.DropSnapshot(t.Context(), &seguepb.SnapshotRequest{Name: "backup"})
		require.NoError(t, err)
		c.waitUntil(time.Minute, "release", func() bool { return len(c.mirror.GetDirectory().GetSnapshots()) == 0 })
		c.stopLeader()
		c.etcdValues.Store("grace-times", graceTimes)
		c.startLeader()
	})
}

func TestConversionWaitsForASnapshotThatIsDroppedDuringItsLastSwap(t *testing.T) {
	checkDropBeforeTheEndOfAConversion(t, func(t *testing.T, c *testCluster) {
		swapStarted, dropReturned := make(chan struct{}), make(chan struct{})
		var firstSwap sync.Once
		c.store.SetInterceptor(func(_ context.Context, request objstore.Request, apply func() error) error {
			isFirstSwap := false
			if request.Method == "PUT" && request.Key == catalog.ClusterKey {
				firstSwap.Do(func() { isFirstSwap = true })
			}
			if isFirstSwap {
				close(swapStarted)
				<-dropReturned
			}
			return apply()
		})
		<-swapStarted
		_, err := c.manager.DropSnapshot(t.Context(), &seguepb.SnapshotRequest{Name: "backup"})
		wasConverted := gate.IsConverted(c.keeper.GetCluster())
		close(dropReturned)
		require.NoError(t, err)
		require.False(t, wasConverted)
	})
}
