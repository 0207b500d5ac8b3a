package text

import (
	"math"
	"math/bits"
	"slices"
	"sync"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/preempt"
)

const (
	// windowRows is the number of rows whose scores are accumulated together. They fit in the first-level cache.
	windowRows = 2048
	// postingTime is the work of scoring one posting, for a Checkpoint.
	postingTime = 3 * time.Nanosecond
	// listedRowRatio is the cost of scoring a listed row for one term, in postings of a scan.
	listedRowRatio = 8
)

// Filter selects the rows of a Source.
type Filter interface {
	Matches(row uint32) bool
	// EstimateCandidateCount approximates the result of AppendCandidates, or returns -1 if that needs a scan.
	EstimateCandidateCount() int
	// AppendCandidates appends a superset of the matching rows, each once.
	AppendCandidates(rows []uint32) []uint32
}

// Source is the first RowCount rows of an index.
type Source struct {
	Index    *Index
	RowCount int
	// Filter is nil if every row matches.
	Filter Filter
}

// Hit is a row of a Source.
type Hit struct {
	Source, Row uint32
	Score       float32
}

// Query asks for the K rows of the highest scores among those that have one of its terms.
type Query struct {
	*seguepb.SparseQuery
	// Bm25 is needed for indexes of texts.
	Bm25 *seguepb.Bm25Parameters
	K    int
	// Only rows with MinScore < score <= MaxScore match.
	MinScore, MaxScore float32
	// CompareTies orders rows of equal score. The lower one is the better hit.
	CompareTies func(left, right Hit) int
	Checkpoint  *preempt.Checkpoint
	// SkipsListVerification is set if the caller ensures that the arrays of MoveArrays are intact.
	SkipsListVerification bool
}

// searcher is block-max MaxScore (journal/search/keyword-search.md). In each window of rows, it scans only the terms
// without which no row can reach threshold, and looks up the others for the rows that still can.
type searcher struct {
	query  *Query
	scorer scorer
	source *Source
	// sourceIndex is Hit.Source.
	sourceIndex uint32
	// hits is a heap of at most K, with the worst at its root.
	hits []Hit
	// A row with a lower score than threshold is no hit. One with an equal score can win the tie.
	threshold float64

	cursors []cursor
	// active has the cursors with postings in the window, by ascending bound per posting, so that the costliest
	// terms become optional first. boundSums[i] is the sum of the first i bounds.
	active    []*cursor
	boundSums []float64
	rows      []uint32
	// These are zero between windows.
	scores   [windowRows]float64
	isScored [windowRows / 64]uint64
}

var searcherPool = sync.Pool{New: func() any { return &searcher{} }}

// Search appends the hits of query to hits, by descending score and then by CompareTies. The result is exact, unless
// the checkpoint has stopped.
func Search(hits []Hit, query *Query, sources []Source) []Hit {
	s := searcherPool.Get().(*searcher)
	s.query, s.hits, s.threshold = query, s.hits[:0], float64(query.MinScore)
	for index := range sources {
		s.source, s.sourceIndex = &sources[index], uint32(index)
		s.searchSource()
		s.verifyLists()
	}
	slices.SortFunc(s.hits, s.compareHits)
	hits = append(hits, s.hits...)
	clear(s.cursors[:cap(s.cursors)])
	s.query, s.source, s.rows = nil, nil, nil
	searcherPool.Put(s)
	return hits
}

