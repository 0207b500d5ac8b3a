package maintenance

import (
	"testing"
	"time"

	"github.com/stretchr/testify/require"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/control/throttle"
)

func TestRequiredRateCountsASmallFlushAtItsCostInTheBudget(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("small", 1, seguepb.Metric_METRIC_UNSPECIFIED)
		c.insertAndFlush(collectionID, 0, 1)
		c.manager.cluster.Mutex.Lock()
		defer c.manager.cluster.Mutex.Unlock()
		expectedRate := float64(throttle.ComputeCost(testRowBytes)) / flushRateTimeConstant.Seconds()
		require.InEpsilon(t, expectedRate, c.manager.collections[collectionID].shards[0].flush.byteRate.perSecond, 0.05)
	})
}

func TestRequiredRateDoesNotDecayWhileWritesAreRefused(t *testing.T) {
	runWithCluster(t, Config{}, func(t *testing.T, c *testCluster) {
		collectionID := c.createCollection("small", 1, seguepb.Metric_METRIC_UNSPECIFIED)
		c.insertAndFlush(collectionID, 0, 1)
		c.manager.cluster.Mutex.Lock()
		defer c.manager.cluster.Mutex.Unlock()
		shard := c.manager.collections[collectionID].shards[0]
		expectedRate := shard.flush.byteRate.perSecond
		shard.debt.IsOverloaded, shard.planned = true, []*compaction.Task{{}}
		c.manager.applyDebtLocked(time.Now().Add(10 * time.Minute))
		shard.planned = nil
		require.InEpsilon(t, expectedRate, shard.flush.byteRate.perSecond, 0.001)
	})
}
