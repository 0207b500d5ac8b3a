package maintenance

import (
	"cmp"
	"context"
	"log/slog"
	"slices"
	"strings"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/control/jobs"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/storage/catalog"
)

const (
	// conversionSlotDivisor gives conversion a quarter of the slots, rounded up, even while other work waits.
	conversionSlotDivisor = 4
	// urgentPressure is the compaction.Debt.Pressure from which a shard precedes the others. Every overloaded
	// shard exceeds it.
	urgentPressure = 2
	// maxCandidatesPerShard bounds the tasks of a shard that one step considers.
	maxCandidatesPerShard = 8
	// maxPreferredRank bounds the conversions that a shard with a slow replica runs while other shards wait.
	maxPreferredRank = 8
	// Tasks that share the budget all finish late. So a task starts only while the inputs of its running
	// peers total less than the budget transfers in admissionDuration. Its peers have its priority in the
	// budget, and its size within a factor of peerSizeRatio, so that neither small nor large tasks starve.
	admissionDuration = 1500 * time.Millisecond
	peerSizeRatio     = 4
	// A task also starts if no transfer has waited for the budget, and no task has started, for a quarter
	// of the time that its input takes to transfer, within these bounds.
	minUnusedDuration, maxUnusedDuration = 200 * time.Millisecond, 3 * time.Second
)

type candidate struct {
	shard *shardState
	task  *compaction.Task
	// rank is the number of the shard's tasks that run or come first. It interleaves the shards.
	rank int
	// unclaimedOldBytes is the size of the shard's old files outside those tasks.
	unclaimedOldBytes uint64
}

// getBacklogBytes orders conversions, so that all shards finish together. With an equal number of tasks for each
// shard, the largest one, or that with the slowest replica, would convert its remainder alone.
func (c candidate) getBacklogBytes() uint64 {
	if c.task.Trigger != compaction.TriggerConversion || c.rank >= maxPreferredRank {
		return 0
	}
	return c.unclaimedOldBytes
}

// hasUrgentShardLocked reports whether a shard has a task that must precede conversions.
func (m *Manager) hasUrgentShardLocked() bool {
	for _, collection := range m.collections {
		for _, shard := range collection.shards {
			isUrgent := func(task *compaction.Task) bool { return candidate{shard: shard, task: task}.getUrgency() > 0 }
			if collection.IsIntact && shard.debt.Pressure >= urgentPressure &&
				(slices.ContainsFunc(shard.running, isUrgent) || slices.ContainsFunc(shard.planned, isUrgent)) {
				return true
			}
		}
	}
	return false
}

// getUrgency orders candidates before their triggers do, because a trigger of higher priority can occupy every slot
// indefinitely. Conversions have their own share instead.
func (c candidate) getUrgency() int {
	switch debt := c.shard.debt; {
	case c.task.Trigger == compaction.TriggerConversion || debt.Pressure < urgentPressure:
		return 0
	case debt.IsOverloaded:
		return 2
	}
	return 1
}

// runningSizes has the input sizes of the running tasks, by whether they are conversions.
type runningSizes map[bool][]uint64

func (r runningSizes) addTask(task *compaction.Task) {
	isConversion := task.Trigger == compaction.TriggerConversion
	r[isConversion] = append(r[isConversion], task.InputBytes)
}

func (r runningSizes) admitsTask(task *compaction.Task, bytesPerSecond float64, unusedDuration time.Duration) bool {
	var peerBytes uint64
	for _, sizeBytes := range r[task.Trigger == compaction.TriggerConversion] {
		if max(sizeBytes, task.InputBytes) <= peerSizeRatio*min(sizeBytes, task.InputBytes) {
			peerBytes += sizeBytes
		}
	}
	return float64(peerBytes) < bytesPerSecond*admissionDuration.Seconds() ||
		unusedDuration.Seconds() >= min(
			max(float64(task.InputBytes)/bytesPerSecond/4, minUnusedDuration.Seconds()),
			maxUnusedDuration.Seconds(),
		)
}

