package maintenance

import (
	"context"
	"fmt"
	"maps"
	"slices"
	"strings"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/state"
)

const maxBlockerCount = 32

// FlushCollection returns when every write acknowledged before the call is in a segment.
func (m *Manager) FlushCollection(
	ctx context.Context,
	request *seguepb.CollectionRequest,
) (*seguepb.CollectionState, error) {
	if err := m.cluster.WaitForFlush(ctx, request.GetCollectionId()); err != nil {
		return nil, state.ConvertError(err)
	}
	return m.GetCollectionState(ctx, request)
}

// GetCollectionState returns a collection's segments and its pending work.
func (m *Manager) GetCollectionState(
	ctx context.Context,
	request *seguepb.CollectionRequest,
) (*seguepb.CollectionState, error) {
	result := &seguepb.CollectionState{}
	err := m.cluster.WaitForCollection(ctx, request.GetCollectionId(), func(*state.Collection) bool {
		collection := m.collections[request.GetCollectionId()]
		result.PendingIndexRowCount = collection.countPendingIndexRows(m.cluster.Host)
		result.Compacting = collection.training.running != nil
		listed := map[string]bool{}
		for _, shard := range collection.shards {
			result.Compacting = result.Compacting || shard.manual || shard.isStale || shard.hasTasks()
			result.Compacting = result.Compacting || len(shard.stored.ListRequestedSegments()) > 0
			for _, segment := range shard.Manifest.GetContents().GetSegments() {
				if !listed[segment.GetId()] {
					result.Segments, listed[segment.GetId()] = append(result.Segments, segment), true
				}
			}
		}
		return true
	})
	if err != nil {
		return nil, state.ConvertError(err)
	}
	return result, nil
}

// countPendingIndexRows includes the rows whose new index a serving replica has not loaded.
func (c *collectionState) countPendingIndexRows(host state.Host) (rowCount uint64) {
	if c.training.needsFlush {
		_, rowCount = c.countRows()
		return rowCount
	}
	for _, shard := range c.shards {
		lacksIndex := func(replica state.Replica) bool {
			return replica.Report.GetServing() && replica.Report.GetServingRevision() <= shard.unindexedRevision
		}
		if shard.summary.ReassignmentRowCount > 0 || shard.unindexedRowCount > 0 &&
			slices.ContainsFunc(host.ListReplicas(c.ID, shard.Description.GetId()), lacksIndex) {
			rowCount += shard.unindexedRowCount
		}
	}
	return max(rowCount, c.training.pendingRowCount)
}

// GetStorageStatus returns the state of the stored data as of the last step.
func (m *Manager) GetStorageStatus() *seguepb.StorageStatus {
	storage := &seguepb.StorageStatus{SegmentCounts: map[uint32]uint64{}, BytesByVersion: map[uint32]uint64{}}
	m.runner.Budget.FillStatus(storage)
	m.cluster.Mutex.Lock()
	defer m.cluster.Mutex.Unlock()
	storage.ConversionRemainingBytes, storage.ConversionBytesPerSecond = m.conversion.remainingBytes, uint64(
		m.conversion.byteRate.perSecond,
	)
	for _, collection := range m.collections {
		storage.RunningTaskCount += uint32(len(m.runner.ListAttemptsLocked(collection.ID)))
		storage.PendingIndexRowCount += collection.countPendingIndexRows(m.cluster.Host)
		for _, shard := range collection.shards {
			storage.UnflushedBytes += shard.LogState.GetUnflushedBytes()
			storage.CompactionPressure = max(storage.CompactionPressure, float32(shard.debt.Pressure))
			for version, count := range shard.summary.SegmentCounts {
				storage.SegmentCounts[version] += count
			}
			for version, sizeBytes := range shard.summary.BytesByVersion {
				storage.BytesByVersion[version] += sizeBytes
			}
		}
	}
	for _, log := range m.cluster.Logs {
		trimPoint := max(log.TrimPoint, 1)
		storage.UntrimmedChunkCount += max(log.Report.GetEndSequence(), trimPoint) - trimPoint
	}
	storage.Converted = m.hasReachedGoalLocked(storage.UnflushedBytes)
	m.garbage.FillStatusLocked(storage)
	storage.Blockers = m.appendBlockersLocked(m.auditor.AppendBlockersLocked(storage.Blockers))
	return storage
}