func (s *searcher) searchSource() {
	s.scorer, s.cursors = newScorer(s.source.Index, s.query.Bm25), s.cursors[:0]
	postingCount := 0
	for index, term := range s.query.GetTerms() {
		if s.query.Checkpoint.ShouldStop(100 * time.Nanosecond) {
			return
		}
		if list := s.source.Index.findList(term, s.source.RowCount); len(list.postings) > 0 {
			weight := s.query.GetWeights()[index]
			bound := s.scorer.boundScore(weight, list.maxImpact)
			isDense := len(list.blocks) > 0 && len(list.postings)*windowRows >= minDenseWindowPostings*s.source.RowCount
			s.cursors = append(s.cursors, cursor{postingList: list, weight: weight, isDense: isDense, listBound: bound})
			postingCount += len(list.postings)
		}
	}
	if postingCount == 0 {
		return
	}
	if filter := s.source.Filter; filter != nil {
		if count := filter.EstimateCandidateCount(); count >= 0 && count*len(s.cursors)*listedRowRatio < postingCount {
			s.searchListedRows()
			return
		}
	}
	slices.SortFunc(s.cursors, func(left, right cursor) int { return compareBounds(left.listBound, right.listBound) })
	for firstRow := s.findNextRow(0); firstRow != math.MaxUint32; firstRow = s.findNextRow(firstRow + windowRows) {
		if s.query.Checkpoint.ShouldStop(time.Duration(len(s.cursors)) * 30 * time.Nanosecond) {
			return
		}
		s.searchWindow(firstRow)
	}
}

// verifyLists follows the search of a source.
func (s *searcher) verifyLists() {
	if s.query.SkipsListVerification {
		return
	}
	for index := range s.cursors {
		verifyArray(s.source.Index, s.cursors[index].blocks)
		s.source.Index.VerifyPostings(s.cursors[index].postings, s.query.Checkpoint)
	}
}

func compareBounds(left, right float64) int {
	switch {
	case left < right:
		return -1
	case left > right:
		return 1
	}
	return 0
}

// searchListedRows scores the candidates of a selective filter.
func (s *searcher) searchListedRows() {
	s.rows = s.source.Filter.AppendCandidates(s.rows[:0])
	slices.Sort(s.rows)
	for _, row := range s.rows {
		if s.query.Checkpoint.ShouldStop(postingTime * listedRowRatio * time.Duration(len(s.cursors))) {
			return
		}
		score, hasTerm := 0.0, false
		for index := range s.cursors {
			c := &s.cursors[index]
			if c.advanceTo(row); c.getRow() == row {
				score, hasTerm = score+s.scorer.scorePosting(c.weight, c.postings[c.position].payload), true
			}
		}
		if hasTerm {
			s.offerRow(row, score)
		}
	}
}

// findNextRow returns the lowest row from firstRow on that has one of the terms which a hit needs, or math.MaxUint32.
func (s *searcher) findNextRow(firstRow uint32) uint32 {
	nextRow, boundSum := uint32(math.MaxUint32), 0.0
	for index := range s.cursors {
		c := &s.cursors[index]
		if boundSum += c.listBound; boundSum >= s.threshold {
			c.advanceTo(firstRow)
			nextRow = min(nextRow, c.getRow())
		}
	}
	return nextRow
}

func (s *searcher) searchWindow(firstRow uint32) {
	endRow := firstRow + windowRows
	s.active = s.active[:0]
	for index := range s.cursors {
		c := &s.cursors[index]
		if impact := c.findMaxImpact(firstRow, endRow); impact > 0 {
			c.bound = s.scorer.boundScore(c.weight, impact)
			s.active = append(s.active, c)
		}
	}
	slices.SortFunc(s.active, func(left, right *cursor) int {
		return compareBounds(left.bound*float64(len(right.postings)), right.bound*float64(len(left.postings)))
	})
	// The first optionalCount terms together cannot make a row a hit.
	optionalCount := 0
	s.boundSums = append(s.boundSums[:0], 0)
	for index, c := range s.active {
		if s.boundSums = append(s.boundSums, s.boundSums[index]+c.bound); s.boundSums[index+1] < s.threshold {
			optionalCount++
		}
	}
	for _, c := range s.active[optionalCount:] {
		c.advanceTo(firstRow)
	}
	switch len(s.active) - optionalCount {
	case 0:
	case 1:
		s.scanTerm(optionalCount, endRow)
	default:
		s.scanTerms(optionalCount, firstRow)
	}
}

