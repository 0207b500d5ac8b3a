package maintenance

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/storage/catalog"
)

const (
	maxAdvanceCount = 32
	// idleIntervalPerShard limits the swaps of all idle shards together to 5 per second.
	idleIntervalPerShard = 200 * time.Millisecond
	// maxLogBacklog is the unflushed volume of one log, in multiples of FlushBytes, above which its
	// larger shards are flushed early, while the owner still has their records in memory.
	maxLogBacklog = 8
	// flushRoundDuration is the time over which one deferrable flush of every shard is spread.
	flushRoundDuration = 12 * time.Second
	// While a shard's flushes run, another starts for each pipelinedSegmentCount full segments of later
	// records, up to maxPipelineDepth in all. Smaller ones would only add runs.
	pipelinedSegmentCount = 2
	maxPipelineDepth      = 4
)

// runningFlush is a flush of the chunks [fromSequence, endSequence).
type runningFlush struct {
	fromSequence, endSequence uint64
	// logBytes is the reported volume of its records.
	logBytes uint64
	// done is closed when it has committed or failed.
	done chan struct{}
}

type flushState struct {
	advancing bool
	// running is in the order of the log, which is the order of the commits.
	running []*runningFlush
	backoff backoff
	// requiredSequence is the highest read index that a caller has waited for.
	requiredSequence uint64
	// changeTime is when the flush sequence last changed. dirtyTime is when the shard was first seen
	// with possible records after that, or zero.
	changeTime, dirtyTime time.Time
	// byteRate measures the flushed segments outside bulk loads.
	byteRate rateMeter
	// replicaCount is that of the last flush.
	replicaCount int
}

type plannedFlush struct {
	shard       *shardState
	endSequence uint64
	// isDeferrable is set if nothing waits for the flush and the shard is not far above its threshold.
	isDeferrable bool
}

func (m *Manager) scheduleFlushesLocked(now time.Time) {
	urgentBytes := make([]uint64, len(m.logs))
	for log, state := range m.logs {
		urgentBytes[log] = m.getUrgentBytes(state.report)
	}
	var flushes []plannedFlush
	for _, collection := range m.collections {
		for _, shard := range collection.shards {
			if len(shard.flush.running) > 0 {
				if endSequence := m.planPipelinedFlushLocked(shard); endSequence > 0 {
					flushes = append(flushes, plannedFlush{shard: shard, endSequence: endSequence})
				}
				continue
			}
			if shard.flush.advancing || shard.flush.backoff.isWaiting(now) || shard.Manifest.GetSealed() {
				continue
			}
			log := shard.Shard.Shard.GetLog()
			input := compaction.FlushInput{
				FlushSequence: shard.getFlushSequence(), TrimPoint: m.logs[log].trimPoint, Log: m.logs[log].report, State: shard.logState,
				RequiredSequence: max(shard.flush.requiredSequence, m.getConversionSequenceLocked(log, now)),
				IdleAge:          now.Sub(shard.flush.changeTime),
				Urgent:           collection.training.needsFlush || shard.logState.GetUnflushedBytes() >= urgentBytes[log],
				FlushBytes:       m.config.FlushBytes, FlushInterval: m.config.FlushInterval,
				IdleInterval: max(m.config.FlushInterval, time.Duration(m.shardCount)*idleIntervalPerShard),
			}
			if input.IsIdle() || input.Log.GetEndSequence() <= input.FlushSequence {
				shard.flush.dirtyTime = time.Time{}
			} else {
				shard.flush.dirtyTime = cmp.Or(shard.flush.dirtyTime, now)
				input.Age = now.Sub(shard.flush.dirtyTime)
			}
			switch action, endSequence := compaction.PlanFlush(input); {
			case action == compaction.FlushRecords:
				isDeferrable := input.RequiredSequence <= input.FlushSequence && !collection.training.needsFlush &&
					urgentBytes[log] == m.config.FlushBytes && shard.logState.GetUnflushedBytes() < m.config.FlushBytes*3/2
				flushes = append(flushes, plannedFlush{shard, endSequence, isDeferrable})
			case action == compaction.FlushAdvance && m.advanceCount < maxAdvanceCount:
				m.startAdvanceLocked(shard, endSequence)
			}
		}
	}
	slices.SortFunc(flushes, func(left, right plannedFlush) int {
		return left.shard.flush.changeTime.Compare(right.shard.flush.changeTime)
	})
	for _, flush := range flushes {
		if flush.isDeferrable && !m.admitDeferrableFlushLocked(now) {
			continue
		}
		// The log's owner has the records in memory.
		worker := m.pool.selectWorker(workerRequest{
			capability: node.CapabilityFlush, preferredID: m.host.GetLogOwner(flush.shard.Shard.Shard.GetLog()), lastResortID: flush.shard.failedNodeID,
		})
		if worker == nil {
			return
		}
		m.startFlushLocked(flush.shard, worker, flush.endSequence)
	}
}

// countUnassignedBytes returns the reported volume of the records that no running flush has.
func (s *shardState) countUnassignedBytes() uint64 {
	byteCount := s.logState.GetUnflushedBytes()
	for _, running := range s.flush.running {
		byteCount -= min(running.logBytes, byteCount)
	}
	return byteCount
}

