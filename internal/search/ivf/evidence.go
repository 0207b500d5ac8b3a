package ivf

import (
	"math"
	"math/bits"
	"slices"

	"github.com/segue-db/segue/internal/base/simd"
)

const (
	// minEvidenceRows is the number of best candidates that the rule reads, unless the sources hold more results.
	minEvidenceRows = 32
	// Two rows are one sample if their squared distance is below this share of their centroid's from the query.
	maxDependentDistance = 0.3
	// The evidence is dependent once this share of its rows repeats an earlier sample.
	maxDependentShare = 0.25
	// A row is compared with this many rows of its list that have the next lower bounds.
	comparedRowCount = 4
)

// evidence is the matching rows of one plan that have the lowest code bounds.
type evidence struct {
	// evidenceCount is the number of rows that the stopping rule reads.
	evidenceCount int
	// A key is the makeScoreKey of a bound and an index into evidenceRows. bestKeys has the lowest keys in ascending
	// order, except for addedKeys.
	bestKeys, addedKeys []uint64
	evidenceRows        []evidenceRow
	// A row whose bound exceeds evidenceLimit is not one of the best.
	evidenceLimit float32
	// linkEvidence sets these. previousRows has, for each of bestKeys, the index of the next better row of its list, or -1.
	previousRows, listSlots []int32
}

// evidenceRow has the terms of its slice.
type evidenceRow struct {
	code  simd.RowCode
	scale float32
	simd.ListTerms
}

func (e *evidence) resetEvidence(query *Query) {
	e.clearEvidence()
	e.evidenceCount, e.evidenceLimit = max(minEvidenceRows, int(float32(query.K)*query.HashFraction)), infinity
	if query.ProbeCount > 0 {
		e.evidenceLimit = -infinity
	}
}

// clearEvidence drops the references to the codes.
func (e *evidence) clearEvidence() {
	clear(e.evidenceRows)
	e.evidenceRows, e.bestKeys, e.addedKeys = e.evidenceRows[:0], e.bestKeys[:0], e.addedKeys[:0]
}

func (e *evidence) hasAllEvidence() bool { return len(e.bestKeys) == e.evidenceCount }

func (e *evidence) getBestRow(index int) *evidenceRow {
	return &e.evidenceRows[uint32(e.bestKeys[index])]
}

// addEvidence takes a bound below evidenceLimit.
func (p *plan) addEvidence(bound float32, slice *simd.CodeSlice, position uint32) {
	p.addedKeys = append(p.addedKeys, makeScoreKey(bound, uint32(len(p.evidenceRows))))
	p.evidenceRows = append(p.evidenceRows, evidenceRow{})
	row, code := &p.evidenceRows[len(p.evidenceRows)-1], slice.GetCode(p.rowSize, position)
	row.code, row.scale, row.ListTerms = code, code.GetScale(), slice.ListTerms
}

// mergeEvidence moves addedKeys to bestKeys, unless they are at most minCount and evidenceLimit is finite.
func (e *evidence) mergeEvidence(minCount int) {
	added := e.addedKeys
	if len(added) == 0 || len(added) <= minCount && e.hasAllEvidence() {
		return
	}
	slices.Sort(added)
	bestCount := len(e.bestKeys)
	merged := append(e.bestKeys, added...)
	for target := len(merged) - 1; len(added) > 0; target-- {
		if last := added[len(added)-1]; bestCount == 0 || last > merged[bestCount-1] {
			merged[target], added = last, added[:len(added)-1]
		} else {
			merged[target], bestCount = merged[bestCount-1], bestCount-1
		}
	}
	if e.bestKeys, e.addedKeys = merged[:min(len(merged), e.evidenceCount)], added; e.hasAllEvidence() {
		e.evidenceLimit = getKeyScore(e.bestKeys[e.evidenceCount-1])
	}
}

// linkEvidence finds the best rows that share a list.
func (e *evidence) linkEvidence() {
	// A slot of this hash table is 0, or 1 + the index of the last row of a list.
	slots := resize(e.listSlots, 2<<bits.Len(uint(len(e.bestKeys))))
	clear(slots)
	e.previousRows = resize(e.previousRows, len(e.bestKeys))
	for index := range e.bestKeys {
		list, mask := e.getBestRow(index).List, uint32(len(slots)-1)
		slot := list * 0x9e3779b1 >> 8 & mask
		for slots[slot] != 0 && e.getBestRow(int(slots[slot]-1)).List != list {
			slot = (slot + 1) & mask
		}
		e.previousRows[index], slots[slot] = slots[slot]-1, int32(index+1)
	}
	e.listSlots = slots
}

// getRank returns the number of lists before the middle of the list of row.
func (p *plan) getRank(row *evidenceRow) float32 {
	if row.Rank > 0 {
		return float32(row.Rank) - 0.5
	}
	return p.estimateListRank(row.List)
}

