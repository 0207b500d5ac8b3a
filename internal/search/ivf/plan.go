package ivf

import (
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format/rabitq"
)

const (
	// A search of at most this many matching rows is exact.
	alwaysExactRows = 256
	// candidatesPerResult is about how many matching rows pass the bound for each result.
	candidatesPerResult = 12
)

// Costs in nanoseconds, measured on memory that is not in the cache. Only their ratios matter.
const (
	exactRowCost, exactDimensionCost     = 50, 0.3
	refinedRowCost, refinedDimensionCost = 50, 0.1
	codeRowCost, codeDimensionCost       = 0.2, 0.007
	sliceCost                            = 50
	filterCallCost                       = 15
	// listedRowCost finds the list of a row, and sketchRowCost tests its sketch.
	listedRowCost, sketchRowCost = 6, 0.1
	blockCost                    = 25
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
	// The next round starts at probes[nextProbe], and for scanListed at nextLevel.
	nextProbe, nextLevel int
	// The first sortedCount probes are in rank order.
	sortedCount               int
	tableVariance, deviations float32
	// candidateShare is the share of the rows that a sparse search sees, and otherwise 1.
	candidateShare float32
	// hasFewCandidates is set if the filter selects at most smallTenantRows of the collection.
	hasFewCandidates bool
	// testsSketches is set if the scan of whole slices applies the filters' sketches.
	testsSketches bool
	evidence
	// listMeasures is valid for the lists in measuredLists.
	listMeasures  []listMeasure
	measuredLists []uint64
}

// listMeasure is a list's squared centroid distance, and its 1-based rank, or 0 if only its level is known.
type listMeasure struct {
	distance float32
	rank     uint32
}

// sourceState is what the handling of a candidate reads about its source.
type sourceState struct {
	// positionSketch is the filter's sketch if a position equals its row.
	positionSketch Sketch
	filter         IndexedFilter
}

func (p *plan) hasMethod(method scanMethod) bool {
	for index := range p.sources {
		if p.sources[index].method == method {
			return true
		}
	}
	return false
}

