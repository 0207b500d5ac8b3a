package access

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/catalog"
)

const (
	// pollInterval is about the time until a revocation on another proxy takes effect.
	pollInterval = 2 * time.Second
	loadTimeout  = 5 * time.Second
	// repairInterval is about the time for which a lost shadow of an unchanged record stays lost.
	repairInterval = time.Minute
)

// registry is a proxy's copy of the record. It keeps that while the bucket is down, and never returns to an older one.
type registry struct {
	// Logger may be replaced before the first call.
	Logger *slog.Logger
	store  *catalog.Catalog
	// rules is nil before the first load. adoptionMutex serializes its replacements.
	rules         atomic.Pointer[rules]
	adoptionMutex sync.Mutex
	// loadSlot serializes the loads. loadCount is the number that have begun, and loadError the result of the last.
	loadSlot  *semaphore.Weighted
	loadCount atomic.Uint64
	loadError error
	// repairWake is notified when a load finds damage, or a change whose writer may not have stored the shadow.
	repairWake chan struct{}
}

// getRecord returns nil before the first load.
func (r *registry) getRecord() *seguepb.AccessRecord {
	if current := r.rules.Load(); current != nil {
		return current.record
	}
	return nil
}

// adoptRecord replaces the rules, unless they are from record or from a later version.
func (r *registry) adoptRecord(record *seguepb.AccessRecord) (isAdopted bool) {
	r.adoptionMutex.Lock()
	defer r.adoptionMutex.Unlock()
	current := r.getRecord()
	isAdopted = current == nil ||
		current.GetHeader().GetNonce() != record.GetHeader().GetNonce() && !catalog.IsAccessOlder(record, current)
	if isAdopted {
		r.rules.Store(newRules(record))
	}
	return isAdopted
}

// reloadRules makes rules reflect every change that has returned. Concurrent calls share a load.
func (r *registry) reloadRules(ctx context.Context) error {
	earlierCount := r.loadCount.Load()
	if err := r.loadSlot.Acquire(ctx, 1); err != nil {
		return err
	}
	defer r.loadSlot.Release(1)
	if !r.loadCount.CompareAndSwap(earlierCount, earlierCount+1) {
		return r.loadError
	}
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), loadTimeout)
	defer cancel()
	record, isDamaged, err := r.store.ReadAccess(ctx, r.getRecord())
	if r.loadError = nil; err != nil {
		r.loadError = fmt.Errorf("%w: %w", ErrUnavailable, err)
	} else if r.adoptRecord(record) || isDamaged {
		syncutil.Notify(r.repairWake)
	}
	return r.loadError
}

func (r *registry) pollRules(ctx context.Context) {
	for isRunning := true; isRunning; isRunning = syncutil.Sleep(ctx, pollInterval) {
		// A call that needs the rules reports the error.
		_ = r.reloadRules(ctx)
	}
}

func (r *registry) runRepairs(ctx context.Context) {
	for syncutil.SleepOrWake(ctx, repairInterval, r.repairWake) {
		r.repairRecord(ctx)
		syncutil.Sleep(ctx, pollInterval)
	}
}

func (r *registry) repairRecord(ctx context.Context) {
	repairContext, cancel := context.WithTimeout(ctx, repairInterval)
	defer cancel()
	damage, err := r.store.RepairAccess(repairContext, r.getRecord())
	if damage != nil {
		r.Logger.Warn("restored the users and roles from their latest copy", "problem", damage.Problem)
	}
	if err != nil && ctx.Err() == nil {
		r.Logger.Warn("cannot verify the stored copies of the users and roles", "error", err)
	}
}