// measureDistinctShare returns the number of lists of the minEvidenceRows best rows, over that of the rows. Two lists
// can have one hash, which lowers it by 1% on average.
func (e *evidence) measureDistinctShare() float32 {
	var hashes [16]uint64
	for index := range minEvidenceRows {
		setBit(hashes[:], e.getBestRow(index).List*0x9e3779b1>>22)
	}
	return float32(countBits(hashes[:])) / minEvidenceRows
}

// measureProgress needs hasAllEvidence.
func (s *Searcher) measureProgress(p *plan) progress {
	rows := p.bestKeys
	// A copy of the query, or another outlier, must not widen the spread.
	lowestBound := getKeyScore(rows[len(rows)/8])
	var rankSum, gapSum, spreadSum, scaleSum, distanceSum float32
	last, rankOffsets := p.findLastProbe(), p.codebook.rankOffsets
	lastScore := last.distance - p.roundingError + rankOffsets[last.list]
	for index, key := range rows {
		row := p.getBestRow(index)
		rankSum += p.getRank(row)
		gapSum += lastScore - (row.Base + rankOffsets[row.List])
		spreadSum += p.slope * (p.evidenceLimit - max(getKeyScore(key), lowestBound))
		scaleSum, distanceSum = scaleSum+row.scale, distanceSum+(row.Base+p.roundingError)
	}
	result := progress{
		probedCount: float32(p.probedCount), listCount: float32(p.codebook.ListCount()),
		probeRatio: float32(p.probedCount) / p.calibratedCount, meanRank: rankSum / float32(len(rows)), gap: infinity,
		rowsPerResult:  float32(len(rows)) / (float32(s.query.K) * s.query.HashFraction),
		distinctShare:  p.measureDistinctShare(),
		candidateShare: p.candidateShare, resultShare: 1,
	}
	referenceCount := p.difficulty * p.codebook.getDefaultProbeCount(referenceNeighborCount)
	result.listShare = result.probeRatio * referenceCount / result.listCount
	result.collectionRowCount = p.totalRowCount / s.query.HashFraction
	result.groupingFactor, result.difficulty = p.codebook.getGroupingFactor(), p.difficulty
	if spreadSum != 0 {
		lengthSum := scaleSum * computeSqrt(p.getSquaredRadiusFactor()*distanceSum/float32(len(rows)))
		result.gap, result.spread = max(gapSum, 0)/lengthSum, spreadSum/lengthSum
	}
	if len(s.results) >= s.hitCount {
		result.resultShare = float32(len(s.upperBounds.bounds)+1) / float32(s.upperBounds.capacity+1)
	}
	return result
}

// getSquaredRadiusFactor converts a code's squared scale into the squared norm of its residual, whose elements are about
// normally distributed after the rotation.
func (p *plan) getSquaredRadiusFactor() float32 {
	return float32(p.codebook.CodeDimension) / (2 * math.Pi)
}

// adaptToDependence raises the effort if the best rows of a plan are near duplicates of each other, and reports whether
// they are. Such rows are few samples. They also have one code error, so a narrow margin loses all of them at once.
func (s *Searcher) adaptToDependence() (isDependent bool) {
	for index := range s.plans {
		if p := &s.plans[index]; len(p.sources) > 0 && p.hasAllEvidence() {
			p.linkEvidence()
			if share := p.measureDependentShare(); share >= maxDependentShare {
				s.query.Effort, isDependent = s.query.Effort.raiseForDependence(share), true
			}
		}
	}
	return isDependent
}

// measureDependentShare returns the share of the best rows that are much nearer to a better one than to the query. It
// follows linkEvidence, and estimates their distances from their codes.
func (p *plan) measureDependentShare() float32 {
	limitFactor := maxDependentDistance / p.getSquaredRadiusFactor()
	signShare := 1 / float32(p.codebook.CodeDimension)
	var dependentCount float32
	for index := range p.bestKeys {
		row := p.getBestRow(index)
		scale, limit := row.scale, limitFactor*(row.Base+p.roundingError)
		// This is the distance from an unrelated row of the same radius, which may be in an adjacent list.
		distance := 2 * scale * scale
		for other, count := p.previousRows[index], 0; other >= 0 && count < comparedRowCount && distance >= limit; count++ {
			otherRow := p.getBestRow(int(other))
			otherScale := otherRow.scale
			cosine := estimateCosine(signShare * float32(row.code.CountDifferentSigns(otherRow.code)))
			distance, other = scale*scale+otherScale*otherScale-2*scale*otherScale*cosine, p.previousRows[other]
		}
		if distance < limit {
			dependentCount++
		}
	}
	return dependentCount / float32(len(p.bestKeys))
}

// estimateCosine returns the cosine of two residuals that differ in differentShare of their signs. That is
// cos(pi * differentShare), which this polynomial meets within 0.0001.
func estimateCosine(differentShare float32) float32 {
	x := 1 - 2*differentShare
	return x * (1.57032 + x*x*(-0.64211+x*x*0.07179))
}
