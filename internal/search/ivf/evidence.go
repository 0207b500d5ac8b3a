package ivf

import (
	"cmp"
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
	// In an entry of bestRows, Distance is the bound, Row is the list, and Source is an index into evidenceRows.
	bestRows     hitHeap
	evidenceRows []candidate
	// A row whose bound exceeds evidenceLimit is not one of them.
	evidenceLimit float32
	// sortEvidence sets these.
	sortedRows        []sortedRow
	distinctListCount int

	sortKeys  []uint64
	listSlots []int32
}

// sortedRow is one of the best rows, which are in ascending order of their bounds.
type sortedRow struct {
	candidate
	// previous is the index of the next better row of the same list, or -1.
	previous int32
}

func (e *evidence) resetEvidence(query *Query) {
	e.bestRows.reset(max(minEvidenceRows, int(float32(query.K)*query.HashFraction)), compareLists)
	e.evidenceRows, e.evidenceLimit = e.evidenceRows[:0], infinity
	if query.ProbeCount > 0 {
		e.evidenceLimit = -infinity
	}
}

func compareLists(left, right Hit) int { return cmp.Compare(left.Row, right.Row) }

func (e *evidence) addEvidence(row candidate) {
	if !(row.bound < e.evidenceLimit) {
		return
	}
	e.bestRows.offerEntry(hitEntry{Hit: Hit{Source: uint32(len(e.evidenceRows)), Row: row.list, Distance: row.bound}})
	e.evidenceRows = append(e.evidenceRows, row)
	if e.bestRows.isFull() {
		e.evidenceLimit = e.bestRows.entries[0].Distance
	}
}

// sortEvidence needs all of bestRows.
func (e *evidence) sortEvidence() {
	e.sortKeys, e.sortedRows, e.distinctListCount = e.sortKeys[:0], e.sortedRows[:0], 0
	for _, entry := range e.bestRows.entries {
		e.sortKeys = append(e.sortKeys, makeScoreKey(entry.Distance, entry.Source))
	}
	slices.Sort(e.sortKeys)
	// A slot of this hash table is 0, or 1 + the index of the last row of a list.
	e.listSlots = resize(e.listSlots, 4<<bits.Len(uint(len(e.sortKeys))))
	clear(e.listSlots)
	for _, key := range e.sortKeys {
		row, mask := e.evidenceRows[uint32(key)], uint32(len(e.listSlots)-1)
		slot := row.list * 0x9e3779b1 >> 8 & mask
		for e.listSlots[slot] != 0 && e.sortedRows[e.listSlots[slot]-1].list != row.list {
			slot = (slot + 1) & mask
		}
		if e.listSlots[slot] == 0 {
			e.distinctListCount++
		}
		e.sortedRows = append(e.sortedRows, sortedRow{row, e.listSlots[slot] - 1})
		e.listSlots[slot] = int32(len(e.sortedRows))
	}
}

// measureProgress follows sortEvidence.
func (s *Searcher) measureProgress(p *plan) progress {
	rows := p.sortedRows
	// A copy of the query, or another outlier, must not widen the spread.
	lowestBound := rows[len(rows)/8].bound
	var rankSum, gapSum, spreadSum float32
	lastScore := p.getListScore(p.findLastList())
	for _, row := range rows {
		rankSum += p.getListRank(row.list)
		gapSum += lastScore - p.getListScore(row.list)
		spreadSum += p.slope * (p.evidenceLimit - max(row.bound, lowestBound))
	}
	result := progress{
		probedCount: float32(p.probedCount), listCount: float32(p.codebook.ListCount()),
		probeRatio: float32(p.probedCount) / s.getProbeCount(p), meanRank: rankSum / float32(len(rows)), gap: infinity,
		rowsPerResult:  float32(len(rows)) / (float32(s.query.K) * s.query.HashFraction),
		distinctShare:  float32(p.distinctListCount) / float32(len(rows)),
		candidateShare: p.candidateShare, resultShare: 1,
	}
	referenceCount := p.difficulty * p.codebook.getDefaultProbeCount(referenceNeighborCount)
	result.listShare = result.probeRatio * referenceCount / result.listCount
	result.collectionRowCount = p.totalRowCount / s.query.HashFraction
	result.groupingFactor = p.codebook.computeGroupingFactor()
	if spreadSum != 0 {
		result.gap = max(gapSum/spreadSum, 0)
	}
	if len(s.results) >= s.hitCount {
		result.resultShare = float32(len(s.upperBounds.entries)+1) / float32(s.upperBounds.capacity+1)
	}
	return result
}

// adaptToDependence raises the effort if the best rows of a plan are near duplicates of each other, and reports whether
// they are. Such rows are few samples. They also have one code error, so a narrow margin loses all of them at once.
func (s *Searcher) adaptToDependence() (isDependent bool) {
	for index := range s.plans {
		if p := &s.plans[index]; len(p.sources) > 0 && p.bestRows.isFull() {
			if share := s.measureDependentShare(p); share >= maxDependentShare {
				s.query.Effort, isDependent = s.query.Effort.raiseForDependence(share), true
			}
		}
	}
	return isDependent
}

// measureDependentShare returns the share of the best rows that are much nearer to a better one than to the query. It
// follows sortEvidence, and estimates their distances from their codes.
func (s *Searcher) measureDependentShare(p *plan) float32 {
	for _, row := range p.sortedRows {
		simd.PrefetchValue(&p.codebook.rankOffsets[row.list])
		p.prefetchListDistance(row.list)
	}
	s.rowCodes = s.rowCodes[:0]
	for _, row := range p.sortedRows {
		code := s.sources[row.source].getCode(row.list, row.position)
		simd.PrefetchValue(&code[len(code)-1])
		s.rowCodes = append(s.rowCodes, code)
	}
	// After the rotation, the elements of a residual are about normally distributed.
	squaredRadiusPerScale := float32(p.codebook.CodeDimension) / (2 * math.Pi)
	var dependentCount float32
	for index, row := range p.sortedRows {
		code, limit := s.rowCodes[index], maxDependentDistance*p.getListDistance(row.list)/squaredRadiusPerScale
		// This is the distance from an unrelated row of the same radius, which may be in an adjacent list.
		distance := 2 * code.GetScale() * code.GetScale()
		for other, count := row.previous, 0; other >= 0 && count < comparedRowCount && distance >= limit; count++ {
			distance, other = estimateCodeDistance(code, s.rowCodes[other]), p.sortedRows[other].previous
		}
		if distance < limit {
			dependentCount++
		}
	}
	clear(s.rowCodes)
	return dependentCount / float32(len(p.sortedRows))
}

// estimateCodeDistance returns the squared distance of two rows of one list, in units of the codes' scales.
func estimateCodeDistance(left, right simd.RowCode) float32 {
	leftScale, rightScale := left.GetScale(), right.GetScale()
	cosine := float32(math.Cos(left.EstimateAngle(right)))
	return leftScale*leftScale + rightScale*rightScale - 2*leftScale*rightScale*cosine
}
