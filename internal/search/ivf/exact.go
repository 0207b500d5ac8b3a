package ivf

import (
	"github.com/segue-db/segue/internal/base/simd"
)

// exactRowsPerBatch bounds the rows that are queued for an exact scan.
const exactRowsPerBatch = 4096

// scanExactSources scores every matching row of exactSources.
func (s *Searcher) scanExactSources() {
	for _, sourceIndex := range s.exactSources {
		if s.isStopped() {
			break
		}
		source := &s.sources[sourceIndex]
		if source.scansRegionRows() {
			s.rows = s.rows[:0]
			for _, row := range source.regionRows {
				if int(row) < source.RowCount && (source.Filter == nil || source.Filter.Matches(row)) {
					s.rows = append(s.rows, row)
				}
			}
			s.queueRows(sourceIndex)
			continue
		}
		if source.Filter != nil {
			s.rows = source.Filter.AppendRows(s.rows[:0])
			s.queueRows(sourceIndex)
			continue
		}
		for start := 0; start < source.RowCount && !s.isStopped(); start += exactRowsPerBatch {
			s.rows = resize(s.rows, min(exactRowsPerBatch, source.RowCount-start))
			for index := range s.rows {
				s.rows[index] = uint32(start + index)
			}
			s.queueRows(sourceIndex)
		}
	}
	s.scoreQueuedRows()
}

// queuedRow is a matching row. It has a plan if its compact row is to be read instead of float32,
// so that a selective filter does not page float32 in.
type queuedRow struct {
	plan        *plan
	source, row uint32
}

// queueRows queues s.rows of one source. One queue serves all sources, so that the prefetch runs across them.
func (s *Searcher) queueRows(sourceIndex uint32) {
	source, rows := &s.sources[sourceIndex], s.rows
	// The pages of a search iterator must partition the rows, so they rely on no probabilistic bound.
	isExactRange := s.query.Exact && s.query.MinDistance != nil
	p := s.findPlan(source)
	if p != nil && source.isRefinable() && len(rows) > 0 && !isExactRange {
		s.preparePlan(p)
		p.prepareMeasures()
	} else {
		p = nil
	}
	for _, row := range rows {
		if int(row) >= source.RowCount {
			continue
		}
		if s.queue = append(s.queue, queuedRow{p, sourceIndex, row}); len(s.queue) == exactRowsPerBatch {
			s.scoreQueuedRows()
		}
	}
}

func (s *Searcher) scoreQueuedRows() {
	const prefetchRows = 2 * rerankPrefetchRows
	var pending [prefetchRows]storedRow
	queue := s.queue
	if len(queue) == 0 {
		return
	}
	for index := -2 * prefetchRows; index < len(queue) && !s.query.Checkpoint.ShouldStop(rerankTime); index++ {
		if next := index + 2*prefetchRows; next < len(queue) {
			queued, source := &queue[next], &s.sources[queue[next].source]
			if source.prefetchOrigin(queued.row); queued.plan != nil {
				simd.PrefetchValue(&source.Index.groups[queued.row/32])
			}
		}
		if index >= 0 {
			queued := &queue[index]
			s.rerankRow(queued.plan, hitEntry{Hit{Source: queued.source, Row: queued.row}, noCodeBound},
				&pending[index%prefetchRows])
		}
		if next := index + prefetchRows; next >= 0 && next < len(queue) {
			s.prefetchQueuedRow(&queue[next], &pending[next%prefetchRows])
		}
	}
	clear(queue)
	s.queue = queue[:0]
}

func (s *Searcher) prefetchQueuedRow(queued *queuedRow, row *storedRow) {
	source := &s.sources[queued.source]
	if queued.plan == nil {
		*row = storedRow{data: source.getStoredVector(queued.row)}
		prefetchData(row.data)
	} else if source.prefetchRow(row, queued.row, queued.row); row.isRefined {
		row.list, row.rank = source.Index.findList(queued.row), 0
		queued.plan.prefetchListDistance(row.list)
	}
}
