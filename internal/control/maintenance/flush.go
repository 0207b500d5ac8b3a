package maintenance

import (
	"cmp"
	"context"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/control/jobs"
	"github.com/segue-db/segue/internal/model/feature"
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
	backoff jobs.Backoff
	// changeTime is when the flush sequence last changed. dirtyTime is when the shard was first seen
	// with possible records after that, or zero.
	changeTime, dirtyTime time.Time
	// inheritedTime precedes the records that the shard had when this leader first saw it. It is zero once they are
	// flushed or known to be absent.
	inheritedTime time.Time
	// byteRate measures the budget cost of the flushed segments outside bulk loads.
	byteRate rateMeter
	// replicaCount is that of the last flush.
	replicaCount int
}

// inheritTimes continues the intervals of an earlier leader, or of the shard's parent. Its clock may have been ahead.
func (f *flushState) inheritTimes(record *seguepb.CollectionRecord, manifest *seguepb.Manifest, now time.Time) {
	unixMs := max(manifest.GetFlushUnixMs(), record.GetCreatedUnixMs())
	f.inheritedTime = now.Add(-max(now.Sub(time.UnixMilli(unixMs)), 0))
	if manifest.GetFlushUnixMs() > 0 {
		f.changeTime = f.inheritedTime
	}
}

type plannedFlush struct {
	shard       *shardState
	endSequence uint64
	// isDeferrable is set if nothing waits for the flush and the shard is not far above its threshold.
	isDeferrable bool
}

