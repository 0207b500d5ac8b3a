package ivf

import (
	"slices"

	"github.com/segue-db/segue/internal/simd"
)

const (
	// A search of at most this many matching rows is exact.
	alwaysExactRows = 256
	// wideningTolerance is the factor by which the observed neighbor depth may exceed the planned
	// one. The calibration's margin covers it.
	wideningTolerance = 1.5
	// boundaryDepthFactor corrects for results that all lie at the far end of the observed depth,
	// whereas the calibration averages over all neighbors up to a depth.
	boundaryDepthFactor = 2
	// maxWideningFactor limits the growth of the probe count in one round.
	maxWideningFactor = 4
	// rankingTolerance is the factor by which the received probes may fall short before the node
	// ranks the centroids itself.
	rankingTolerance = 1.15
	// candidatesPerResult is about how many matching rows pass the bound for each result.
	candidatesPerResult = 12
)

// Costs in nanoseconds, measured on memory that is not in the cache. Only their ratios matter.
const (
	exactRowCost, exactDimensionCost     = 12, 0.2
	refinedRowCost, refinedDimensionCost = 20, 0.08
	codeRowCost, codeDimensionCost       = 0.2, 0.007
	sliceCost                            = 30
	filterCallCost                       = 15
)

// plan is the part of a search that uses one codebook.
type plan struct {
	ranker
	isPrepared bool
	table      simd.CodeTable
	// roundingError bounds the float32 error of an estimate-space distance.
	roundingError float32
	// sources are probed.
	sources []probedSource
	// depthScale converts a neighbor count into that of the collection at training time.
	depthScale float32
	// depth is the number of unfiltered neighbors that targetCount lists cover.
	depth                    float32
	targetCount, probedCount int
	probedLists              []uint64
}

// probedSource copies what the loop over lists reads, which saves it a pointer chase.
type probedSource struct {
	source               uint32
	firstList, listCount uint32
	layout               *Layout
	buffer               *Buffer
	rowCount, matchCount float32
	// exactCost prices the matching rows, and appendCost the search for them.
	exactCost, appendCost float32
}

func (s *Source) getCodebook() *Codebook {
	switch {
	case s.Index != nil:
		return s.Index.codebook
	case s.Buffer != nil:
		return s.Buffer.codebook
	default:
		return nil
	}
}

// isRefinable reports whether a refiner can be addressed by row.
func (s *Source) isRefinable() bool {
	return s.Index != nil && s.Index.refiner != nil && len(s.Index.layout.Rows) == 0
}

// findPlan returns the plan of the codebook that source can use, or nil.
func (s *Searcher) findPlan(source *Source) *plan {
	codebook := source.getCodebook()
	if codebook == nil || s.query.Exact || codebook.Metric() != s.query.Metric {
		return nil
	}
	for index := range s.plans {
		// Two decoded copies of one codebook share a plan.
		if other := s.plans[index].codebook; other == codebook || other.fingerprint == codebook.fingerprint && other.ListCount() == codebook.ListCount() {
			return &s.plans[index]
		}
	}
	if len(s.plans) == cap(s.plans) {
		s.plans = append(s.plans, plan{})
	} else {
		s.plans = s.plans[:len(s.plans)+1]
	}
	p := &s.plans[len(s.plans)-1]
	p.codebook, p.isPrepared, p.sources, p.difficulty, p.targetCount, p.probedCount = codebook, false, p.sources[:0], 1, 0, 0
	return p
}

func (s *Searcher) describeSource(sourceIndex int, codebook *Codebook) probedSource {
	source, dimension := &s.sources[sourceIndex], float32(len(s.query.Vector))
	probed := probedSource{source: uint32(sourceIndex), buffer: source.Buffer, listCount: uint32(codebook.ListCount())}
	probed.rowCount, probed.matchCount = float32(source.RowCount), float32(source.RowCount)
	if source.Filter != nil {
		probed.matchCount = float32(min(max(source.Filter.EstimateCount(), 0), source.RowCount))
	}
	if filter, isScanning := source.Filter.(ScanningFilter); isScanning {
		probed.appendCost = filterCallCost * float32(filter.EstimateScannedRows())
	}
	if source.Index != nil {
		probed.layout = &source.Index.layout
		probed.firstList, probed.listCount = probed.layout.FirstList, uint32(len(probed.layout.Offsets)-1)
	}
	probed.exactCost = probed.matchCount * (exactRowCost + exactDimensionCost*dimension)
	if source.isRefinable() {
		probed.exactCost = probed.matchCount * min(refinedRowCost+refinedDimensionCost*dimension, exactRowCost+exactDimensionCost*dimension)
	}
	return probed
}

