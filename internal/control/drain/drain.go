// Package drain holds the state of the drain requests and their permits. placement.PlanDrains decides which nodes may
// stop. The types do no I/O, read no clock and have no mutex.
package drain

import (
	"maps"
	"slices"
	"time"
)

// Requests are decided together after batchDelay without a new one, so that a log is not handed to a node whose
// SIGTERM is about to arrive. maxBatchDelay bounds the total delay.
const (
	batchDelay    = 100 * time.Millisecond
	maxBatchDelay = 500 * time.Millisecond
)

// Permit follows one process from its request to its permit. A grant takes the node out of the routing and moves its
// logs. Delivery tells the node that it may stop. The zero value is not granted.
//
// Invariant: a delivered permit is granted.
type Permit struct {
	isGranted, isDelivered bool
	isPostponed            bool
	grantTime              time.Time
	grantRevision          uint64
	blocker                string
}

// Grant records the decision of the pass with revision, whose directives and assignment reflect it.
func (p *Permit) Grant(revision uint64, now time.Time) {
	*p = Permit{isGranted: true, grantTime: now, grantRevision: revision}
}

// Postpone moves the time of the grant to now.
func (p *Permit) Postpone(now time.Time) { p.isPostponed, p.grantTime = true, now }

// IsPostponed reports whether the conditions of the grant may be older than GetGrantTime.
func (p *Permit) IsPostponed() bool { return p.isPostponed }

// Deliver lets the node stop. The permit must be granted.
func (p *Permit) Deliver() { p.isDelivered, p.blocker = true, "" }

// Revoke makes the next pass decide the request again.
func (p *Permit) Revoke() { *p = Permit{} }

// SetBlocker records what the grant or the delivery waits for.
func (p *Permit) SetBlocker(blocker string) { p.blocker = blocker }

// GetBlocker returns what the grant or the delivery waits for, or "".
func (p *Permit) GetBlocker() string { return p.blocker }

// IsGranted reports whether the node is out of the routing.
func (p *Permit) IsGranted() bool { return p.isGranted }

// IsDelivered reports whether the node may stop.
func (p *Permit) IsDelivered() bool { return p.isDelivered }

// GetGrantTime returns the time of Grant.
func (p *Permit) GetGrantTime() time.Time { return p.grantTime }

// GetGrantRevision returns the revision of Grant.
func (p *Permit) GetGrantRevision() uint64 { return p.grantRevision }

// Requests is what the drain requests of one term share. The zero value has no request.
type Requests struct {
	batchStartTime, lastRequestTime time.Time
	// capacityWaitTime is since when a drain has waited for capacity without a permit for any query node, or zero.
	capacityWaitTime time.Time
	// withdrawnIDs has each node that may not know yet that its permit was cancelled.
	withdrawnIDs map[string]bool
	// cancelledIncarnations has each process from an operator's cancellation until the next request.
	cancelledIncarnations map[uint64]bool
}

// RecordRequest adds a request to the open batch, or begins one.
func (r *Requests) RecordRequest(now time.Time) {
	if now.Sub(r.lastRequestTime) > batchDelay {
		r.batchStartTime = now
	}
	r.lastRequestTime = now
}

// IsBatchOpen reports whether the decision waits for further requests.
func (r *Requests) IsBatchOpen(now time.Time) bool {
	return now.Sub(r.lastRequestTime) < batchDelay && now.Sub(r.batchStartTime) < maxBatchDelay
}

// GetBatchStartTime returns the time of the first request of the latest batch.
func (r *Requests) GetBatchStartTime() time.Time { return r.batchStartTime }

// RecordCapacityWait returns how long the requests have waited for capacity since the last EndCapacityWait.
func (r *Requests) RecordCapacityWait(now time.Time) time.Duration {
	if r.capacityWaitTime.IsZero() {
		r.capacityWaitTime = now
	}
	return now.Sub(r.capacityWaitTime)
}

// EndCapacityWait records that no request waits for capacity, or that a query node has got its permit.
func (r *Requests) EndCapacityWait() { r.capacityWaitTime = time.Time{} }

// AddWithdrawal records that the node with id may still report a cancelled permit.
func (r *Requests) AddWithdrawal(id string) {
	if r.withdrawnIDs == nil {
		r.withdrawnIDs = map[string]bool{}
	}
	r.withdrawnIDs[id] = true
}

// RemoveWithdrawal undoes AddWithdrawal.
func (r *Requests) RemoveWithdrawal(id string) { delete(r.withdrawnIDs, id) }

// HasWithdrawal reports whether the node with id may still report a cancelled permit.
func (r *Requests) HasWithdrawal(id string) bool { return r.withdrawnIDs[id] }

// ListWithdrawals returns the value of Assignment.withdrawn_permit_ids.
func (r *Requests) ListWithdrawals() []string { return slices.Sorted(maps.Keys(r.withdrawnIDs)) }

// SetCancelled records whether an operator has cancelled the latest request for the process with incarnation.
func (r *Requests) SetCancelled(incarnation uint64, isCancelled bool) {
	if r.cancelledIncarnations == nil {
		r.cancelledIncarnations = map[uint64]bool{}
	}
	if r.cancelledIncarnations[incarnation] = true; !isCancelled {
		delete(r.cancelledIncarnations, incarnation)
	}
}

// IsCancelled returns the latest value of SetCancelled.
func (r *Requests) IsCancelled(incarnation uint64) bool { return r.cancelledIncarnations[incarnation] }

// ListCancellations returns the value of Assignment.cancelled_drain_incarnations.
func (r *Requests) ListCancellations() []uint64 {
	return slices.Sorted(maps.Keys(r.cancelledIncarnations))
}
