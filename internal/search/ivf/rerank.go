package ivf

import (
	"cmp"
	"math"
	"slices"
	"time"

	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/model/column"
)

const (
	// refinedDeviations gives the bounds of a refined estimate. Each fails once in 30,000 rows, and
	// that matters only for a row that close to the k-th distance.
	refinedDeviations = 4
	// No element of an 8-bit residual exceeds this multiple of the refiner's deviation: 127 steps of sqrt(3).
	maxElementDeviations = 220
	// The hardware prefetcher loads the rest of a longer vector.
	maxPrefetchElements = 256
	// rerankTime is about the time to test and score one row.
	rerankTime = 100 * time.Nanosecond
)

// noCodeBound marks a row that was not found through its code.
var noCodeBound = float32(math.NaN())

// collector is the one top-k of a search.
type collector struct {
	hits hitHeap
	// upperBounds holds the best exact distances and refined upper bounds, one per row.
	upperBounds hitHeap
	// finalists are refined rows that await an exact distance; Distance is their lower bound.
	finalists []hitEntry
	// overestimated are rows whose code bound exceeds their distance, and that are not in hits yet.
	overestimated []hitEntry
	sortedHits    []Hit
	// foundCount counts the rows that are certain to match, up to at least k.
	foundCount int
	// No row that is farther than threshold is needed.
	threshold                float32
	minDistance, maxDistance float32
	hasMaxDistance           bool
	// belowRangeCount counts the rows that MinDistance has excluded.
	belowRangeCount int
}

// resetCollector prepares for hitCount hits. Once it has that many, it prunes at the pruneCount-th.
func (c *collector) resetCollector(query *Query, hitCount, pruneCount int, threshold float32) {
	c.hits.reset(hitCount, query.CompareTies)
	c.upperBounds.reset(pruneCount, nil)
	c.finalists, c.foundCount = c.finalists[:0], 0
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

func (c *collector) addUpperBound(distance, codeBound float32) {
	if codeBound > distance {
		distance = codeBound
	}
	c.upperBounds.offerEntry(hitEntry{Hit: Hit{Distance: distance}})
	if c.foundCount++; c.foundCount >= c.hits.capacity {
		c.threshold = min(c.threshold, c.upperBounds.entries[0].Distance)
	}
}

func (c *collector) addHit(entry hitEntry) {
	if entry.codeBound > entry.Distance {
		c.overestimated = append(c.overestimated, entry)
		return
	}
	c.hits.offerEntry(entry)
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
func (s *Searcher) isLosingDuplicate(entry hitEntry) bool {
	if !s.hits.isFull() {
		return false
	}
	worst := &s.hits.entries[0]
	entry.Distance = worst.Distance
	return entry.codeBound == worst.codeBound && worst.Distance <= s.scorer.lowestDistance &&
		worst.Residual == 0 && s.hits.compareHits(entry.Hit, worst.Hit) > 0
}

func prefetchVector(vector []float32) {
	simd.Prefetch(column.Cast[byte](vector[:min(len(vector), maxPrefetchElements)]))
}

// scoreRow offers a matching row with its exact distance.
func (s *Searcher) scoreRow(entry hitEntry) {
	switch s.setDistance(&entry.Hit, s.threshold); {
	case entry.Distance < s.minDistance:
		s.belowRangeCount++
	case s.hasMaxDistance && entry.Distance >= s.maxDistance:
	case entry.Distance <= s.threshold:
		s.addUpperBound(entry.Distance, entry.codeBound)
		s.addHit(entry)
	}
}

func (s *Searcher) rerankRow(p *plan, row *pendingRow) {
	if row.codeBound > s.threshold {
		return
	}
	if row.refiner == nil {
		s.scoreRow(row.hitEntry)
		return
	}
	s.statistics.RefinedRows++
	term, deviation := row.refiner.EstimateDistance(p.query, row.position)
	s.sources[row.Source].recordRead(row.Row, row.refiner.GetBytes(row.position))
	listDistance := p.getListDistance(row.list)
	estimate := (listDistance + term - p.intercept) / p.slope
	// Under the inner product, the stored bias is the float32 difference of two squared norms of this size.
	squaredNormBound := float32(len(p.query)) * maxElementDeviations * maxElementDeviations * deviation * deviation
	roundingError := p.roundingError + 4e-6*(listDistance+simd.Abs(term)+squaredNormBound)
	margin := (refinedDeviations*deviation*computeSqrt(listDistance) + roundingError) / p.slope
	switch lower, upper := estimate-margin, estimate+margin; {
	case !simd.IsFinite(upper - lower):
		s.scoreRow(row.hitEntry)
	case lower > s.threshold:
	case upper < s.minDistance:
		s.belowRangeCount++
	case s.query.MinDistance != nil || s.hasMaxDistance:
		// Only the exact distance shows that the row is in the range.
		s.scoreRow(row.hitEntry)
	default:
		s.addUpperBound(upper, row.codeBound)
		row.Distance = lower
		if s.finalists = append(s.finalists, row.hitEntry); len(s.finalists) >= 8*s.hitCount+64 {
			s.scoreFinalists()
		}
	}
}

// scoreFinalists computes the exact distances of the refined rows that can still be results.
func (s *Searcher) scoreFinalists() {
	slices.SortFunc(s.finalists, func(left, right hitEntry) int { return cmp.Compare(left.Distance, right.Distance) })
	prefetchedCount := 0
	for index, entry := range s.finalists {
		if s.hits.isFull() && entry.Distance > min(s.threshold, s.hits.entries[0].Distance) {
			break
		}
		for ; prefetchedCount < min(index+rerankPrefetchRows, len(s.finalists)); prefetchedCount++ {
			next := s.finalists[prefetchedCount]
			prefetchVector(s.sources[next.Source].getVector(next.Row))
		}
		s.setDistance(&entry.Hit, infinity)
		s.addHit(entry)
	}
	s.finalists = s.finalists[:0]
}
