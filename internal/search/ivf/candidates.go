package ivf

import (
	"math"
	"math/bits"
	"time"

	"github.com/segue-db/segue/internal/base/simd"
)

const (
	// The best candidates are reranked before the scan ends when this many have been added.
	candidatesPerRound = 192
	// batchRows candidates pass each stage together, so that their cache misses overlap.
	batchRows = simd.MaxRankedKeys
	// rerankPrefetchRows vectors are loading while one is scored.
	rerankPrefetchRows = 8
)

// candidate is a row whose code has passed the cutoff.
type candidate struct {
	// bound is a probable lower bound of the metric's distance.
	bound float32
	// rowBound is at least bound. A compact row makes it much tighter.
	rowBound float32
	// slice is an index into sliceQueue.slices, and position is in that slice.
	slice, position uint32
	source, row     uint32
}

// candidateBatch is the scratch memory of rerankBatch.
type candidateBatch struct {
	batch               [simd.MaxQueuedNibbleRows]candidate
	compactQueue        simd.NibbleRowQueue
	compactIndexes      [simd.MaxQueuedNibbleRows]uint8
	sortedBatch         [batchRows]candidate
	batchRows           [batchRows]uint32
	sortKeys, sortRanks [batchRows]int32
}

// hasLimits reports whether enough rows have been found for getCutoff to take effect.
func (s *Searcher) hasLimits(p *plan) bool {
	return (s.foundCount >= s.hitCount || s.hasMaxDistance) && p.evidenceLimit < infinity
}

// getStepRowCount returns how many matching candidates give a threshold that prunes most others.
func (s *Searcher) getStepRowCount() int { return 2*s.upperBounds.capacity + s.hitCount }

// rerankBestCandidates reranks candidates in the order of their bounds until there are limits, and at least one step.
// It keeps the others that are not pruned, most of which a lower threshold will discard.
func (s *Searcher) rerankBestCandidates(p *plan) {
	if len(s.candidates.Bounds) == 0 {
		return
	}
	rowCount := max(batchRows*3/4, len(s.candidates.Bounds)/8)
	if !s.hasLimits(p) {
		rowCount = max(s.getStepRowCount(), p.evidenceCount)
		if p.rowsPerMatch > 1 {
			rowCount = int(min(float32(rowCount)*p.rowsPerMatch, float32(len(s.candidates.Bounds))))
		}
	}
	low, high := estimateBoundRange(s.candidates.Bounds)
	for ; ; rowCount *= 2 {
		cutoff, isLast := s.findCutoff(low, high, rowCount)
		s.rerankUpTo(p, cutoff)
		if isLast || s.isStopped() {
			s.candidates.Bounds = s.candidates.Bounds[:0]
			break
		}
		if s.hasLimits(p) {
			s.candidates.RetainAtMost(s.getCutoff(p))
			break
		}
		low = cutoff
	}
	s.keptCount = len(s.candidates.Bounds)
}

// estimateBoundRange returns a value that few bounds are below, and a high one of them.
func estimateBoundRange(bounds []float32) (low, high float32) {
	const sampleCount = 16
	low, high = bounds[0], bounds[0]
	for index, step := 0, len(bounds)/sampleCount+1; index < len(bounds); index += step {
		low, high = min(low, bounds[index]), max(high, bounds[index])
	}
	// The best rows are below the sample, by less than its range.
	return max(low-(high-low), -math.MaxFloat32), high
}

// findCutoff returns a bound that about rowCount to 1.5 times as many of the candidates do not exceed.
func (q *sliceQueue) findCutoff(low, high float32, rowCount int) (cutoff float32, isLast bool) {
	const maxPasses = 10
	if len(q.candidates.Bounds) <= rowCount+rowCount/2 {
		return math.MaxFloat32, true
	}
	cutoff, isLast = math.MaxFloat32, true
	for range maxPasses {
		middle := low/2 + high/2
		_, count := q.candidates.MaskAtMost(middle)
		if count < rowCount {
			low = middle
			continue
		}
		if cutoff, high, isLast = middle, middle, false; count <= rowCount+rowCount/2 {
			break
		}
	}
	return cutoff, isLast
}

// rerankUpTo reranks the candidates whose bound is at most cutoff, and makes their bounds infinite.
func (s *Searcher) rerankUpTo(p *plan, cutoff float32) {
	masks, _ := s.candidates.MaskAtMost(min(cutoff, s.getCutoff(p)))
	bounds, inverseSlope, count := s.candidates.Bounds, 1/p.slope, 0
	for word, mask := range masks {
		for ; mask != 0; mask &= mask - 1 {
			index := 64*word + bits.TrailingZeros64(mask)
			bound := (bounds[index] - p.intercept) * inverseSlope
			if bounds[index] == -math.MaxFloat32 {
				// The estimate has overflowed.
				bound = -infinity
			}
			bounds[index] = infinity
			slice, position := s.candidates.LocateRow(s.slices, index)
			source := s.slices[slice].Source
			state := &s.states[source]
			if s.isPruned(p, bound) || state.masks != nil && !testBit(state.masks, position) {
				continue
			}
			if len(state.rowMap) > 0 || len(state.firstRead) > 0 && s.compactRows[source] == nil {
				simd.PrefetchValue(&state.firstRead[position])
			}
			s.batch[count] = candidate{bound: bound, rowBound: bound, slice: slice, position: position, source: source}
			if count++; count == len(s.batch) {
				s.rerankCandidates(p, s.batch[:])
				count = 0
			}
		}
	}
	s.rerankCandidates(p, s.batch[:count])
}

