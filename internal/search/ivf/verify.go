package ivf

import (
	"math"
	"slices"
	"time"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format/rabitq"
)

// A verification is a second pass over the lists of a plan whose stopping rule had no usable evidence. It uses neither
// the calibration nor the ranking. A row is a result only if its residual points towards the query, so each list has a
// required cosine: the lowest one at which a row of its radii is within the threshold. The pass probes the lists with
// the lowest required cosines, so that the others are expected to hold few results.
// See journal/bug-207-recall-of-correlated-rows.md.
const (
	// maxMissedShare bounds the expected rows within the threshold in unprobed lists, as a share of the results.
	maxMissedShare = 0.01
	// sharedErrorDeviations replaces codeDeviations. Similar rows have one code error, so they are all lost together.
	sharedErrorDeviations = 3
	// maxCosine exceeds 1 because a radius is an estimate.
	maxCosine = 1.25
	// The levels from 1 to maxLevel divide the required cosines from 0 to maxCosine. Probed lists have level 0.
	levelsPerCosine = (maxLevel - 1) / maxCosine
	// The deviation of the cosines is measured on cosineSampleRows rows of each of cosineSampleLists lists.
	cosineSampleLists, cosineSampleRows = 64, 4
	// Their tail is measured on the tailRowCount highest ones.
	tailRowCount = 2
)

// verifyPlans repeats the search of each plan that needsVerification. The earlier hits must be in results.
func (s *Searcher) verifyPlans() {
	pruneCount, isRestarted := s.upperBounds.capacity, false
	threshold := s.getResultLimit(&s.query, pruneCount)
	for index := range s.plans {
		if p := &s.plans[index]; !s.isStopped() && s.needsVerification(p, threshold) {
			s.restartPlan(p, threshold)
			isRestarted = true
		}
	}
	if isRestarted {
		s.resetCollector(&s.query, s.hitCount, pruneCount, threshold)
		s.probeLists()
		s.mergeHits()
	}
}

// restartPlan makes the next round of p cover its probed lists again, and the others that may hold a row within
// threshold.
func (s *Searcher) restartPlan(p *plan, threshold float32) {
	var histogram levelHistogram
	s.collectScaleRanges(p)
	s.setCosineLevels(p, p.intercept+p.slope*threshold+p.roundingError, &histogram)
	deviation := max(s.measureSampleDeviation(p, histogram.listCounts[0]), s.measureTailDeviation(p))
	resultCount := float64(min(len(s.results)+1, s.upperBounds.capacity))
	if !p.hasUnevenMatches(threshold) {
		// The model overestimates the results of the probed lists by about the same factor as those of the others.
		resultCount = max(resultCount, histogram.estimateProbedResults(deviation))
	}
	p.targetCount = histogram.countRequiredLists(deviation, maxMissedShare*resultCount)
	p.probes, p.nextProbe, p.sortedCount, p.probedCount = p.probes[:0], 0, 0, 0
	p.deviations, p.evidenceLimit = sharedErrorDeviations, -infinity
	clear(p.probedLists)
	for index := range p.sources {
		p.sources[index].isListed = false
	}
}

// collectScaleRanges sets scaleRanges to those of the sources of p.
func (s *Searcher) collectScaleRanges(p *plan) {
	s.scaleRanges = resize(s.scaleRanges, p.codebook.ListCount())
	clear(s.scaleRanges)
	for index := range p.sources {
		if source := &s.sources[p.sources[index].source]; source.Index != nil {
			source.verifyScaleRanges()
			source.Index.addScaleRanges(s.scaleRanges)
		} else {
			source.Buffer.addScaleRanges(s.scaleRanges, source.RowCount)
		}
	}
}

// setCosineLevels replaces the levels of p with those of the required cosines for limit, a distance of the estimate
// space, and counts them in histogram.
func (s *Searcher) setCosineLevels(p *plan, limit float32, histogram *levelHistogram) {
	c := p.codebook
	p.markListedLists()
	p.resetLevels()
	radiusFactor := c.getRadiusFactor()
	for index, scales := range s.scaleRanges {
		if scales.rowCount == 0 {
			continue
		}
		list := uint32(index)
		cosine := p.computeRequiredCosine(list, radiusFactor*scales.minScale, radiusFactor*scales.maxScale, limit)
		level := getCosineLevel(cosine)
		if testBit(p.probedLists, list) {
			histogram.probedRowCounts[level] += int(scales.rowCount)
			level = 0
		}
		histogram.rowCounts[level] += int(scales.rowCount)
		histogram.listCounts[level]++
		p.levels[list] = level
	}
	p.coverAllLevels()
	s.query.Checkpoint.ShouldStop(time.Duration(centroidDimensionCost * float32(c.ListCount()*c.CodeDimension)))
}

// markListedLists adds the lists that scanListedRows has covered to probedLists.
func (p *plan) markListedLists() {
	if !p.hasMethod(scanListed) {
		return
	}
	for list := range uint32(p.codebook.ListCount()) {
		if len(p.levels) == 0 || p.levels[list] <= p.lastLevel {
			setBit(p.probedLists, list)
		}
	}
}

// getCosineLevel returns 1 for NaN, which results from an overflow.
func getCosineLevel(cosine float32) byte {
	switch {
	case cosine >= maxCosine:
		return maxLevel
	case cosine > 0:
		return 1 + byte(cosine*levelsPerCosine)
	default:
		return 1
	}
}

