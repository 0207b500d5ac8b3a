package shard

import (
	"slices"

	"github.com/segue-db/segue/internal/filter"
)

// source is the live rows of one part that match one request. It implements ivf.Filter.
type source struct {
	*part
	selection filter.Selection
	// rows caches the matching rows, in ascending order, if hasRows is set.
	rows    []uint32
	hasRows bool
	// hasKeys is set if the request lists its keys. Then rows is the only complete form of the filter.
	hasKeys bool
	// estimate caches EstimateCount, or is -1.
	estimate int
}

// maxPooledRows bounds the scratch memory that a pooled executor keeps per source.
const maxPooledRows = 1 << 14

func (s *source) reset() {
	s.selection.Reset()
	if cap(s.rows) > maxPooledRows {
		s.rows = nil
	}
	*s = source{selection: s.selection, rows: s.rows[:0]}
}

// Matches reports whether row is live and matches the filter.
func (s *source) Matches(row uint32) bool {
	if s.hasKeys {
		_, found := slices.BinarySearch(s.rows, row)
		return found
	}
	return int(row) < s.rowCount && !s.deletes.isDeleted(row) && s.selection.Matches(row)
}

// EstimateCount assumes that deletes are independent of the filter.
func (s *source) EstimateCount() int {
	if s.hasRows {
		return len(s.rows)
	}
	if s.estimate < 0 {
		s.estimate = (s.selection.EstimateCount()*s.countLiveRows() + s.rowCount - 1) / s.rowCount
	}
	return s.estimate
}

// AppendRows appends the matching rows in ascending order.
func (s *source) AppendRows(rows []uint32) []uint32 { return append(rows, s.findRows()...) }

func (s *source) findRows() []uint32 {
	if !s.hasRows {
		s.rows, s.hasRows = s.selection.AppendRows(s.rows), true
		if s.deletes.count > 0 {
			s.rows = slices.DeleteFunc(s.rows, s.deletes.isDeleted)
		}
	}
	return s.rows
}
