package shard

import "time"

const (
	// A pinned view is retained for the timeout of its read, within these bounds.
	minPinIdleTimeout, maxPinIdleTimeout = 30 * time.Second, iterationIdleTimeout
	// pinnedIndexTimeout is the idle time after which a pinned view no longer keeps the merged indexes alive.
	pinnedIndexTimeout = 5 * time.Second
)

// AcquirePinnedView returns the view of the shard of v that the first read with pinID has used. If the node has none,
// that is v. The caller must release the result.
func (v *View) AcquirePinnedView(pinID uint64, readTimeout time.Duration) *View {
	cache, key := v.replica.config.Views, v.makeViewKey(IterationKey{ID: pinID}, true)
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	entry := cache.findLocked(key, v.GetShard().GetRange())
	if entry == nil || entry.replica != v.replica {
		entry = &retainedView{
			IterationView: IterationView{View: v}, key: key, startTime: time.Now(),
			idleTimeout: min(max(readTimeout, minPinIdleTimeout), maxPinIdleTimeout),
		}
		cache.addLocked(entry)
	}
	return cache.acquireLocked(entry).View
}

// RemovePin ends the retention of the view that AcquirePinnedView returns.
func (v *View) RemovePin(pinID uint64) {
	cache := v.replica.config.Views
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	if entry := cache.findLocked(v.makeViewKey(IterationKey{ID: pinID}, true), v.GetShard().GetRange()); entry != nil {
		cache.evictLocked(entry)
	}
}
