package nodeindex

import (
	"math"
	"time"
)

// The result of an approximate search depends on how the rows are divided among the merged indexes, and on their dead
// rows. Pages by offset need equal results from all replicas, so a group without writes rebuilds its indexes into
// those of a first load. See journal/search/offset-pages.md.
const (
	minIdleDelay = 10 * time.Second
	// idleDelayPerRow keeps the rebuilds after sporadic writes to a few percent of a core.
	idleDelayPerRow = 10 * time.Microsecond
)

// scheduleIdleRebuild follows each load, and each change of the groups.
func (r *indexedReplica) scheduleIdleRebuild() {
	current, rowCount := r.acquireGroup(), 0
	defer current.release()
	for _, view := range current.views {
		rowCount += view.CountLiveRows()
	}
	timer := time.AfterFunc(max(minIdleDelay, time.Duration(rowCount)*idleDelayPerRow), r.rebuildIdleGroup)
	if previous := r.idleTimer.Swap(timer); previous != nil {
		previous.Stop()
	}
}

// rebuildIdleGroup skips a group with unflushed rows, whose flush schedules it again.
func (r *indexedReplica) rebuildIdleGroup() {
	current, unflushedRowCount := r.acquireGroup(), 0
	for _, view := range current.views {
		unflushedRowCount += view.GetUnflushedPart().RowCount
	}
	current.release()
	if unflushedRowCount == 0 {
		_ = r.rebuildGroup(r.ctx, math.MaxInt32, false) // See scheduleUpdate.
	}
}
