package executor

import (
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/filter"
)

// A search probes lists until its smallest group is full, and scans the rows of all its groups in them. So groups of very
// different sizes are searched separately. See journal/search/grouped-and-hybrid-search.md.
const (
	// Groups of up to smallGroupRows rows form one class.
	smallGroupRows = 2048
	// maxSizeRatio bounds the ratio of the row counts in any other class.
	maxSizeRatio = 8
)

// splitBySize partitions the groups that a request names into classes of similar row counts.
func (e *executor) splitBySize(groups *groupSet, query *seguepb.Search, rowFilter *seguepb.Expression) []*groupSet {
	if len(groups.keys) < 2 || query.GetExact() || len(query.GetSparseQueries()) > 0 ||
		e.estimateCandidates(query, filter.And(rowFilter, groups.matchOpenGroups())) <= smallGroupRows {
		return []*groupSet{groups}
	}
	rowCounts := map[column.GroupKey]int{}
	for _, key := range groups.keys {
		if e.checkpoint.ShouldStop(10 * time.Microsecond) {
			return []*groupSet{groups}
		}
		values := schema.NewColumn(groups.field)
		values.AppendGroupKey(key)
		rowCounts[key] = e.estimateCandidates(query, filter.MatchGroups(groups.field, &values))
	}
	keys := slices.Clone(groups.keys)
	slices.SortStableFunc(keys, func(left, right column.GroupKey) int { return rowCounts[left] - rowCounts[right] })
	var classes []*groupSet
	maxRowCount := -1
	for _, key := range keys {
		if rowCount := rowCounts[key]; rowCount > maxRowCount {
			if maxRowCount = maxSizeRatio * rowCount; rowCount <= smallGroupRows {
				maxRowCount = smallGroupRows
			}
			classes = append(classes, newGroupSet(groups.field, 0, groups.size))
		}
		class := classes[len(classes)-1]
		class.limit++
		class.findGroup(key)
	}
	return classes
}

// estimateCandidates returns the rows that the scalar indexes leave for query to test. It reads no row.
func (e *executor) estimateCandidates(query *seguepb.Search, rowFilter *seguepb.Expression) (rowCount int) {
	program, err := filter.Compile(e.schema, rowFilter)
	if err != nil {
		// The search reports it.
		return 0
	}
	child := e.acquireChild(&seguepb.ReadRequest{Search: query})
	child.schema, child.program, child.residency.skipsRecording = e.schema, program, true
	child.bindSources()
	for index := range child.sources {
		if candidateCount := child.sources[index].EstimateCandidateCount(); candidateCount >= 0 {
			rowCount += candidateCount
		} else {
			rowCount += child.sources[index].rowCount
		}
	}
	e.releaseChild(child)
	return rowCount
}
