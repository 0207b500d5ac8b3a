package shard

import (
	"slices"
	"time"
)

// The copy of a search iterator's view reaches the second replica after the first page. A load during that page can drop
// rows of the view, so the proxy announces the page. See journal/search/announced-first-pages.md.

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
