package shard

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/internal/column"
	"github.com/segue-db/segue/internal/filter"
	"github.com/segue-db/segue/internal/ivf"
	"github.com/segue-db/segue/internal/paging"
)

const (
	// mergePauseFactor times the duration of a merge passes before the next, which bounds the CPU share.
	mergePauseFactor = 50
	// A merged index is rebuilt if it lacks, or has as dead rows, more than 1/staleRowRatio of the rows.
	staleRowRatio = 10
	// It is also rebuilt if more segments than this are outside it.
	maxUnmergedSegments = 1
)

// merger rebuilds the merged indexes of a replica off the read path.
type merger struct {
	replica *Replica
	// recentColumns and olderColumns are the columns that search filters have read in the current
	// and in the previous period of targetTimeout.
	recentColumns, olderColumns atomic.Uint64

	// buildMutex serializes MergeIndexes, and guards periodStart. It is taken before Replica.mutex.
	buildMutex  sync.Mutex
	periodStart time.Time

	// mutex guards the fields below.
	mutex sync.Mutex
	// timer is set while a merge is scheduled or running.
	timer       *time.Timer
	isRequested bool
	nextStart   time.Time
}

// recordUse notes that a search filter reads columns. It never waits for a merge.
func (m *merger) recordUse(columns filter.ColumnSet) {
	// The load avoids a store to a cache line that every search shares.
	if uint64(columns)&^m.recentColumns.Load() != 0 {
		m.recentColumns.Or(uint64(columns))
		m.scheduleMerge()
	}
}

// getUsedColumns needs buildMutex.
func (m *merger) getUsedColumns() filter.ColumnSet {
	if time.Since(m.periodStart) > targetTimeout {
		m.periodStart = time.Now()
		m.olderColumns.Store(m.recentColumns.Swap(0))
	}
	return filter.ColumnSet(m.recentColumns.Load() | m.olderColumns.Load())
}

func (m *merger) scheduleMerge() {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.isRequested = true; m.timer == nil {
		m.timer = time.AfterFunc(time.Until(m.nextStart), m.runMerge)
	}
}

func (m *merger) runMerge() {
	m.mutex.Lock()
	m.isRequested = false
	m.mutex.Unlock()
	start := time.Now()
	m.replica.MergeIndexes()
	pause := mergePauseFactor * time.Since(start)

	m.mutex.Lock()
	defer m.mutex.Unlock()
	if m.nextStart = time.Now().Add(pause); m.isRequested {
		m.timer.Reset(pause)
	} else {
		m.timer = nil
	}
}

// MergeIndexes brings the merged indexes up to date. A replica calls it in the background after a
// load, and after a search has filtered on a new field.
func (r *Replica) MergeIndexes() {
	r.merger.buildMutex.Lock()
	defer r.merger.buildMutex.Unlock()
	view, isLoaded := r.AcquireView()
	if !isLoaded {
		return
	}
	defer view.Release()
	columns := r.merger.getUsedColumns()
	for columnIndex := range view.getUnflushedPart().vectors {
		if merged := view.mergeColumn(columnIndex, columns); merged != nil {
			r.indexer.buildIndexes(&merged.table)
			if merged.index.RowCount() >= minHugeHeapRows {
				merged.index.VisitMemory(paging.RequestHugePages)
				merged.table.VisitIndexMemory(paging.RequestHugePages)
			}
			r.installIndex(merged)
		}
	}
}

// mergeColumn returns a new merged index of a column, or nil if the view needs none.
func (v *View) mergeColumn(columnIndex int, columns filter.ColumnSet) *mergedIndex {
	partIndexes, inputs := v.selectMembers(columnIndex)
	current := v.findMergedIndex(columnIndex)
	if current != nil && !v.isStale(current, partIndexes) {
		if columns&^current.requestedColumns == 0 {
			return nil
		}
		if !slices.Contains(current.partIndexes, -1) {
			return current.copyColumns(v.getParts(current.partIndexes), columns)
		}
	} else if current == nil && len(inputs) < 2 {
		return nil
	}
	if len(inputs) == 0 {
		return nil
	}
	merged := &mergedIndex{columnIndex: columnIndex, index: ivf.MergeIndexes(inputs)}
	merged.table = filter.Table{Columns: make(column.Batch, len(v.parts[0].vectors)), Indexes: &filter.Indexes{}}
	for _, partIndex := range partIndexes {
		merged.segments = append(merged.segments, v.segments[partIndex].openSegment)
	}
	return merged.copyColumns(v.getParts(partIndexes), columns)
}

func (v *View) getParts(partIndexes []int32) (parts []*part) {
	for _, index := range partIndexes {
		parts = append(parts, &v.parts[index])
	}
	return parts
}

// isStale reports whether an index of the given parts would be clearly faster than current.
func (v *View) isStale(current *boundIndex, partIndexes []int32) bool {
	var mergedRows, unmergedRows, unmergedSegments int
	for _, index := range partIndexes {
		if rowCount := v.parts[index].countLiveRows(); current.isMember[index] {
			mergedRows += rowCount
		} else {
			unmergedRows, unmergedSegments = unmergedRows+rowCount, unmergedSegments+1
		}
	}
	return unmergedSegments > maxUnmergedSegments || staleRowRatio*(current.index.RowCount()-mergedRows+unmergedRows) > mergedRows+unmergedRows
}

// installIndex publishes merged. Later views have all the deletes of the view that it was built from.
func (r *Replica) installIndex(merged *mergedIndex) {
	r.mutex.Lock()
	defer r.mutex.Unlock()
	if r.state != nil {
		r.state.merged = bindIndexes(append(r.state.listMergedIndexes(merged.columnIndex), merged), r.state.segments)
		r.publishLocked()
	}
}
