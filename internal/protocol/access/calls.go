package access

import (
	"context"
	"maps"
	"math/rand/v2"
	"slices"
	"sync"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/syncutil"
	"github.com/segue-db/segue/internal/storage/catalog"
	"github.com/segue-db/segue/internal/transport/precondition"
)

// The record has each call from its effect until its response has reached the client, so that a resend undoes no later
// change. See journal/protocol/access-record-history.md.

const (
	// callRetention exceeds the 210 s for which pymilvus resends a call, and the difference of two proxies' clocks.
	callRetention = 10 * time.Minute
	// maxRecentCallCount takes at most 200 KB.
	maxRecentCallCount = 2048
	// noticeDelay lets a client's next change remove the call, which saves a swap.
	noticeDelay = 100 * time.Millisecond
)

// Call is a client's call that may change the users and roles. Its RequestHash must not depend on a password.
type Call struct {
	precondition.Call
	// EqualIDs has the stored calls that this one may repeat.
	EqualIDs []uint64
	// guard is set once the record may have the call.
	guard *Guard
}

type callKey struct{}

// WithCall returns the context of a gRPC call. Its transport must call ConfirmDelivery.
func WithCall(ctx context.Context, call *Call) context.Context {
	return context.WithValue(ctx, callKey{}, call)
}

// findCall returns a new call for a REST request, which no SDK resends.
func findCall(ctx context.Context) (call *Call, isGRPC bool) {
	if call, isGRPC = ctx.Value(callKey{}).(*Call); !isGRPC {
		call = &Call{Call: precondition.Call{ID: rand.Uint64() | 1, IsFirstAttempt: true}}
	}
	return call, isGRPC
}

// MayBeStored reports whether the call has tried to change the users and roles.
func (c *Call) MayBeStored() bool { return c.guard != nil }

// ConfirmDelivery states that the client will not resend a call with MayBeStored. It does not block.
func (c *Call) ConfirmDelivery() { c.guard.deliveries.addCall(c.ID) }

func (c *Call) isStoredIn(record *seguepb.AccessRecord) bool {
	hasID := func(stored *seguepb.AccessCall) bool { return stored.GetId() == c.ID }
	return slices.ContainsFunc(record.GetRecentCalls(), hasID)
}

// listEarlierAttempts returns the IDs of the calls that c may repeat.
func (c *Call) listEarlierAttempts(calls []*seguepb.AccessCall, password *newPassword) (ids []uint64) {
	for _, stored := range calls {
		if !c.IsFirstAttempt && stored.GetRequestHash() == c.RequestHash &&
			!slices.Contains(c.AnsweredIDs, stored.GetId()) &&
			(password == nil || password.matchesHash(stored.GetPasswordHash())) {
			ids = append(ids, stored.GetId())
		}
	}
	return ids
}

func (c *Call) appendTo(calls []*seguepb.AccessCall, password *newPassword) []*seguepb.AccessCall {
	stored := &seguepb.AccessCall{Id: c.ID, RequestHash: c.RequestHash, CreatedUnixMs: time.Now().UnixMilli()}
	if password != nil {
		stored.PasswordHash = password.hash
	}
	return append(calls[max(len(calls)+1-maxRecentCallCount, 0):], stored)
}

// deliveries has the calls of this proxy that no client resends, and that the record may still have.
type deliveries struct {
	mutex   sync.Mutex
	callIDs map[uint64]bool
	wake    chan struct{}
}

// addCall omits callID while the bucket has been down for many calls, which can only cause a refusal.
func (d *deliveries) addCall(callID uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	if len(d.callIDs) < maxRecentCallCount {
		d.callIDs[callID] = true
	}
	syncutil.Notify(d.wake)
}

func (d *deliveries) listCalls() []uint64 {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.Collect(maps.Keys(d.callIDs))
}

func (d *deliveries) forgetCalls(callIDs []uint64) {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	for _, callID := range callIDs {
		delete(d.callIDs, callID)
	}
}

// removeEndedCalls returns calls without those that are delivered or expired.
func (d *deliveries) removeEndedCalls(calls []*seguepb.AccessCall) []*seguepb.AccessCall {
	d.mutex.Lock()
	defer d.mutex.Unlock()
	return slices.DeleteFunc(calls, func(call *seguepb.AccessCall) bool {
		return d.callIDs[call.GetId()] || time.Since(time.UnixMilli(call.GetCreatedUnixMs())) > callRetention
	})
}

// runNotices removes the delivered calls from the record until ctx ends.
func (g *Guard) runNotices(ctx context.Context) {
	for syncutil.SleepOrWake(ctx, pollInterval, g.deliveries.wake) && syncutil.Sleep(ctx, noticeDelay) {
		// The next pass repeats a failed one.
		_ = g.storeNotices(ctx)
	}
}

func (g *Guard) storeNotices(ctx context.Context) error {
	callIDs := g.deliveries.listCalls()
	if len(callIDs) == 0 {
		return nil
	}
	ctx, cancel := context.WithTimeout(ctx, loadTimeout)
	defer cancel()
	_, err := g.store.UpdateAccess(ctx, g.getRecord(), func(record *seguepb.AccessRecord) error {
		earlierCount := len(record.GetRecentCalls())
		if record.RecentCalls = g.deliveries.removeEndedCalls(
			record.RecentCalls,
		); len(
			record.RecentCalls,
		) == earlierCount {
			return catalog.ErrUnchanged
		}
		return nil
	})
	if err == nil {
		g.deliveries.forgetCalls(callIDs)
	}
	return err
}
