package maintenance

import (
	"cmp"
	"context"
	"maps"
	"slices"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/cluster/gate"
	"github.com/segue-db/segue/internal/cluster/node"
	"github.com/segue-db/segue/internal/control/compaction"
	"github.com/segue-db/segue/internal/control/jobs"
	"github.com/segue-db/segue/internal/control/state"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/storage/objstore"
)

const (
	// comparedShardCount bounds the shards of a collection of which one task's rows are compared.
	comparedShardCount = 4
	// shortageTimeout is how long a rehearsal waits for a node's memory or disk before it reports the shortage.
	shortageTimeout = 3 * time.Second
	// auditTimeout is how long a rehearsal waits for the first audits of a term.
	auditTimeout         = 5 * time.Minute
	cleanupTimeout       = time.Minute
	rehearsalConcurrency = 8
)

// rehearsalHistory is the rehearsals of one term.
type rehearsalHistory struct {
	isRunning bool
	// last is the latest rehearsal without a difference or a shortage, which ended at lastTime.
	last     *seguepb.Rehearsal
	lastTime time.Time
}

// rehearsal converts for a while as the real conversion would: with its plans, slots, budget and headroom, and with its
// traffic. So the forecast is an extrapolation, and needs no model of the bucket or of the throttle. The cluster's
// mutex guards it.
type rehearsal struct {
	*Manager
	generation format.Generation
	// audited has the collections that existed at the start. Each must stay intact.
	audited []*collectionState
	// running holds the attempts that have not finished, and finished those that have succeeded.
	running  map[*jobs.Attempt]*trial
	finished []*trial
	// abandoned holds the tasks that have failed or were cancelled, and whose outputs may exist. The last ended at abandonTime.
	abandoned   []*seguepb.Task
	abandonTime time.Time
	// claimed has the tasks of the current phase that run or have succeeded, by shard.
	claimed       map[*shardState][]*compaction.Task
	lastStartTime time.Time
	// shortageTime is since when no task runs for lack of memory or disk, or zero.
	shortageTime time.Time
	err          error
	forecast     forecast
	result       *seguepb.Rehearsal
}

// trial is one task of a rehearsal.
type trial struct {
	candidate
	compares           bool
	startTime, endTime time.Time
	downloadCount      int
	outputs            []*seguepb.FileReference
}

// RehearseUpgrade rehearses the conversion to request.target_generation, which is not 0.
func (m *Manager) RehearseUpgrade(ctx context.Context, request *seguepb.RehearsalRequest) (*seguepb.Rehearsal, error) {
	r := &rehearsal{
		Manager: m, generation: request.GetTargetGeneration(), running: map[*jobs.Attempt]*trial{},
		result: &seguepb.Rehearsal{
			Generation: request.GetTargetGeneration(), Comparisons: map[string]*seguepb.RehearsalComparison{},
		},
	}
	var reused *seguepb.Rehearsal
	err := m.cluster.WaitUntil(ctx, func() (bool, error) {
		history, maxAge := &m.rehearsals, time.Duration(request.GetMaxAgeMs())*time.Millisecond
		if history.last.GetGeneration() == r.generation && time.Since(history.lastTime) < maxAge {
			reused = history.last
		} else if history.isRunning {
			return false, nil
		} else {
			history.isRunning, history.last = true, nil
		}
		return true, nil
	})
	if err != nil || reused != nil {
		return reused, state.ConvertError(err)
	}
	err = r.runPhases(ctx, time.Duration(request.GetDurationMs())*time.Millisecond)
	err = cmp.Or(err, r.removeOutputs())
	m.cluster.Mutex.Lock()
	defer m.cluster.Mutex.Unlock()
	m.rehearsals.isRunning = false
	if err != nil {
		return nil, state.ConvertError(err)
	}
	hasDifference := func(comparison *seguepb.RehearsalComparison) bool { return comparison.GetDifferenceCount() > 0 }
	if len(r.result.Shortages) == 0 &&
		!slices.ContainsFunc(slices.Collect(maps.Values(r.result.Comparisons)), hasDifference) {
		m.rehearsals.last, m.rehearsals.lastTime = r.result, time.Now()
	}
	return r.result, nil
}