// computeRequiredCosine returns the lowest cosine at which a row of list with a radius in [minRadius, maxRadius] is
// within limit, a distance of the estimate space. It is the cosine of the row's residual and the query's offset from
// the centroid, or under the inner product the query itself.
func (p *plan) computeRequiredCosine(list uint32, minRadius, maxRadius, limit float32) float32 {
	listDistance := p.getListDistance(list)
	gap := listDistance - p.codebook.getCentroidNormTerm(list) - limit
	if p.codebook.Metric() == seguepb.Metric_METRIC_INNER_PRODUCT {
		return gap / (2 * p.codebook.Parameters.QueryNorm * maxRadius)
	}
	radius := minRadius
	if gap >= maxRadius*maxRadius {
		radius = maxRadius
	} else if gap > minRadius*minRadius {
		radius = computeSqrt(gap)
	}
	return (gap + radius*radius) / (2 * computeSqrt(listDistance) * radius)
}

// estimateCosine returns the cosine of the row at a position of list, from its code.
func (s *Searcher) estimateCosine(p *plan, source, list, position uint32) float64 {
	slice := &s.slices[0]
	slice.SetRows(s.sources[source].getCodes(list), rabitq.GetCodeRowSize(p.codebook.CodeDimension), position, position+1)
	slice.Base, slice.Margin = p.getListDistance(list), 0
	p.table.Scan(s.slices[:1], math.MaxFloat32, &s.output)
	*slice = simd.CodeSlice{}
	s.sources[source].recordCodes(position, position+1)
	radius := p.codebook.getRadiusFactor() * s.sources[source].getCode(list, position).GetScale()
	if cosine := p.computeRequiredCosine(list, radius, radius, s.output.Bounds[0]); cosine < 1 {
		return max(float64(cosine), -1)
	}
	return 1
}

// measureSampleDeviation returns the root mean square of the cosines in the unprobed lists of the lowest levels. The
// error of the codes raises it by up to a quarter.
func (s *Searcher) measureSampleDeviation(p *plan, probedCount int) float64 {
	p.findLevel(min(probedCount+cosineSampleLists, p.codebook.ListCount()))
	var squareSum, rowCount float64
	for list := range iterateBits(p.masks) {
		if level := p.levels[list]; level == 0 || level == maxLevel || rowCount >= cosineSampleLists*cosineSampleRows {
			continue
		}
		slice := p.findLargestSlice(uint32(list))
		for position := slice.start; position < slice.end; position += (slice.end-slice.start)/cosineSampleRows + 1 {
			cosine := s.estimateCosine(p, slice.source, slice.list, position)
			squareSum += cosine * cosine
			rowCount++
		}
	}
	return math.Sqrt(max(squareSum/max(rowCount, 1), 1/float64(p.codebook.Dimension())))
}

// findLargestSlice returns the rows of list in the source that has most of them.
func (p *plan) findLargestSlice(list uint32) (largest listSlice) {
	for index := range p.sources {
		slice := listSlice{list: list}
		if p.sources[index].locateSlice(&slice); slice.end-slice.start > largest.end-largest.start {
			largest = slice
		}
	}
	return largest
}

// measureTailDeviation returns the deviation of a normal distribution that explains the highest cosines among the best
// rows. It exceeds that of a sample if the distribution has a heavy tail, as it does for sparse vectors.
func (s *Searcher) measureTailDeviation(p *plan) float64 {
	var probedRowCount, rowCount, matchCount float64
	for list := range iterateBits(p.probedLists) {
		probedRowCount += float64(s.scaleRanges[list].rowCount)
	}
	for index := range p.sources {
		rowCount += float64(p.sources[index].rowCount)
		matchCount += float64(p.sources[index].matchCount)
	}
	s.cosines = s.cosines[:0]
	for _, entry := range p.bestRows.entries {
		row := p.evidenceRows[entry.Source]
		s.cosines = append(s.cosines, s.estimateCosine(p, row.source, row.list, row.position))
	}
	if len(s.cosines) < tailRowCount {
		return 0
	}
	slices.Sort(s.cosines)
	tailShare := tailRowCount / max(probedRowCount*matchCount/rowCount, minEvidenceRows)
	return s.cosines[len(s.cosines)-tailRowCount] / (math.Sqrt2 * math.Erfcinv(2*tailShare))
}

// levelHistogram counts the lists and the rows of each level of the required cosine.
type levelHistogram struct {
	listCounts, rowCounts [maxLevel + 1]int
	// probedRowCounts has the rows of level 0 at the levels that their lists would have if they were unprobed.
	probedRowCounts [maxLevel + 1]int
}

// estimateResults returns how many of rowCount rows reach the required cosine of level, if their cosines are
// normally distributed with deviation.
func estimateResults(rowCount, level int, deviation float64) float64 {
	if rowCount == 0 {
		return 0
	}
	cosine := float64(level-1) / levelsPerCosine
	return float64(rowCount) * math.Erfc(cosine/deviation/math.Sqrt2) / 2
}

func (h *levelHistogram) estimateProbedResults(deviation float64) (resultCount float64) {
	for level, rowCount := range h.probedRowCounts {
		resultCount += estimateResults(rowCount, level, deviation)
	}
	return resultCount
}

// countRequiredLists returns how many lists of the lowest levels leave at most missedCount expected results.
func (h *levelHistogram) countRequiredLists(deviation, missedCount float64) (listCount int) {
	for level := maxLevel - 1; level >= 0; level-- {
		missedCount -= estimateResults(h.rowCounts[level], level, deviation)
		if missedCount < 0 || level <= 1 {
			listCount += h.listCounts[level]
		}
	}
	return listCount
}
