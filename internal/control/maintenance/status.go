package maintenance

import (
	"context"
	"errors"
	"fmt"
	"slices"

	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/node"
)

const maxBlockerCount = 32

var errStopped = status.Error(codes.Unavailable, "the coordinator has stopped leading")

// convertError returns err as a gRPC status. An error of the bucket or of a log can be retried.
func convertError(err error) error {
	if _, isStatus := status.FromError(err); isStatus {
		return err
	}
	if errors.Is(err, context.Canceled) || errors.Is(err, context.DeadlineExceeded) {
		return status.FromContextError(err).Err()
	}
	return status.Error(codes.Unavailable, err.Error())
}

// waitForCollection is waitUntil for a condition on a collection that must exist.
func (m *Manager) waitForCollection(ctx context.Context, collectionID uint64, isDone func(*collectionState) bool) error {
	return m.waitUntil(ctx, func() (bool, error) {
		collection := m.collections[collectionID]
		if collection == nil || collection.dropped {
			return false, status.Errorf(codes.NotFound, "collection %d does not exist", collectionID)
		}
		return isDone(collection), nil
	})
}

// FlushCollection returns when every write acknowledged before the call is in a segment.
func (m *Manager) FlushCollection(ctx context.Context, request *seguepb.CollectionRequest) (*seguepb.CollectionState, error) {
	if err := m.flushCollection(ctx, request.GetCollectionId()); err != nil {
		return nil, convertError(err)
	}
	return m.GetCollectionState(ctx, request)
}

// CompactCollection requests a merge of each shard into one sorted run, and returns at once.
func (m *Manager) CompactCollection(ctx context.Context, request *seguepb.CollectionRequest) (*seguepb.CollectionState, error) {
	err := m.waitForCollection(ctx, request.GetCollectionId(), func(collection *collectionState) bool {
		for _, shard := range collection.shards {
			shard.manual = true
		}
		return true
	})
	if err != nil {
		return nil, convertError(err)
	}
	return m.GetCollectionState(ctx, request)
}

// GetCollectionState returns a collection's segments and its pending work.
func (m *Manager) GetCollectionState(ctx context.Context, request *seguepb.CollectionRequest) (*seguepb.CollectionState, error) {
	state := &seguepb.CollectionState{}
	err := m.waitForCollection(ctx, request.GetCollectionId(), func(collection *collectionState) bool {
		state.PendingIndexRowCount, state.Compacting = collection.countPendingIndexRows(), collection.training.running
		listed := map[string]bool{}
		for _, shard := range collection.shards {
			state.Compacting = state.Compacting || shard.manual || shard.isStale || len(shard.planned)+len(shard.running) > 0
			for _, segment := range shard.Manifest.GetContents().GetSegments() {
				if !listed[segment.GetId()] {
					state.Segments, listed[segment.GetId()] = append(state.Segments, segment), true
				}
			}
		}
		return true
	})
	if err != nil {
		return nil, convertError(err)
	}
	return state, nil
}

func (c *collectionState) countPendingIndexRows() (rowCount uint64) {
	if c.training.needsFlush {
		_, rowCount = c.countRows()
		return rowCount
	}
	for _, shard := range c.shards {
		rowCount += shard.summary.ReassignmentRowCount
	}
	return max(rowCount, c.training.pendingRowCount)
}

// GetStorageStatus returns the state of the stored data as of the last step.
func (m *Manager) GetStorageStatus() *seguepb.StorageStatus {
	storage := &seguepb.StorageStatus{SegmentCounts: map[uint32]uint64{}, BytesByVersion: map[uint32]uint64{}}
	m.budget.fillStatus(storage)
	m.mutex.Lock()
	defer m.mutex.Unlock()
	// The gate may have changed since the step.
	cluster := m.env.Gate.GetCluster()
	storage.Converted = m.conversion.filesConverted && !gate.IsPending(cluster.GetGate()) &&
		gate.IsConverted(cluster) && m.conversion.generation == gate.GetWriteGeneration(cluster.GetGate())
	storage.ConversionRemainingBytes, storage.ConversionBytesPerSecond = m.conversion.remainingBytes, uint64(m.conversion.byteRate.perSecond)
	for _, collection := range m.collections {
		storage.RunningTaskCount += uint32(len(collection.attempts))
		storage.UnreferencedBytes += collection.garbage.unreferencedBytes
		storage.PendingIndexRowCount += collection.countPendingIndexRows()
		for _, shard := range collection.shards {
			storage.UnflushedBytes += shard.logState.GetUnflushedBytes()
			storage.CompactionPressure = max(storage.CompactionPressure, float32(shard.debt.Pressure))
			for version, count := range shard.summary.SegmentCounts {
				storage.SegmentCounts[version] += count
			}
			for version, sizeBytes := range shard.summary.BytesByVersion {
				storage.BytesByVersion[version] += sizeBytes
			}
		}
	}
	for _, log := range m.logs {
		trimPoint := max(log.trimPoint, 1)
		storage.UntrimmedChunkCount += max(log.report.GetEndSequence(), trimPoint) - trimPoint
	}
	storage.Blockers = m.listBlockersLocked()
	return storage
}

func (m *Manager) listBlockersLocked() []string {
	var blockers []string
	if m.pool.readerError != nil {
		blockers = append(blockers, m.pool.readerError.Error())
	}
	if m.cluster.GetConversionPaused() && (m.conversion.remainingBytes > 0 || !gate.IsConverted(m.cluster)) {
		blockers = append(blockers, "conversion is paused")
	}
	if nodeID := m.findOldProxyLocked(); nodeID != "" && !gate.IsConverted(m.cluster) {
		blockers = append(blockers, fmt.Sprintf("proxy %s has not reported write generation %d", nodeID, m.conversion.generation))
	}
	blockers = m.conversion.backoff.appendBlocker(blockers, "the completion of conversion")
	required := map[string]bool{}
	for _, collection := range m.collections {
		required[node.CapabilityIndex] = required[node.CapabilityIndex] || collection.training.planned != nil
		blockers = collection.training.backoff.appendBlocker(blockers, "the training of collection %s", collection.name)
		blockers = collection.splitBackoff.appendBlocker(blockers, "the split of collection %s", collection.name)
		blockers = collection.garbage.backoff.appendBlocker(blockers, "the garbage collection of collection %s", collection.name)
		for _, shard := range collection.shards {
			shardID := shard.Shard.Shard.GetId()
			required[node.CapabilityFlush] = required[node.CapabilityFlush] || !shard.flush.dirtyTime.IsZero()
			if len(shard.planned) > 0 {
				required[getCapability(shard.planned[0])] = true
			}
			if shard.isOverloaded() {
				blockers = append(blockers, fmt.Sprintf("writes are refused until the compaction of shard %d of collection %s catches up", shardID, collection.name))
			}
			if shard.flush.backoff.failureCount > 0 {
				blockers = shard.flush.backoff.appendBlocker(blockers, "the flush of shard %d of collection %s", shardID, collection.name)
			}
			for inputID, failure := range shard.failures {
				blockers = failure.appendBlocker(blockers, "the compaction of %s in shard %d of collection %s", inputID, shardID, collection.name)
			}
		}
	}
	for capability, isRequired := range required {
		if isRequired && !m.pool.hasWorker(capability) {
			blockers = append(blockers, fmt.Sprintf("no available node has the capability %s for generation %d", capability, m.pool.generation))
		}
	}
	slices.Sort(blockers)
	if len(blockers) > maxBlockerCount {
		blockers = append(blockers[:maxBlockerCount], fmt.Sprintf("and %d more", len(blockers)-maxBlockerCount))
	}
	return blockers
}