func (r *rehearsal) runPhases(ctx context.Context, duration time.Duration) error {
	if err := r.waitForAudits(ctx); err != nil {
		return err
	}
	if err := r.flushNewCollections(ctx); err != nil {
		return err
	}
	r.claimed = map[*shardState][]*compaction.Task{}
	startTime := time.Now()
	endTime := startTime.Add(duration)
	// Tasks continue to start until those that began in time have finished, so that these have their usual competition.
	err := r.runTrials(ctx, false, func() bool {
		for _, trial := range r.running {
			if trial.startTime.Before(endTime) {
				return false
			}
		}
		return time.Now().After(endTime) && len(r.finished) > 0
	})
	if err != nil {
		return err
	}
	var demands []shardDemand
	err = r.cluster.WaitUntil(ctx, func() (bool, error) {
		if !r.cancelTrialsLocked() {
			return false, nil
		}
		demands = r.listShardDemandsLocked()
		r.forecast.observeNodes(r.runner.Pool.Nodes, &r.headroom)
		r.forecast.observeDemands(demands)
		r.fillForecastLocked(startTime, endTime)
		clear(r.claimed)
		return true, nil
	})
	if err == nil && len(r.result.Shortages) == 0 {
		err = r.checkNodesFit(ctx, demands)
	}
	if err != nil || len(r.result.Shortages) > 0 {
		return err
	}
	return r.runTrials(ctx, true, func() bool { return false })
}

// waitForAudits sets audited. No task may read a collection before its first audit of the term.
func (r *rehearsal) waitForAudits(ctx context.Context) error {
	startTime := time.Now()
	return r.cluster.WaitUntil(ctx, func() (bool, error) {
		if err := r.cluster.Mirror.CheckIntact(0); err != nil {
			return false, newDamageError("the directory", err)
		}
		for name, id := range r.cluster.Mirror.GetDirectory().GetCollections() {
			if err := r.cluster.Mirror.CheckIntact(id); err != nil {
				return false, newDamageError("collection "+name, err)
			}
		}
		r.audited = slices.Collect(maps.Values(r.collections))
		err := r.checkAuditedLocked()
		if err != nil && time.Since(startTime) < auditTimeout {
			return false, nil
		}
		return true, err
	})
}

func newDamageError(subject string, damage error) error {
	return status.Errorf(codes.FailedPrecondition, "cannot rehearse, because %s is damaged: %v; see `seguectl repair`",
		subject, damage)
}

func (r *rehearsal) checkAuditedLocked() error {
	for _, collection := range r.audited {
		if !collection.IsIntact && !collection.Dropped && r.collections[collection.ID] != nil {
			return status.Errorf(
				codes.FailedPrecondition,
				"cannot rehearse, because collection %s has not passed its audit; see `seguectl status`",
				collection.Name,
			)
		}
	}
	return nil
}

// flushNewCollections gives a sample to the collections whose rows are all in the log.
func (r *rehearsal) flushNewCollections(ctx context.Context) error {
	var collectionIDs []uint64
	err := r.cluster.WaitUntil(ctx, func() (bool, error) {
		for id, collection := range r.collections {
			hasSegment := func(shard *shardState) bool { return len(shard.Manifest.GetContents().GetSegments()) > 0 }
			if collection.IsIntact && !collection.Dropped && !slices.ContainsFunc(collection.shards, hasSegment) {
				collectionIDs = append(collectionIDs, id)
			}
		}
		return true, r.checkWorkersLocked()
	})
	if err != nil {
		return err
	}
	var group errgroup.Group
	group.SetLimit(rehearsalConcurrency)
	for _, id := range collectionIDs {
		group.Go(func() error {
			if err := r.cluster.WaitForFlush(ctx, id); status.Code(err) != codes.NotFound {
				return err
			}
			return nil
		})
	}
	return group.Wait()
}

func (r *rehearsal) checkWorkersLocked() error {
	if r.runner.Pool.Generation >= r.generation {
		return status.Errorf(
			codes.FailedPrecondition,
			"the cluster writes generation %d already",
			r.runner.Pool.Generation,
		)
	}
	workers := r.runner.Pool.ListWorkers(node.CapabilityCompact)
	if len(workers) == 0 {
		return status.Error(codes.Unavailable, "no available node has the capability compact")
	}
	for _, worker := range workers {
		if !r.canRehearse(worker.Registration) {
			return status.Errorf(
				codes.FailedPrecondition,
				"node %s cannot rehearse generation %d; restart it on the new release",
				worker.Registration.GetId(),
				r.generation,
			)
		}
	}
	return nil
}

func (r *rehearsal) canRehearse(worker *seguepb.NodeRegistration) bool {
	return gate.CanWriteGeneration(worker, r.generation) &&
		feature.Set(worker.GetFeatures()).Contains(feature.Rehearsal)
}

