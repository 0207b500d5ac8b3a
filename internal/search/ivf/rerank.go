package ivf

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format/rabitq"
)

const (
	// refinedDeviations gives the bounds of a refined estimate. Each fails once in 30,000 rows, and
	// that matters only for a row that close to the k-th distance.
	refinedDeviations = 4
	// No element of an 8-bit residual exceeds this multiple of the refiner's deviation: 127 steps of sqrt(3).
	maxElementDeviations = 220
	// The hardware prefetcher loads the rest of a longer vector.
	maxPrefetchBytes = 1024
	// rerankTime is about the time to test and score one row.
	rerankTime = 100 * time.Nanosecond
)

// noCodeBound marks a row that was not found through its code.
var noCodeBound = float32(math.NaN())

// collector is the one top-k of a search.
type collector struct {
	hits hitHeap
	// upperBounds holds the best exact distances and refined upper bounds, one per row.
	upperBounds boundHeap
	finalists   []finalist
	// overestimated are rows whose code bound exceeds their distance, and that are not in hits yet.
	overestimated []hitEntry
	sortedHits    []Hit
	// loadedHits and loadedVectors are the arguments of a VectorLoader.
	loadedHits    [MaxLoadedVectors]Hit
	loadedVectors [MaxLoadedVectors][]byte
	// decodedVector is the buffer of decodeVector.
	decodedVector []float32
	// foundCount counts the rows that are certain to match, up to at least k.
	foundCount int
	// No row that is farther than threshold is needed.
	threshold                float32
	minDistance, maxDistance float32
	hasMaxDistance           bool
	// belowRangeCount counts the rows that MinDistance has excluded.
	belowRangeCount int
}

// finalist is a row that awaits its exact distance. Distance is its lower bound.
type finalist struct {
	hitEntry
	// vector is nil unless the bound is from it. It is in the stored form.
	vector []byte
}

// storedRow is what a rerank reads of a row.
type storedRow struct {
	// data is a rabitq.RefinedRow if isRefined is set, and otherwise the vector.
	data      []byte
	isRefined bool
	// list and rank are set for a refined row, and are those of simd.ListTerms.
	list, rank uint32
}

// resetCollector prepares for hitCount hits. Once it has that many, it prunes at the pruneCount-th.
func (c *collector) resetCollector(query *Query, hitCount, pruneCount int, threshold float32) {
	c.hits.reset(hitCount, query.CompareTies)
	c.upperBounds.reset(pruneCount)
	c.clearFinalists()
	c.foundCount = 0
	c.overestimated = c.overestimated[:0]
	c.minDistance, c.maxDistance, c.hasMaxDistance = -infinity, infinity, query.MaxDistance != nil
	if query.MinDistance != nil {
		c.minDistance = *query.MinDistance
	}
	if c.hasMaxDistance {
		c.maxDistance = *query.MaxDistance
	}
	c.threshold, c.belowRangeCount = threshold, 0
}

func (s *Searcher) addUpperBound(entry *hitEntry, distance float32) {
	if entry.codeBound > distance {
		distance = entry.codeBound
	}
	s.upperBounds.offerBound(distance)
	if s.foundCount++; s.foundCount >= s.hits.capacity {
		s.threshold = min(s.threshold, s.upperBounds.bounds[0])
	}
}

func (s *Searcher) addHit(entry hitEntry) {
	if entry.codeBound > entry.Distance {
		s.overestimated = append(s.overestimated, entry)
	} else {
		s.hits.offerEntry(entry)
	}
}

// addOverestimated adds the overestimated rows that a search in the order of the code bounds would have scored. Whether
// it has found the others depends on how fast the threshold fell, which differs between the index versions.
func (c *collector) addOverestimated() {
	slices.SortFunc(c.overestimated, func(left, right hitEntry) int {
		return cmp.Compare(left.codeBound, right.codeBound)
	})
	c.sortedHits = c.hits.appendSorted(c.sortedHits[:0])
	// nearerCount hits and lowerCount overestimated rows are below the code bound of entry.
	nearerCount, lowerCount := 0, 0
	for _, entry := range c.overestimated {
		for nearerCount < len(c.sortedHits) && c.sortedHits[nearerCount].Distance < entry.codeBound {
			nearerCount++
		}
		for c.overestimated[lowerCount].codeBound < entry.codeBound {
			lowerCount++
		}
		if nearerCount+lowerCount >= c.hits.capacity {
			break
		}
		c.hits.offerEntry(entry)
	}
}

// isLosingDuplicate reports whether entry has the code bound of the worst hit and loses the tie, so that copies of the
// query cost no vector load. A slightly different vector can have the same bound, so the worst hit must be as near as
// the query itself.
func (s *Searcher) isLosingDuplicate(entry *candidate) bool {
	if !s.hits.isFull() || entry.bound != s.hits.entries[0].codeBound {
		return false
	}
	worst := s.hits.entries[0].Hit
	return worst.Distance <= s.scorer.lowestDistance && worst.Residual == 0 &&
		s.hits.compareHits(Hit{Source: entry.source, Row: entry.row, Distance: worst.Distance}, worst) > 0
}

func prefetchData(data []byte) { simd.Prefetch(data[:min(len(data), maxPrefetchBytes)]) }

