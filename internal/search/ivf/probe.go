package ivf

import (
	"math"

	"github.com/segue-db/segue/internal/base/simd"
)

const (
	// A row is a candidate if its estimate, less this many standard deviations, passes the threshold.
	codeDeviations = 2
	// These shape getCodeDeviations.
	minCodeDeviations, shareDeviations, highDifficulty = 1, 0.7, 3
	// codeErrorVariance is the variance of RaBitQ's error in <signs, query - centroid> for a unit
	// query - centroid: 1 - 2/pi.
	codeErrorVariance = 1 - 2/math.Pi
	// listsPerBatch bounds the lists whose locations are loaded at once.
	listsPerBatch = 256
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
		s.finishSlices(p)
		s.statistics.ProbedLists += p.targetCount - p.probedCount
		p.probedCount, s.levelFactor = p.targetCount, max(s.levelFactor, float32(p.lastCount)/p.expectedCount)
		p.mergeEvidence(0)
	}
	return isProbing
}

func (s *Searcher) scanProbes(p *plan) {
	end := p.targetCount
	if len(p.probes) < end {
		s.extendProbes(p, end)
		end = len(p.probes)
	}
	for ; p.nextProbe < end && !s.isStopped(); p.nextProbe = min(p.nextProbe+listsPerBatch, end) {
		s.collectSlices(p, p.nextProbe, min(p.nextProbe+listsPerBatch, end))
		s.scanSlices(p)
	}
}

// getCodeDeviations lowers codeDeviations for a share of a collection. The threshold of a share is that of more
// than k global neighbors, so the results have a margin already. That margin is smaller for a difficult query, whose
// results are all about as near as the threshold.
func getCodeDeviations(query *Query, difficulty float32) float32 {
	depthRatio := float64(query.getShareCount()) / (float64(query.K) * float64(query.HashFraction))
	shareMargin := min(shareDeviations*math.Log(depthRatio), codeDeviations-minCodeDeviations)
	return codeDeviations - float32(max(shareMargin, 0))*computeSqrt(min(highDifficulty/difficulty, 1))
}

// probeBatch is the scratch memory of collectSlices. Each of its loops over the lists has no branch that depends on a
// load, so that the cache misses overlap.
type probeBatch struct {
	terms     [listsPerBatch]simd.ListTerms
	lists     [listsPerBatch]uint32
	distances [listsPerBatch]float32
	// These are parallel to terms.
	listRanges, runRanges [listsPerBatch]positionRange
	// filledIndexes is the result of findFilled.
	filledIndexes [listsPerBatch]uint8
}

// positionRange is the positions [start, end) of some codes.
type positionRange struct{ start, end uint32 }

// makeTerms takes the 1-based rank of list among the sorted probes, or 0.
func (p *plan) makeTerms(list, rank uint32, distance float32) simd.ListTerms {
	margin := p.deviations * computeSqrt(codeErrorVariance*distance+p.tableVariance)
	return simd.ListTerms{Base: distance - p.roundingError, Margin: margin, List: list, Rank: rank}
}

// locateLists sets ranges to the positions of the lists of terms.
func (r *probedSource) locateLists(terms []simd.ListTerms, ranges []positionRange) {
	offsets, firstList, listCount := r.layout.Offsets, r.firstList, r.listCount
	for index := range terms {
		if list := terms[index].List - firstList; list < listCount {
			ranges[index] = positionRange{offsets[list], offsets[list+1]}
		} else {
			ranges[index] = positionRange{}
		}
	}
	for index := 0; r.replacedLists != nil && index < len(terms); index++ {
		if testBit(r.replacedLists, terms[index].List) {
			ranges[index] = positionRange{}
		}
	}
}

// findFilled returns the indexes of the ranges that are not empty.
func (b *probeBatch) findFilled(ranges []positionRange) []uint8 {
	count := 0
	for index, positions := range ranges {
		b.filledIndexes[uint8(count)] = uint8(index)
		count += int((uint64(positions.start) - uint64(positions.end)) >> 63)
	}
	return b.filledIndexes[:count]
}

// addRanges queues a slice for each of ranges, which is parallel to s.terms.
func (s *Searcher) addRanges(p *plan, codes []byte, source uint32, ranges []positionRange) {
	for _, index := range s.findFilled(ranges) {
		s.addSlice(p, codes, source, &s.terms[index], ranges[index].start, ranges[index].end)
	}
}

// prefetchLookups starts loading what locates lists in the source.
func (r *probedSource) prefetchLookups(lists []uint32) {
	switch {
	case r.method == scanListed:
	case r.buffer != nil:
		simd.PrefetchElements(r.buffer.lists, lists)
	case r.firstList == 0:
		simd.PrefetchElements(r.layout.Offsets, lists)
	}
}

// collectBufferedRows queues the lists of terms.
func (s *Searcher) collectBufferedRows(p *plan, probed *probedSource, terms []simd.ListTerms) {
	lists, ranges := probed.buffer.lists, s.listRanges[:len(terms)]
	for index := range terms {
		ranges[index] = positionRange{0, lists[terms[index].List].rowCount.Load()}
	}
	for _, index := range s.findFilled(ranges) {
		rowCount := ranges[index].end
		codes := lists[terms[index].List].list.Load().getCodes(roundUp(int(rowCount), simd.GroupRows) * p.rowSize)
		s.addSlice(p, codes, probed.source, &terms[index], 0, rowCount)
	}
}

// collectSlices queues the rows of probes[first:end] in each source that is not listed.
func (s *Searcher) collectSlices(p *plan, first, end int) {
	terms, ranges := s.terms[:end-first], s.listRanges[:end-first]
	for index, probe := range p.probes[first:end] {
		s.lists[index] = probe.list
	}
	for index := range p.sources {
		p.sources[index].prefetchLookups(s.lists[:end-first])
	}
	p.measureProbes(min(end, p.sortedCount))
	for index, probe := range p.probes[first:end] {
		rank := first + index + 1
		if rank > p.sortedCount {
			rank = 0
		}
		terms[index] = p.makeTerms(probe.list, uint32(rank), probe.distance)
	}
	for index := range p.sources {
		probed := &p.sources[index]
		switch {
		case probed.method == scanListed:
		case probed.buffer != nil:
			s.collectBufferedRows(p, probed, terms)
		case probed.isOrdered():
			s.collectOrderedRows(p, probed, terms)
		case probed.method == scanMasked:
			s.collectMaskedRows(p, probed, terms)
		default:
			probed.locateLists(terms, ranges)
			s.addRanges(p, probed.layout.Codes, probed.source, ranges)
		}
	}
}
