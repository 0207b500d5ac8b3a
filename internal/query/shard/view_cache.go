package shard

import (
	"container/list"
	"slices"
	"sync"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
)

const (
	iterationSweepPeriod = time.Second
	// Beyond what the current views of their collections hold, the retained ones may have as many bytes of files again, plus minRetainedBytes,
	// in at most maxRetainedFileCount files.
	minRetainedBytes     = 256 << 20
	maxRetainedFileCount = 4096
)

type viewKey struct {
	IterationKey
	collectionID uint64
	isPin        bool
	// isAnnouncement implies isPin. See AnnounceIteration.
	isAnnouncement bool
}

func (v *View) makeViewKey(key IterationKey, isPin bool) viewKey {
	return viewKey{IterationKey: key, collectionID: v.replica.config.CollectionID, isPin: isPin}
}

// retainedView holds a reference to its view.
type retainedView struct {
	IterationView
	key                viewKey
	element            *list.Element
	startTime, useTime time.Time
	// maxIdleTime is the longest time between two uses.
	maxIdleTime, idleTimeout time.Duration
	// isFinished is set from FinishIteration to the next use, which can be that of another iterator.
	isFinished bool
}

// ViewCache retains the views of the search iterators and of the pinned reads of one node. A view outlives its replica
// while the node has another one of its rows, as after a split. It is safe for concurrent use.
type ViewCache struct {
	getLimitBytes func() int

	mutex sync.Mutex
	// entries has each *retainedView, the last used one first.
	entries list.List
	byKey   map[viewKey][]*retainedView
	// replicas has the open replicas, by collection ID.
	replicas map[uint64][]*Replica
	// isSweeping is set while a sweep is scheduled, which includes the time in which there are entries.
	isSweeping bool
	// hasShortage is set from ReportShortage to the next sweep.
	hasShortage bool
}

// NewViewCache returns an empty cache. getLimitBytes bounds the heap that only retained views hold.
func NewViewCache(getLimitBytes func() int) *ViewCache {
	return &ViewCache{
		getLimitBytes: getLimitBytes, byKey: map[viewKey][]*retainedView{}, replicas: map[uint64][]*Replica{},
	}
}

// ReportShortage makes the next sweep release half of the heap of the retained views. A load or a write needs it.
func (c *ViewCache) ReportShortage() {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.hasShortage = c.isSweeping
}

func (c *ViewCache) addReplica(added *Replica) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	c.replicas[added.config.CollectionID] = append(c.replicas[added.config.CollectionID], added)
}

func (c *ViewCache) removeReplica(removed *Replica) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	removeValue(c.replicas, removed.config.CollectionID, removed)
}

func removeValue[Key, Value comparable](lists map[Key][]Value, key Key, removed Value) {
	if lists[key] = slices.DeleteFunc(
		lists[key],
		func(other Value) bool { return other == removed },
	); len(
		lists[key],
	) == 0 {
		delete(lists, key)
	}
}

// findLocked returns the intact view of key with the smallest range that contains hashRange, or nil.
func (c *ViewCache) findLocked(key viewKey, hashRange *seguepb.HashRange) (found *retainedView) {
	for _, entry := range c.byKey[key] {
		entryRange := entry.GetShard().GetRange()
		if schema.ContainsRange(entryRange, hashRange) && entry.GetFiles().GetDamage() == nil &&
			(found == nil || schema.ContainsRange(found.GetShard().GetRange(), entryRange)) {
			found = entry
		}
	}
	return found
}

func (c *ViewCache) acquireLocked(entry *retainedView) IterationView {
	now := time.Now()
	entry.useTime, entry.maxIdleTime = now, max(entry.maxIdleTime, now.Sub(entry.useTime))
	entry.isFinished = false
	c.entries.MoveToFront(entry.element)
	entry.files.references.Add(1)
	return entry.IterationView
}

// addLocked requires that the caller holds a reference to the files of entry.
func (c *ViewCache) addLocked(entry *retainedView) {
	entry.files.references.Add(1)
	entry.element, entry.useTime = c.entries.PushFront(entry), time.Now()
	c.byKey[entry.key] = append(c.byKey[entry.key], entry)
	if !c.isSweeping {
		c.isSweeping = true
		time.AfterFunc(iterationSweepPeriod, c.sweepViews)
	}
}