// scoreRow offers a matching row with its exact distance.
func (s *Searcher) scoreRow(entry hitEntry, vector []byte) {
	switch s.setDistance(&entry.Hit, s.decodeVector(vector)); {
	case entry.Distance < s.minDistance:
		s.belowRangeCount++
	case s.hasMaxDistance && entry.Distance >= s.maxDistance:
	case entry.Distance <= s.threshold:
		s.addUpperBound(&entry, entry.Distance)
		s.addHit(entry)
	}
}

// decodeVector returns the components of a stored vector, which are valid until the next call.
func (s *Searcher) decodeVector(vector []byte) []float32 {
	return s.query.Encoding.Decode(vector, &s.decodedVector)
}

// readVector returns the stored vector of hit, which the search is about to use.
func (s *Searcher) readVector(hit Hit) []byte {
	source := &s.sources[hit.Source]
	vector := source.getStoredVector(hit.Row)
	s.statistics.ExactRows++
	source.recordRead(hit.Row, vector)
	return vector
}

// estimateRefinedDistance returns the distance of a refined row, and a probable bound of its error.
func (p *plan) estimateRefinedDistance(row *storedRow) (distance, maxError float32) {
	term, deviation := rabitq.RefinedRow(row.data).EstimateDistance(p.query)
	var listDistance float32
	if p.isMeasuredRank(row.rank) {
		listDistance = p.probes[row.rank-1].distance
	} else {
		listDistance = p.getListDistance(row.list)
	}
	// Under the inner product, the stored bias is the float32 difference of two squared norms of this size.
	squaredNormBound := float32(len(p.query)) * maxElementDeviations * maxElementDeviations * deviation * deviation
	roundingError := p.roundingError + 4e-6*(listDistance+simd.Abs(term)+squaredNormBound)
	return (listDistance + term - p.intercept) / p.slope,
		(refinedDeviations*deviation*computeSqrt(listDistance) + roundingError) / p.slope
}

// rerankRow offers a matching row. p may be nil unless the row is refined.
func (s *Searcher) rerankRow(p *plan, entry hitEntry, row *storedRow) {
	s.sources[entry.Source].recordRead(entry.Row, row.data)
	var vector []byte
	var distance, maxError float32
	if row.isRefined {
		s.statistics.RefinedRows++
		distance, maxError = p.estimateRefinedDistance(row)
	} else {
		s.statistics.ExactRows++
		vector = row.data
		distance, maxError = s.scorer.estimateDistance(s.decodeVector(vector))
	}
	lower, upper := distance-maxError, distance+maxError
	switch isBounded := simd.IsFinite(upper - lower); {
	case isBounded && lower > s.threshold:
	case isBounded && upper < s.minDistance:
		s.belowRangeCount++
	case !isBounded || s.query.MinDistance != nil || s.hasMaxDistance:
		// Only the exact distance shows that the row is in the range.
		if vector == nil {
			vector = s.readVector(entry.Hit)
		}
		s.scoreRow(entry, vector)
	default:
		s.addUpperBound(&entry, upper)
		entry.Distance = lower
		if s.finalists = append(s.finalists, finalist{entry, vector}); len(s.finalists) >= 8*s.hitCount+64 {
			s.scoreFinalists()
		}
	}
}

func (c *collector) clearFinalists() {
	clear(c.finalists)
	c.finalists = c.finalists[:0]
}

// scoreFinalists computes the exact distances of the finalists that can still be results.
func (s *Searcher) scoreFinalists() {
	count := 0
	for index := range s.finalists {
		if s.finalists[index].Distance <= s.threshold {
			s.finalists[count], s.finalists[index] = s.finalists[index], s.finalists[count]
			count++
		}
	}
	s.addFinalists(s.finalists[:count])
	// A search that prunes at fewer rows than it returns fills its hits with the next best ones.
	if rest := s.finalists[count:]; len(s.hits.entries)+len(s.overestimated) < s.hits.capacity {
		slices.SortFunc(rest, func(left, right finalist) int { return cmp.Compare(left.Distance, right.Distance) })
		s.addFinalists(rest[:min(len(rest), s.hits.capacity-len(s.hits.entries))])
	}
	s.clearFinalists()
}

// addFinalists is the only function that reads the vectors of refined rows in a batch.
func (s *Searcher) addFinalists(finalists []finalist) {
	if s.query.Loader != nil {
		for batch := range slices.Chunk(finalists, MaxLoadedVectors) {
			s.loadVectors(batch)
			s.scoreVectors(batch)
		}
		return
	}
	s.scoreVectors(finalists)
}

func (s *Searcher) scoreVectors(finalists []finalist) {
	prefetchedCount := 0
	for index := range finalists {
		for ; prefetchedCount < min(index+rerankPrefetchRows, len(finalists)); prefetchedCount++ {
			if next := &finalists[prefetchedCount]; next.vector == nil {
				next.vector = s.readVector(next.Hit)
				prefetchData(next.vector)
			}
		}
		entry := finalists[index].hitEntry
		s.setDistance(&entry.Hit, s.decodeVector(finalists[index].vector))
		s.addHit(entry)
	}
}