func (m *Manager) appendBlockersLocked(blockers []string) []string {
	blockers = append(blockers, m.listDowngradeBlockersLocked()...)
	if m.runner.Pool.ReaderError != nil {
		blockers = append(blockers, m.runner.Pool.ReaderError.Error())
	}
	if m.cluster.Record.GetConversionPaused() &&
		(m.conversion.remainingBytes > 0 || !gate.IsConverted(m.cluster.Record)) {
		blockers = append(blockers, state.PausedConversionBlocker)
	}
	if nodeID := m.findOldProxyLocked(); nodeID != "" && !gate.IsConverted(m.cluster.Record) {
		blockers = append(
			blockers,
			fmt.Sprintf("proxy %s has not reported write generation %d", nodeID, m.conversion.generation),
		)
	}
	blockers = slices.AppendSeq(m.appendHeldCollectionsLocked(blockers), maps.Values(m.headroom.blockers))
	for nodeID, member := range m.runner.Pool.Nodes {
		for _, replica := range member.Report.GetReplicas() {
			collection := m.collections[replica.GetCollectionId()]
			if collection != nil && strings.Contains(replica.GetError(), memory.ErrExhausted.Error()) {
				blockers = append(blockers, fmt.Sprintf("shard %d of collection %s on node %s: %s",
					replica.GetShardId(), collection.Name, nodeID, replica.GetError()))
			}
		}
	}
	blockers = m.runner.AppendBlockersLocked(blockers)
	blockers = m.conversion.backoff.AppendBlocker(blockers, "the completion of conversion")
	blockers = m.trimFailures.AppendBlocker(blockers, "the trimming of the logs")
	required := map[string]bool{}
	for _, collection := range m.collections {
		required[node.CapabilityIndex] = required[node.CapabilityIndex] || collection.training.planned != nil
		blockers = collection.training.backoff.AppendBlocker(blockers, "the training of collection %s", collection.Name)
		if planned := collection.training.planned; planned != nil && collection.training.running == nil {
			demand := planned.EstimateWorkerDemand(collection.Record)
			if cause := findMemoryShortage(&m.runner.Pool, node.CapabilityIndex, demand); cause != nil {
				blockers = append(
					blockers,
					fmt.Sprintf("the training of collection %s waits, because %v", collection.Name, cause),
				)
			}
		}
		blockers = collection.splitBackoff.AppendBlocker(blockers, "the split of collection %s", collection.Name)
		for _, shard := range collection.shards {
			shardID := shard.Description.GetId()
			required[node.CapabilityFlush] = required[node.CapabilityFlush] || !shard.flush.dirtyTime.IsZero()
			if len(shard.planned) > 0 {
				required[getCapability(shard.planned[0])] = true
			}
			if shard.isOverloaded() {
				blockers = append(
					blockers,
					fmt.Sprintf(
						"writes are refused until the compaction of shard %d of collection %s catches up",
						shardID,
						collection.Name,
					),
				)
			}
			if cause := shard.shortage.cause; cause != nil {
				subject := fmt.Sprintf("the compaction of shard %d of collection %s", shardID, collection.Name)
				blockers = append(blockers, fmt.Sprintf("%s waits, because %v", subject, cause))
			}
			if shard.flush.backoff.FailureCount > 0 {
				blockers = shard.flush.backoff.AppendBlocker(
					blockers,
					"the flush of shard %d of collection %s",
					shardID,
					collection.Name,
				)
			}
			for inputID, failure := range shard.failures {
				blockers = failure.AppendBlocker(
					blockers,
					"the compaction of %s in shard %d of collection %s",
					inputID,
					shardID,
					collection.Name,
				)
			}
		}
	}
	for capability, isRequired := range required {
		if isRequired && !m.runner.Pool.HasWorker(capability) {
			blockers = append(
				blockers,
				fmt.Sprintf(
					"no available node has the capability %s for generation %d",
					capability,
					m.runner.Pool.Generation,
				),
			)
		}
	}
	slices.Sort(blockers)
	if len(blockers) > maxBlockerCount {
		blockers = append(blockers[:maxBlockerCount], fmt.Sprintf("and %d more", len(blockers)-maxBlockerCount))
	}
	return blockers
}
