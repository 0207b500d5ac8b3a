package ivf

import (
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format/rabitq"
)

const (
	// The best candidates are reranked before the scan ends when this many have been added.
	candidatesPerRound = 192
	// A candidate's row is located, tested and scored in stages, each after a prefetch. These are the
	// distances between the stages.
	locationPrefetchRows = 16
	filterPrefetchRows   = 16
	rerankPrefetchRows   = 8
	sortBuckets          = 32
)

// candidate is a row whose code passed the threshold. Its position is that of a listSlice.
type candidate struct {
	// bound is a probable lower bound of the metric's distance.
	bound                  float32
	source, list, position uint32
}

// isPruned reports whether a row with bound is neither a result nor evidence.
func (s *Searcher) isPruned(p *plan, bound float32) bool {
	return bound > s.threshold && bound > p.evidenceLimit
}

// hasLimits reports whether enough rows have been found for isPruned to take effect.
func (s *Searcher) hasLimits(p *plan) bool {
	return (s.foundCount >= s.hitCount || s.hasMaxDistance) && p.evidenceLimit < infinity
}

// sortCandidates removes the candidates, and returns those that are not pruned, roughly ordered by bound.
func (s *Searcher) sortCandidates(p *plan) []candidate {
	low, high, count := infinity, -infinity, 0
	for _, entry := range s.candidates {
		if s.candidates[count] = entry; !s.isPruned(p, entry.bound) {
			count++
		}
	}
	remaining := s.candidates[:count]
	for _, entry := range remaining {
		if entry.bound < low {
			low = entry.bound
		}
		if entry.bound > high {
			high = entry.bound
		}
	}
	scale := (sortBuckets - 0.5) / (high - low)
	// The modulus keeps a bound that is not finite in range.
	findBucket := func(bound float32) uint32 { return uint32(int32((bound-low)*scale)) % sortBuckets }
	var starts [sortBuckets]uint32
	for _, entry := range remaining {
		starts[findBucket(entry.bound)]++
	}
	total := uint32(0)
	for bucket, count := range starts {
		starts[bucket], total = total, total+count
	}
	s.reordered, s.candidates = resize(s.reordered, count), s.candidates[:0]
	for _, entry := range remaining {
		bucket := findBucket(entry.bound)
		s.reordered[starts[bucket]] = entry
		starts[bucket]++
	}
	return s.reordered
}

// findRowEntry returns the row of a candidate in a row map, or nil if its position is its row.
func (s *Source) findRowEntry(entry *candidate) *uint32 {
	if s.Buffer != nil {
		return &s.Buffer.lists[entry.list].Load().getRows()[entry.position]
	}
	if rows := s.Index.layout.Rows; len(rows) > 0 {
		return &rows[entry.position]
	}
	return nil
}

func (s *Source) getCandidateRow(entry *candidate) uint32 {
	if row := s.findRowEntry(entry); row != nil {
		return *row
	}
	return entry.position
}

// getCode returns the code at a position of list.
func (s *Source) getCode(list, position uint32) simd.RowCode {
	return simd.GetRowCode(s.getCodes(list), rabitq.GetCodeRowSize(s.getCodebook().CodeDimension), position)
}

// getCodes returns the codes that the positions of list refer to.
func (s *Source) getCodes(list uint32) []byte {
	if s.Buffer != nil {
		return s.Buffer.lists[list].Load().getCodes()
	}
	return s.Index.layout.Codes
}

func (s *Searcher) prefetchLocation(entry *candidate) {
	source := &s.sources[entry.source]
	if row := source.findRowEntry(entry); row != nil {
		simd.PrefetchValue(row)
	} else {
		source.prefetchOrigin(entry.position)
	}
}

func (s *Searcher) prefetchFilter(entry *candidate) {
	if source, filter := &s.sources[entry.source], s.states[entry.source].filter; filter != nil {
		if row := source.getCandidateRow(entry); int(row) < source.RowCount {
			filter.PrefetchRow(row)
		}
	}
}