// rerankCandidates reranks those of candidates that can be results or evidence, in batches.
func (s *Searcher) rerankCandidates(p *plan, candidates []candidate) {
	candidates = s.resolveRows(candidates)
	s.statistics.Candidates += len(candidates)
	s.tightenBounds(p, candidates)
	count := 0
	for index := range candidates {
		entry := &candidates[index]
		if entry.rowBound > s.threshold && entry.bound > p.evidenceLimit {
			continue
		}
		s.sources[entry.source].prefetchOrigin(entry.row)
		candidates[count] = *entry
		if count++; count == batchRows {
			s.rerankBatch(p, candidates[:count])
			count = 0
		}
	}
	s.rerankBatch(p, candidates[:count])
}

// isPruned reports whether a row with bound is neither a result nor evidence.
func (s *Searcher) isPruned(p *plan, bound float32) bool {
	return bound > s.threshold && bound > p.evidenceLimit
}

// resolveRows sets the row of each candidate, and removes those that the scan of the lists must not return.
func (s *Searcher) resolveRows(batch []candidate) []candidate {
	count := 0
	for _, entry := range batch {
		source := &s.sources[entry.source]
		switch rowMap := s.states[entry.source].rowMap; {
		case source.Buffer != nil:
			entry.row = source.Buffer.lists[s.slices[entry.slice].List].list.Load().getRows()[entry.position]
		case len(rowMap) > 0:
			entry.row = rowMap[entry.position]
		default:
			entry.row = entry.position
		}
		if int(entry.row) < source.RowCount && !source.isLargeRow(entry.row) {
			batch[count] = entry
			count++
		}
	}
	return batch[:count]
}

// filterCandidates removes the candidates that do not match. It tests each run of one source at once.
func (s *Searcher) filterCandidates(batch []candidate) []candidate {
	count := 0
	for start, end := 0, 0; start < len(batch); start = end {
		source := batch[start].source
		for ; end < len(batch) && batch[end].source == source; end++ {
			s.batchRows[end] = batch[end].row
		}
		for mask := s.matchRows(source, s.batchRows[start:end]); mask != 0; mask &= mask - 1 {
			batch[count] = batch[start+bits.TrailingZeros64(mask)]
			count++
		}
	}
	s.rejectedCount += len(batch) - count
	return batch[:count]
}

// matchRows returns a bit for each of 1 to 64 rows of a source, which is set if the row matches.
func (s *Searcher) matchRows(source uint32, rows []uint32) (mask uint64) {
	if state := &s.states[source]; state.isListed {
		return state.filter.MatchCandidates(rows)
	} else if state.filter != nil {
		return state.filter.MatchRows(rows)
	}
	filter := s.sources[source].Filter
	for index, row := range rows {
		if filter == nil || filter.Matches(row) {
			mask |= 1 << index
		}
	}
	return mask
}

// sortBatch orders the candidates by rowBound, except for the lowest bits of that.
func (b *candidateBatch) sortBatch(batch []candidate) []candidate {
	for index := range batch {
		b.sortKeys[index] = int32(makeScoreKey(batch[index].rowBound, 0)>>32^1<<31)&^(batchRows-1) | int32(index)
	}
	simd.RankKeys(&b.sortKeys, &b.sortRanks, len(batch))
	for index := range batch {
		b.sortedBatch[b.sortRanks[index]] = batch[index]
	}
	return b.sortedBatch[:len(batch)]
}

// rerankBatch adds the matching candidates to the evidence and, best first, scores those that can be results.
func (s *Searcher) rerankBatch(p *plan, batch []candidate) {
	if len(batch) == 0 || s.query.Checkpoint.ShouldStop(time.Duration(len(batch))*rerankTime) {
		return
	}
	batch = s.sortBatch(s.filterCandidates(batch))
	var pending [rerankPrefetchRows]storedRow
	loadedCount := 0
	for index := range batch {
		for ; loadedCount < min(index+rerankPrefetchRows, len(batch)); loadedCount++ {
			if next := &batch[loadedCount]; !(next.rowBound > s.threshold) && !s.isLosingDuplicate(next) {
				s.prefetchCandidate(p, next, &pending[loadedCount%rerankPrefetchRows])
			} else {
				pending[loadedCount%rerankPrefetchRows].data = nil
			}
		}
		entry, row, belowRangeCount := &batch[index], &pending[index%rerankPrefetchRows], s.belowRangeCount
		slice := &s.slices[entry.slice]
		if row.data != nil && !(entry.rowBound > s.threshold) {
			s.rerankRow(p, hitEntry{Hit{Source: entry.source, Row: entry.row}, entry.bound}, row)
		}
		if entry.bound < p.evidenceLimit && s.belowRangeCount == belowRangeCount {
			p.addEvidence(entry.bound, slice, entry.position)
		}
	}
	p.mergeEvidence(p.evidenceCount / 16)
}

// prefetchCandidate sets row, and starts loading what rerankRow reads.
func (s *Searcher) prefetchCandidate(p *plan, entry *candidate, row *storedRow) {
	if s.sources[entry.source].prefetchRow(row, entry.row, entry.position); row.isRefined {
		slice := &s.slices[entry.slice]
		if row.list, row.rank = slice.List, slice.Rank; !p.isMeasuredRank(row.rank) {
			p.prefetchListDistance(row.list)
		}
	}
}