// planSearch chooses between probing and an exact scan for each source, and reports whether any
// source is probed.
func (s *Searcher) planSearch() (isProbing bool) {
	s.plans, s.exactSources = s.plans[:0], s.exactSources[:0]
	var rowCount, matchCount float32
	for index := range s.sources {
		source := &s.sources[index]
		if source.RowCount == 0 {
			continue
		}
		p := s.findPlan(source)
		if p == nil {
			s.exactSources = append(s.exactSources, uint32(index))
			continue
		}
		probed := s.describeSource(index, p.codebook)
		p.sources = append(p.sources, probed)
		rowCount, matchCount = rowCount+probed.rowCount, matchCount+probed.matchCount
	}
	for index := range s.plans {
		p := &s.plans[index]
		// In a collection that has shrunk, the neighbors are farther away than at training time.
		p.depthScale = max(1, float32(p.codebook.parameters.Calibration.RowCount)*s.query.HashFraction/rowCount)
		p.depth = float32(s.query.K) * rowCount / max(matchCount, 1)
		probeCount, remaining := s.getProbeCount(p), p.sources[:0]
		for _, probed := range p.sources {
			if matchCount <= alwaysExactRows || probed.exactCost+probed.appendCost <= s.estimateProbeCost(p, &probed, probeCount, rowCount) {
				s.exactSources = append(s.exactSources, probed.source)
			} else {
				remaining = append(remaining, probed)
			}
		}
		if p.sources = remaining; len(remaining) == 0 {
			continue
		}
		isProbing = true
		s.preparePlan(p)
		p.table.Build(p.query)
		p.probedLists = resize(p.probedLists, (p.codebook.ListCount()+63)/64)
		clear(p.probedLists)
		if !p.decodeProbes(s.query.Probes) {
			p.rankLists(probeCount, s.query.ProbeCount <= 0)
		}
		p.targetCount = p.limitCount(s.getProbeCount(p))
		if len(p.probes) < p.targetCount && float32(p.targetCount) <= rankingTolerance*float32(len(p.probes)) && s.query.ProbeCount <= 0 {
			p.targetCount = len(p.probes)
		}
	}
	return isProbing
}

func (s *Searcher) preparePlan(p *plan) {
	if !p.isPrepared {
		p.isPrepared = true
		p.setQuery(p.codebook, s.query.Vector)
		p.roundingError = 4e-6 * (p.squaredNorm + p.intercept)
	}
}

// getProbeCount returns the lists that cover p.depth neighbors. Query.ProbeCount replaces the count
// for K neighbors, and filters widen it in the same proportion as the default.
func (s *Searcher) getProbeCount(p *plan) float32 {
	if s.query.ProbeCount > 0 {
		return float32(s.query.ProbeCount) * (p.codebook.getProbeCount(p.depth) / p.codebook.getProbeCount(float32(s.query.K)))
	}
	return p.difficulty * p.codebook.getProbeCount(p.depth*p.depthScale)
}

// estimateProbeCost prices probeCount lists of one source, in a search of totalRowCount rows.
func (s *Searcher) estimateProbeCost(p *plan, probed *probedSource, probeCount, totalRowCount float32) float32 {
	listShare := min(probeCount/float32(p.codebook.ListCount()), 1)
	scannedRows := listShare * probed.rowCount
	testedRows := min(scannedRows, candidatesPerResult*p.depth*s.query.HashFraction*probed.rowCount/totalRowCount)
	return scannedRows*(codeRowCost+codeDimensionCost*float32(p.codebook.codeDimension)) + listShare*float32(probed.listCount)*sliceCost +
		testedRows*(filterCallCost+probed.exactCost/probed.rowCount)
}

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

// widenPlans raises the target counts that the results so far show to be too low, and reports
// whether it raised any.
func (s *Searcher) widenPlans() (isWidened bool) {
	// With too few results, the other lists hold more unless MaxDistance has excluded a row.
	isShort := s.foundCount < s.query.K && !s.isRangeExceeded
	// The results also lie behind the rows that MinDistance has excluded.
	depth := s.observeDepth() * (1 + boundaryDepthFactor*float32(s.belowRangeCount)/(s.query.HashFraction*float32(s.query.K)))
	for index := range s.plans {
		p := &s.plans[index]
		if len(p.sources) == 0 || !isShort && depth <= wideningTolerance*p.depth {
			continue
		}
		count := float32(maxWideningFactor * p.probedCount)
		if !isShort {
			previousDepth := p.depth
			p.depth = depth
			if required := s.getProbeCount(p); required <= count {
				count = required
			} else {
				p.depth = previousDepth
			}
		}
		if p.targetCount = p.limitCount(count); p.targetCount > p.probedCount {
			isWidened = true
		}
	}
	return isWidened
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
			probeCost += listShare * (float32(probed.listCount)*sliceCost +
				probed.rowCount*(codeRowCost+codeDimensionCost*float32(p.codebook.codeDimension)+testedShare*filterCallCost))
		}
	}
	if exactCost > probeCost {
		return false
	}
	for index := range s.plans {
		p := &s.plans[index]
		for _, probed := range p.sources {
			s.exactSources = append(s.exactSources, probed.source)
		}
		p.sources = p.sources[:0]
	}
	return true
}