// scanTerm handles a window in which each hit has the last of the active terms.
func (s *searcher) scanTerm(optionalCount int, endRow uint32) {
	c, optionalBound := s.active[optionalCount], s.boundSums[optionalCount]
	for c.getRow() < endRow && !s.query.Checkpoint.ShouldStop(blockPostings*postingTime) {
		block := c.position / blockPostings
		postings := c.postings[c.position:min((block+1)*blockPostings, len(c.postings))]
		if len(c.blocks) > 0 && s.scorer.boundScore(c.weight, c.blocks[block].maxImpact)+optionalBound < s.threshold {
			// The block can reach into the next window, whose optional terms have other bounds.
			if c.blocks[block].lastRow >= endRow {
				return
			}
			c.position += len(postings)
			continue
		}
		for index, posting := range postings {
			if posting.Row >= endRow {
				c.position += index
				return
			}
			if score := s.scorer.scorePosting(c.weight, posting.payload); score+optionalBound >= s.threshold {
				s.completeRow(posting.Row, score, optionalCount)
			}
		}
		c.position += len(postings)
	}
}

// scanTerms accumulates the scores of the active terms that are not optional.
func (s *searcher) scanTerms(optionalCount int, firstRow uint32) {
	for _, c := range s.active[optionalCount:] {
		scorer, weight, count := s.scorer, c.weight, 0
		for _, posting := range c.postings[c.position:] {
			offset := posting.Row - firstRow
			if offset >= windowRows {
				break
			}
			s.scores[offset] += scorer.scorePosting(weight, posting.payload)
			s.isScored[offset/64] |= 1 << (offset % 64)
			count++
		}
		c.position += count
		s.query.Checkpoint.ShouldStop(time.Duration(count) * postingTime)
	}
	optionalBound := s.boundSums[optionalCount]
	for word, mask := range &s.isScored {
		for s.isScored[word] = 0; mask != 0; mask &= mask - 1 {
			offset := (64*word + bits.TrailingZeros64(mask)) % windowRows
			score := s.scores[offset]
			if s.scores[offset] = 0; score+optionalBound >= s.threshold {
				s.completeRow(firstRow+uint32(offset), score, optionalCount)
			}
		}
	}
}

// completeRow adds the optional terms to score, for as long as the row can become a hit.
func (s *searcher) completeRow(row uint32, score float64, optionalCount int) {
	if s.query.Checkpoint.ShouldStop(postingTime * time.Duration(1+optionalCount)) {
		return
	}
	for index := optionalCount - 1; index >= 0; index-- {
		c := s.active[index]
		if c.advanceTo(row); c.getRow() == row {
			score += s.scorer.scorePosting(c.weight, c.postings[c.position].payload)
		}
		if score+s.boundSums[index] < s.threshold {
			return
		}
	}
	s.offerRow(row, score)
}

func (s *searcher) compareHits(left, right Hit) int {
	if order := compareBounds(float64(right.Score), float64(left.Score)); order != 0 {
		return order
	}
	return s.query.CompareTies(left, right)
}

// offerRow evaluates the filter only for a row that would be a hit.
func (s *searcher) offerRow(row uint32, score float64) {
	hit, isFull := Hit{s.sourceIndex, row, float32(score)}, len(s.hits) == s.query.K
	if hit.Score <= s.query.MinScore || hit.Score > s.query.MaxScore || isFull && s.compareHits(hit, s.hits[0]) > 0 ||
		s.source.Filter != nil && !s.source.Filter.Matches(row) {
		return
	}
	if isFull {
		s.hits[0] = hit
		s.siftDown(0)
	} else if s.hits = append(s.hits, hit); len(s.hits) < s.query.K {
		return
	} else {
		for index := len(s.hits)/2 - 1; index >= 0; index-- {
			s.siftDown(index)
		}
	}
	// Each sum that rounds to the worst score is above the preceding float32.
	s.threshold = float64(math.Nextafter32(s.hits[0].Score, -1))
}

func (s *searcher) siftDown(parent int) {
	for child := 2*parent + 1; child < len(s.hits); parent, child = child, 2*child+1 {
		if child+1 < len(s.hits) && s.compareHits(s.hits[child+1], s.hits[child]) > 0 {
			child++
		}
		if s.compareHits(s.hits[child], s.hits[parent]) < 0 {
			return
		}
		s.hits[parent], s.hits[child] = s.hits[child], s.hits[parent]
	}
}