// runTrials starts tasks until isDone returns true, none is left, or a node lacks the room for any.
func (r *rehearsal) runTrials(ctx context.Context, compares bool, isDone func() bool) error {
	return r.cluster.WaitUntil(ctx, func() (bool, error) {
		if err := cmp.Or(r.err, r.checkWorkersLocked(), r.checkAuditedLocked()); err != nil || isDone() {
			return true, err
		}
		now := time.Now()
		hasCandidate := r.startTrialsLocked(compares, now)
		if !compares {
			r.forecast.observeNodes(r.runner.Pool.Nodes, &r.headroom)
		}
		if len(r.running) > 0 || len(r.headroom.blockers) == 0 {
			r.shortageTime = time.Time{}
		} else if r.shortageTime = cmp.Or(r.shortageTime, now); now.Sub(r.shortageTime) > shortageTimeout {
			r.result.Shortages = slices.Sorted(maps.Values(r.headroom.blockers))
			return true, nil
		}
		return !hasCandidate && len(r.running) == 0, nil
	})
}

// listShardsLocked returns the shards to sample, those with the fewest tasks first.
func (r *rehearsal) listShardsLocked(compares bool) (shards []*shardState) {
	for _, collection := range r.collections {
		if !collection.IsIntact || collection.Dropped {
			continue
		}
		sampled := slices.DeleteFunc(slices.Clone(collection.shards), func(shard *shardState) bool {
			return len(shard.Manifest.GetContents().GetSegments()) == 0
		})
		if compares {
			sampled = slices.DeleteFunc(sampled[:min(len(sampled), comparedShardCount)], func(shard *shardState) bool {
				return len(r.claimed[shard]) > 0
			})
		}
		shards = append(shards, sampled...)
	}
	slices.SortStableFunc(
		shards,
		func(left, right *shardState) int { return len(r.claimed[left]) - len(r.claimed[right]) },
	)
	return shards
}

// planRewrites returns the shard's next rewrites of inputs other than those of claimed.
func (r *rehearsal) planRewrites(shard *shardState, claimed []*compaction.Task) []*compaction.Task {
	tasks := compaction.Plan(compaction.Input{
		Shard: shard.stored, Generation: r.generation, SegmentBytes: r.config.SegmentBytes, Running: claimed,
	})
	return slices.DeleteFunc(tasks, func(task *compaction.Task) bool { return task.MergeTombstones != nil })
}

// planTrial returns the shard's next rewrite, or nil. A rewrite for any other trigger would convert its inputs too.
func (r *rehearsal) planTrial(shard *shardState) *compaction.Task {
	tasks := r.planRewrites(shard, r.claimed[shard])
	if len(tasks) == 0 {
		return nil
	}
	task := tasks[max(slices.IndexFunc(tasks, func(task *compaction.Task) bool {
		return task.Trigger == compaction.TriggerConversion
	}), 0)]
	task.Trigger = compaction.TriggerConversion
	return task
}

// startTrialsLocked follows a step, so ordinary tasks get the slots first. It reports whether a task may be left.
func (r *rehearsal) startTrialsLocked(compares bool, now time.Time) (hasCandidate bool) {
	_, freeCount := r.runner.Pool.CountBackgroundSlots(true)
	usage, _ := r.runner.Budget.GetUsage(now)
	running := runningSizes{}
	for _, trial := range r.running {
		running.addTask(trial.task)
	}
	for _, shard := range r.listShardsLocked(compares) {
		if freeCount <= 0 {
			return true
		}
		task := r.planTrial(shard)
		if task == nil {
			continue
		}
		hasCandidate = true
		if !running.admitsTask(task, usage.BytesPerSecond, min(now.Sub(usage.WaitTime), now.Sub(r.lastStartTime))) {
			return true
		}
		request := jobs.WorkerRequest{
			Capability:   node.CapabilityCompact,
			Inputs:       task.Inputs,
			LastResortID: shard.FailedNodeID,
		}
		next := candidate{shard: shard, task: task}
		if worker := r.headroom.selectWorker(&r.runner.Pool, request, next); worker != nil {
			r.startTrialLocked(&trial{candidate: next, compares: compares, startTime: now}, worker)
			running.addTask(task)
			freeCount, r.lastStartTime = freeCount-1, now
			r.cluster.RequestStep()
		}
	}
	return hasCandidate
}

