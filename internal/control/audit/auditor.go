// Package audit finds the objects of the bucket that are missing, corrupt or outdated, and repairs them. An
// outdated manifest looks like a failed commit, so a new leader changes and deletes nothing of a collection before
// its audit. docs/operations/repair.md lists the findings and their remedies.
package audit

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"strings"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/control/jobs"
	"github.com/segue-db/segue/internal/control/state"
	"github.com/segue-db/segue/internal/storage/catalog"
)

const (
	// auditInterval is the mean time between two audits of a collection without damage.
	auditInterval = 10 * time.Minute
	// minRequestInterval is the shortest time from an audit to one that a reported error requests.
	minRequestInterval = 2 * time.Second
	auditTimeout       = 10 * time.Minute
	maxAuditCount      = 16
)

// Auditor runs the audits and repairs of one term.
type Auditor struct {
	cluster   *state.Cluster
	runner    *jobs.Runner
	sweepWake chan struct{}
	// segmentBytes is the Task.target_segment_bytes of a flush.
	segmentBytes uint64

	// The cluster's mutex guards the following fields.
	collections map[uint64]*collectionState
	auditCount  int
	// clusterDamage is that of the cluster record, or nil.
	clusterDamage *catalog.Damage
	// clusterRevision is the revision of the cluster record at the last step.
	clusterRevision uint64
	// queryNodeTimes has the last time at which each query node was registered, for absentNodeTimeout.
	queryNodeTimes map[string]time.Time
}

type collectionState struct {
	*state.Collection
	running bool
	// hasPassed is set from an audit without blocking damage until such damage appears.
	hasPassed   bool
	changeCount uint64
	// endTime is when the last audit ended, and dueTime when the next one starts without a request.
	endTime, dueTime time.Time
	backoff          jobs.Backoff
}

// New returns the auditor for the term of cluster.
func New(cluster *state.Cluster, runner *jobs.Runner, segmentBytes uint64) *Auditor {
	return &Auditor{
		cluster: cluster, runner: runner, sweepWake: make(chan struct{}, 1), collections: map[uint64]*collectionState{},
		queryNodeTimes: map[string]time.Time{}, segmentBytes: segmentBytes,
	}
}

// ScheduleAuditsLocked sets IsIntact of each collection, and starts the audits that are due.
func (a *Auditor) ScheduleAuditsLocked(now time.Time) {
	state.FollowCollectionsLocked(a.cluster, a.collections, func(collection *state.Collection) *collectionState {
		return &collectionState{Collection: collection}
	})
	a.recordQueryNodesLocked(now)
	if revision := a.cluster.Record.GetHeader().GetRevision(); revision != a.clusterRevision {
		a.clusterRevision = revision
		a.runner.StartJob(func() error { return a.auditClusterRecord(a.cluster.Context) }, func(err error) {
			if err != nil {
				a.RequestSweep()
			}
		})
	}
	for _, collection := range a.collections {
		if collection.changeCount != collection.ChangeCount {
			collection.changeCount = collection.ChangeCount
			a.noteDamageLocked(collection)
		}
		collection.IsIntact = collection.hasPassed
		if collection.isAuditDue(now) && a.auditCount < maxAuditCount {
			a.startAuditLocked(collection)
		}
	}
}

// noteDamageLocked follows the damage that a swap, garbage collection or a repair has found.
func (a *Auditor) noteDamageLocked(collection *collectionState) {
	err := a.cluster.Mirror.CheckIntact(collection.ID)
	if err != nil && collection.hasPassed {
		a.cluster.Logger.Error("a collection is damaged", "collection", collection.Name, "error", err)
		collection.hasPassed = false
	}
}

func (c *collectionState) isAuditDue(now time.Time) bool {
	isRequested := c.IsAuditRequested && now.Sub(c.endTime) >= minRequestInterval
	isRetryDue := (!c.hasPassed || c.backoff.FailureCount > 0) && !c.backoff.IsWaiting(now)
	return !c.running && (isRequested || isRetryDue || !now.Before(c.dueTime))
}

func (a *Auditor) startAuditLocked(collection *collectionState) {
	reportedErrors := collection.TakeAuditRequestLocked()
	isSuspect := func(key string) bool {
		return slices.ContainsFunc(reportedErrors, func(message string) bool { return strings.Contains(message, key) })
	}
	collection.running = true
	a.auditCount++
	a.runner.StartJob(func() error {
		ctx, cancel := context.WithTimeout(a.cluster.Context, auditTimeout)
		defer cancel()
		release, err := collection.AcquireOperation(ctx)
		if err != nil {
			return err
		}
		defer release()
		return a.auditAndHeal(ctx, collection.ID, isSuspect)
	}, func(err error) {
		collection.running = false
		a.auditCount--
		if err != nil {
			collection.RequestAuditLocked(reportedErrors...)
		}
		a.finishAuditLocked(collection, err)
	})
}

// finishAuditLocked repeats an audit soon while the collection is blocked or a file awaits its reconstruction.
// So an object that an operator has restored ends the damage.
func (a *Auditor) finishAuditLocked(collection *collectionState, err error) {
	collection.endTime = time.Now()
	collection.dueTime = collection.endTime.Add(auditInterval/2 + rand.N(auditInterval))
	if err == nil {
		err = a.cluster.Mirror.CheckIntact(collection.ID)
		if err != nil && collection.backoff.FailureCount == 0 && !collection.hasPassed {
			a.cluster.Logger.Error("a collection is damaged", "collection", collection.Name, "error", err)
		}
		collection.hasPassed = err == nil
	}
	damages := a.cluster.Mirror.ListDamages(collection.ID)
	if index := slices.IndexFunc(damages, isDerived); err == nil && index >= 0 {
		err = &damages[index]
	}
	collection.backoff.Record(err)
}

func isDerived(damage catalog.Damage) bool { return damage.IsDerived() }

// AppendBlockersLocked reports the collections that wait for an audit or a repair.
func (a *Auditor) AppendBlockersLocked(blockers []string) []string {
	for _, collection := range a.collections {
		blockers = collection.backoff.AppendBlocker(blockers, "the audit of collection %s", collection.Name)
	}
	return blockers
}

// ListDamages returns the known damage with its remedies.
func (a *Auditor) ListDamages() (damages []*seguepb.Damage) {
	for _, remedy := range a.planGlobalRemedies() {
		damages = append(damages, remedy.Damage)
	}
	for _, collection := range a.listCollections() {
		for _, remedy := range a.planRemedies(collection.ID) {
			damages = append(damages, remedy.Damage)
		}
	}
	return damages
}

// listCollections returns the collections in ID order. Only their IDs and methods may be used without the mutex.
func (a *Auditor) listCollections() (collections []*collectionState) {
	a.cluster.Mutex.Lock()
	defer a.cluster.Mutex.Unlock()
	for _, collectionID := range slices.Sorted(maps.Keys(a.collections)) {
		collections = append(collections, a.collections[collectionID])
	}
	return collections
}
