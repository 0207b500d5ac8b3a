package catalog

import (
	"context"
	"math"
	"sync"

	"golang.org/x/sync/semaphore"
)

// A dropped partition, a TTL and its cutoff are in a collection's record, and have no position in its logs. A snapshot
// that copied such a removal after it had fixed its rows would apply it to rows that lack earlier writes.

const exclusiveWeight = math.MaxInt32

// removalLocks has one fair reader-writer lock for each collection that is in use.
type removalLocks struct {
	mutex sync.Mutex
	locks map[uint64]*removalLock
}

type removalLock struct {
	semaphore *semaphore.Weighted
	// userCount includes the calls that wait.
	userCount int
	// deferralCount counts the running calls of DeferExpiry.
	deferralCount int
}

// addUser returns the lock of a collection, which exists until removeUser, with deferralCount more deferrals.
func (l *removalLocks) addUser(collectionID uint64, deferralCount int) (_ *removalLock, removeUser func()) {
	l.mutex.Lock()
	defer l.mutex.Unlock()
	if l.locks == nil {
		l.locks = map[uint64]*removalLock{}
	}
	if l.locks[collectionID] == nil {
		l.locks[collectionID] = &removalLock{semaphore: semaphore.NewWeighted(exclusiveWeight)}
	}
	lock := l.locks[collectionID]
	lock.userCount, lock.deferralCount = lock.userCount+1, lock.deferralCount+deferralCount
	return lock, func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if lock.userCount, lock.deferralCount = lock.userCount-1, lock.deferralCount-deferralCount; lock.userCount == 0 {
			delete(l.locks, collectionID)
		}
	}
}

func (l *removalLocks) waitForLock(ctx context.Context, collectionID uint64, weight int64) (release func(), err error) {
	lock, removeUser := l.addUser(collectionID, 0)
	if err := lock.semaphore.Acquire(ctx, weight); err != nil {
		removeUser()
		return nil, err
	}
	return sync.OnceFunc(func() { lock.semaphore.Release(weight); removeUser() }), nil
}

// BeginRowRemoval precedes a swap of a collection's record that can remove rows. It waits for SuspendRowRemovals, and
// not for other removals. release may be called more than once.
func (m *Mirror) BeginRowRemoval(ctx context.Context, collectionID uint64) (release func(), err error) {
	return m.removalLocks.waitForLock(ctx, collectionID, 1)
}

// TryBeginExpiry is BeginRowRemoval for a periodic advance of the cutoff. It fails instead of waiting, and during
// DeferExpiry.
func (m *Mirror) TryBeginExpiry(collectionID uint64) (release func(), isAcquired bool) {
	lock, removeUser := m.removalLocks.addUser(collectionID, 0)
	m.removalLocks.mutex.Lock()
	isAcquired = lock.deferralCount == 0 && lock.semaphore.TryAcquire(1)
	m.removalLocks.mutex.Unlock()
	if !isAcquired {
		removeUser()
		return nil, false
	}
	return func() { lock.semaphore.Release(1); removeUser() }, true
}

// DeferExpiry makes TryBeginExpiry fail until resume, and delays no call of a client.
func (m *Mirror) DeferExpiry(collectionID uint64) (resume func()) {
	_, resume = m.removalLocks.addUser(collectionID, 1)
	return resume
}

// SuspendRowRemovals returns when the mirror has every removal that a collection's record will have until resume.
func (m *Mirror) SuspendRowRemovals(ctx context.Context, collectionID uint64) (resume func(), err error) {
	if resume, err = m.removalLocks.waitForLock(ctx, collectionID, exclusiveWeight); err != nil {
		return nil, err
	}
	if err := m.ResolvePendingSwaps(ctx, collectionID); err != nil {
		resume()
		return nil, err
	}
	return resume, nil
}

// BeginDeferrableRemoval precedes BeginRowRemoval for a change whose delay costs no row, unlike that of a longer TTL. It
// waits for SuspendDeferrableRemovals.
func (m *Mirror) BeginDeferrableRemoval(ctx context.Context, collectionID uint64) (release func(), err error) {
	return m.deferrableRemovalLocks.waitForLock(ctx, collectionID, 1)
}

// SuspendDeferrableRemovals precedes SuspendRowRemovals, and may last as long as a flush.
func (m *Mirror) SuspendDeferrableRemovals(ctx context.Context, collectionID uint64) (resume func(), err error) {
	return m.deferrableRemovalLocks.waitForLock(ctx, collectionID, exclusiveWeight)
}