// listCandidates returns the first maxCount planned tasks, and the last one that keeps the conversion's share of the
// slots in use. It returns none while the shard's split waits for its running tasks.
func (s *shardState) listCandidates(maxCount int) (candidates []candidate) {
	if s.isSplitDue() && s.delaysSplit() {
		return nil
	}
	conversionIndex := -1
	for index, task := range s.planned {
		if task.ReplacesOldFiles {
			conversionIndex = index
		}
	}
	unclaimedOldBytes := s.summary.OldBytes
	claimInputs := func(task *compaction.Task) {
		if task.ReplacesOldFiles {
			unclaimedOldBytes -= min(task.InputBytes, unclaimedOldBytes)
		}
	}
	for _, task := range s.running {
		claimInputs(task)
	}
	for index, task := range s.planned {
		if index < maxCount || index == conversionIndex {
			candidates = append(candidates, candidate{s, task, len(s.running) + index, unclaimedOldBytes})
		}
		claimInputs(task)
	}
	return candidates
}

// promoteConversions moves the first count candidates that replace old files to the front. Those include merges and
// reassignments, because a file that one of them has claimed gets no conversion task.
func promoteConversions(candidates []candidate, count int) []candidate {
	var promoted, others []candidate
	for _, candidate := range candidates {
		if candidate.task.ReplacesOldFiles && len(promoted) < count {
			promoted = append(promoted, candidate)
		} else {
			others = append(others, candidate)
		}
	}
	return append(promoted, others...)
}

func (m *Manager) scheduleCompactionsLocked(now time.Time) {
	pool := &m.runner.Pool
	pool.DisablesExtraSlots = m.hasUrgentShardLocked()
	slotCount, freeBackgroundCount := pool.CountBackgroundSlots(false)
	_, freeCount := pool.CountBackgroundSlots(true)
	var candidates []candidate
	running := runningSizes{}
	for _, collection := range m.collections {
		for _, shard := range collection.shards {
			for _, task := range shard.running {
				running.addTask(task)
			}
			isPlanCurrent := shard.options.training == (collection.training.running != nil) &&
				shard.options.manual == shard.manual
			usableCount := freeBackgroundCount
			if shard.summary.OldBytes > 0 {
				usableCount = freeCount
			}
			if usableCount > 0 && collection.IsIntact && isPlanCurrent {
				candidates = append(candidates, shard.listCandidates(min(usableCount, maxCandidatesPerShard))...)
			}
		}
	}
	slices.SortFunc(candidates, func(left, right candidate) int {
		return cmp.Or(cmp.Compare(right.getUrgency(), left.getUrgency()),
			cmp.Compare(left.task.Trigger, right.task.Trigger),
			cmp.Compare(right.getBacklogBytes(), left.getBacklogBytes()), cmp.Compare(left.rank, right.rank),
			cmp.Compare(right.shard.debt.GetDeadRatio(), left.shard.debt.GetDeadRatio()))
	})
	reservedCount := (slotCount + conversionSlotDivisor - 1) / conversionSlotDivisor
	candidates = promoteConversions(candidates, reservedCount-pool.CountConversionSlots())
	conversionUsage, compactionUsage := m.runner.Budget.GetUsage(now)
	for _, candidate := range candidates {
		if freeCount <= 0 {
			return
		}
		usage := compactionUsage
		if candidate.task.Trigger == compaction.TriggerConversion {
			if m.headroom.hasLoadingNode(candidate.shard) {
				continue
			}
			usage = conversionUsage
		} else if freeBackgroundCount <= 0 {
			continue
		}
		unusedDuration := min(now.Sub(usage.WaitTime), now.Sub(m.compactionStartTime))
		if !running.admitsTask(candidate.task, usage.BytesPerSecond, unusedDuration) {
			continue
		}
		request := jobs.WorkerRequest{
			Capability:   getCapability(candidate.task),
			Inputs:       candidate.task.Inputs,
			LastResortID: candidate.shard.FailedNodeID,
		}
		var worker *seguepb.NodeRegistration
		if candidate.task.Trigger == compaction.TriggerConversion {
			worker = m.headroom.selectWorker(pool, request, candidate)
		} else {
			worker = m.headroom.selectMergeWorker(pool, request, candidate, now)
		}
		if worker != nil {
			if !feature.Set(worker.GetFeatures()).Contains(feature.PartitionedRuns) {
				candidate.task.PartitionDepth = 0
			}
			m.startCompactionLocked(candidate.shard, worker, candidate.task)
			running.addTask(candidate.task)
			freeCount, m.compactionStartTime = freeCount-1, now
			_, freeBackgroundCount = pool.CountBackgroundSlots(false)
		}
	}
}

