package ivf

import (
	"cmp"
	"math"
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
	sortedBounds  []float32
	sortedLists   []uint32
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

// measureProgress needs all of p.bestRows.
func (s *Searcher) measureProgress(p *plan) progress {
	rows := p.bestRows.entries
	p.sortedBounds, p.sortedLists = resize(p.sortedBounds, len(rows)), resize(p.sortedLists, len(rows))
	for index, row := range rows {
		p.sortedBounds[index], p.sortedLists[index] = row.Distance, row.Row
		simd.PrefetchValue(&p.codebook.rankOffsets[row.Row])
		p.prefetchListDistance(row.Row)
	}
	slices.Sort(p.sortedBounds)
	slices.Sort(p.sortedLists)
	// A copy of the query, or another outlier, must not widen the spread.
	lowestBound := p.sortedBounds[len(rows)/8]
	var rankSum, gapSum, spreadSum float32
	lastScore := p.getListScore(p.findLastList())
	for _, row := range rows {
		rankSum += p.getListRank(row.Row)
		gapSum += lastScore - p.getListScore(row.Row)
		spreadSum += p.slope * (p.evidenceLimit - max(row.Distance, lowestBound))
	}
	result := progress{
		probedCount: float32(p.probedCount), listCount: float32(p.codebook.ListCount()),
		probeRatio: float32(p.probedCount) / s.getProbeCount(p), meanRank: rankSum / float32(len(rows)), gap: infinity,
		rowsPerResult:  float32(len(rows)) / (float32(s.query.K) * s.query.HashFraction),
		distinctShare:  float32(len(slices.Compact(p.sortedLists))) / float32(len(rows)),
		candidateShare: p.candidateShare, resultShare: 1,
	}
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
// estimates their distances from their codes.
func (s *Searcher) measureDependentShare(p *plan) float32 {
	rows := s.reordered[:0]
	for _, entry := range p.bestRows.entries {
		rows = append(rows, p.evidenceRows[entry.Source])
	}
	s.reordered = rows
	slices.SortFunc(rows, func(left, right candidate) int {
		if left.list != right.list {
			return cmp.Compare(left.list, right.list)
		}
		return cmp.Compare(left.bound, right.bound)
	})
	var codes [comparedRowCount]simd.RowCode
	var dependentCount float32
	// After the rotation, the elements of a residual are about normally distributed.
	squaredRadiusPerScale := float32(p.codebook.CodeDimension) / (2 * math.Pi)
	for index, row := range rows {
		code := s.sources[row.source].getCode(row.list, row.position)
		// This is the distance from an unrelated row of the same radius, which may be in an adjacent list.
		distance := 2 * code.GetScale() * code.GetScale()
		for other := index - 1; other >= max(index-comparedRowCount, 0) && rows[other].list == row.list; other-- {
			distance = min(distance, estimateCodeDistance(code, codes[other%comparedRowCount]))
		}
		if squaredRadiusPerScale*distance < maxDependentDistance*p.getListDistance(row.list) {
			dependentCount++
		}
		codes[index%comparedRowCount] = code
	}
	return dependentCount / float32(len(rows))
}

// estimateCodeDistance returns the squared distance of two rows of one list, in units of the codes' scales.
func estimateCodeDistance(left, right simd.RowCode) float32 {
	leftScale, rightScale := left.GetScale(), right.GetScale()
	cosine := float32(math.Cos(left.EstimateAngle(right)))
	return leftScale*leftScale + rightScale*rightScale - 2*leftScale*rightScale*cosine
}
