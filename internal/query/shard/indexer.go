package shard

import (
	"slices"
	"sync"
	"sync/atomic"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/search/filter"
)

const (
	// maxIndexTargets bounds the scalar indexes of a replica, which use 5.6 bytes per row each.
	maxIndexTargets = 16
	// maxInitialTargets is the number of fields that are indexed before any filter reads them, so
	// that a restarted node does not serve its first filters by scanning.
	maxInitialTargets = 4
	// maxInitialStringLength excludes fields that probably hold text rather than labels.
	maxInitialStringLength = 1024
	// targetTimeout is the time without use after which a load drops a target's indexes.
	targetTimeout = 30 * time.Minute
	// minIndexedRows is the number of rows below which a scan is as fast as an index.
	minIndexedRows = 512
)

// indexer decides which scalar indexes a replica has, and builds them off the read path.
type indexer struct {
	replica    *Replica
	isBuilding atomic.Bool
	// mutex serializes the stores to targets, which is copied on write.
	mutex   sync.Mutex
	targets atomic.Pointer[[]*indexTarget]
}

type indexTarget struct {
	filter.IndexTarget
	isUsed atomic.Bool
	// lastUsed is the last time at which expireTargets found isUsed set. indexer.mutex guards it.
	lastUsed time.Time
}

// listInitialFields returns the IDs of the fields that are prepared before any filter reads them.
func listInitialFields(collection *seguepb.Schema) (fieldIDs []uint32) {
	for _, field := range collection.GetFields() {
		isScalar := field.GetType() < seguepb.DataType_DATA_TYPE_STRING ||
			field.GetType() == seguepb.DataType_DATA_TYPE_STRING && field.GetMaxLength() <= maxInitialStringLength
		if isScalar && !field.GetPrimaryKey() && len(fieldIDs) < maxInitialTargets {
			fieldIDs = append(fieldIDs, field.GetId())
		}
	}
	return fieldIDs
}

func newIndexer(replica *Replica) *indexer {
	var targets []*indexTarget
	for _, fieldID := range listInitialFields(replica.config.Schema) {
		targets = append(targets, &indexTarget{IndexTarget: filter.GetFieldTarget(replica.config.Schema, fieldID), lastUsed: time.Now()})
	}
	x := &indexer{replica: replica}
	x.targets.Store(&targets)
	return x
}

func (x *indexer) findTarget(target filter.IndexTarget) *indexTarget {
	for _, known := range *x.targets.Load() {
		if known.Equal(target) {
			return known
		}
	}
	return nil
}

// recordUse notes that a read could use the indexes of target. It never waits for a build.
func (x *indexer) recordUse(view *View, target filter.IndexTarget) {
	if known := x.findTarget(target); known != nil {
		// The load avoids a store to a cache line that every read shares.
		if !known.isUsed.Load() {
			known.isUsed.Store(true)
		}
		return
	}
	if len(*x.targets.Load()) >= maxIndexTargets {
		return
	}
	x.mutex.Lock()
	if targets := *x.targets.Load(); len(targets) < maxIndexTargets && x.findTarget(target) == nil {
		targets = append(slices.Clone(targets), &indexTarget{IndexTarget: target, lastUsed: time.Now()})
		x.targets.Store(&targets)
	}
	x.mutex.Unlock()
	x.scheduleBuild(view)
}

// expireTargets drops the targets, and their indexes, that no read has used for targetTimeout.
func (x *indexer) expireTargets() {
	x.mutex.Lock()
	defer x.mutex.Unlock()
	var targets []*indexTarget
	var retained []filter.IndexTarget
	for _, target := range *x.targets.Load() {
		if target.isUsed.Swap(false) {
			target.lastUsed = time.Now()
		}
		if time.Since(target.lastUsed) < targetTimeout {
			targets, retained = append(targets, target), append(retained, target.IndexTarget)
		}
	}
	x.targets.Store(&targets)
	if view := x.replica.view.Load(); view != nil {
		for table := range view.listTables {
			table.Indexes.Retain(retained)
		}
	}
}

// needsIndex reports whether enough rows are outside the index of target. The threshold grows with
// the table, so that a growing table is sorted a bounded number of times per row.
func needsIndex(table *filter.Table, target filter.IndexTarget) bool {
	rowCount := table.CountRows(target)
	return rowCount-table.CountIndexedRows(target) >= max(minIndexedRows, rowCount/16)
}

func (x *indexer) buildIndexes(table *filter.Table) {
	for _, target := range *x.targets.Load() {
		if needsIndex(table, target.IndexTarget) {
			table.BuildIndex(target.IndexTarget)
		}
	}
}

func (x *indexer) needsBuild(view *View) bool {
	for _, target := range *x.targets.Load() {
		for table := range view.listTables {
			if needsIndex(table, target.IndexTarget) {
				return true
			}
		}
	}
	return false
}

// scheduleBuild starts the replica's one build goroutine if view lacks an index. It reads no file.
func (x *indexer) scheduleBuild(view *View) {
	if view == nil || !x.needsBuild(view) || !x.isBuilding.CompareAndSwap(false, true) {
		return
	}
	go func() {
		if current, isLoaded := x.replica.AcquireView(); isLoaded {
			err := x.replica.runGuarded(func() error {
				for table := range current.listTables {
					x.buildIndexes(table)
				}
				return nil
			})
			current.Release()
			if err != nil {
				// isBuilding stays set, because a damaged replica needs no more indexes.
				return
			}
		}
		x.isBuilding.Store(false)
		x.scheduleBuild(x.replica.view.Load())
	}()
}