// acceptCandidate tests a candidate against its source's filter.
func (s *Searcher) acceptCandidate(hit hitEntry) bool {
	source := &s.sources[hit.Source]
	if int(hit.Row) >= source.RowCount || source.isLargeRow(hit.Row) || s.isLosingDuplicate(hit) {
		return false
	}
	if source.Filter == nil {
		return true
	}
	isMatch := source.Filter.Matches(hit.Row)
	if !isMatch {
		s.rejectedCount++
	}
	return isMatch
}

// pendingRow is a matching row whose vector is being prefetched.
type pendingRow struct {
	hitEntry
	list, codePosition uint32
	// refiner is nil if the float32 vector is read. position addresses the row in it.
	refiner  rabitq.Refiner
	position uint32
}

// rerankCandidates scores the candidates that can be results, best first. Once there is a threshold,
// it stops after rowLimit rows and keeps the others, most of which a lower threshold will discard.
func (s *Searcher) rerankCandidates(p *plan, rowLimit int) {
	var queue [rerankPrefetchRows]pendingRow
	var head, tail, locatedCount, prefetchedCount int
	sorted := s.sortCandidates(p)
	for index := range sorted {
		if s.query.Checkpoint.ShouldStop(rerankTime) {
			break
		}
		if tail >= rowLimit && s.hasLimits(p) {
			s.candidates = append(s.candidates, sorted[index:]...)
			break
		}
		for ; locatedCount < min(index+locationPrefetchRows+filterPrefetchRows, len(sorted)); locatedCount++ {
			if next := &sorted[locatedCount]; !s.isPruned(p, next.bound) {
				s.prefetchLocation(next)
			}
		}
		for ; prefetchedCount < min(index+filterPrefetchRows, len(sorted)); prefetchedCount++ {
			if next := &sorted[prefetchedCount]; !s.isPruned(p, next.bound) {
				s.prefetchFilter(next)
			}
		}
		entry := &sorted[index]
		if s.isPruned(p, entry.bound) {
			continue
		}
		source := &s.sources[entry.source]
		hit := hitEntry{Hit{Source: entry.source, Row: source.getCandidateRow(entry)}, entry.bound}
		if !s.acceptCandidate(hit) {
			continue
		}
		// Only its distance shows whether a row within the threshold is below MinDistance.
		if entry.bound > s.threshold || s.query.MinDistance == nil {
			p.addEvidence(*entry)
		}
		if entry.bound > s.threshold {
			continue
		}
		if tail-head == rerankPrefetchRows {
			s.rerankCandidate(p, &queue[head%rerankPrefetchRows])
			head++
		}
		pending := &queue[tail%rerankPrefetchRows]
		tail++
		pending.hitEntry, pending.list, pending.codePosition = hit, entry.list, entry.position
		pending.refiner, pending.position = source.findRefiner(entry.position)
		s.prefetchRow(p, pending)
	}
	for ; head < tail; head++ {
		s.rerankCandidate(p, &queue[head%rerankPrefetchRows])
	}
	s.keptCount = len(s.candidates)
}

func (s *Searcher) rerankCandidate(p *plan, row *pendingRow) {
	bound, belowRangeCount := row.codeBound, s.belowRangeCount
	s.rerankRow(p, row)
	if s.query.MinDistance != nil && s.belowRangeCount == belowRangeCount {
		p.addEvidence(candidate{bound, row.Source, row.list, row.codePosition})
	}
}

// prefetchRow starts loading what rerankRow reads.
func (s *Searcher) prefetchRow(p *plan, row *pendingRow) {
	if row.refiner == nil {
		prefetchVector(s.sources[row.Source].getVector(row.Row))
		return
	}
	row.refiner.Prefetch(row.position)
	p.prefetchListDistance(row.list)
}
