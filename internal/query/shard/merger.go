package shard

import (
	"cmp"
	"math/bits"
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/internal/base/paging"
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/ivf"
)

const (
	// A merge is followed by a pause per byte that it has built, so that merges take about 2% of a core.
	// A pause that followed their duration would grow on an overloaded host, and slow its searches further.
	pausePerByte = 80 * time.Nanosecond
	// columnRowBytes is about the size of a row's value and scalar index entry.
	columnRowBytes = 14
	// Indexing a row of a region takes about as long as copying this multiple of its code.
	regionCodeFactor = 100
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

	// buildMutex serializes MergeIndexes, and guards the next two fields. It is taken before Replica.mutex.
	buildMutex  sync.Mutex
	periodStart time.Time
	// initialColumns are copied until a search has a filter or the first period ends, so that filtered
	// searches do not begin on the segments while their node builds the copy.
	initialColumns filter.ColumnSet

	// mutex guards the fields below.
	mutex sync.Mutex
	// timer is set while a merge is scheduled. isRequested and isUrgent are set from a
	// request until a merge starts.
	timer                            *time.Timer
	isRequested, isUrgent, isRunning bool
	nextStart                        time.Time
}

func newMerger(replica *Replica) *merger {
	m := &merger{replica: replica, periodStart: time.Now()}
	for _, fieldID := range listInitialFields(replica.config.Schema) {
		m.initialColumns |= filter.GetColumnSet(filter.GetColumnIndex(replica.config.Schema, fieldID))
	}
	return m
}

// recordUse notes that a search filter reads columns. It never waits for a merge.
func (m *merger) recordUse(columns filter.ColumnSet) {
	// The load avoids a store to a cache line that every search shares.
	if uint64(columns)&^m.recentColumns.Load() != 0 {
		m.recentColumns.Or(uint64(columns))
		m.scheduleMerge(true)
	}
}

// getUsedColumnsLocked needs buildMutex.
func (m *merger) getUsedColumnsLocked() filter.ColumnSet {
	if time.Since(m.periodStart) > targetTimeout {
		m.periodStart, m.initialColumns = time.Now(), 0
		m.olderColumns.Store(m.recentColumns.Swap(0))
	}
	return cmp.Or(filter.ColumnSet(m.recentColumns.Load()|m.olderColumns.Load()), m.initialColumns)
}

// scheduleMerge starts a merge after the pause of the last, or without it if isUrgent is set.
func (m *merger) scheduleMerge(isUrgent bool) {
	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isRequested, m.isUrgent = true, m.isUrgent || isUrgent
	m.startTimerLocked()
}

func (m *merger) startTimerLocked() {
	if !m.isRequested || m.isRunning || m.timer != nil && !m.timer.Stop() {
		return
	}
	delay := time.Until(m.nextStart)
	if m.isUrgent {
		delay = 0
	}
	m.timer = time.AfterFunc(delay, m.runMerge)
}

func (m *merger) runMerge() {
	m.mutex.Lock()
	m.timer, m.isRequested, m.isUrgent, m.isRunning = nil, false, false, true
	m.mutex.Unlock()
	byteCount := m.replica.mergeIndexesGuarded()

	m.mutex.Lock()
	defer m.mutex.Unlock()
	m.isRunning, m.nextStart = false, time.Now().Add(time.Duration(byteCount)*pausePerByte)
	m.startTimerLocked()
}

// MergeIndexes brings the merged indexes up to date, and returns the approximate size of those that
// it has built. A replica calls it in its first load, and in the background after each other load
// and after a search has filtered on a new field.
func (r *Replica) MergeIndexes() (byteCount int) {
	r.merger.buildMutex.Lock()
	defer r.merger.buildMutex.Unlock()
	view, isLoaded := r.AcquireView()
	if !isLoaded {
		return 0
	}
	defer view.Release()
	columns := r.merger.getUsedColumnsLocked()
	for columnIndex := range view.getUnflushedPart().vectors {
		merged := view.mergeColumn(columnIndex, columns)
		if merged == nil {
			continue
		}
		r.indexer.buildIndexes(&merged.table)
		rowCount := merged.index.RowCount()
		if rowCount >= minHugeHeapRows {
			merged.index.VisitMemory(paging.RequestHugePages)
			merged.table.VisitIndexMemory(paging.RequestHugePages)
		}
		r.installIndex(merged)
		codeCount := rowCount + regionCodeFactor*merged.index.CountRegionRows()
		byteCount += rabitq.GetCodesSize(codeCount, merged.index.Codebook().Dimension())
		byteCount += rowCount * columnRowBytes * bits.OnesCount64(uint64(merged.copiedColumns))
	}
	return byteCount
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
	} else if current == nil && len(inputs) == 1 && inputs[0].Index.CountRegionRows() == 0 {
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
