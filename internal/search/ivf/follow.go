package ivf

import "encoding/binary"

// During a reassignment, the rows of a search are divided between two codebooks. The best rows of a plan with few rows
// are far beyond the results, so its own stopping rule would probe many more lists than they need. Only the plan with
// the nearest evidence therefore runs that rule. See journal/search/two-codebooks.md.

// minFollowerRows keeps one row in a late list from extending a plan.
const minFollowerRows = 8

// In the result of RankCodebooks, a header precedes the probes of each other codebook: their size (uint32), and 0. That
// is no valid difficulty, so a node that predates it ranks by itself. The probes of the active codebook are last.
const otherProbesHeaderSize = 8

// RankCodebooks is Codebook.Rank for active, and for the others that rows still use.
func RankCodebooks(probes []byte, active *Codebook, others []*Codebook, query []float32, options RankOptions) []byte {
	for _, other := range others {
		start := len(probes)
		probes = other.Rank(append(probes, make([]byte, otherProbesHeaderSize)...), query, options)
		binary.LittleEndian.PutUint32(probes[start:], uint32(len(probes)-start-otherProbesHeaderSize))
	}
	return active.Rank(probes, query, options)
}

// selectProbes returns the part of Query.Probes that is for c, or nil.
func (s *Searcher) selectProbes(c *Codebook) (selected []byte) {
	isForCodebook := func(probes []byte) bool {
		return len(probes) > probesHeaderSize && binary.LittleEndian.Uint32(probes) == c.Fingerprint()
	}
	rest := s.query.Probes
	for len(rest) > otherProbesHeaderSize && binary.LittleEndian.Uint32(rest[4:]) == 0 {
		body := rest[otherProbesHeaderSize:]
		size := min(uint64(binary.LittleEndian.Uint32(rest)), uint64(len(body)))
		if rest = body[size:]; isForCodebook(body[:size]) {
			selected = body[:size]
		}
	}
	if isForCodebook(rest) {
		return rest
	}
	if len(rest) > 0 {
		s.otherFingerprint = c.Fingerprint()
	}
	return selected
}

// GetOtherFingerprint identifies a codebook that the last search has used and that is not the active one of its
// Query.Probes. It is 0 if there is none.
func (s *Searcher) GetOtherFingerprint() uint32 { return s.otherFingerprint }

// startLargestPlan makes the plan of the largest source the first. Its hits then prune the candidates of the other plans.
func (s *Searcher) startLargestPlan() {
	var largest *Source
	for index := range s.sources {
		if source := &s.sources[index]; source.RowCount > 0 && (largest == nil || source.RowCount > largest.RowCount) {
			largest = source
		}
	}
	if largest != nil {
		s.findPlan(largest)
	}
}

// canWiden reports whether p may have another round.
func (p *plan) canWiden() bool {
	return len(p.sources) > 0 && p.probedCount < p.codebook.ListCount() && !p.isExtended
}

// findLeadingPlan returns the plan whose best rows are the nearest, or nil if none has all its evidence.
func (s *Searcher) findLeadingPlan() (leader *plan) {
	for index := range s.plans {
		p := &s.plans[index]
		if p.canWiden() && p.hasAllEvidence() && (leader == nil || p.evidenceLimit < leader.evidenceLimit) {
			leader = p
		}
	}
	return leader
}

// computeFollowerGrowth returns the growth of a plan that covers as many neighbors as leader does after leaderGrowth. It
// exceeds that if the rows of p that are as near as the leader's come from late lists, as in a codebook that has drifted.
func (p *plan) computeFollowerGrowth(leader *plan, leaderGrowth float32) float32 {
	var rankSum, rowCount float32
	for index, key := range p.bestKeys {
		if getKeyScore(key) <= leader.evidenceLimit {
			rankSum, rowCount = rankSum+p.getRank(p.getBestRow(index)), rowCount+1
		}
	}
	probeRatio := leaderGrowth * float32(leader.probedCount) / leader.calibratedCount
	count := max(probeRatio*p.calibratedCount, minRankRatio*rankSum/max(rowCount, minFollowerRows))
	if growth := count / float32(p.probedCount); growth > maxProbeRatio {
		return max(growth, minGrowth)
	}
	return 1
}