func (r *rehearsal) startTrialLocked(t *trial, worker *seguepb.NodeRegistration) {
	if !t.compares {
		t.downloadCount = len(r.headroom.listReplicaNodeIDs(t.shard))
	}
	task := &seguepb.Task{
		Inputs:             t.task.Inputs,
		TargetSegmentBytes: t.task.TargetSegmentBytes,
		Conversion:         true,
		Operation:          &seguepb.Task_Rewrite{Rewrite: &seguepb.RewriteTask{}},
		Rehearsal: &seguepb.RehearsalTask{
			Generation:    r.generation,
			DownloadCount: uint32(t.downloadCount),
			Compares:      t.compares,
		},
	}
	attempt := &jobs.Attempt{
		Task:       task,
		Worker:     worker,
		Collection: t.shard.collection.Collection,
		Shard:      t.shard.Shard,
	}
	r.running[attempt], r.claimed[t.shard] = t, append(r.claimed[t.shard], t.task)
	var comparison *seguepb.RehearsalComparison
	r.runner.StartAttemptLocked(attempt, func(ctx context.Context, result *seguepb.TaskResult) error {
		t.outputs, comparison = catalog.ListFiles(
			&seguepb.ShardContents{Segments: result.GetSegments()},
		), result.GetComparison()
		return r.deleteOutputs(ctx, task)
	}, func(err error) {
		delete(r.running, attempt)
		r.headroom.releaseTask(t.task)
		switch t.endTime = time.Now(); {
		case err != nil:
			r.abandoned, r.abandonTime = append(r.abandoned, task), t.endTime
			r.claimed[t.shard] = slices.DeleteFunc(
				r.claimed[t.shard],
				func(other *compaction.Task) bool { return other == t.task },
			)
			if !jobs.IsTransient(err) {
				r.err = status.Errorf(codes.FailedPrecondition, "the conversion of shard %d of collection %s fails: %v",
					task.GetShard().GetId(), t.shard.collection.Name, err)
			}
		case t.compares:
			addComparison(r.result.Comparisons, t.shard.collection.Name, comparison)
		default:
			r.finished = append(r.finished, t)
		}
	})
}

func addComparison(totals map[string]*seguepb.RehearsalComparison, name string, added *seguepb.RehearsalComparison) {
	total := cmp.Or(totals[name], &seguepb.RehearsalComparison{})
	totals[name], total.Differences = total, append(total.Differences, added.GetDifferences()...)
	total.RowCount += added.GetRowCount()
	total.SearchCount += added.GetSearchCount()
	total.DifferenceCount += added.GetDifferenceCount()
	total.ExactHitCount += added.GetExactHitCount()
	total.OldHitCount += added.GetOldHitCount()
	total.NewHitCount += added.GetNewHitCount()
}

// cancelTrialsLocked reports whether every task has ended.
func (r *rehearsal) cancelTrialsLocked() bool {
	for attempt := range r.running {
		attempt.Cancel()
	}
	return len(r.running) == 0
}

// deleteOutputs deletes every object of the attempt of task.
func (r *rehearsal) deleteOutputs(ctx context.Context, task *seguepb.Task) error {
	store := r.cluster.Env.Store
	objects, err := objstore.List(
		ctx,
		store,
		catalog.FormatDataKey(task.GetCollection().GetId(), task.GetAttemptId(), ""),
		"",
		0,
	)
	for _, object := range objects {
		err = cmp.Or(err, objstore.Delete(ctx, store, object.Key))
	}
	if err != nil {
		return status.Errorf(codes.Unavailable, "delete the outputs of a rehearsal: %v", err)
	}
	return nil
}

// removeOutputs also runs after the caller has left. What it misses, as after a crash, is an orphan of a failed task,
// which the garbage collection of every release deletes.
func (r *rehearsal) removeOutputs() error {
	err := r.cluster.WaitUntil(r.cluster.Context, func() (bool, error) { return r.cancelTrialsLocked(), nil })
	if err != nil || len(r.abandoned) == 0 {
		return err
	}
	ctx, cancel := context.WithTimeout(r.cluster.Context, cleanupTimeout)
	defer cancel()
	syncutil.Sleep(ctx, time.Until(r.abandonTime.Add(jobs.OrphanListingDelay)))
	var group errgroup.Group
	group.SetLimit(rehearsalConcurrency)
	for _, task := range r.abandoned {
		group.Go(func() error { return r.deleteOutputs(ctx, task) })
	}
	return group.Wait()
}
