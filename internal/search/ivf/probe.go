package ivf

import (
	"math"

	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format/rabitq"
)

const (
	// A row is a candidate if its estimate, less this many standard deviations, passes the threshold.
	codeDeviations = 2
	// These shape getCodeDeviations.
	minCodeDeviations                    = 1
	shareDeviations                      = 0.7
	highDifficulty, difficultyDeviations = 3, 0.4
	// codeErrorVariance is the variance of RaBitQ's error in <signs, query - centroid> for a unit
	// query - centroid: 1 - 2/pi.
	codeErrorVariance = 1 - 2/math.Pi
	// listsPerBatch bounds the lists whose locations are prefetched at once.
	listsPerBatch = 64
)

// probeLists scans each plan's lists up to its target count, and reports whether any plan has
// sources to probe.
func (s *Searcher) probeLists() (isProbing bool) {
	for index := range s.plans {
		p := &s.plans[index]
		if len(p.sources) == 0 {
			continue
		}
		isProbing = true
		if p.probedCount >= p.targetCount {
			continue
		}
		s.reviseMethods(p)
		if p.hasMethod(scanSlices) || p.hasMethod(scanMasked) {
			s.scanProbes(p)
		}
		if p.hasMethod(scanListed) {
			s.scanListedRows(p)
		}
		s.scanSlices(p)
		s.rerankCandidates(p, math.MaxInt)
		s.statistics.ProbedLists += p.targetCount - p.probedCount
		if p.probedCount = p.targetCount; p.bestRows.isFull() {
			p.sortEvidence()
		}
	}
	return isProbing
}

func (s *Searcher) scanProbes(p *plan) {
	end := p.targetCount
	if len(p.probes) < end {
		p.extendProbes(end)
		end = len(p.probes)
	}
	for ; p.nextProbe < end && !s.isStopped(); p.nextProbe = min(p.nextProbe+listsPerBatch, end) {
		s.collectSlices(p, p.probes[p.nextProbe:min(p.nextProbe+listsPerBatch, end)])
	}
}

// getCodeDeviations lowers codeDeviations for a share of a collection. The threshold of a share is that of more
// than k global neighbors, so the results have a margin already. That margin is smaller for a difficult query, whose
// results are all about as near as the threshold.
func getCodeDeviations(k int, hashFraction, difficulty float32) float32 {
	depthRatio := float64(GetShareCount(k, hashFraction)) / (float64(k) * float64(hashFraction))
	deviations := max(codeDeviations-shareDeviations*math.Log(depthRatio), minCodeDeviations)
	deviations += difficultyDeviations * math.Log(max(float64(difficulty)/highDifficulty, 1))
	return float32(min(deviations, codeDeviations))
}

func (p *plan) getListError(distance float32) float32 {
	return p.deviations * computeSqrt(codeErrorVariance*distance+p.tableVariance)
}

// prefetchLookups overlaps the cache misses of collectSlices, whose branches would serialize them.
func (p *plan) prefetchLookups(probes []probe) {
	for index := range p.sources {
		probed := &p.sources[index]
		if probed.method == scanListed {
			continue
		}
		for _, probe := range probes {
			if list := probe.list - probed.firstList; probed.layout == nil {
				simd.PrefetchValue(&probed.buffer.lists[list])
			} else if list < probed.listCount {
				simd.PrefetchValue(&probed.layout.Offsets[list])
			}
		}
	}
	for index := range p.sources {
		switch probed := &p.sources[index]; {
		case probed.method == scanListed:
		case probed.buffer != nil:
			for _, probe := range probes {
				if list := probed.buffer.lists[probe.list].Load(); list != nil {
					simd.PrefetchValue(list)
				}
			}
		case probed.isOrdered():
			probed.prefetchRuns(probes)
		case probed.method == scanMasked:
			probed.prefetchMasks(probes)
		}
	}
}

func (p *plan) startSlice(slice *listSlice, list uint32, distance float32) {
	slice.rowSize = rabitq.GetCodeRowSize(p.codebook.CodeDimension)
	slice.list, slice.base, slice.margin = list, distance-p.roundingError, p.getListError(distance)
}

// locateSlice sets the positions of slice to those of its list in the source.
func (r *probedSource) locateSlice(slice *listSlice) {
	slice.source, slice.start, slice.end = r.source, 0, 0
	if r.replacedLists != nil && testBit(r.replacedLists, slice.list) {
		return
	}
	if r.buffer == nil {
		slice.codes = r.layout.Codes
		slice.start, slice.end = r.layout.GetListRange(slice.list)
	} else if buffered := r.buffer.lists[slice.list].Load(); buffered != nil {
		slice.codes, slice.end = buffered.getCodes(), buffered.rowCount.Load()
	}
}

func (s *Searcher) collectSlices(p *plan, probes []probe) {
	p.prefetchLookups(probes)
	var slice listSlice
	for _, probe := range probes {
		setBit(p.probedLists, probe.list)
		p.startSlice(&slice, probe.list, probe.distance)
		for index := range p.sources {
			probed := &p.sources[index]
			if probed.method == scanListed {
				continue
			}
			switch probed.locateSlice(&slice); {
			case probed.isOrdered():
				s.collectOrderedRows(p, probed, &slice)
			case probed.method == scanMasked:
				s.collectMaskedRows(p, probed, &slice)
			default:
				s.addSlice(p, &slice)
			}
		}
	}
}
