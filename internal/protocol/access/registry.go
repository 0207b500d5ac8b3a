package access

import (
	"context"
	"fmt"
	"log/slog"
	"sync"
	"sync/atomic"
	"time"

	"golang.org/x/sync/semaphore"
	"golang.org/x/time/rate"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/catalog"
)

const (
	// pollInterval is about the time until a revocation on another proxy takes effect.
	pollInterval = 2 * time.Second
	loadTimeout  = 5 * time.Second
	// peerDelay is how long a load waits for the bucket before it also asks other nodes.
	peerDelay = 500 * time.Millisecond
	// Refused calls cause loads, so those have a limit per second after a burst.
	maxLoadRate, maxLoadBurst = 20, 100
	// repairInterval is about the time for which a lost shadow of an unchanged record stays lost.
	repairInterval = time.Minute
)

// PeerReader returns the record that another node has read from the bucket during the call.
type PeerReader func(context.Context) (*seguepb.AccessRecord, error)

// registry is a proxy's copy of the record. It keeps that while no node that it asks can read the bucket, and never
// returns to an older one.
type registry struct {
	// Logger and PeerReaders may be replaced before the first call.
	Logger      *slog.Logger
	PeerReaders []PeerReader
	store       *catalog.Catalog
	// rules is nil before the first load. adoptionMutex serializes its replacements.
	rules         atomic.Pointer[rules]
	adoptionMutex sync.Mutex
	// loadSlot serializes the loads. loadCount is the number that have begun, and loadError the result of the last.
	loadSlot    *semaphore.Weighted
	loadCount   atomic.Uint64
	loadError   error
	loadLimiter *rate.Limiter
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
	if r.loadCount.Load() != earlierCount {
		return r.loadError
	}
	time.Sleep(r.loadLimiter.Reserve().Delay())
	r.loadCount.Add(1)
	ctx, cancel := context.WithTimeout(context.WithoutCancel(ctx), loadTimeout)
	defer cancel()
	if result := r.loadRecord(ctx); result.err != nil {
		r.loadError = fmt.Errorf("%w: %w", ErrUnavailable, result.err)
	} else if r.loadError = nil; r.adoptRecord(result.record) || result.isDamaged {
		syncutil.Notify(r.repairWake)
	}
	return r.loadError
}

type loadResult struct {
	record    *seguepb.AccessRecord
	isDamaged bool
	err       error
}

// loadRecord returns the first successful read, or else the bucket's error. The caller must cancel ctx afterwards.
func (r *registry) loadRecord(ctx context.Context) loadResult {
	var own loadResult
	results, failed := make(chan loadResult, 1+len(r.PeerReaders)), make(chan struct{})
	go func() {
		if own.record, own.isDamaged, own.err = r.store.ReadAccess(ctx, r.getRecord()); own.err != nil {
			close(failed)
		}
		results <- own
	}()
	for _, readRecord := range r.PeerReaders {
		go func() {
			result := loadResult{err: context.Canceled}
			if syncutil.SleepOrWake(ctx, peerDelay, failed) {
				result.record, result.err = readRecord(ctx)
			}
			results <- result
		}()
	}
	for range cap(results) {
		if result := <-results; result.err == nil {
			return result
		}
	}
	return own
}

func (r *registry) pollRules(ctx context.Context) {
	for isRunning := true; isRunning; {
		nextTime := time.Now().Add(pollInterval)
		// A call that needs the rules reports the error.
		_ = r.reloadRules(ctx)
		isRunning = syncutil.Sleep(ctx, time.Until(nextTime))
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
