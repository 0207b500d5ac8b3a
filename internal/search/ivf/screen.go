package ivf

import "github.com/segue-db/segue/internal/base/simd"

// A query unlike the rows has a thousand candidates for each result, and few of them are evidence. Their stored rows
// discard almost all of the others, so those are read before the filter and the sort. See journal/search/screening.md.

// maxScreenedRowsPerMatch leaves a filter that rejects more candidates in front, because a test costs less than a row.
const maxScreenedRowsPerMatch = 1.5

// screenCandidates removes the candidates that are no evidence, and whose stored rows are beyond the threshold.
func (s *Searcher) screenCandidates(p *plan, batch []candidate) []candidate {
	hasSelectiveFilter := p.rowsPerMatch > maxScreenedRowsPerMatch || s.query.Quota != nil
	if hasSelectiveFilter || s.threshold <= p.evidenceLimit || s.threshold == infinity {
		return batch
	}
	keptCount, screened := 0, s.sortedBatch[:0]
	for _, entry := range batch {
		if entry.bound < p.evidenceLimit || !s.sources[entry.source].isReadable(entry.row) {
			batch[keptCount] = entry
			keptCount++
		} else {
			screened = append(screened, entry)
		}
	}
	var pending [rerankPrefetchRows]storedRow
	for index := -rerankPrefetchRows; index < len(screened); index++ {
		row := &pending[uint(index)%rerankPrefetchRows]
		if index >= 0 {
			entry := &screened[index]
			distance, maxError := s.estimateRow(p, entry.source, entry.row, row)
			if lower := distance - maxError; lower <= s.threshold || !simd.IsFinite(lower) {
				batch[keptCount] = *entry
				keptCount++
			}
		}
		if next := index + rerankPrefetchRows; next < len(screened) {
			s.prefetchCandidate(p, &screened[next], row)
		}
	}
	return batch[:keptCount]
}

// isReadable reports whether the vector of row can be read, even if Filter excludes the row.
func (s *Source) isReadable(row uint32) bool {
	if s.Members == nil {
		return true
	}
	member, _ := s.Index.origins.Locate(row)
	return s.HasOpenMembers && s.Members[member].vectors.Dimension > 0
}
