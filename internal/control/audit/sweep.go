package audit

import (
	"context"
	"errors"
	"time"

	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/control/jobs"
	"github.com/segue-db/segue/internal/storage/catalog"
)

// creationFlushTimeout bounds the delay of a sweep by a collection that cannot be flushed.
const creationFlushTimeout = 10 * time.Second

// RequestSweep restarts the sweeps at their shortest interval.
func (a *Auditor) RequestSweep() { syncutil.Notify(a.sweepWake) }

// RunSweeps audits the objects outside collections, reconciles the directory with the bucket and calls
// sweepSnapshots, until the term ends. A PUT of an earlier leader or of a cancelled task can arrive after any
// sweep, so the interval doubles from the start of the term and from each request.
func (a *Auditor) RunSweeps(sweepSnapshots func(context.Context) error) {
	ctx := a.cluster.Context
	for interval, hasFailed := jobs.OrphanListingDelay, false; ; interval = min(2*interval, auditInterval) {
		sweepContext, cancel := context.WithTimeout(ctx, auditTimeout)
		err := errors.Join(a.sweepBucket(sweepContext), sweepSnapshots(sweepContext))
		cancel()
		if err != nil && !hasFailed && ctx.Err() == nil {
			a.cluster.Logger.Warn("the audit of the directory failed; retrying", "error", err)
		}
		hasFailed = err != nil
		if hasFailed {
			interval = jobs.OrphanListingDelay
		}
		select {
		case <-ctx.Done():
			return
		case <-time.After(interval):
		case <-a.sweepWake:
			interval = jobs.OrphanListingDelay
			syncutil.Sleep(ctx, interval)
		}
	}
}

// sweepBucket returns the damage of the cluster record or the directory as an error.
func (a *Auditor) sweepBucket(ctx context.Context) error {
	clusterError := a.auditClusterRecord(ctx)
	for log := range a.cluster.Logs {
		if _, err := a.cluster.Mirror.RaiseTrimPoint(ctx, uint32(log), 1); err != nil {
			return err
		}
	}
	if err := a.cluster.Mirror.ReconcileDirectory(ctx); err != nil {
		return err
	}
	// The flag follows a step, so that the state has the collections that the reconciliation has changed.
	err := a.cluster.WaitUntil(ctx, func() (bool, error) {
		a.cluster.IsReconciled = true
		return true, nil
	})
	return errors.Join(clusterError, err, a.purgeInterruptedCreations(ctx),
		a.cluster.Mirror.QuarantineUnlistedCollections(ctx))
}

// purgeInterruptedCreations flushes each collection first. A client can write as soon as the directory lists it, and
// that directory may have been lost since.
func (a *Auditor) purgeInterruptedCreations(ctx context.Context) (result error) {
	mirror := a.cluster.Mirror
	for _, dropped := range catalog.ListDroppedCollections(mirror.GetDirectory()) {
		if isAdvanced, err := mirror.AdvanceLateCreation(ctx, dropped.ID); isAdvanced || err != nil {
			// The flush needs an audit that has passed.
			a.cluster.RequestAudit(dropped.ID)
			a.RequestSweep()
			result = errors.Join(result, ignoreDamage(err))
			continue
		}
		if !mirror.IsCreationInterrupted(mirror.GetDirectory(), dropped.ID) {
			continue
		}
		flushContext, cancel := context.WithTimeout(ctx, creationFlushTimeout)
		err := a.cluster.WaitForFlush(flushContext, dropped.ID)
		cancel()
		if err == nil {
			err = mirror.PurgeInterruptedCreation(ctx, dropped.ID)
		}
		result = errors.Join(result, ignoreDamage(err))
	}
	return result
}

// auditClusterRecord also updates the record's shadow.
func (a *Auditor) auditClusterRecord(ctx context.Context) error {
	// The check restores a lost commit, of which the shadow may be the last evidence. AuditCluster reports the rest.
	_ = a.cluster.Env.Gate.Check(ctx)
	damage, err := a.cluster.Env.Catalog.AuditCluster(ctx, a.cluster.Env.Gate.GetCluster())
	if err != nil {
		return err
	}
	a.cluster.Mutex.Lock()
	defer a.cluster.Mutex.Unlock()
	a.clusterDamage = damage
	if damage != nil {
		return damage
	}
	return nil
}

// ignoreDamage returns err unless it is damage, which the status shows.
func ignoreDamage(err error) error {
	if errors.Is(err, catalog.ErrDamaged) {
		return nil
	}
	return err
}
