package ivf

import (
	"slices"

	"github.com/segue-db/segue/internal/base/simd"
)

// The lowest code bounds of a query unlike the rows are mostly large errors, which occur in every list. The stopping
// rule then probes most of a large collection. Such a search therefore also finds its sampledHitCount nearest rows,
// and ends once the ranks of their lists show that few neighbors remain. See journal/search/hit-ranks.md.
const (
	sampledHitCount = minEvidenceRows
	// The sample doubles the reranked rows, which an easier query does not gain back.
	minSampledDifficulty = 2 * highDifficulty
	// minSampledRows of the collection must match, so that the sample can end a search of maxCheapRows early.
	minSampledRows = 4 * maxCheapRows
)

// hitSample is the scratch memory of listSampledLists.
type hitSample struct {
	// samplesHits is set if the only plan may end by the ranks of its hits.
	samplesHits bool
	// sampleKeys has the makeScoreKey of each row and its list.
	sampleKeys   []uint64
	sampledLists []uint32
}

// canSampleHits reports whether p is a long search for independent rows.
func (s *Searcher) canSampleHits(p *plan) bool {
	query := &s.query
	isPlain := query.ProbeCount <= 0 && query.Quota == nil && query.MinDistance == nil && query.MaxDistance == nil &&
		query.Effort != ReferenceEffort && len(s.plans) == 1 && len(s.visits) == 0 && !s.hasMaxMargin
	return isPlain && p.difficulty >= minSampledDifficulty && p.codebook.getGroupingFactor() <= 1 &&
		p.countMatches() >= minSampledRows*query.HashFraction &&
		!slices.ContainsFunc(p.sources, func(r probedSource) bool { return r.layout != nil && len(r.layout.Rows) > 0 })
}

func (p *plan) countMatches() (matchCount float32) {
	for index := range p.sources {
		matchCount += p.sources[index].matchCount
	}
	return matchCount
}

// listSampledLists returns the distinct lists of the rows that define the threshold. Those rows do not depend on the
// index version, or on the order of the candidates.
func (s *Searcher) listSampledLists(p *plan) []uint32 {
	s.scoreFinalists()
	s.sampleKeys, s.sampledLists = s.sampleKeys[:0], s.sampledLists[:0]
	for _, entries := range [...][]hitEntry{s.hits.entries, s.overestimated} {
		for _, entry := range entries {
			// A source that is scanned exactly also has rows in lists that are not probed.
			if slices.ContainsFunc(p.sources, func(r probedSource) bool { return r.source == entry.Source }) {
				distance := entry.Distance
				if entry.codeBound > distance {
					distance = entry.codeBound
				}
				s.sampleKeys = append(s.sampleKeys, makeScoreKey(distance, s.sources[entry.Source].findList(entry.Row)))
			}
		}
	}
	slices.Sort(s.sampleKeys)
	for _, key := range s.sampleKeys[:min(len(s.sampleKeys), s.upperBounds.capacity)] {
		s.sampledLists = append(s.sampledLists, uint32(key))
	}
	slices.Sort(s.sampledLists)
	return slices.Compact(s.sampledLists)
}

// findList needs a Buffer, or an Index without a row map.
func (s *Source) findList(row uint32) uint32 {
	if s.Buffer != nil {
		return (*s.Buffer.rowLists.Load())[row]
	}
	return s.Index.findList(row)
}

// limitGrowth lowers the growth of the stopping rule to what the ranks of the hits require.
func (s *Searcher) limitGrowth(p *plan, growth float32) float32 {
	probedCount := float32(p.probedCount)
	probedRows := probedCount / float32(p.codebook.ListCount()) * p.countMatches() / s.query.HashFraction
	if growth == 1 || probedCount < p.calibratedCount || probedRows < maxCheapRows {
		return growth
	}
	lists := s.listSampledLists(p)
	if float32(len(lists)) < (1-maxDependentShare)*sampledHitCount {
		return growth
	}
	p.prepareMeasures()
	var rootSum float32
	for _, list := range lists {
		rootSum += computeSqrt(p.getRank(&simd.ListTerms{List: list, Rank: p.getSortedRank(list)}))
	}
	lostShare := (1 - targetCoverage) * baseConfidence / s.query.Effort.getConfidence()
	if needed := computeSampledCount(rootSum, len(lists), lostShare) / probedCount; needed > 1 {
		return min(growth, max(needed, minGrowth))
	}
	return 1
}

// computeSampledCount returns the number of lists that miss lostShare of the neighbors, given the sum of the square
// roots of sampleCount ranks. If those roots are exponentially distributed, a further one exceeds x times their sum with
// the probability (1 + x)^-sampleCount, whatever their scale.
func computeSampledCount(rootSum float32, sampleCount int, lostShare float32) float32 {
	root := rootSum * (computePower(lostShare, -1/float32(sampleCount)) - 1)
	return root * root
}
