package coordinator

import (
	"context"
	"fmt"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// lossMarkBarrierTimeout bounds a barrier that runs while a log may be damaged.
const lossMarkBarrierTimeout = 3 * time.Second

// publishLossMarks is publishSettings for the loss marks stored so far. It returns the number of the last change that
// needs a barrier.
func (e *catalogEditor) publishLossMarks(ctx context.Context) (changeNumber uint64, err error) {
	err = e.runExclusively(ctx, func(ctx context.Context) error {
		defer func() { changeNumber = e.lastNameChange }()
		swapCount := e.mirror.GetLossMarkSwapCount()
		if swapCount == e.publishedLossMarkCount {
			return nil
		}
		if err := e.raiseDirectoryRevision(ctx); err != nil {
			return err
		}
		e.publishedLossMarkCount = swapCount
		return nil
	})
	return changeNumber, err
}

// confirmLossMarks returns when no log accepts a write from a proxy that lacks a stored loss mark.
func (e *catalogEditor) confirmLossMarks(ctx context.Context) error {
	changeNumber, err := e.publishLossMarks(ctx)
	if err == nil && e.confirmedNameChange.Load() < changeNumber {
		err = e.runBarrier(ctx, changeNumber)
	}
	return err
}

// tryConfirmLossMarks ignores a failure, because a damaged log must not block the remedies of other objects.
// runMissingBarriers repeats the barrier.
func (e *catalogEditor) tryConfirmLossMarks(ctx context.Context) {
	_ = waitAtMost(ctx, lossMarkBarrierTimeout, e.confirmLossMarks)
}

// finishLossMarks confirms the loss marks of a repair. Unless that succeeds, result has remaining damage.
func (e *catalogEditor) finishLossMarks(ctx context.Context, result *seguepb.RepairResult) {
	if len(result.Remaining) > 0 {
		e.tryConfirmLossMarks(ctx)
	} else if err := e.confirmLossMarks(ctx); err != nil {
		result.Remaining = append(result.Remaining, &seguepb.Damage{
			Key: catalog.DirectoryKey, Problem: fmt.Sprintf("a proxy may lack the new loss mark: %v", err),
			Remedy: "none needed: the leader retries. Replay lost writes only when every log is active",
		})
	}
}