func (m *Manager) scheduleFlushesLocked(now time.Time) {
	urgentBytes := make([]uint64, len(m.cluster.Logs))
	for log := range m.cluster.Logs {
		urgentBytes[log] = m.getUrgentBytes(m.cluster.Logs[log].Report)
	}
	var flushes []plannedFlush
	for _, collection := range m.collections {
		if !collection.IsIntact {
			continue
		}
		for _, shard := range collection.shards {
			if len(shard.flush.running) > 0 {
				if endSequence := m.planPipelinedFlushLocked(shard); endSequence > 0 {
					flushes = append(flushes, plannedFlush{shard: shard, endSequence: endSequence})
				}
				continue
			}
			if shard.flush.advancing || shard.flush.backoff.IsWaiting(now) || shard.Manifest.GetSealed() {
				continue
			}
			log := shard.Description.GetLog()
			input := compaction.FlushInput{
				FlushSequence:    shard.GetFlushSequence(),
				Log:              m.cluster.Logs[log].Report,
				State:            shard.LogState,
				RequiredSequence: max(shard.RequiredSequence, m.getConversionSequenceLocked(log, now)),
				IdleAge:          now.Sub(shard.flush.changeTime),
				Urgent: collection.training.needsFlush ||
					shard.LogState.GetUnflushedBytes() >= urgentBytes[log],
				FlushBytes:    m.config.FlushBytes,
				FlushInterval: m.config.FlushInterval,
				IdleInterval:  max(m.config.FlushInterval, time.Duration(m.cluster.ShardCount)*idleIntervalPerShard),
			}
			if input.IsIdle() || input.Log.GetEndSequence() <= input.FlushSequence {
				shard.flush.dirtyTime = time.Time{}
				if input.Log.GetActive() {
					shard.flush.inheritedTime = time.Time{}
				}
			} else {
				shard.flush.dirtyTime = cmp.Or(shard.flush.dirtyTime, shard.flush.inheritedTime, now)
				input.Age = now.Sub(shard.flush.dirtyTime)
			}
			switch action, endSequence := compaction.PlanFlush(input); {
			case action == compaction.FlushRecords:
				isDeferrable := input.RequiredSequence <= input.FlushSequence && !collection.training.needsFlush &&
					urgentBytes[log] == m.config.FlushBytes && shard.LogState.GetUnflushedBytes() < m.config.FlushBytes*3/2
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
		worker := m.runner.Pool.SelectWorker(jobs.WorkerRequest{
			Capability:   node.CapabilityFlush,
			PreferredID:  m.cluster.Host.GetLogOwner(flush.shard.Description.GetLog()),
			LastResortID: flush.shard.FailedNodeID,
		})
		if worker == nil {
			return
		}
		m.startFlushLocked(flush.shard, worker, flush.endSequence)
	}
}

// countUnassignedBytes returns the reported volume of the records that no running flush has.
func (s *shardState) countUnassignedBytes() uint64 {
	byteCount := s.LogState.GetUnflushedBytes()
	for _, running := range s.flush.running {
		byteCount -= min(running.logBytes, byteCount)
	}
	return byteCount
}

// planPipelinedFlushLocked returns the end of a flush that should follow the shard's running ones, or 0.
func (m *Manager) planPipelinedFlushLocked(shard *shardState) (endSequence uint64) {
	running, sequence := shard.flush.running, shard.GetFlushSequence()
	endSequence = m.cluster.Logs[shard.Description.GetLog()].Report.GetEndSequence()
	// If the first one does not start at the flush sequence, its predecessor has failed, and so will it.
	if len(running) >= maxPipelineDepth || running[0].fromSequence != sequence ||
		shard.LogState.GetFlushSequence() != sequence ||
		shard.Manifest.GetSealed() ||
		endSequence <= running[len(running)-1].endSequence ||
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
	m.nextFlushTime = m.nextFlushTime.Add(
		min(m.config.FlushInterval/4, flushRoundDuration) / time.Duration(m.cluster.ShardCount),
	)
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
	collectionID, shardID, startTime := shard.collection.ID, shard.Description.GetId(), time.Now()
	m.runner.StartJob(func() error {
		return m.cluster.UpdateManifest(
			m.cluster.Context,
			collectionID,
			shardID,
			func(manifest *seguepb.Manifest) error {
				if manifest.GetSealed() || manifest.GetContents().GetFlushSequence() >= endSequence {
					return catalog.ErrUnchanged
				}
				manifest.Contents = cmp.Or(manifest.GetContents(), &seguepb.ShardContents{})
				manifest.Contents.FlushSequence, manifest.FlushUnixMs = endSequence, startTime.UnixMilli()
				return nil
			},
		)
	}, func(err error) {
		m.advanceCount--
		shard.flush.advancing = false
		shard.flush.backoff.Record(err)
	})
}

func (m *Manager) startFlushLocked(shard *shardState, worker *seguepb.NodeRegistration, endSequence uint64) {
	fromSequence := shard.GetFlushSequence()
	var previous *runningFlush
	if count := len(shard.flush.running); count > 0 {
		previous = shard.flush.running[count-1]
		fromSequence = previous.endSequence
	}
	running := &runningFlush{fromSequence, endSequence, shard.countUnassignedBytes(), make(chan struct{})}
	shard.flush.running = append(shard.flush.running, running)
	flush := &seguepb.FlushTask{
		EndSequence: endSequence, MayEndEarly: feature.Set(worker.GetFeatures()).Contains(feature.PartialFlushes),
	}
	task := &seguepb.Task{
		Inputs:             &seguepb.ShardContents{FlushSequence: fromSequence},
		TargetSegmentBytes: m.config.SegmentBytes,
		Operation:          &seguepb.Task_Flush{Flush: flush},
	}
	var flushedSegments []*seguepb.Segment
	startTime := time.Now()
	attempt := &jobs.Attempt{Task: task, Worker: worker, Collection: shard.collection.Collection, Shard: shard.Shard}
	m.runner.StartAttemptLocked(attempt, func(ctx context.Context, result *seguepb.TaskResult) error {
		if previous != nil {
			select {
			case <-previous.done:
			case <-ctx.Done():
				return ctx.Err()
			}
		}
		flushedSegments = result.GetSegments()
		return m.runner.CommitResult(ctx, task, result, func(manifest *seguepb.Manifest) error {
			manifest.FlushUnixMs = startTime.UnixMilli()
			// After an early end, the following flushes of the pipeline fail, and are planned again.
			flushedEnd := cmp.Or(result.GetEarlyEndSequence(), endSequence)
			return compaction.CommitFlush(manifest, fromSequence, flushedEnd, result, task.GetAttemptId())
		})
	}, func(err error) {
		shard.flush.running = slices.DeleteFunc(
			shard.flush.running,
			func(other *runningFlush) bool { return other == running },
		)
		close(running.done)
		shard.flush.backoff.RecordUnlessTransient(err)
		if err == nil {
			m.recordFlushLocked(shard, flushedSegments)
		}
	})
}
