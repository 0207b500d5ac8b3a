package executor

import (
	"slices"
	"time"

	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
	"github.com/segue-db/segue/internal/search/ivf"
)

// maxResultRows bounds the hits of a request, each of which takes at least 8 bytes of the response.
const maxResultRows = MaxResponseBytes / 8

// rowTime is about the time in which a query tests or compares one row.
const rowTime = 50 * time.Nanosecond

// executeQuery sets hits to the matching rows with the lowest keys, in ascending key order.
func (e *executor) executeQuery() error {
	limit := int(e.request.GetLimit())
	keyTarget := filter.GetFieldTarget(e.schema, schema.FindPrimaryKey(e.schema).GetId())
	if limit > 0 {
		e.binding.RecordUse([]filter.IndexTarget{keyTarget}, 0)
	}
	collector := keyCollector{executor: e, limit: limit}
	for index := range e.sources {
		if limit == 0 || !collector.addSortedRows(uint32(index), keyTarget) {
			for _, row := range e.sources[index].findRows() {
				if e.checkpoint.ShouldStop(rowTime) {
					return e.checkpoint.Err()
				}
				collector.addHit(ivf.Hit{Source: uint32(index), Row: row})
			}
		}
		if len(e.hits) > maxResultRows {
			return newTooLargeError(len(e.hits))
		}
	}
	e.sortHits()
	e.truncateHits()
	return nil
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
}

// addHit returns false if the key of hit is too high for the result.
func (c *keyCollector) addHit(hit ivf.Hit) bool {
	if c.hasCutoff && c.compareKeys(hit, c.hits[c.limit-1]) > 0 {
		return false
	}
	if c.hits = append(c.hits, hit); len(c.hits) == 2*c.limit {
		c.sortHits()
		c.hits, c.hasCutoff = c.hits[:c.limit], true
	}
	return true
}

// addSortedRows reads a source in key order until it has enough rows. It returns false, and adds
// nothing, if the source has no index on the key or if listing all its matches is faster.
func (c *keyCollector) addSortedRows(sourceIndex uint32, keyTarget filter.IndexTarget) bool {
	rows := &c.sources[sourceIndex]
	candidates, indexedRowCount := rows.selection.FindSortedCandidates(keyTarget)
	// The expected number of candidates to read is limit * len(candidates) / estimate.
	if estimate := rows.EstimateCount(); indexedRowCount == 0 || c.limit*len(candidates) > estimate*estimate {
		return false
	}
	remaining := c.limit
	for _, row := range candidates {
		if c.checkpoint.ShouldStop(rowTime) {
			break
		}
		if rows.Matches(row) {
			if remaining--; !c.addHit(ivf.Hit{Source: sourceIndex, Row: row}) || remaining == 0 {
				break
			}
		}
	}
	for row := uint32(indexedRowCount); int(row) < rows.rowCount && !c.checkpoint.ShouldStop(rowTime); row++ {
		if rows.Matches(row) {
			c.addHit(ivf.Hit{Source: sourceIndex, Row: row})
		}
	}
	return true
}