func getCapability(task *compaction.Task) string {
	if task.Reassigns {
		return node.CapabilityIndex
	}
	return node.CapabilityCompact
}

func (m *Manager) startCompactionLocked(shard *shardState, worker *seguepb.NodeRegistration, planned *compaction.Task) {
	isPlanned := func(task *compaction.Task) bool { return task == planned }
	shard.planned, shard.running = slices.DeleteFunc(shard.planned, isPlanned), append(shard.running, planned)
	// The debt of a shard, and so the selection of the next early merge, depends on its running merge.
	shard.isStale = shard.isStale || planned.Trigger == compaction.TriggerDeadRows
	task := &seguepb.Task{
		Inputs:             planned.Inputs,
		TargetSegmentBytes: planned.TargetSegmentBytes,
		Conversion:         planned.Trigger == compaction.TriggerConversion,
		Operation: &seguepb.Task_Rewrite{
			Rewrite: &seguepb.RewriteTask{PartitionDepth: planned.PartitionDepth},
		},
	}
	if planned.MergeTombstones != nil {
		task.Operation = &seguepb.Task_MergeTombstones{MergeTombstones: planned.MergeTombstones}
	}
	startTime := time.Now()
	var resultTime, prefetchTime time.Time
	var durations *seguepb.TaskDurations
	attempt := &jobs.Attempt{
		Task: task, Worker: worker, Collection: shard.collection.Collection, Shard: shard.Shard,
		ReplacesOldFiles: planned.ReplacesOldFiles,
	}
	m.runner.StartAttemptLocked(attempt, func(ctx context.Context, result *seguepb.TaskResult) error {
		resultTime, durations = time.Now(), result.GetDurations()
		if err := m.runner.PrefetchResult(ctx, task, result); err != nil {
			return err
		}
		prefetchTime = time.Now()
		return m.runner.CommitResult(ctx, task, result, func(manifest *seguepb.Manifest) error {
			return compaction.CommitTask(manifest, planned, result, task.GetAttemptId())
		})
	}, func(err error) {
		shard.running, shard.isStale = slices.DeleteFunc(shard.running, isPlanned), true
		m.headroom.releaseTask(planned)
		if err == nil {
			shard.manual = shard.manual && planned.Trigger != compaction.TriggerManual
			m.cluster.Logger.Info(
				"compaction committed",
				"collection",
				shard.collection.ID,
				"shard",
				task.GetShard().GetId(),
				"trigger",
				planned.Trigger.String(),
				"input_count",
				len(planned.ListInputIDs()),
				"input_bytes",
				planned.InputBytes,
				"node",
				worker.GetId(),
				"duration",
				time.Since(startTime),
				slog.Int64("worker_ms", resultTime.Sub(startTime).Milliseconds()),
				slog.Uint64("download_ms", durations.GetDownloadUs()/1000),
				slog.Uint64("thread_wait_ms", durations.GetThreadWaitUs()/1000),
				slog.Uint64("compute_ms", durations.GetComputeUs()/1000),
				slog.Uint64("upload_ms", durations.GetUploadUs()/1000),
				slog.Uint64("budget_wait_ms", durations.GetBudgetWaitUs()/1000),
				slog.Int64("prefetch_ms", prefetchTime.Sub(resultTime).Milliseconds()),
				slog.Int64("commit_ms", time.Since(prefetchTime).Milliseconds()),
			)
		} else if !jobs.IsTransient(err) {
			for _, inputID := range listSuspectInputs(planned, err) {
				shard.failures[inputID] = cmp.Or(shard.failures[inputID], &jobs.Backoff{})
				shard.failures[inputID].Record(err)
			}
		}
	})
}

// listSuspectInputs returns the inputs that err names a file of, or else all inputs.
func listSuspectInputs(task *compaction.Task, err error) (inputIDs []string) {
	for _, segment := range task.Inputs.GetSegments() {
		if task.MergeTombstones == nil &&
			slices.ContainsFunc(catalog.ListSegmentFiles(segment), func(file *seguepb.FileReference) bool {
				return strings.Contains(err.Error(), file.GetKey())
			}) {
			inputIDs = append(inputIDs, segment.GetId())
		}
	}
	if len(inputIDs) == 0 {
		return task.ListInputIDs()
	}
	return inputIDs
}