// probedSource copies what the loop over lists reads, which saves it a pointer chase.
type probedSource struct {
	source               uint32
	firstList, listCount uint32
	layout               *rabitq.Layout
	buffer               *Buffer
	replacedLists        []uint64
	rowCount, matchCount float32
	// exactCost prices the matching rows, and appendCost the search for them.
	exactCost, appendCost float32

	method scanMethod
	// filter is nil unless the source can be scanned sparsely.
	filter         IndexedFilter
	sketch         Sketch
	candidateCount float32
	// A scanListed source has listedRows[listedStart:listedEnd].
	listedStart, listedEnd int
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

// findPlan returns the plan of the codebook that source can use, or nil.
func (s *Searcher) findPlan(source *Source) *plan {
	if !source.canProbe(&s.query) {
		return nil
	}
	codebook := source.getCodebook()
	for index := range s.plans {
		// Two decoded copies of one codebook share a plan.
		if other := s.plans[index].codebook; other == codebook || other.Fingerprint() == codebook.Fingerprint() && other.ListCount() == codebook.ListCount() {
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
	p.nextProbe, p.nextLevel, p.candidateShare, p.testsSketches = 0, 0, 1, false
	p.resetEvidence(&s.query)
	return p
}

func (s *Searcher) describeSource(sourceIndex int, codebook *Codebook) probedSource {
	source, dimension := &s.sources[sourceIndex], float32(len(s.query.Vector))
	probed := probedSource{source: uint32(sourceIndex), buffer: source.Buffer, listCount: uint32(codebook.ListCount())}
	probed.rowCount, probed.matchCount = float32(source.RowCount), float32(source.RowCount)
	if source.Filter != nil {
		probed.matchCount = float32(min(max(source.Filter.EstimateCount(), 0), source.RowCount))
	}
	probed.appendCost = filterCallCost * float32(source.estimateScannedRows())
	exactRowCount := probed.matchCount
	if source.regionRows != nil {
		probed.matchCount *= float32(len(source.regionRows)) / probed.rowCount
		probed.rowCount = float32(len(source.regionRows))
	}
	if source.scansRegionRows() {
		exactRowCount, probed.appendCost = probed.matchCount, filterCallCost*probed.rowCount
	}
	if source.Index != nil {
		probed.layout, probed.replacedLists = &source.Index.layout, source.Index.replacedLists
		probed.firstList, probed.listCount = probed.layout.FirstList, uint32(len(probed.layout.Offsets)-1)
	}
	probed.candidateCount, s.states[sourceIndex] = probed.rowCount, sourceState{}
	filter, isIndexed := source.Filter.(IndexedFilter)
	if s.states[sourceIndex].filter = filter; isIndexed && filter.EstimateCandidateCount() >= 0 {
		probed.sketch = filter.GetSketch()
		if probed.layout != nil && len(probed.layout.Rows) == 0 {
			s.states[sourceIndex].positionSketch = probed.sketch
		}
		if probed.layout == nil || len(probed.layout.Rows) == 0 {
			probed.filter, probed.candidateCount = filter, float32(filter.EstimateCandidateCount())
		}
	}
	probed.exactCost = exactRowCount * (exactRowCost + exactDimensionCost*dimension)
	if source.isRefinable() {
		probed.exactCost = probed.matchCount * min(refinedRowCost+refinedDimensionCost*dimension, exactRowCost+exactDimensionCost*dimension)
	}
	return probed
}

// planSearch chooses between probing and an exact scan for each source, and reports whether any
// source is probed.
func (s *Searcher) planSearch() (isProbing bool) {
	s.plans, s.exactSources = s.plans[:0], s.exactSources[:0]
	s.states = resize(s.states, len(s.sources))
	for index := range s.sources {
		if source := &s.sources[index]; source.Index != nil && source.RowCount > 0 {
			simd.PrefetchValue(source.Index)
			if source.prefetchMembers(); source.Members == nil {
				simd.PrefetchValue(&source.Vectors.Pages[0])
			}
		}
	}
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
		if source.Index != nil && source.Index.replacedRowCount == source.Index.RowCount() {
			continue
		}
		probed := s.describeSource(index, p.codebook)
		p.sources = append(p.sources, probed)
		rowCount, matchCount = rowCount+probed.rowCount, matchCount+probed.matchCount
	}
	for index := range s.plans {
		p := &s.plans[index]
		// In a collection that has shrunk, the neighbors are farther away than at training time.
		p.depthScale = max(1, float32(p.codebook.Parameters.Calibration.RowCount)*s.query.HashFraction/rowCount)
		p.depth = float32(s.query.K) * rowCount / max(matchCount, 1)
		if len(p.sources) == 0 {
			continue
		}
		if matchCount <= alwaysExactRows {
			s.moveToExact(p)
			continue
		}
		s.preparePlan(p)
		hasProbes := p.decodeProbes(s.query.Probes)
		if s.selectMethods(p, rowCount); len(p.sources) == 0 {
			continue
		}
		if !hasProbes {
			p.rankLists(RankOptions{K: s.query.K, ProbeCount: s.query.ProbeCount})
		}
		p.sortedCount, p.targetCount = len(p.probes), p.limitCount(s.getProbeCount(p))
		if s.query.ProbeCount <= 0 {
			p.setTargetCount(max(firstRoundShare*s.getProbeCount(p), min(p.difficulty, 1)*p.codebook.getMinProbeCount()))
		}
		p.targetCount = max(p.targetCount, min(s.query.MinProbeCount, p.codebook.ListCount()))
		p.deviations = getCodeDeviations(s.query.K, s.query.HashFraction, p.difficulty)
		s.listCandidates(p)
		if p.candidateShare < 1 && p.hasFewCandidates && s.areCandidatesClustered(p) {
			s.moveToExact(p)
		}
		for index, probe := range p.probes {
			p.setListDistance(probe.list, probe.distance)
			p.listMeasures[probe.list].rank = uint32(index + 1)
		}
		p.table.Build(p.query)
		p.tableVariance, p.probedLists = p.table.GetErrorVariance(), resetBitmap(p.probedLists, p.codebook.ListCount())
		isProbing = isProbing || len(p.sources) > 0
	}
	return isProbing
}

func (s *Searcher) moveToExact(p *plan) {
	for index := range p.sources {
		s.exactSources = append(s.exactSources, p.sources[index].source)
	}
	p.sources = p.sources[:0]
}

// selectMethods gives each source of p its cheapest method, or moves it to exactSources.
func (s *Searcher) selectMethods(p *plan, totalRowCount float32) {
	// The sources that cannot be scanned sparsely must be a minority, because nothing measures their depth.
	var rowCount, indexedCount, candidateCount float32
	for index := range p.sources {
		probed := &p.sources[index]
		if rowCount += probed.rowCount; probed.filter != nil {
			indexedCount, candidateCount = indexedCount+probed.rowCount, candidateCount+probed.candidateCount
		}
	}
	isSparse := indexedCount > rowCount/2 && candidateCount <= maxSparseShare*indexedCount
	if p.candidateShare, p.testsSketches = 1, !isSparse && indexedCount > 0; isSparse {
		p.candidateShare = max(candidateCount, 1) / indexedCount
	}
	p.hasFewCandidates = candidateCount <= smallTenantRows*s.query.HashFraction
	probeCount, remaining := s.getProbeCount(p), 0
	for index := range p.sources {
		probed := &p.sources[index]
		cost := s.estimateProbeCost(p, probed, probeCount, totalRowCount)
		if probed.method = scanSlices; isSparse && probed.filter != nil {
			probed.method, cost = p.selectSparseMethod(probed, probeCount, cost)
		}
		if probed.exactCost+probed.appendCost <= cost {
			s.exactSources = append(s.exactSources, probed.source)
			continue
		}
		if remaining != index {
			p.sources[remaining] = *probed
		}
		remaining++
	}
	p.sources = p.sources[:remaining]
}

// selectSparseMethod returns the cheapest method for a source, given the cost of scanSlices.
func (p *plan) selectSparseMethod(probed *probedSource, probeCount, slicesCost float32) (method scanMethod, cost float32) {
	listShare := min(probeCount/float32(p.codebook.ListCount()), 1)
	rowCost := blockCost + simd.GroupRows*(codeRowCost+codeDimensionCost*float32(p.codebook.CodeDimension))
	if probed.layout == nil {
		rowCost = exactRowCost + exactDimensionCost*float32(p.codebook.CodeDimension)
	}
	method, cost = scanListed, probed.candidateCount*(listedRowCost+listShare*rowCost)
	if probed.layout != nil && len(probed.sketch.Values) > 0 && !p.hasFewCandidates {
		if sketchCost := listShare * (float32(probed.listCount)*sliceCost + probed.rowCount*(sketchRowCost+probed.sketch.getShare()*rowCost)); sketchCost < cost {
			method, cost = scanSketch, sketchCost
		}
	}
	if probed.layout == nil && slicesCost < cost {
		return scanSlices, slicesCost
	}
	return method, cost
}

func (s *Searcher) preparePlan(p *plan) {
	if !p.isPrepared {
		p.isPrepared = true
		p.setQuery(p.codebook, s.query.Vector)
		p.roundingError = 4e-6 * (p.squaredNorm + p.intercept)
		p.listMeasures, p.measuredLists = resize(p.listMeasures, p.codebook.ListCount()), resetBitmap(p.measuredLists, p.codebook.ListCount())
	}
}

// getProbeCount returns the lists that cover p.depth neighbors. Query.ProbeCount replaces the count
// for K neighbors, and filters widen it in the same proportion as the default.
func (s *Searcher) getProbeCount(p *plan) float32 {
	if s.query.ProbeCount > 0 {
		return float32(s.query.ProbeCount) * (p.codebook.getProbeCount(p.depth) / p.codebook.getProbeCount(float32(s.query.K)))
	}
	return p.difficulty * p.codebook.getDefaultProbeCount(p.depth*p.depthScale)
}

// estimateProbeCost prices probeCount lists of one source, in a search of totalRowCount rows.
func (s *Searcher) estimateProbeCost(p *plan, probed *probedSource, probeCount, totalRowCount float32) float32 {
	listShare := min(probeCount/float32(p.codebook.ListCount()), 1)
	scannedRows := listShare * probed.rowCount
	testedRows := min(scannedRows, candidatesPerResult*p.depth*s.query.HashFraction*probed.rowCount/totalRowCount)
	return scannedRows*(codeRowCost+codeDimensionCost*float32(p.codebook.CodeDimension)) + listShare*float32(probed.listCount)*sliceCost +
		testedRows*(filterCallCost+probed.exactCost/probed.rowCount)
}
