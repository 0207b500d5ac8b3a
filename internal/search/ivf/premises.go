package ivf

import (
	"cmp"
	"math"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
)

// The stopping rule and codeDeviations give their recall on four premises: the best rows are independent samples, the
// matching rows are distributed like all rows, the query resembles those of the calibration, and different queries
// have different results.
const (
	// Two rows are one sample if their squared distance is below this share of their centroid's from the query.
	maxDependentDistance = 0.3
	// The evidence is unusable once this share of its rows repeats an earlier sample.
	maxDependentShare = 0.25
	// A row is compared with this many rows of its list that have the next lower bounds.
	comparedRowCount = 4
	// Under the inner product, queries have the same results if their norm is this multiple of their distance from
	// the rows' mean.
	minCommonRatio = 4
	// A query is inside a cluster if the last probed list has this multiple of the squared distance of the best rows'
	// lists.
	minClusterSeparation = 2
	// The centroids say little about the results of a query that needs this share of the lists.
	minWideShare = 1.0 / 16
	// A query that has needed this multiple of its calibrated count may need that multiple again.
	minMisjudgedRatio = 2
)

// needsVerification reports whether the finished rounds of p put a premise in doubt.
func (s *Searcher) needsVerification(p *plan, threshold float32) bool {
	if len(p.sources) == 0 || s.query.ProbeCount > 0 {
		return false
	}
	if p.hasCommonResults() || s.hasDependentEvidence(p) {
		return true
	}
	if p.probedCount >= p.codebook.ListCount() {
		// The second pass also widens the error margin, and MinProbeCount must not lower the recall by omitting it.
		return s.query.MinProbeCount >= p.codebook.ListCount()
	}
	return p.hasUnevenMatches(threshold) || s.isWideSearch(p) || p.isOutsideClusters()
}

// hasUnevenMatches reports whether the probed lists hold few matching rows, or clearly not their share of them.
func (p *plan) hasUnevenMatches(threshold float32) bool {
	testedMatches := p.countTestedRows(threshold)
	return !p.bestRows.isFull() || p.indexMatches.isUneven() || testedMatches.isUneven()
}

// isOutsideClusters reports whether the calibration has found the neighbors of a row in very few lists, and the query
// is not clearly inside such a cluster. The calibration's queries were rows, so it has seen no such query.
func (p *plan) isOutsideClusters() bool {
	if p.codebook.getProbeCount(referenceNeighborCount) >= p.codebook.getMinProbeCount() {
		return false
	}
	var distanceSum float32
	for _, row := range p.bestRows.entries {
		distanceSum += p.getListDistance(row.Row)
	}
	return p.getListDistance(p.findLastList()) < minClusterSeparation*distanceSum/float32(len(p.bestRows.entries))
}

// isWideSearch reports whether the query needs many of the lists even for 10 results without a filter.
func (s *Searcher) isWideSearch(p *plan) bool {
	probeRatio := max(float32(p.probedCount)/s.getProbeCount(p), 1)
	count := probeRatio * p.difficulty * p.codebook.getDefaultProbeCount(referenceNeighborCount)
	if probeRatio >= minMisjudgedRatio {
		count *= minMisjudgedRatio
	}
	return count >= minWideShare*float32(p.codebook.ListCount())
}

func (p *plan) hasCommonResults() bool {
	isInnerProduct := p.codebook.Metric() == seguepb.Metric_METRIC_INNER_PRODUCT
	return isInnerProduct && minCommonRatio*minCommonRatio*p.squaredNorm < p.intercept
}

// sortBestRows returns the best rows, ordered by list and then by bound.
func (s *Searcher) sortBestRows(p *plan) []candidate {
	s.reordered = s.reordered[:0]
	for _, entry := range p.bestRows.entries {
		s.reordered = append(s.reordered, p.evidenceRows[entry.Source])
	}
	slices.SortFunc(s.reordered, func(left, right candidate) int {
		if left.list != right.list {
			return cmp.Compare(left.list, right.list)
		}
		return cmp.Compare(left.bound, right.bound)
	})
	return s.reordered
}

// hasDependentEvidence reports whether many of the best rows are much nearer to each other than to the query. It
// estimates their distances from their codes.
func (s *Searcher) hasDependentEvidence(p *plan) bool {
	rows := s.sortBestRows(p)
	var codes [comparedRowCount]simd.RowCode
	var dependentCount float32
	radiusFactor := p.codebook.getRadiusFactor()
	for index, row := range rows {
		code := s.sources[row.source].getCode(row.list, row.position)
		// This is the distance from an unrelated row of the same radius, which may be in an adjacent list.
		distance := 2 * code.GetScale() * code.GetScale()
		for other := index - 1; other >= max(index-comparedRowCount, 0) && rows[other].list == row.list; other-- {
			distance = min(distance, estimateCodeDistance(code, codes[other%comparedRowCount]))
		}
		if radiusFactor*radiusFactor*distance < maxDependentDistance*p.getListDistance(row.list) {
			dependentCount++
		}
		codes[index%comparedRowCount] = code
	}
	return dependentCount >= maxDependentShare*float32(len(rows))
}

// estimateCodeDistance returns the squared distance of two rows of one list, over the square of getRadiusFactor.
func estimateCodeDistance(left, right simd.RowCode) float32 {
	leftScale, rightScale := left.GetScale(), right.GetScale()
	cosine := float32(math.Cos(left.EstimateAngle(right)))
	return leftScale*leftScale + rightScale*rightScale - 2*leftScale*rightScale*cosine
}
