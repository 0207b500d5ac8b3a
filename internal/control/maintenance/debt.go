package maintenance

import (
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/control/throttle"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// flushRateTimeConstant spans several flushes of a shard.
const flushRateTimeConstant = time.Minute

// recordFlushLocked counts each file as the budget charges it, which for a small file is far more than its size.
func (m *Manager) recordFlushLocked(shard *shardState, segments []*seguepb.Segment) {
	var costBytes uint64
	for _, file := range catalog.ListFiles(&seguepb.ShardContents{Segments: segments}) {
		costBytes += throttle.ComputeCost(file.GetSizeBytes())
	}
	shard.flush.byteRate.addAmount(float64(costBytes), time.Now(), flushRateTimeConstant)
	shard.flush.replicaCount = len(m.cluster.Host.ListReplicas(shard.collection.ID, shard.Description.GetId()))
}

// isOverloaded reports whether the shard's writes must wait. They never wait for a shard whose tasks all fail.
func (s *shardState) isOverloaded() bool {
	return s.debt.IsOverloaded && s.collection.IsIntact && s.hasTasks()
}

func (c *collectionState) selectEarlyMerge() {
	debts := make([]compaction.Debt, len(c.shards))
	for index, shard := range c.shards {
		debts[index] = shard.debt
	}
	c.earlyMergeShard = nil
	if index := compaction.SelectEarlyMerge(debts); index >= 0 {
		c.earlyMergeShard = c.shards[index]
	}
}

// applyDebtLocked gives the budget the rate that compaction needs, and refuses writes where that has
// not been enough.
func (m *Manager) applyDebtLocked(now time.Time) {
	requiredRate, overloadedIDs := 0.0, map[uint64]bool{}
	for _, collection := range m.collections {
		for _, shard := range collection.shards {
			// A bulk load ends, so its compaction can wait for searches.
			if collection.training.loading {
				shard.flush.byteRate = rateMeter{}
			}
			// Writes that are refused for the debt must not lower the rate that repays it.
			if shard.isOverloaded() {
				shard.flush.byteRate.sampleTime = now
			}
			shard.flush.byteRate.addAmount(0, now, flushRateTimeConstant)
			requiredRate += compaction.ComputeRequiredRate(
				shard.debt,
				shard.flush.byteRate.perSecond,
				shard.flush.replicaCount,
			)
			if shard.isOverloaded() {
				overloadedIDs[collection.ID] = true
			}
		}
	}
	m.runner.Budget.SetRequiredRate(requiredRate)
	m.cluster.Host.SetOverloadedCollections(overloadedIDs)
}
