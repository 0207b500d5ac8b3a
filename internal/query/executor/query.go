package executor

import (
	"slices"
	"sort"
	"time"

	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/ivf"
)

// maxResultRows bounds the hits of a request, each of which takes at least 8 bytes of the response.
const maxResultRows = MaxResponseBytes / 8

// rowTime is about the time in which a query tests or compares one row.
const rowTime = 50 * time.Nanosecond

// A page that tests this many rows, in the order of their keys, verifies most blocks of the filtered columns. So would
// each later page, unless they become resident.
const minResidentTestCount = 1 << 14

// executeQuery sets hits to the matching rows with the lowest keys, in ascending key order.
func (e *executor) executeQuery() error {
	limit := int(e.request.GetLimit())
	keyTarget := filter.GetFieldTarget(e.schema, schema.FindPrimaryKey(e.schema).GetId())
	if limit > 0 {
		e.binding.RecordUse([]filter.IndexTarget{keyTarget}, 0)
	}
	collector := keyCollector{executor: e, limit: limit}
	cursors := collector.openCursors(keyTarget)
	for index := range e.sources {
		rows, firstUnsorted := &e.sources[index], cursors[index].rowCount
		if firstUnsorted == 0 {
			collector.addRows(uint32(index), rows.findRows())
		} else {
			collector.addMatches(uint32(index), listRange(firstUnsorted, rows.rowCount), rows.selection.Matches)
		}
		if len(e.hits) > maxResultRows {
			return newTooLargeError(len(e.hits))
		}
	}
	if limit > 0 {
		collector.mergeCursors(cursors)
	}
	if limit > 0 && collector.testedCount >= minResidentTestCount {
		e.markSelectingColumns()
	}
	e.sortHits()
	e.truncateHits()
	e.verifyReads()
	return e.checkpoint.Err()
}

func listRange(first, end int) []uint32 {
	rows := make([]uint32, end-first)
	for offset := range rows {
		rows[offset] = uint32(first + offset)
	}
	return rows
}

// sortHits orders hits by key. Once the checkpoint has stopped, all hits are equal, which ends the sort.
func (e *executor) sortHits() {
	slices.SortFunc(e.hits, func(left, right ivf.Hit) int {
		if e.checkpoint.ShouldStop(rowTime) {
			return 0
		}
		return e.compareKeys(left, right)
	})
}

func (e *executor) truncateHits() {
	if limit := int(e.request.GetLimit()); limit > 0 && len(e.hits) > limit {
		e.hits = e.hits[:limit]
	}
}

// keyCollector keeps, in the executor's hits, a superset of the limit rows with the lowest keys.
type keyCollector struct {
	*executor
	limit int
	// If hasCutoff is set, hits[limit-1] bounds the keys of the result from above.
	hasCutoff bool
	// testedCount counts the rows of addMatches.
	testedCount int
}

// recordKeyRead adds the key of hit to the values that verifyReads checks.
func (c *keyCollector) recordKeyRead(hit ivf.Hit) {
	c.sources[hit.Source].selection.AddRead(0, hit.Row)
}

func (c *keyCollector) addHit(hit ivf.Hit) {
	c.recordKeyRead(hit)
	if c.hasCutoff && c.compareKeys(hit, c.hits[c.limit-1]) > 0 {
		return
	}
	c.hits = append(c.hits, hit)
	if len(c.hits) == 2*c.limit {
		c.updateCutoff()
	}
}

// updateCutoff needs at least limit hits.
func (c *keyCollector) updateCutoff() {
	c.sortHits()
	c.hits, c.hasCutoff = c.hits[:c.limit], true
}

func (c *keyCollector) addRows(sourceIndex uint32, rows []uint32) {
	for _, row := range rows {
		if c.checkpoint.ShouldStop(rowTime) {
			return
		}
		c.addHit(ivf.Hit{Source: sourceIndex, Row: row})
	}
}

func (c *keyCollector) addMatches(sourceIndex uint32, candidates []uint32, matchesFilter func(row uint32) bool) {
	const batchRows = 64
	rows := &c.sources[sourceIndex]
	c.testedCount += len(candidates)
	for batch := range slices.Chunk(candidates, batchRows) {
		if c.checkpoint.ShouldStop(time.Duration(len(batch)) * rowTime) {
			return
		}
		for _, row := range batch {
			rows.PrefetchRow(row)
		}
		for _, row := range batch {
			if rows.isLive(row) && matchesFilter(row) {
				c.addHit(ivf.Hit{Source: sourceIndex, Row: row})
			}
		}
	}
}

// keyCursor reads the first rowCount rows of a source in key order.
type keyCursor struct {
	rowCount int
	// candidates has the unread rows that can match.
	candidates []uint32
}

// openCursors returns a cursor for each source. It is zero if the source has no index on the key, or if listing
// all its matches is faster than reading its part of the result in key order.
func (c *keyCollector) openCursors(keyTarget filter.IndexTarget) []keyCursor {
	cursors, matchCount := make([]keyCursor, len(c.sources)), 0
	if c.limit == 0 {
		return cursors
	}
	for index := range c.sources {
		matchCount += c.sources[index].EstimateCount()
	}
	readShare := min(float64(c.limit)/float64(max(matchCount, 1)), 1)
	for index := range c.sources {
		rows := &c.sources[index]
		candidates, indexedRowCount := rows.selection.FindSortedCandidates(keyTarget)
		if readShare*float64(len(candidates)) <= float64(rows.EstimateScannedRows()+rows.EstimateCount()) {
			cursors[index] = keyCursor{indexedRowCount, candidates}
		}
	}
	return cursors
}

// mergeCursors advances all cursors to a common key in each round, until the result ends below that key. So a page
// evaluates the filter on a constant multiple of the rows in its key range, and paging takes linear time.
func (c *keyCollector) mergeCursors(cursors []keyCursor) {
	for step := c.limit/max(4*len(cursors), 1) + 1; c.checkpoint.Err() == nil; step += step/4 + 1 {
		bound, hasBound := c.findBound(cursors, step)
		for index := range cursors {
			candidates := cursors[index].candidates
			count := min(step, len(candidates))
			if hasBound {
				count = sort.Search(count, func(offset int) bool {
					candidate := ivf.Hit{Source: uint32(index), Row: candidates[offset]}
					c.recordKeyRead(candidate)
					return c.compareKeys(candidate, bound) > 0
				})
			}
			c.addMatches(uint32(index), candidates[:count], c.sources[index].selection.MatchesSortedCandidate)
			cursors[index].candidates = candidates[count:]
		}
		if len(c.hits) >= c.limit {
			c.updateCutoff()
		}
		if !hasBound || c.hasCutoff && c.compareKeys(c.hits[c.limit-1], bound) <= 0 {
			return
		}
	}
}

// findBound returns the row with the lowest key among the step-th candidates of the cursors that have more.
func (c *keyCollector) findBound(cursors []keyCursor, step int) (bound ivf.Hit, hasBound bool) {
	for index, cursor := range cursors {
		if len(cursor.candidates) <= step {
			continue
		}
		last := ivf.Hit{Source: uint32(index), Row: cursor.candidates[step-1]}
		if !hasBound || c.compareKeys(last, bound) < 0 {
			bound, hasBound = last, true
		}
	}
	return bound, hasBound
}
