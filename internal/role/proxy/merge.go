package proxy

import (
	"cmp"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/model/column"
	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/protocol/milvusapi"
)

// cursor walks the rows [row, end) that one answer has for the current query vector.
type cursor struct {
	rows column.Batch
	// distances and hitCounts are empty for a query.
	distances []float32
	hitCounts []uint32
	// residuals is empty if every residual is 0.
	residuals []float32
	row, end  int
}

func (c *cursor) getResidual() float32 {
	if len(c.residuals) == 0 {
		return 0
	}
	return c.residuals[c.row]
}

// isBefore orders the current rows of two cursors by (distance, residual, key).
func (c *cursor) isBefore(other *cursor) bool {
	if len(c.distances) > 0 {
		if order := cmp.Compare(c.distances[c.row], other.distances[other.row]); order != 0 {
			return order < 0
		}
		if order := cmp.Compare(c.getResidual(), other.getResidual()); order != 0 {
			return order < 0
		}
	}
	return column.CompareKeys(c.rows.Keys(), c.row, other.rows.Keys(), other.row) < 0
}

// checkAnswerSize must succeed before the accepted calls are merged.
func checkAnswerSize(calls []*call) error {
	batches := make([]column.Batch, 0, 16)
	for _, c := range calls {
		if c.state == callAccepted {
			batches = append(batches, c.rows)
		}
	}
	return milvusapi.CheckMergedSize(batches)
}

// mergeAnswers merges sorted answers and applies the offset and the limit to each query vector. A query
// is merged like a search for one vector without distances.
func mergeAnswers(plan *readPlan, answers []*call) milvusapi.SearchResult {
	var cursorStorage [16]cursor
	cursors, totalRowCount := cursorStorage[:0], 0
	for _, answer := range answers {
		if rowCount := answer.rows.Len(); rowCount > 0 {
			next := cursor{rows: answer.rows}
			if response := answer.getResponse(); plan.search != nil {
				next.distances, next.hitCounts = response.GetDistances(), response.GetHitCounts()
				next.residuals = response.GetDistanceResiduals()
			}
			cursors, totalRowCount = append(cursors, next), totalRowCount+rowCount
		}
	}
	capacity := min(totalRowCount, plan.queryCount*plan.options.Limit)
	result := milvusapi.SearchResult{Rows: slices.Clone(plan.layout), HitCounts: make([]uint32, plan.queryCount)}
	for index := range result.Rows {
		reserveRows(&result.Rows[index], index, cursors, capacity, totalRowCount)
	}
	if plan.search != nil {
		result.Distances = make([]float32, 0, capacity)
	}
	if plan.iteration != nil {
		result.Fingerprint = sumFingerprints(answers)
		result.Views = listIterationViews(answers)
		result.HasFailedCall = len(answers) > 0 && answers[0].read.hasMissedAnswer()
		result.HasFloat64Distances = len(answers) > 0 &&
			answers[0].read.requiredFeatures.Contains(feature.Float64Ranking)
	}
	selected := make([]selectedRow, 0, 128)
	for queryIndex := range plan.queryCount {
		for index := range cursors {
			c := &cursors[index]
			if c.row = c.end; plan.search != nil {
				c.end += int(c.hitCounts[queryIndex])
			} else {
				c.end = c.rows.Len()
			}
		}
		if plan.compound != nil {
			selected = plan.compound.selectHits(selected[:0], cursors, queryIndex)
		} else {
			selected = selectRows(selected[:0], cursors, plan.options.Offset, plan.options.Limit)
		}
		// The caller of a grouped search applies the offset, and so needs the order of the selection.
		if plan.search != nil && (plan.compound == nil || plan.compound.messages[0].GetGrouping() == nil) {
			sortHits(selected, cursors)
		}
		for _, hit := range selected {
			source := &cursors[hit.cursorIndex]
			for index := range result.Rows {
				result.Rows[index].AppendRow(&source.rows[index], hit.row)
			}
			if plan.search != nil {
				result.Distances = append(result.Distances, source.distances[hit.row])
			}
		}
		result.HitCounts[queryIndex] = uint32(len(selected))
	}
	return result
}

// selectedRow is a row of one cursor's answer.
type selectedRow struct{ cursorIndex, row int }

// selectRows advances cursors, and appends the rows of the ranks [offset, offset + limit).
func selectRows(selected []selectedRow, cursors []cursor, offset, limit int) []selectedRow {
	for rank := range offset + limit {
		first := findFirstCursor(cursors)
		if first < 0 {
			break
		}
		if rank >= offset {
			selected = append(selected, selectedRow{first, cursors[first].row})
		}
		cursors[first].row++
	}
	return selected
}

// sortHits orders hits by (distance, key). A client sees no residual, so that decides only which hits it gets.
func sortHits(hits []selectedRow, cursors []cursor) {
	slices.SortFunc(hits, func(left, right selectedRow) int {
		leftCursor, rightCursor := &cursors[left.cursorIndex], &cursors[right.cursorIndex]
		if order := cmp.Compare(leftCursor.distances[left.row], rightCursor.distances[right.row]); order != 0 {
			return order
		}
		return column.CompareKeys(leftCursor.rows.Keys(), left.row, rightCursor.rows.Keys(), right.row)
	})
}

// reserveRows sizes merged, which is column columnIndex, for rowCount of the totalRowCount rows of cursors.
func reserveRows(merged *column.Column, columnIndex int, cursors []cursor, rowCount, totalRowCount int) {
	if merged.Width > 0 || rowCount == 0 {
		merged.Data = make([]byte, 0, rowCount*merged.Width)
		return
	}
	totalBytes := 0
	for index := range cursors {
		totalBytes += len(cursors[index].rows[columnIndex].Data)
	}
	// The rows of the result can be longer than the mean.
	merged.Data = make([]byte, 0, min(totalBytes, totalBytes*rowCount/totalRowCount*5/4))
	merged.Offsets = make([]uint32, 0, rowCount+1)
}

// findFirstCursor returns the index of the cursor with the lowest current row, or -1. A heap would not pay at the
// usual 1 to 15 cursors.
func findFirstCursor(cursors []cursor) int {
	first := -1
	for index := range cursors {
		if c := &cursors[index]; c.row < c.end && (first < 0 || c.isBefore(&cursors[first])) {
			first = index
		}
	}
	return first
}

// sumFingerprints returns nil if an answer has no fingerprint.
func sumFingerprints(answers []*call) *uint32 {
	var sum uint32
	for _, answer := range answers {
		fingerprint := answer.getResponse().Fingerprint
		if fingerprint == nil {
			return nil
		}
		sum += *fingerprint
	}
	return &sum
}

// listIterationViews returns the views of answers by ascending hash range, or nil if an answer describes none.
func listIterationViews(answers []*call) (views []*seguepb.IterationView) {
	for _, answer := range answers {
		if len(answer.getResponse().GetIterationViews()) == 0 {
			return nil
		}
		views = append(views, answer.getResponse().GetIterationViews()...)
	}
	slices.SortFunc(views, func(left, right *seguepb.IterationView) int {
		return cmp.Compare(left.GetHashStart(), right.GetHashStart())
	})
	return views
}
