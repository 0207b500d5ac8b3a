package ivf

import (
	"math"
	"sync"
)

// Searcher holds the scratch memory of a search; the zero value is ready. After a few searches it
// no longer allocates. It is not safe for concurrent use.
type Searcher struct {
	query   Query
	sources []Source
	scorer  exactScorer
	collector
	statistics Statistics

	// plans has one entry per codebook of the sources.
	plans []plan
	// states has one entry per source.
	states []sourceState
	// exactSources are scanned row by row.
	exactSources []uint32
	// ranker serves Codebook.Rank.
	ranker ranker

	blockBatch
	// keptCount is the number of candidates that the last rerank has left.
	keptCount  int
	nearRanges []positionRange
	// listedRows holds the filter's candidates in the scanListed sources, and listedLists their lists.
	listedRows, listedLists []uint32
	candidates, reordered   []candidate
	// acceptedBounds and rejectedBounds hold the bounds of the candidates that the filters tested.
	acceptedBounds, rejectedBounds []float32
	rows                           []uint32
	queue                          []queuedRow
	results                        []Hit
}

// Statistics counts the work of one search.
type Statistics struct {
	ProbedLists, ScannedCodes, RefinedRows, ExactRows int
}

var searcherPool = sync.Pool{New: func() any { return new(Searcher) }}

// AcquireSearcher returns a pooled Searcher.
func AcquireSearcher() *Searcher { return searcherPool.Get().(*Searcher) }

// Release returns the searcher to the pool, which invalidates its hits.
func (s *Searcher) Release() { searcherPool.Put(s) }

// GetStatistics describes the last search.
func (s *Searcher) GetStatistics() Statistics { return s.statistics }

// Search returns min(query.K, matching rows) hits with exact distances, sorted by distance and then
// by tie order. With MaxDistance, an approximate search may return fewer. The hits are valid until
// the next call or Release.
func (s *Searcher) Search(query *Query, sources []Source) []Hit {
	s.statistics, s.results = Statistics{}, s.results[:0]
	if query.K <= 0 {
		return s.results
	}
	s.query, s.sources, s.scorer = *query, sources, newExactScorer(query.Vector, query.Metric)
	if !(query.HashFraction > 0 && query.HashFraction < 1) {
		s.query.HashFraction = 1
	}
	s.acceptedBounds, s.rejectedBounds = s.acceptedBounds[:0], s.rejectedBounds[:0]
	s.listedRows, s.listedLists = s.listedRows[:0], s.listedLists[:0]
	pruneCount := query.K
	if s.planSearch() {
		pruneCount = getPruneCount(query.K, s.query.HashFraction)
	}
	s.resetCollector(&s.query, pruneCount)
	s.scanExactSources()
	for s.probeLists() && s.widenPlans() {
		if s.abandonProbing() {
			s.resetCollector(&s.query, query.K)
			s.scanExactSources()
		}
	}
	s.scoreFinalists()
	s.results = s.hits.appendSorted(s.results)
	s.dropReferences()
	return s.results
}

// getPruneCount returns how many of the k global results a share of a hash-sharded collection can
// practically hold: the binomial mean plus 2.5 standard deviations. That loses under 0.1% recall.
func getPruneCount(k int, hashFraction float32) int {
	mean := float64(k) * float64(hashFraction)
	return min(k, int(math.Ceil(mean+2.5*math.Sqrt(mean*float64(1-hashFraction))+0.5)))
}

// dropReferences keeps a pooled searcher from retaining the caller's memory.
func (s *Searcher) dropReferences() {
	s.query, s.sources, s.scorer, s.hits.compareTies = Query{}, nil, exactScorer{}, nil
	clear(s.states)
	for index := range s.plans {
		s.plans[index].releaseRanker()
		clear(s.plans[index].sources[:cap(s.plans[index].sources)])
	}
}
