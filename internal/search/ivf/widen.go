package ivf

import (
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
)

const (
	// wideningTolerance is the factor by which the observed neighbor depth may exceed the planned
	// one. The calibration's margin covers it.
	wideningTolerance = 1.5
	// boundaryDepthFactor corrects for results that all lie at the far end of the observed depth,
	// whereas the calibration averages over all neighbors up to a depth.
	boundaryDepthFactor = 2
	// maxWideningFactor limits the growth of the probe count in one round.
	maxWideningFactor = 4
	// A search is widened if the worse half of its lists has given this share of the candidates, plus
	// lateDeviations times the square root of their count.
	maxLateShare   = 0.35
	lateDeviations = 0.6
	// From this difficulty on, the calibration is less reliable and the share is lower.
	highDifficulty        = 3
	maxDifficultLateShare = 0.23
	// Lists that hold staleGrowth times their rows at training time may have taken in clusters that training has
	// not seen, whose rows spread over many lists. From staleDifficulty on, the share is then lower still.
	staleGrowth       = 1.5
	staleDifficulty   = 2
	maxStaleLateShare = 0.18
	// That share also applies once deletes have divided the collection by this, because queries can be unlike the
	// rows that remain.
	staleShrinkage = 2.5
	// A search probes this many lists, at their trained size, for each centroid that is as near as a result.
	listsPerNearCentroid = 3
)

// observeDepth returns how many unfiltered neighbors are as near as the results. It measures the
// selectivity near the query, so it also holds for a filter that is correlated with the vectors.
func (s *Searcher) observeDepth() float32 {
	k, pruneCount := float32(s.query.K), s.upperBounds.capacity
	if len(s.rejectedBounds) == 0 {
		return k
	}
	s.acceptedBounds, s.rejectedBounds = keepAtMost(s.acceptedBounds, s.threshold), keepAtMost(s.rejectedBounds, s.threshold)
	depth := k * (1 + float32(len(s.rejectedBounds))/float32(max(len(s.acceptedBounds), pruneCount)))
	if len(s.acceptedBounds) <= pruneCount || len(s.rejectedBounds) < len(s.acceptedBounds)/4 {
		return depth
	}
	// A correlated filter rejects the nearest rows in particular, so count those that rank before
	// the results. That count is noisy: use it only if it clearly exceeds the average.
	slices.Sort(s.acceptedBounds)
	nearerCount := 0
	for _, bound := range s.rejectedBounds {
		if bound < s.acceptedBounds[pruneCount-1] {
			nearerCount++
		}
	}
	if nearDepth := k * (1 + float32(nearerCount)/float32(pruneCount)); nearDepth > wideningTolerance*depth {
		return boundaryDepthFactor * nearDepth
	}
	return depth
}

func keepAtMost(values []float32, limit float32) []float32 {
	count := 0
	for _, value := range values {
		if values[count] = value; value <= limit {
			count++
		}
	}
	return values[:count]
}

type acceptedRow struct {
	bound float32
	list  uint32
}

// getLateShare returns the share of late candidates from which a search is widened.
func (s *Searcher) getLateShare(p *plan) float32 {
	trainedListSize := s.query.HashFraction * float32(p.codebook.Parameters.Calibration.RowCount) / float32(p.codebook.ListCount())
	// K / depth is the share of the scanned rows that are live and match.
	listSize := float32(s.query.K) / p.depth * float32(s.statistics.ScannedCodes) / float32(s.statistics.ProbedLists)
	switch {
	case p.depthScale >= staleShrinkage, p.difficulty >= staleDifficulty && listSize >= staleGrowth*trainedListSize:
		return maxStaleLateShare
	case p.difficulty >= highDifficulty:
		return maxDifficultLateShare
	default:
		return maxLateShare
	}
}

// maskBestLists sets masks to the count best lists.
func (p *plan) maskBestLists(count int) {
	if count > p.sortedCount {
		p.findLevel(count)
		return
	}
	p.masks = resetBitmap(p.masks, p.codebook.ListCount())
	for _, probe := range p.probes[:count] {
		setBit(p.masks, probe.list)
	}
}

