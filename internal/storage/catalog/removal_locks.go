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
}

// acquireLock calls acquire with the semaphore of a collection, of which it must take weight or fail.
func (l *removalLocks) acquireLock(
	collectionID uint64, weight int64, acquire func(*semaphore.Weighted) bool,
) (release func(), isAcquired bool) {
	l.mutex.Lock()
	if l.locks == nil {
		l.locks = map[uint64]*removalLock{}
	}
	if l.locks[collectionID] == nil {
		l.locks[collectionID] = &removalLock{semaphore: semaphore.NewWeighted(exclusiveWeight)}
	}
	lock := l.locks[collectionID]
	lock.userCount++
	l.mutex.Unlock()
	removeUser := func() {
		l.mutex.Lock()
		defer l.mutex.Unlock()
		if lock.userCount--; lock.userCount == 0 {
			delete(l.locks, collectionID)
		}
	}
	if !acquire(lock.semaphore) {
		removeUser()
		return nil, false
	}
	return sync.OnceFunc(func() { lock.semaphore.Release(weight); removeUser() }), true
}

func (l *removalLocks) waitForLock(ctx context.Context, collectionID uint64, weight int64) (release func(), err error) {
	release, _ = l.acquireLock(collectionID, weight, func(lock *semaphore.Weighted) bool {
		err = lock.Acquire(ctx, weight)
		return err == nil
	})
	return release, err
}

// BeginRowRemoval precedes a swap of a collection's record that can remove rows. It waits for SuspendRowRemovals, and
// not for other removals. release may be called more than once.
func (m *Mirror) BeginRowRemoval(ctx context.Context, collectionID uint64) (release func(), err error) {
	return m.removalLocks.waitForLock(ctx, collectionID, 1)
}

// TryBeginRowRemoval is BeginRowRemoval without the wait.
func (m *Mirror) TryBeginRowRemoval(collectionID uint64) (release func(), isAcquired bool) {
	return m.removalLocks.acquireLock(
		collectionID,
		1,
		func(lock *semaphore.Weighted) bool { return lock.TryAcquire(1) },
	)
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
