package nodeindex

import (
	"context"
	"slices"

	"github.com/segue-db/segue/internal/query/shard"
)

const (
	// A merged index is rebuilt if it lacks, or has as dead rows, more than 1/staleRowRatio of the rows.
	staleRowRatio = 10
	// It is also rebuilt if more segments than this are outside it.
	maxUnmergedSegments = 1
)

// Update returns when the structures are those that the reads so far need. The replicas do the same in their first
// load, and in the background after each other load and after a read has filtered on a new field.
func (x *Index) Update(ctx context.Context) error {
	for _, r := range x.listReplicas() {
		if err := r.updateGroup(ctx); err != nil {
			return err
		}
	}
	return nil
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
	start := r.acquireGroup()
	defer start.release()
	var list []*Merged
	err := runGuarded(start.views, func() (err error) {
		list, err = rebuildStale(ctx, start, x.uses.getNeeds())
		return err
	})
	if err != nil || slices.Equal(list, start.listMerged()) {
		return err
	}

	x.bindMutex.Lock()
	defer x.bindMutex.Unlock()
	current := r.acquireGroup()
	defer current.release()
	for index, view := range current.views {
		current.replicas[index].replica.Attach(x.newBinding(list, view))
	}
	return nil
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
	previous := g.listMerged()
	for key, parts := range listIndexedParts(g.views) {
		position := slices.IndexFunc(previous, func(merged *Merged) bool { return merged.getKey() == key })
		var merged *Merged
		if position >= 0 && !previous[position].isStale(parts, needed) {
			merged = previous[position]
			err = buildScalarIndexes(ctx, &merged.Table, needed)
		} else {
			merged, err = buildMerged(ctx, key.columnIndex, parts, needed)
		}
		if err != nil {
			return nil, err
		}
		list = append(list, merged)
	}
	return list, nil
}

// isStale reports whether a new index of parts would be clearly faster than m.
func (m *Merged) isStale(parts []*shard.Part, needed *needs) bool {
	var mergedRows, unmergedRows, unmergedSegments int
	for _, part := range parts {
		if slices.Contains(m.members, member{part.RowSet}) {
			mergedRows += part.CountLiveRows()
		} else {
			unmergedRows, unmergedSegments = unmergedRows+part.CountLiveRows(), unmergedSegments+1
		}
	}
	return selectColumns(parts, needed.copiedColumns)&^m.copiedColumns != 0 || unmergedSegments > maxUnmergedSegments ||
		staleRowRatio*(m.Source.RowCount-mergedRows+unmergedRows) > mergedRows+unmergedRows
}
