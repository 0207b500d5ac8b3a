package node

import (
	"cmp"
	"context"
	"errors"
	"slices"
	"sync"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/catalog"
)

var errNoOwnerChange = errors.New("no change of the log owners has passed its check")

// ownerChange is one log's change of the list of log owners.
type ownerChange struct {
	// waitUntilReady, unless it is nil, returns before the swap. It delays no other change.
	waitUntilReady func(context.Context) error
	// check, unless it is nil, runs between the read and the swap.
	check func(context.Context) error
	// apply leaves owners unchanged if it fails.
	apply func(owners map[uint32]*seguepb.LogOwner) error

	ctx     context.Context
	isReady bool
	result  chan error
}

// ownerBatcher joins the concurrent changes of a process in one swap, because separate swaps of the list conflict.
type ownerBatcher struct {
	mutex   sync.Mutex
	changes []*ownerChange
	// cancelWriter ends writeBatches, and is nil while changes is empty. becameReady wakes it.
	cancelWriter context.CancelFunc
	becameReady  chan struct{}
}

// applyChange returns nil after a swap that has included change.
func (b *ownerBatcher) applyChange(ctx context.Context, records *catalog.Catalog, change *ownerChange) error {
	change.ctx, change.result = ctx, make(chan error, 1)
	b.mutex.Lock()
	b.changes = append(b.changes, change)
	if b.cancelWriter == nil {
		var writerContext context.Context
		writerContext, b.cancelWriter = context.WithCancel(context.WithoutCancel(ctx))
		b.becameReady = make(chan struct{}, 1)
		go b.writeBatches(writerContext, records, b.becameReady)
	}
	becameReady := b.becameReady
	b.mutex.Unlock()
	defer b.finishChange(change, nil)

	if change.waitUntilReady != nil {
		if err := change.waitUntilReady(ctx); err != nil {
			return err
		}
	}
	b.mutex.Lock()
	change.isReady = true
	b.mutex.Unlock()
	syncutil.Notify(becameReady)
	select {
	case err := <-change.result:
		return err
	case <-ctx.Done():
		return ctx.Err()
	}
}

// finishChange has no effect on a change that has finished.
func (b *ownerBatcher) finishChange(change *ownerChange, err error) {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	index := slices.Index(b.changes, change)
	if index < 0 {
		return
	}
	change.result <- err
	if b.changes = slices.Delete(b.changes, index, index+1); len(b.changes) == 0 {
		b.cancelWriter()
		b.cancelWriter = nil
	}
}

// listReadyChanges returns none once the writer with ctx has been canceled.
func (b *ownerBatcher) listReadyChanges(ctx context.Context) []*ownerChange {
	b.mutex.Lock()
	defer b.mutex.Unlock()
	return slices.DeleteFunc(slices.Clone(b.changes), func(change *ownerChange) bool {
		return !change.isReady || ctx.Err() != nil
	})
}

func (b *ownerBatcher) waitForReadyChanges(ctx context.Context, becameReady <-chan struct{}) []*ownerChange {
	for {
		if changes := b.listReadyChanges(ctx); len(changes) > 0 || ctx.Err() != nil {
			return changes
		}
		select {
		case <-becameReady:
		case <-ctx.Done():
		}
	}
}

// writeBatches reads the list before a change is ready, so that a single handover waits only for the swap.
func (b *ownerBatcher) writeBatches(ctx context.Context, records *catalog.Catalog, becameReady <-chan struct{}) {
	for ctx.Err() == nil {
		var batch []*ownerChange
		_, err := records.UpdateLogOwners(ctx, func(owners map[uint32]*seguepb.LogOwner) error {
			if batch = b.applyBatch(b.waitForReadyChanges(ctx, becameReady), owners); len(batch) == 0 {
				return errNoOwnerChange
			}
			return nil
		})
		if err != nil && len(batch) == 0 && !errors.Is(err, errNoOwnerChange) {
			// The read has failed.
			batch = b.waitForReadyChanges(ctx, becameReady)
		}
		for _, change := range batch {
			b.finishChange(change, err)
		}
	}
}

// applyBatch returns the changes that it has applied to owners, and finishes the others.
func (b *ownerBatcher) applyBatch(
	changes []*ownerChange,
	owners map[uint32]*seguepb.LogOwner,
) (applied []*ownerChange) {
	errs := make([]error, len(changes))
	var checks sync.WaitGroup
	for index, change := range changes {
		if change.check != nil {
			checks.Go(func() { errs[index] = change.check(change.ctx) })
		}
	}
	checks.Wait()
	for index, change := range changes {
		err := cmp.Or(errs[index], change.ctx.Err())
		if err == nil {
			err = change.apply(owners)
		}
		if err == nil {
			applied = append(applied, change)
		} else {
			b.finishChange(change, err)
		}
	}
	return applied
}
