package ivf

import (
	"math/bits"
	"slices"
)

// scanExactSources scores every matching row of exactSources.
func (s *Searcher) scanExactSources() {
	for _, sourceIndex := range s.exactSources {
		source := &s.sources[sourceIndex]
		s.rows = s.rows[:0]
		if source.Filter != nil {
			s.rows = source.Filter.AppendRows(s.rows)
			s.scanRows(sourceIndex)
			continue
		}
		const rowsPerBatch = 4096
		for start := 0; start < source.RowCount; start += rowsPerBatch {
			s.rows = resize(s.rows, min(rowsPerBatch, source.RowCount-start))
			for index := range s.rows {
				s.rows[index] = uint32(start + index)
			}
			s.scanRows(sourceIndex)
		}
	}
}

// scanRows scores s.rows of one source.
func (s *Searcher) scanRows(sourceIndex uint32) {
	source, rows := &s.sources[sourceIndex], s.rows[:0]
	for _, row := range s.rows {
		if int(row) < source.RowCount {
			rows = append(rows, row)
		}
	}
	if p := s.findPlan(source); p != nil && source.isRefinable() && len(rows) > 0 {
		s.refineRows(p, sourceIndex, s.sortRows(rows, source.RowCount))
		return
	}
	for index := -rerankPrefetchRows; index < len(rows); index++ {
		if next := index + rerankPrefetchRows; next < len(rows) {
			prefetchVector(source.Vectors.Row(int(rows[next])))
		}
		if index >= 0 {
			s.scoreRow(hitEntry{Hit{Source: sourceIndex, Row: rows[index]}, noCodeBound})
		}
	}
}

// sortRows sorts distinct rows below rowCount in place, which groups them by list.
func (s *Searcher) sortRows(rows []uint32, rowCount int) []uint32 {
	if len(rows) < rowCount/2048 || slices.IsSorted(rows) {
		slices.Sort(rows)
		return rows
	}
	s.rowBitmap = resetBitmap(s.rowBitmap, rowCount)
	for _, row := range rows {
		setBit(s.rowBitmap, row)
	}
	rows = rows[:0]
	for word, mask := range s.rowBitmap {
		for ; mask != 0; mask &= mask - 1 {
			rows = append(rows, uint32(64*word+bits.TrailingZeros64(mask)))
		}
	}
	return rows
}

// refineRows scans through the compact rows, so that a selective filter does not page float32 in.
func (s *Searcher) refineRows(p *plan, sourceIndex uint32, rows []uint32) {
	s.preparePlan(p)
	const prefetchRows = 2 * rerankPrefetchRows
	x := s.sources[sourceIndex].Index
	pending := pendingRow{hitEntry: hitEntry{Hit{Source: sourceIndex}, noCodeBound}, refiner: x.refiner}
	for index := -prefetchRows; index < len(rows); index++ {
		if next := index + prefetchRows; next < len(rows) {
			x.refiner.Prefetch(rows[next])
			p.prefetchListDistance(x.findList(rows[next]))
		}
		if index < 0 {
			continue
		}
		row := rows[index]
		pending.Row, pending.position, pending.list = row, row, x.findList(row)
		s.rerankRow(p, &pending)
	}
}
