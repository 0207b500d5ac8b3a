package ivf

// During a reassignment, the rows of a search are divided between two codebooks. The best rows of a plan with few rows
// are far beyond the results, so its own stopping rule would probe many more lists than they need. Only the plan with
// the nearest evidence therefore runs that rule. See journal/search/two-codebooks.md.

// minFollowerRows keeps one row in a late list from extending a plan.
const minFollowerRows = 8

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