func (c *ViewCache) evictLocked(entry *retainedView) {
	c.entries.Remove(entry.element)
	removeValue(c.byKey, entry.key, entry)
	entry.Release()
}

func (c *ViewCache) listEntriesLocked() []*retainedView {
	entries := make([]*retainedView, 0, c.entries.Len())
	for element := c.entries.Front(); element != nil; element = element.Next() {
		entries = append(entries, element.Value.(*retainedView))
	}
	return entries
}

// sweepViews evicts the views that no read will use, and the least recently used ones above the limits.
func (c *ViewCache) sweepViews() {
	limitBytes := c.getLimitBytes()
	c.mutex.Lock()
	defer c.mutex.Unlock()
	for _, entry := range c.listEntriesLocked() {
		if idleTime := time.Since(entry.useTime); idleTime >= entry.idleTimeout || !c.canServeLocked(entry) {
			c.evictLocked(entry)
		} else if idleTime >= pinnedIndexTimeout {
			entry.View = entry.omitAttachment()
		}
	}
	heapBytes := c.applyLimitsLocked(limitBytes, true)
	if c.hasShortage {
		c.applyLimitsLocked(heapBytes/2, false)
	}
	if c.hasShortage, c.isSweeping = false, c.entries.Len() > 0; c.isSweeping {
		time.AfterFunc(iterationSweepPeriod, c.sweepViews)
	}
}

// canServeLocked reports whether entry is intact, and an open replica has its shard or a descendant.
func (c *ViewCache) canServeLocked(entry *retainedView) bool {
	return entry.GetFiles().GetDamage() == nil &&
		slices.ContainsFunc(c.replicas[entry.key.collectionID], entry.containsShardOf)
}

func (v *View) containsShardOf(replica *Replica) bool {
	return schema.ContainsRange(v.GetShard().GetRange(), replica.config.Shard.GetRange())
}

// applyLimitsLocked returns the heap that only the remaining entries hold. With keepsLatest, the last used iterator or
// pin may exceed the limits, since unflushed rows alone can be larger.
func (c *ViewCache) applyLimitsLocked(limitBytes int, keepsLatest bool) (heapBytes int) {
	// Most pins last for milliseconds, and must not wait for a measurement.
	entries := slices.DeleteFunc(c.listEntriesLocked(), func(entry *retainedView) bool {
		return entry.key.isPin && time.Since(entry.startTime) < iterationSweepPeriod
	})
	// The views of announcements get only the capacity that the others leave.
	announced := slices.DeleteFunc(slices.Clone(entries), func(entry *retainedView) bool {
		return !entry.key.isAnnouncement
	})
	entries = slices.DeleteFunc(entries, func(entry *retainedView) bool { return entry.key.isAnnouncement })
	entries = append(entries, announced...)
	counter, isMeasured := usageCounter{countedBytes: map[any]int{}}, map[uint64]bool{}
	limit := usage{limitBytes, minRetainedBytes, maxRetainedFileCount}
	for _, entry := range entries {
		if isMeasured[entry.key.collectionID] {
			continue
		}
		isMeasured[entry.key.collectionID] = true
		for _, open := range c.replicas[entry.key.collectionID] {
			if current := open.view.Load(); current != nil {
				limit.fileBytes += counter.measureView(current).fileBytes
				counter.commitView()
			}
		}
	}
	var total usage
	for _, entry := range entries {
		added := counter.measureView(entry.View)
		// A view of the current files and rows is not worth an iterator's expiry during a shortage.
		isExempt := keepsLatest && entry.key == entries[0].key && !entry.key.isAnnouncement ||
			!keepsLatest && added.heapBytes == getOverheadBytes(entry.View)
		if !isExempt && total.wouldExceed(added, limit) {
			c.evictLocked(entry)
			continue
		}
		counter.commitView()
		total = usage{
			total.heapBytes + added.heapBytes,
			total.fileBytes + added.fileBytes,
			total.fileCount + added.fileCount,
		}
	}
	return total.heapBytes
}

// omitAttachment returns v or a copy that shares the caller's reference to it.
func (v *View) omitAttachment() *View {
	if v.attachment == nil {
		return v
	}
	plain := *v
	plain.attachment = nil
	return &plain
}
