package ivf

import (
	"slices"
	"sync"

	"github.com/segue-db/segue/api/seguepb"
)

// Searcher holds the scratch memory of a search; the zero value is ready. After a few searches it
// no longer allocates. It is not safe for concurrent use.
type Searcher struct {
	query   Query
	sources []Source
	scorer  exactScorer
	// hitCount is the number of hits that the search returns if enough rows match.
	hitCount int
	// isSearching stays set after a panic, which leaves rows and pointers of that search in the scratch memory.
	isSearching bool
	// hasMaxMargin replaces the error margin of the effort with maxCodeDeviations.
	hasMaxMargin bool
	// isExact is the result of IsExact.
	isExact bool
	collector
	statistics  Statistics
	levelFactor float32
	// otherFingerprint is the result of GetOtherFingerprint.
	otherFingerprint uint32
	// earlierCodeCount is statistics.ScannedCodes at the start of runRounds.
	earlierCodeCount int

	// plans has one entry per codebook of the sources.
	plans []plan
	// states has one entry per source.
	states []sourceState
	// compactRows has those of each source, or nil if the search does not use them.
	compactRows [][]byte
	// exactSources are scanned row by row.
	exactSources []uint32
	// ranker serves Codebook.Rank.
	ranker ranker

	regionScratch
	sliceQueue
	probeBatch
	candidateBatch
	listedScratch
	// stepRuns holds the elements of each probedSource.stepRuns.
	stepRuns []stepRun
	// maskBuffers holds the memory of each source's masks.
	maskBuffers [][]uint64
	// rejectedCount is the number of candidates that the filters have rejected.
	rejectedCount int
	rows          []uint32
	queue         []queuedRow
	results       []Hit
}

// Statistics counts the work of one search.
type Statistics struct {
	ProbedLists, ScannedCodes int
	// Candidates have passed the bound of their codes.
	Candidates             int
	RefinedRows, ExactRows int
}

var searcherPool = sync.Pool{New: func() any { return new(Searcher) }}

// AcquireSearcher returns a pooled Searcher.
func AcquireSearcher() *Searcher { return searcherPool.Get().(*Searcher) }

// Release returns the searcher to the pool, which invalidates its hits. It drops one whose search has panicked.
func (s *Searcher) Release() {
	if !s.isSearching {
		searcherPool.Put(s)
	}
}

// GetStatistics describes the last search.
func (s *Searcher) GetStatistics() Statistics { return s.statistics }

// IsExact reports whether the last search has compared every matching row, so that no effort finds other hits.
func (s *Searcher) IsExact() bool { return s.isExact }

// GetLevelFactor returns the number of lists that the last search has selected by their levels, as a multiple of those
// that an unfiltered search needs.
func (s *Searcher) GetLevelFactor() float32 { return s.levelFactor }

// Search returns min(query.K, matching rows) hits with exact distances, sorted by distance and then
// by tie order. With MaxDistance or ReturnsShare, an approximate search may return fewer.
// The hits are valid until the next call or Release.
func (s *Searcher) Search(query *Query, sources []Source) []Hit {
	s.statistics, s.levelFactor, s.otherFingerprint, s.results = Statistics{}, 0, 0, s.results[:0]
	if query.K <= 0 {
		return s.results
	}
	s.hitCount, s.isSearching = query.K, true
	s.scorer = newExactScorer(query.Vector, query.Metric)
	if query.Metric == seguepb.Metric_METRIC_COSINE && !query.UsesFloat32 {
		s.scorer.lowestDistance = float32(s.scorer.computeFloat64Distance(query.Vector))
	}
	s.listRegions(query, sources)
	if s.isExact = len(s.visits) == 0; !s.isExact {
		s.searchWithRegions(query, sources)
	} else {
		s.searchSources(query, sources)
	}
	if !query.Exact && !query.UsesFloat32 && s.hasUnscaledResults() {
		exactQuery := *query
		exactQuery.Exact, s.hitCount, s.results = true, query.K, s.results[:0]
		s.searchSources(&exactQuery, sources)
	}
	s.scorer, s.isSearching = exactScorer{}, false
	return s.results
}

// isStopped reports whether the query's checkpoint has ended the search.
func (s *Searcher) isStopped() bool { return s.query.Checkpoint.Err() != nil }

// getResultLimit returns the distance beyond which no row can improve the first pruneCount results.
func (s *Searcher) getResultLimit(query *Query, pruneCount int) float32 {
	switch {
	case len(s.results) >= s.hitCount:
		return s.results[pruneCount-1].Distance
	case query.MaxDistance != nil:
		return *query.MaxDistance
	default:
		return infinity
	}
}

// searchSources adds the best rows of the sources' lists to results.
func (s *Searcher) searchSources(query *Query, sources []Source) {
	s.query, s.sources = *query, sources
	if !(query.HashFraction > 0 && query.HashFraction < 1) {
		s.query.HashFraction = 1
	}
	if query.ProbeCount > 0 {
		s.query.Effort, s.query.DifficultEfforts = BaseEffort, nil
	}
	s.hasMaxMargin = s.query.Effort == ReferenceEffort
	for hitCount := s.hitCount; !s.runRounds(); {
		s.hasMaxMargin, s.hitCount = true, hitCount
	}
	for index := range s.plans {
		s.isExact = s.isExact && len(s.plans[index].sources) == 0
	}
	s.mergeHits()
	s.dropReferences()
}

// runRounds fills the collector. It gives up if the search needs maxCodeDeviations, which must also apply to the
// lists that are already probed.
func (s *Searcher) runRounds() (isComplete bool) {
	s.resetListings()
	s.rejectedCount = 0
	s.earlierCodeCount = s.statistics.ScannedCodes
	query, pruneCount := &s.query, s.hitCount
	if s.planSearch() {
		pruneCount = query.getShareCount()
		if query.ReturnsShare {
			s.hitCount = pruneCount
		}
	}
	s.resetCollector(query, s.hitCount, pruneCount, s.getResultLimit(query, pruneCount))
	s.scanExactSources()
	for s.probeLists() && !s.isStopped() {
		// Only the evidence that would end the search is tested for dependence.
		if !s.widenPlans() {
			if !s.adaptToDependence() {
				break
			}
			if !s.hasMaxMargin {
				return false
			}
			if !s.widenPlans() {
				break
			}
		}
		if s.abandonProbing() {
			s.resetCollector(query, s.hitCount, s.hitCount, s.getResultLimit(query, s.hitCount))
			s.scanExactSources()
		}
	}
	return true
}

// mergeHits adds the hits of the collector to results.
func (s *Searcher) mergeHits() {
	s.scoreFinalists()
	if len(s.overestimated) > 0 {
		s.addOverestimated()
	}
	// Regions overlap, so a row can be found twice.
	s.results = slices.Compact(s.hits.appendSorted(s.results))
	s.results = s.results[:min(len(s.results), s.hitCount)]
}

// dropReferences keeps a pooled searcher from retaining the caller's memory.
func (s *Searcher) dropReferences() {
	s.query, s.sources, s.hits.compareTies = Query{}, nil, nil
	clear(s.states)
	clear(s.compactRows)
	s.clearSlices()
	clear(s.stepRuns)
	s.stepRuns = s.stepRuns[:0]
	for index := range s.plans {
		s.plans[index].releaseRanker()
		s.plans[index].clearEvidence()
		clear(s.plans[index].sources[:cap(s.plans[index].sources)])
	}
}
