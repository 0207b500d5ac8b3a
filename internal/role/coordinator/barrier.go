package coordinator

import (
	"context"
	"time"

	"golang.org/x/sync/errgroup"
	"google.golang.org/grpc/codes"
	"google.golang.org/grpc/status"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// barrierCheckInterval is the time between two searches for a change without a barrier.
const barrierCheckInterval = 2 * time.Second

// logBarrierFunc is wal.Client.RunBarrier.
type logBarrierFunc func(ctx context.Context, log uint32) (endSequence uint64, err error)

// changeNames runs a change that can take a name from a collection, and then a barrier. It does so also if
// nothing has changed, because the call may repeat one that was interrupted before its barrier.
func (e *catalogEditor) changeNames(ctx context.Context, target callTarget, change func(context.Context) error) error {
	return e.runCallWithBarrier(ctx, target, func(ctx context.Context) error {
		e.lastNameChange++
		return change(ctx)
	})
}

// runCallWithBarrier is runCall, followed by a barrier unless every change so far has had one.
func (e *catalogEditor) runCallWithBarrier(
	ctx context.Context, target callTarget, change func(context.Context) error,
) error {
	var changeNumber uint64
	err := e.runCall(ctx, target, func(ctx context.Context) error {
		defer func() { changeNumber = e.lastNameChange }()
		if err := change(ctx); err != nil {
			return err
		}
		for _, name := range target.listNames(e.mirror.GetDirectory()) {
			e.storeSchemaRevision(ctx, name)
		}
		return nil
	})
	if err != nil {
		return err
	}
	return e.confirmChanges(ctx, changeNumber)
}

// confirmChanges returns when a barrier has followed the changes up to changeNumber.
func (e *catalogEditor) confirmChanges(ctx context.Context, changeNumber uint64) error {
	if e.confirmedNameChange.Load() >= changeNumber {
		return nil
	}
	// With the proxies first, few writes are in progress under the old name when the owners begin to refuse it.
	if err := e.waitForProxies(ctx); err != nil {
		return err
	}
	return e.runBarrier(ctx, changeNumber)
}

// runMissingBarriers runs the barriers that failed calls and earlier leaders have omitted, until ctx ends. Without
// them, a stored change would never reach a proxy that receives no routing.
func (e *catalogEditor) runMissingBarriers(ctx context.Context) {
	var changeNumber uint64
	for syncutil.Sleep(ctx, barrierCheckInterval) {
		// changeNumber is one interval old, so a call that succeeds has usually run its own barrier.
		err := e.confirmChanges(ctx, changeNumber)
		if err == nil && !e.hasCurrentSchemaEpochs() {
			err = e.runExclusively(ctx, e.publishSchemaEpochs)
		}
		if err == nil {
			err = e.storeMissingSchemaRevisions(ctx)
		}
		if err == nil {
			changeNumber, err = e.publishLossMarks(ctx)
		}
		if err != nil && ctx.Err() == nil {
			e.scheduler.logger.Debug("cannot confirm the last changes of names", "error", err)
		}
	}
}

// runBarrier runs a barrier on every log, after the swaps of the changes up to changeNumber.
func (e *catalogEditor) runBarrier(ctx context.Context, changeNumber uint64) error {
	ctx, cancel := context.WithTimeout(ctx, editTimeout)
	defer cancel()
	group, ctx := errgroup.WithContext(ctx)
	for log := range e.scheduler.logs {
		group.Go(func() error {
			_, err := e.runLogBarrier(ctx, uint32(log))
			return err
		})
	}
	if err := group.Wait(); err != nil {
		return status.Errorf(codes.Unavailable, "a log has not confirmed a change of names: %v", err)
	}
	e.confirmedNameChange.Store(changeNumber)
	return nil
}

// finishNameChanges requires the slot. It precedes the creation of a collection, which is usable before its own
// barrier: a proxy with old routing could otherwise acknowledge a write into the name's previous collection.
func (e *catalogEditor) finishNameChanges(ctx context.Context) error {
	if e.confirmedNameChange.Load() == e.lastNameChange {
		return nil
	}
	return e.runBarrier(ctx, e.lastNameChange)
}

// prepareCreation requires the slot. It fails unless a new collection with collectionSchema may have name.
func (e *catalogEditor) prepareCreation(ctx context.Context, name string, collectionSchema *seguepb.Schema) error {
	if err := catalog.CheckNameIsFree(e.mirror.GetDirectory(), name, 0); err != nil {
		return err
	}
	if err := e.checkProxiesKnowAddedFields(ctx, name, collectionSchema); err != nil {
		return err
	}
	return e.finishNameChanges(ctx)
}
