package shard

import (
	"slices"
	"sync"
	"time"
)

const (
	// iterationIdleTimeout is the time after its last page at which an iteration loses its view.
	iterationIdleTimeout = 10 * time.Minute
	iterationSweepPeriod = time.Second
	maxIterationCount    = 4096
	// The views of a replica's iterations may hold as many outdated bytes as the replica has, and this many more.
	minIterationBytes = 256 << 20
)

// retainedView is the view from which a replica answers every page of one search iterator.
type retainedView struct {
	iterationID uint64
	view        *View
	fingerprint uint32
	useTime     time.Time
}

// iterationCache is only a cache: the proxy compares the fingerprints of an iteration's pages, so a page from
// another view is accepted if it has the same rows. See journal/iterators.md.
type iterationCache struct {
	mutex sync.Mutex
	// entries is in the order of last use. Each holds a reference to its view.
	entries []*retainedView
	// isSweeping is set while a sweep is scheduled.
	isSweeping bool
}

// AcquireIterationView returns the view that has answered the earlier pages of a search iterator, and its
// fingerprint. A replica that has no such view retains v. The caller must release the result.
func (v *View) AcquireIterationView(
	iterationID uint64, computeFingerprint func() (uint32, error),
) (*View, uint32, error) {
	r := v.replica
	if entry := r.iterations.acquireEntry(iterationID); entry != nil {
		return entry.view, entry.fingerprint, nil
	}
	fingerprint, err := computeFingerprint()
	if err != nil {
		return nil, 0, err
	}
	// A page is an exact search, so it does not need to keep the merged indexes alive.
	view := *v
	view.attachment = nil
	entry := &retainedView{iterationID: iterationID, view: &view, fingerprint: fingerprint, useTime: time.Now()}
	// One reference is the cache's, and one the caller's. The caller's reference to v keeps the count positive.
	view.files.references.Add(2)

	r.iterations.mutex.Lock()
	defer r.iterations.mutex.Unlock()
	r.iterations.entries = append(r.iterations.entries, entry)
	if !r.iterations.isSweeping {
		r.iterations.isSweeping = true
		time.AfterFunc(iterationSweepPeriod, r.sweepIterations)
	}
	r.iterations.evictOldestLocked(len(r.iterations.entries) - maxIterationCount)
	return &view, fingerprint, nil
}

func (c *iterationCache) acquireEntry(iterationID uint64) *retainedView {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	index := slices.IndexFunc(c.entries, func(entry *retainedView) bool { return entry.iterationID == iterationID })
	if index < 0 {
		return nil
	}
	entry := c.entries[index]
	entry.useTime = time.Now()
	entry.view.files.references.Add(1)
	c.entries = append(slices.Delete(c.entries, index, index+1), entry)
	return entry
}

func (c *iterationCache) evictOldestLocked(count int) {
	count = max(count, 0)
	for _, entry := range c.entries[:count] {
		entry.view.Release()
	}
	c.entries = slices.Delete(c.entries, 0, count)
}

// sweepIterations evicts the views that are idle or exceed the limit of bytes, and all views of a closed replica.
func (r *Replica) sweepIterations() {
	cache := &r.iterations
	cache.mutex.Lock()
	defer cache.mutex.Unlock()
	keptCount := 0
	if current := r.view.Load(); current != nil {
		counter := byteCounter{isCounted: map[any]bool{}}
		maxBytes := 2*counter.addView(current) + minIterationBytes
		for _, entry := range slices.Backward(cache.entries) {
			if time.Since(entry.useTime) >= iterationIdleTimeout || counter.addView(entry.view) > maxBytes {
				break
			}
			keptCount++
		}
	}
	cache.evictOldestLocked(len(cache.entries) - keptCount)
	cache.isSweeping = keptCount > 0
	if cache.isSweeping {
		time.AfterFunc(iterationSweepPeriod, r.sweepIterations)
	}
}

// byteCounter sums the sizes of the distinct files and unflushed rows of some views.
type byteCounter struct {
	isCounted  map[any]bool
	totalBytes int
}

// addView returns the new total. The views of one manifest count as the first of them.
func (c *byteCounter) addView(view *View) int {
	if c.isCounted[view.files] {
		return c.totalBytes
	}
	c.isCounted[view.files] = true
	for _, file := range view.files.byKey {
		if !c.isCounted[file] {
			c.isCounted[file] = true
			c.totalBytes += len(file.Data)
		}
	}
	unflushed := view.GetUnflushedPart()
	for _, values := range unflushed.Table.Columns {
		c.totalBytes += max(len(values.Data), values.Width*unflushed.RowCount)
	}
	return c.totalBytes
}