// findCentroidDistance returns the metric's distance of the centroid that has a 1-based rank, with its rank bias.
func (p *plan) findCentroidDistance(rank int) float32 {
	var distance float32
	if rank <= p.sortedCount {
		distance = p.probes[rank-1].distance + p.codebook.rankOffsets[p.probes[rank-1].list]
	} else {
		level := float32(p.findLevel(rank))
		distance = p.squaredNorm + p.base + level*level/p.scale
	}
	// The scores omit the constant part of normTerm.
	switch c := p.codebook; c.Metric() {
	case seguepb.Metric_METRIC_COSINE:
		distance -= c.CosineNormTerm
	case seguepb.Metric_METRIC_INNER_PRODUCT:
		distance -= simd.Dot(c.Parameters.Mean, c.Parameters.Mean)
	}
	return (distance - p.intercept) / p.slope
}

// isResultDistance reports whether a row at distance would probably be a global result: at most the sources' share
// of the results is nearer.
func (s *Searcher) isResultDistance(distance float32) bool {
	if !(distance < s.threshold) {
		return false
	}
	nearerCount := 0
	for _, entry := range s.upperBounds.entries {
		if entry.Distance <= distance {
			nearerCount++
		}
	}
	return float32(nearerCount) <= s.query.HashFraction*float32(s.query.K)
}

// areNextListsPromising reports whether the next lists probably hold results.
// It detects the queries that the calibration misjudges.
func (s *Searcher) areNextListsPromising(p *plan) bool {
	// Centroids are evidence even where deletes or a filter have left no rows.
	if s.isResultDistance(p.findCentroidDistance(int(float32(p.probedCount)/(listsPerNearCentroid*p.depthScale)) + 1)) {
		return true
	}
	p.maskBestLists((p.probedCount + 1) / 2)
	var count, lateCount float32
	for _, row := range p.accepted {
		if row.bound <= s.threshold {
			if count++; !testBit(p.masks, row.list) {
				lateCount++
			}
		}
	}
	return lateCount > s.getLateShare(p)*count+lateDeviations*computeSqrt(count)
}

// widenPlans raises the target counts that the results so far show to be too low, and reports
// whether it raised any.
func (s *Searcher) widenPlans() (isWidened bool) {
	// With too few results, the other lists hold more unless MaxDistance has excluded a row.
	isShort := max(s.foundCount, len(s.results)) < s.hitCount && !s.isRangeExceeded
	// The results also lie behind the rows that MinDistance has excluded.
	depth := s.observeDepth() * (1 + boundaryDepthFactor*float32(s.belowRangeCount)/(s.query.HashFraction*float32(s.query.K)))
	for index := range s.plans {
		p := &s.plans[index]
		if len(p.sources) == 0 || p.probedCount >= p.codebook.ListCount() {
			continue
		}
		count := float32(p.probedCount)
		if isShort {
			p.widenBound()
			count *= maxWideningFactor
		} else if s.query.ProbeCount <= 0 && s.areNextListsPromising(p) {
			count *= 2
		}
		if !isShort && depth/p.candidateShare > wideningTolerance*p.depth {
			count = max(count, s.raiseDepth(p, depth/p.candidateShare))
		}
		p.targetCount = p.limitCount(count)
		isWidened = isWidened || p.targetCount > p.probedCount
	}
	return isWidened
}

// raiseDepth returns the probe count for an observed depth, and adopts that depth if one round can reach it.
func (s *Searcher) raiseDepth(p *plan, depth float32) (probeCount float32) {
	p.widenBound()
	previousDepth, maxCount := p.depth, float32(maxWideningFactor*p.probedCount)
	p.depth = depth
	if required := s.getProbeCount(p); required <= maxCount {
		return required
	}
	p.depth = previousDepth
	return maxCount
}

// abandonProbing moves every source to exactSources if that costs less than the next round.
func (s *Searcher) abandonProbing() bool {
	var exactCost, probeCost float32
	// The next round tests about the same share of its rows as the earlier rounds did.
	testedShare := float32(len(s.rejectedBounds)) / float32(max(s.statistics.ScannedCodes, 1))
	for index := range s.plans {
		p := &s.plans[index]
		listShare := float32(p.targetCount) / float32(p.codebook.ListCount())
		for _, probed := range p.sources {
			exactCost += probed.exactCost + probed.appendCost
			if probed.method != scanSlices {
				_, cost := p.selectSparseMethod(&probed, float32(p.targetCount), infinity)
				probeCost += cost
				continue
			}
			probeCost += listShare * (float32(probed.listCount)*sliceCost +
				probed.rowCount*(codeRowCost+codeDimensionCost*float32(p.codebook.CodeDimension)+testedShare*filterCallCost))
		}
	}
	if exactCost > probeCost {
		return false
	}
	for index := range s.plans {
		s.moveToExact(&s.plans[index])
	}
	return true
}
