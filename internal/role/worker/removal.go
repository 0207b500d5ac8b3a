package worker

import (
	"context"
	"slices"
	"sync/atomic"

	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
)

// applyRowRemoval takes the expired rows and those of dropped partitions from liveRows, and returns the outputs'
// Segment.removal_revision. A flush keeps such rows, so that a repair can write the same files again.
func (a *attempt) applyRowRemoval(ctx context.Context, sources []*rowSource) (revision uint64, err error) {
	var keepsRemovedRows atomic.Bool
	for _, rule := range schema.ListRemovalRules(a.task.GetCollection(), nil) {
		err := a.threads.runJobs(ctx, len(sources), func(index int) error {
			source := sources[index]
			values := &column.Column{FieldID: rule.FieldID}
			if err := source.readColumns([]*column.Column{values}); err != nil {
				return err
			}
			isRemoved := func(row uint32) bool { return rule.IsRemoved(values.Int64(int(row))) }
			if a.task.GetFlush() == nil {
				source.liveRows = slices.DeleteFunc(source.liveRows, isRemoved)
			} else if slices.ContainsFunc(source.liveRows, isRemoved) {
				keepsRemovedRows.Store(true)
			}
			return nil
		})
		if err != nil {
			return 0, err
		}
	}
	if revision = a.task.GetCollection().GetRowRemoval().GetRevision(); keepsRemovedRows.Load() {
		revision--
	}
	return revision, nil
}
