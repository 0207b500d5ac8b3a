package nodeindex

import (
	"context"

	"github.com/segue-db/segue/internal/query/shard"
)

// A merged index is rebuilt, with all smaller ones, if those and its dead rows exceed 1/staleRowRatio of their rows.
const staleRowRatio = 10

// Update returns when replica has the structures of all uses so far. A replica does the same in its first load, and
// in the background after each other load and each new use.
func (x *Index) Update(ctx context.Context, replica *shard.Replica) error {
	for _, r := range x.listReplicas() {
		if r.replica == replica {
			return r.updateGroup(ctx)
		}
	}
	return shard.ErrNotLoaded
}

func (x *Index) scheduleUpdates() {
	for _, r := range x.listReplicas() {
		r.scheduleUpdate()
	}
}

func (r *indexedReplica) scheduleUpdate() {
	if r.isUpdateScheduled.CompareAndSwap(false, true) {
		// The update fails only if the replica is stopping, or if a replica is damaged and will load again.
		go func() { _ = r.updateGroup(r.ctx) }()
	}
}

// updateGroup builds without bindMutex, so that loads continue.
func (r *indexedReplica) updateGroup(ctx context.Context) error {
	x := r.index
	x.updateMutex.Lock()
	defer x.updateMutex.Unlock()
	r.isUpdateScheduled.Store(false)
	if err := ctx.Err(); err != nil {
		return err
	}
	x.uses.expireUses()
	x.bindMutex.Lock()
	start := r.acquireGroup()
	x.bindMutex.Unlock()
	defer start.release()
	var list []*Merged
	err := runGuarded(start.views, func() (err error) {
		list, err = rebuildStale(ctx, start, x.uses.getNeeds())
		return err
	})
	if err != nil || start.hasList(list) {
		return err
	}

	x.bindMutex.Lock()
	defer x.bindMutex.Unlock()
	current := r.acquireGroup()
	defer current.release()
	list, err = adaptList(ctx, list, start.views, current.views, x.uses.getNeeds())
	if err == nil {
		current.attachList(list, nil)
	}
	return err
}

// rebuildStale builds the missing scalar indexes of a group, and returns its merged indexes.
func rebuildStale(ctx context.Context, g group, needed *needs) (list []*Merged, err error) {
	for _, view := range g.views {
		for index := range view.Parts {
			if err := buildScalarIndexes(ctx, &view.Parts[index].Table, needed); err != nil {
				return nil, err
			}
		}
	}
	for _, set := range listPartSets(g.views) {
		retained := set.removeStale(set.selectMerged(g.listMerged()), needed)
		for _, merged := range retained {
			if err := merged.prepare(ctx, needed); err != nil {
				return nil, err
			}
		}
		covering, err := set.adaptMerged(ctx, retained, set, needed)
		if err != nil {
			return nil, err
		}
		list = append(list, covering...)
	}
	return list, nil
}

// removeStale returns the first of list, which is in descending size, that need no rebuild.
func (s *partSet) removeStale(list []*Merged, needed *needs) []*Merged {
	// restRowCount is the live rows outside the indexes that are retained so far.
	restRowCount, columns := 0, selectColumns(s.parts, needed.copiedColumns)
	for _, part := range s.parts {
		restRowCount += part.CountLiveRows()
	}
	for index, merged := range list {
		liveRowCount := s.estimateLiveRows(merged)
		staleRowCount := merged.Source.RowCount - liveRowCount + restRowCount - liveRowCount
		if staleRowRatio*staleRowCount > restRowCount || columns&^merged.copiedColumns != 0 {
			return list[:index]
		}
		restRowCount -= liveRowCount
	}
	return list
}
