package nodeindex

import (
	"cmp"
	"context"
	"errors"
	"slices"

	"github.com/segue-db/segue/internal/base/memory"
	"github.com/segue-db/segue/internal/base/preempt"
	"github.com/segue-db/segue/internal/query/shard"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/storage/filecache"
)

// minIndexedRows is the number of rows below which a scan is as fast as an index.
const minIndexedRows = 512

// needsIndex reports whether enough rows are outside the index of target. The threshold grows with
// the table, so that a growing table is sorted a bounded number of times per row.
func needsIndex(table *filter.Table, target filter.IndexTarget) bool {
	rowCount := table.CountRows(target)
	return rowCount-table.CountIndexedRows(target) >= max(minIndexedRows, rowCount/16)
}

// buildScalarIndexes builds the indexes that table lacks, and drops those that are no longer needed. It returns
// memory.ErrExhausted if one of them does not fit.
func buildScalarIndexes(ctx context.Context, table *filter.Table, needed *needs) error {
	table.Indexes.Retain(needed.scalarTargets)
	checkpoint := preempt.NewCheckpoint(ctx)
	buildErrors := make([]error, len(needed.scalarTargets))
	checkpoint.RunRanges(len(buildErrors), func(start, end int, checkpoint *preempt.Checkpoint) {
		for index := start; index < end && checkpoint.Err() == nil; index++ {
			if target := needed.scalarTargets[index]; needsIndex(table, target) {
				demandBytes := table.EstimateBuildBytes(target)
				buildErrors[index] = memory.RunAllocation(ctx, memory.Optional, demandBytes, func() error {
					table.BuildIndex(target, checkpoint)
					return nil
				})
			}
		}
	})
	slices.Reverse(buildErrors)
	return cmp.Or(checkpoint.Err(), cmp.Or(buildErrors...))
}

// ignoreExhaustion returns nil for memory.ErrExhausted, because reads are correct without the structure.
func ignoreExhaustion(err error) error {
	if errors.Is(err, memory.ErrExhausted) {
		return nil
	}
	return err
}

// ObserveAppend implements shard.Indexer.
func (r *indexedReplica) ObserveAppend(view *shard.View) {
	table, needed := &view.GetUnflushedPart().Table, r.index.uses.getNeeds()
	isDue := slices.ContainsFunc(needed.scalarTargets, func(target filter.IndexTarget) bool {
		return needsIndex(table, target)
	})
	if isDue && r.isIndexingUnflushed.CompareAndSwap(false, true) {
		go r.indexUnflushedRows()
	}
}

func (r *indexedReplica) indexUnflushedRows() {
	view, isLoaded := r.replica.AcquireView()
	if !isLoaded {
		return
	}
	err := filecache.RunGuarded(func() error {
		return buildScalarIndexes(r.ctx, &view.GetUnflushedPart().Table, r.index.uses.getNeeds())
	}, view.GetFiles())
	view.Release()
	r.isIndexingUnflushed.Store(false)
	if err != nil {
		return
	}
	if view, isLoaded := r.replica.AcquireView(); isLoaded {
		r.ObserveAppend(view)
		view.Release()
	}
}
