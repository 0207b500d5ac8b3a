package shard

import (
	"context"
	"slices"
	"sync"
	"time"

	"github.com/cespare/xxhash/v2"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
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

// executeIteration answers a page of a search iterator from the views that answered its earlier pages. A replica
// that has no such view retains its current one.
func executeIteration(ctx context.Context, current []*View, request *seguepb.ReadRequest) *seguepb.ReadResponse {
	views := make([]*View, len(current))
	var fingerprint uint32
	for index, view := range current {
		entry, err := view.replica.acquireIterationView(ctx, view, request)
		if err != nil {
			return newErrorResponse(request, err)
		}
		defer entry.view.Release()
		views[index] = entry.view
		fingerprint += entry.fingerprint
	}
	response := executeOnViews(ctx, views, request)
	response.Fingerprint = &fingerprint
	return response
}

// acquireIterationView returns an entry whose view the caller must release.
func (r *Replica) acquireIterationView(
	ctx context.Context, current *View, request *seguepb.ReadRequest,
) (*retainedView, error) {
	iterationID := request.GetIteration().GetId()
	if entry := r.iterations.acquireEntry(iterationID); entry != nil {
		return entry, nil
	}
	fingerprint, err := computeFingerprint(ctx, current, request.GetSearch().GetFieldId(), request.GetIteration().GetFilter())
	if err != nil {
		return nil, err
	}
	// A page is an exact search, so it does not need to keep the merged indexes alive.
	view := *current
	view.merged = nil
	entry := &retainedView{iterationID: iterationID, view: &view, fingerprint: fingerprint, useTime: time.Now()}
	// One reference is the cache's, and one the caller's. The caller's reference to current keeps the count positive.
	view.files.references.Add(2)

	r.iterations.mutex.Lock()
	defer r.iterations.mutex.Unlock()
	r.iterations.entries = append(r.iterations.entries, entry)
	if !r.iterations.isSweeping {
		r.iterations.isSweeping = true
		time.AfterFunc(iterationSweepPeriod, r.sweepIterations)
	}
	r.iterations.evictOldestLocked(len(r.iterations.entries) - maxIterationCount)
	return entry, nil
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
	unflushed := view.getUnflushedPart()
	for _, values := range unflushed.table.Columns {
		c.totalBytes += max(len(values.Data), values.Width*unflushed.rowCount)
	}
	return c.totalBytes
}

// computeFingerprint returns the sum of the hashes of the keys and vectors that match expression. The sum over
// all shards does not depend on segments, formats or splits.
func computeFingerprint(
	ctx context.Context, view *View, fieldID uint32, expression *seguepb.Expression,
) (fingerprint uint32, err error) {
	collectionSchema := view.replica.config.Schema
	if !schema.IsVector(schema.FindField(collectionSchema, fieldID)) {
		return 0, newInvalidError("field %d is not a vector field", fieldID)
	}
	program, err := filter.Compile(collectionSchema, expression)
	if err != nil {
		return 0, err
	}
	columnIndex := filter.GetColumnIndex(collectionSchema, fieldID)
	hasher := xxhash.New()
	for index := range view.parts {
		part := &view.parts[index]
		if err := ctx.Err(); err != nil {
			return 0, err
		}
		rows := source{part: part, rowCount: part.rowCount, liveRowCount: part.countLiveRows()}
		rows.selection.Bind(program, &part.table, part.rowCount)
		for _, row := range rows.findRows() {
			hasher.Reset()
			_, _ = hasher.Write(part.getValue(columnIndex, int(row)))
			_, _ = hasher.Write(part.getKeys().Bytes(int(row)))
			fingerprint += uint32(hasher.Sum64())
		}
	}
	return fingerprint, nil
}
