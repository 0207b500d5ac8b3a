package worker

import (
	"context"
	"sync"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/storage/objstore"
)

// activityTimer measures the time during which at least one operation is in progress.
type activityTimer struct {
	mutex       sync.Mutex
	activeCount int
	startTime   time.Time
	total       time.Duration
}

// startOperation returns the function that ends the operation.
func (t *activityTimer) startOperation() (endOperation func()) {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	if t.activeCount++; t.activeCount == 1 {
		t.startTime = time.Now()
	}
	return func() {
		t.mutex.Lock()
		defer t.mutex.Unlock()
		if t.activeCount--; t.activeCount == 0 {
			t.total += time.Since(t.startTime)
		}
	}
}

func (t *activityTimer) getMicroseconds() uint64 {
	t.mutex.Lock()
	defer t.mutex.Unlock()
	return uint64(t.total.Microseconds())
}

// taskTimers measures the fields of seguepb.TaskDurations.
type taskTimers struct{ download, threadWait, compute, upload, budgetWait activityTimer }

func (t *taskTimers) wrapPacer(pacer objstore.Pacer) objstore.Pacer {
	return func(ctx context.Context, byteCount int) error {
		defer t.budgetWait.startOperation()()
		return pacer(ctx, byteCount)
	}
}

func (t *taskTimers) getDurations() *seguepb.TaskDurations {
	return &seguepb.TaskDurations{
		DownloadUs:   t.download.getMicroseconds(),
		ThreadWaitUs: t.threadWait.getMicroseconds(),
		ComputeUs:    t.compute.getMicroseconds(),
		UploadUs:     t.upload.getMicroseconds(),
		BudgetWaitUs: t.budgetWait.getMicroseconds(),
	}
}
