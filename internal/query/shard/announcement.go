package shard

import (
	"context"
	"slices"
	"time"
)

// The copy of a search iterator's view reaches the second replica after the first page. A load during that page can drop
// rows of the view, so the proxy announces the page. See journal/search/announced-first-pages.md.

// maxAnnouncementDelay bounds the wait of a load for the log. The replica can need that load to advance, as when the log
// is trimmed or unreachable, or when its unflushed rows are at their limit.
const maxAnnouncementDelay = time.Second

func (v *View) makeAnnouncementKey(iterationID uint64) viewKey {
	key := v.makeViewKey(IterationKey{ID: iterationID}, true)
	key.isAnnouncement = true
	return key
}

// AnnounceIteration retains the current view and each one that a load replaces, until RemoveAnnouncement. It allows
// pageTimeout for the first page, and as much for its copy.
func (r *Replica) AnnounceIteration(iterationID uint64, pageTimeout time.Duration) {
	cache := r.config.Views
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	view, isLoaded := r.AcquireView()
	if !isLoaded {
		return
	}
	defer view.Release()
	cache.addLocked(&retainedView{
		IterationView: IterationView{View: view.omitAttachment()}, key: view.makeAnnouncementKey(iterationID),
		startTime: time.Now(), idleTimeout: min(max(2*pageTimeout, minPinIdleTimeout), maxPinIdleTimeout),
	})
}

// WaitForAnnouncedStates precedes the load of a manifest with flushSequence. While a first page is announced, it lets
// Apply reach that sequence, because a load that skips log records can skip the state of that page.
func (r *Replica) WaitForAnnouncedStates(ctx context.Context, flushSequence uint64) {
	if r.GetEndSequence() >= flushSequence || !r.hasAnnouncement() {
		return
	}
	ctx, cancel := context.WithTimeout(ctx, maxAnnouncementDelay)
	defer cancel()
	_ = r.WaitForSequence(ctx, flushSequence) // After a failure, only the first replica has that view.
}

func (r *Replica) hasAnnouncement() bool {
	cache := r.config.Views
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for key, entries := range cache.byKey {
		if key.isAnnouncement &&
			slices.ContainsFunc(entries, func(entry *retainedView) bool { return entry.replica == r }) {
			return true
		}
	}
	return false
}

// retainReplacedView adds replaced, the last view before a load, to each announcement of its replica.
func (c *ViewCache) retainReplacedView(replaced *View) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for key, entries := range c.byKey {
		if !key.isAnnouncement {
			continue
		}
		if index := slices.IndexFunc(entries, replaced.hasReplicaOf); index >= 0 {
			announcement := entries[index]
			entry := &retainedView{
				IterationView: IterationView{View: replaced.omitAttachment()}, key: key,
				startTime: announcement.startTime, idleTimeout: announcement.idleTimeout,
			}
			c.addLocked(entry)
			entry.useTime = announcement.useTime
		}
	}
}

func (v *View) hasReplicaOf(entry *retainedView) bool { return entry.replica == v.replica }

// AcquireReplacedViews returns the views that the replica of v has retained for an announcement from other loads than
// that of v, the oldest first. The caller must release them.
func (v *View) AcquireReplacedViews(iterationID uint64) (views []*View) {
	cache := v.replica.config.Views
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for _, entry := range cache.byKey[v.makeAnnouncementKey(iterationID)] {
		if v.hasReplicaOf(entry) && entry.files != v.files {
			entry.files.references.Add(1)
			views = append(views, entry.View)
		}
	}
	return views
}

// RemoveAnnouncement undoes AnnounceIteration for the replica of v.
func (v *View) RemoveAnnouncement(iterationID uint64) {
	cache := v.replica.config.Views
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	for _, entry := range slices.Clone(cache.byKey[v.makeAnnouncementKey(iterationID)]) {
		if v.hasReplicaOf(entry) {
			cache.evictLocked(entry)
		}
	}
}
