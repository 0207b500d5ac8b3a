package nodeindex

import (
	"context"
	"errors"
	"runtime"
	"slices"

	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/query/shard"
)

// A merged index is rebuilt, with all smaller ones, if those and its dead rows exceed 1/staleRowRatio of their rows.
const staleRowRatio = 10

// Update returns when replica has the structures of all uses so far. A replica does the same in the background after
// each later load and each new use. So does its first load, but with shard.Config.DefersOptionalWork it omits the ordered
// codes and the compact rows until this call.
func (x *Index) Update(ctx context.Context, replica *shard.Replica) error {
	for _, r := range x.listReplicas() {
		if r.replica == replica {
			return r.rebuildGroup(ctx, staleRowRatio, true)
		}
	}
	return shard.ErrNotLoaded
}

// scheduleUrgentUpdates makes the background work stop yielding until each replica has completed another update.
// Until then the reads of a new use scan, which can keep the node busy and so postpone that update.
func (x *Index) scheduleUrgentUpdates() {
	for _, r := range x.listReplicas() {
		x.urgentCount.Add(1)
		go func() {
			defer x.urgentCount.Add(-1)
			_ = r.updateGroup(r.ctx) // See scheduleUpdate.
		}()
	}
}

// urgentYielder passes each call to the scheduler of its context, unless the index has an urgent update.
type urgentYielder struct {
	index  *Index
	parent context.Context
}

// Yield implements preempt.Yielder.
func (y urgentYielder) Yield(ctx context.Context) error {
	if y.index.urgentCount.Load() == 0 {
		return preempt.Yield(y.parent)
	}
	return ctx.Err()
}

func (x *Index) wrapContext(ctx context.Context) context.Context {
	return context.WithValue(ctx, preempt.YielderKey{}, urgentYielder{x, ctx})
}

// ScheduleUpdates starts an update of each replica in the background.
func (x *Index) ScheduleUpdates() {
	for _, r := range x.listReplicas() {
		r.scheduleUpdate()
		r.scheduleIdleRebuild()
	}
}

func (r *indexedReplica) scheduleUpdate() {
	if r.isUpdateScheduled.CompareAndSwap(false, true) {
		// The update fails only if the replica is stopping, or if a replica is damaged and will load again.
		go func() { _ = r.updateGroup(r.ctx) }()
	}
}

func (r *indexedReplica) updateGroup(ctx context.Context) error {
	return r.rebuildGroup(ctx, staleRowRatio, false)
}

// rebuildGroup builds without bindMutex, so that loads continue. ratio has the meaning of staleRowRatio.
// isAwaited is set for Update.
func (r *indexedReplica) rebuildGroup(ctx context.Context, ratio int, isAwaited bool) error {
	x := r.index
	ctx = x.wrapContext(ctx)
	x.updateMutex.Lock()
	defer x.updateMutex.Unlock()
	r.isUpdateScheduled.Store(false)
	if isAwaited {
		r.isStarting.Store(false)
	}
	if err := ctx.Err(); err != nil {
		return err
	}
	x.uses.expireUses()
	x.bindMutex.Lock()
	start := r.acquireGroup()
	x.bindMutex.Unlock()
	defer start.release()
	isStarting := slices.ContainsFunc(
		start.replicas,
		func(member *indexedReplica) bool { return member.isStarting.Load() },
	)
	if isStarting || isAwaited {
		ctx = preempt.WithPool(ctx, r.pool)
	} else if x.urgentCount.Load() > 0 {
		ctx = preempt.WithConcurrency(ctx, start.selectConcurrency())
	}
	getNeeds := x.uses.getNeeds
	if isStarting && r.defersOptionalWork && !isAwaited {
		getNeeds = func() *needs { return x.uses.getNeeds().deferCodeCopies() }
	}
	defer memory.BeginReplacement(ctx, start.estimateStaleBytes(getNeeds(), ratio))()
	var list []*Merged
	err := runGuarded(start.views, func() (err error) {
		list, err = rebuildStale(ctx, start, getNeeds(), ratio)
		return err
	})
	if err != nil || start.hasList(list) {
		return err
	}

	x.bindMutex.Lock()
	defer x.bindMutex.Unlock()
	current := r.acquireGroup()
	defer current.release()
	list, err = adaptList(ctx, list, start.views, current.views, getNeeds())
	if err == nil {
		current.attachList(list, nil)
	}
	return err
}

// selectConcurrency returns the goroutines of an update for which a new use waits. That leaves half of the processors
// to the reads.
func (g group) selectConcurrency() int {
	// Fewer rows take about a second.
	const minRowsPerGoroutine = 1 << 20
	rowCount := 0
	for _, view := range g.views {
		for index := range view.Parts {
			rowCount += view.Parts[index].RowCount
		}
	}
	return min(runtime.GOMAXPROCS(0)/2, rowCount/minRowsPerGoroutine)
}

// rebuildStale builds the missing scalar indexes of a group, and returns its merged indexes. It keeps a stale one if
// the memory for its successor is lacking.
func rebuildStale(ctx context.Context, g group, needed *needs, ratio int) (list []*Merged, err error) {
	for _, view := range g.views {
		for index := range view.Parts {
			if err := buildScalarIndexes(ctx, &view.Parts[index].Table, needed); ignoreExhaustion(err) != nil {
				return nil, err
			}
		}
	}
	for _, set := range listPartSets(g.views) {
		covering, err := set.adaptMerged(ctx, set.removeStale(set.selectMerged(g.listMerged()), ratio), set, needed)
		if errors.Is(err, memory.ErrExhausted) {
			covering, err = set.adaptMerged(ctx, set.selectMerged(g.listMerged()), set, needed)
		}
		if ignoreExhaustion(err) != nil {
			return nil, err
		}
		for _, merged := range covering {
			completed, err := merged.completeTable(ctx, set, needed)
			if err == nil {
				completed, err = completed.updateCompactRows(ctx, needed)
			}
			if err != nil {
				return nil, err
			}
			list = append(list, completed)
		}
	}
	return list, nil
}

// removeStale returns the first of list, which is in descending size, that need no rebuild.
func (s *partSet) removeStale(list []*Merged, ratio int) []*Merged {
	// restRowCount is the live rows outside the indexes that are retained so far.
	restRowCount := 0
	for _, part := range s.parts {
		restRowCount += part.CountLiveRows()
	}
	for index, merged := range list {
		liveRowCount := s.estimateLiveRows(merged)
		staleRowCount := merged.Source.RowCount - liveRowCount + restRowCount - liveRowCount
		if ratio*staleRowCount > restRowCount {
			return list[:index]
		}
		restRowCount -= liveRowCount
	}
	return list
}