// planPipelinedFlushLocked returns the end of a flush that should follow the shard's running ones, or 0.
func (m *Manager) planPipelinedFlushLocked(shard *shardState) (endSequence uint64) {
	running, sequence := shard.flush.running, shard.getFlushSequence()
	endSequence = m.logs[shard.Shard.Shard.GetLog()].report.GetEndSequence()
	// If the first one does not start at the flush sequence, its predecessor has failed, and so will it.
	if len(running) >= maxPipelineDepth || running[0].fromSequence != sequence || shard.logState.GetFlushSequence() != sequence ||
		shard.Manifest.GetSealed() || endSequence <= running[len(running)-1].endSequence ||
		shard.countUnassignedBytes() < max(pipelinedSegmentCount*m.config.SegmentBytes, m.config.FlushBytes) {
		return 0
	}
	return endSequence
}

// admitDeferrableFlushLocked spaces flushes in time. The shards of a collection fill at the same rate,
// and flushing them together would load every query node and the store at once.
func (m *Manager) admitDeferrableFlushLocked(now time.Time) bool {
	if m.nextFlushTime.After(now) {
		return false
	}
	if earliest := now.Add(-maxStepInterval); m.nextFlushTime.Before(earliest) {
		m.nextFlushTime = earliest
	}
	m.nextFlushTime = m.nextFlushTime.Add(min(m.config.FlushInterval/4, flushRoundDuration) / time.Duration(m.shardCount))
	return true
}

// getUrgentBytes returns the unflushed volume at which a shard of the log is flushed. It is below
// FlushBytes while the log's shards together hold too much.
func (m *Manager) getUrgentBytes(report *seguepb.LogReport) uint64 {
	var totalBytes uint64
	for _, shard := range report.GetShards() {
		totalBytes += shard.GetUnflushedBytes()
	}
	if totalBytes > 0 && (report.GetBackpressure() || totalBytes >= maxLogBacklog*m.config.FlushBytes) {
		return max(totalBytes/uint64(len(report.GetShards())), 1)
	}
	return m.config.FlushBytes
}

func (m *Manager) startAdvanceLocked(shard *shardState, endSequence uint64) {
	shard.flush.advancing = true
	m.advanceCount++
	collectionID, shardID := shard.collection.id, shard.Shard.Shard.GetId()
	m.startJob(func() error {
		return m.updateManifest(m.ctx, collectionID, shardID, func(manifest *seguepb.Manifest) error {
			if manifest.GetSealed() || manifest.GetContents().GetFlushSequence() >= endSequence {
				return catalog.ErrUnchanged
			}
			manifest.Contents = cmp.Or(manifest.GetContents(), &seguepb.ShardContents{})
			manifest.Contents.FlushSequence = endSequence
			return nil
		})
	}, func(err error) {
		m.advanceCount--
		shard.flush.advancing = false
		shard.flush.backoff.record(err)
	})
}

func (m *Manager) startFlushLocked(shard *shardState, worker *seguepb.NodeRegistration, endSequence uint64) {
	fromSequence := shard.getFlushSequence()
	var previous *runningFlush
	if count := len(shard.flush.running); count > 0 {
		previous = shard.flush.running[count-1]
		fromSequence = previous.endSequence
	}
	running := &runningFlush{fromSequence, endSequence, shard.countUnassignedBytes(), make(chan struct{})}
	shard.flush.running = append(shard.flush.running, running)
	task := &seguepb.Task{
		Inputs:             &seguepb.ShardContents{FlushSequence: fromSequence},
		TargetSegmentBytes: m.config.SegmentBytes,
		Operation:          &seguepb.Task_Flush{Flush: &seguepb.FlushTask{EndSequence: endSequence}},
	}
	var flushedBytes uint64
	m.startAttemptLocked(shard.collection, shard, worker, task, func(ctx context.Context, result *seguepb.TaskResult) error {
		if previous != nil {
			select {
			case <-previous.done:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		for _, segment := range result.GetSegments() {
			flushedBytes += compaction.GetSegmentBytes(segment)
		}
		return m.commitResult(ctx, task, result, func(manifest *seguepb.Manifest) error {
			return compaction.CommitFlush(manifest, fromSequence, endSequence, result, task.GetAttemptId())
		})
	}, func(err error) {
		shard.flush.running = slices.DeleteFunc(shard.flush.running, func(other *runningFlush) bool { return other == running })
		close(running.done)
		shard.flush.backoff.recordOutcome(err)
		if err == nil {
			m.recordFlushLocked(shard, flushedBytes)
		}
	})
}

// flushCollection returns when every write acknowledged before the call is in a segment.
func (m *Manager) flushCollection(ctx context.Context, collectionID uint64) error {
	readIndexes := map[uint32]uint64{}
	err := m.waitForCollection(ctx, collectionID, func(collection *collectionState) bool {
		for _, shard := range collection.record.GetShards() {
			readIndexes[shard.GetLog()] = 0
		}
		return true
	})
	if err != nil {
		return err
	}
	for log := range readIndexes {
		if readIndexes[log], err = m.logClient.ReadIndex(ctx, log); err != nil {
			return err
		}
	}
	// A split may replace shards meanwhile. The children keep the log.
	return m.waitForCollection(ctx, collectionID, func(collection *collectionState) bool {
		isFlushed := true
		for _, shard := range collection.shards {
			readIndex := readIndexes[shard.Shard.Shard.GetLog()]
			isFlushed = isFlushed && shard.getFlushSequence() >= readIndex
			if shard.flush.requiredSequence < readIndex {
				shard.flush.requiredSequence = readIndex
				syncutil.Notify(m.wake)
			}
		}
		return isFlushed
	})
}
