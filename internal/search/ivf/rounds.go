package ivf

// A plan that mostly tests rows may spend this share of an exact scan's cost before it has found its results. The
// number of its matches is a guess from a small sample.
const maxSpeculativeShare = 0.25

// isMostlyTesting reports whether p has no index for a filter that costs more to evaluate than its matches to score.
func (p *plan) isMostlyTesting() bool {
	var testCost, exactCost float32
	for index := range p.sources {
		if exactCost += p.sources[index].exactCost; p.sources[index].method == scanSlices {
			testCost += p.sources[index].appendCost
		}
	}
	return testCost > exactCost
}

// getSpeculativeCount returns the lists whose rows can be tested for maxSpeculativeShare of an exact scan's cost.
func (p *plan) getSpeculativeCount() float32 {
	var scanCost, rowCount float32
	for index := range p.sources {
		scanCost, rowCount = scanCost+p.sources[index].appendCost, rowCount+p.sources[index].rowCount
	}
	return maxSpeculativeShare * scanCost / (filterTestCost * rowCount) * float32(p.codebook.ListCount())
}

// planFirstRound sets the target count of p.
func (s *Searcher) planFirstRound(p *plan) {
	probeFactor := s.query.Effort.getProbeFactor()
	p.targetCount = p.limitCount(probeFactor * p.calibratedCount)
	// The rule is least reliable for a sparse plan, which therefore starts with the whole count.
	if sparsity := computeSparsity(p.candidateShare); s.query.ProbeCount <= 0 && sparsity < 1 {
		minCount := min(p.difficulty, 1) * p.codebook.getMinProbeCount()
		share := firstRoundShare + (1-firstRoundShare)*sparsity
		p.setTargetCount(probeFactor * max(share*p.calibratedCount, minCount))
	}
	if s.query.ProbeCount <= 0 && p.isMostlyTesting() {
		p.targetCount = min(p.targetCount, p.limitCount(p.getSpeculativeCount()))
	}
	p.targetCount = max(p.targetCount, min(s.query.MinProbeCount, p.codebook.ListCount()))
}

// lacksHits reports whether the search must continue, whatever its evidence.
func (s *Searcher) lacksHits() bool {
	return max(s.foundCount, len(s.results)) < s.hitCount && !s.hasMaxDistance
}

// getGrowth returns the factor by which the next round multiplies the probe count of p, which is 1 if p is done.
func (s *Searcher) getGrowth(p *plan) float32 {
	switch {
	case s.lacksHits():
		return maxGrowth
	case s.query.ProbeCount > 0:
		return 1
	case !p.hasAllEvidence():
		return maxGrowth
	default:
		return s.measureProgress(p).computeGrowth(s.query.Effort)
	}
}

// widenPlans raises the target count of each plan that needs another round, and reports whether it raised any.
func (s *Searcher) widenPlans() (isWidened bool) {
	leader, leaderGrowth := s.findLeadingPlan(), float32(0)
	if leader != nil {
		leaderGrowth = s.getGrowth(leader)
	}
	for index := range s.plans {
		p, growth := &s.plans[index], leaderGrowth
		switch {
		case !p.canWiden():
			continue
		case leader == nil:
			growth = s.getGrowth(p)
		case p != leader:
			growth = p.computeFollowerGrowth(leader, leaderGrowth)
		}
		p.setTargetCount(growth * float32(p.probedCount))
		if p.targetCount <= p.probedCount && s.query.Effort == ReferenceEffort {
			minCount := minReferenceRows * s.query.HashFraction * float32(p.codebook.ListCount()) / p.totalRowCount
			p.targetCount, p.isExtended = p.limitCount(max(referenceGrowth*float32(p.probedCount), minCount)), true
		}
		isWidened = isWidened || p.targetCount > p.probedCount
	}
	return isWidened
}

// setTargetCount ends the next round at count lists, or with the ranked ones if that postpones more ranking.
func (p *plan) setTargetCount(count float32) {
	p.targetCount = p.limitCount(count)
	if p.probedCount < p.sortedCount && float32(p.targetCount) <= maxGrowth*float32(p.sortedCount) {
		p.targetCount = min(p.targetCount, p.sortedCount)
	}
}

// abandonProbing moves every source to exactSources if that costs less than the next round, or if a plan has
// spent maxSpeculativeShare in vain.
func (s *Searcher) abandonProbing() bool {
	var exactCost, probeCost float32
	// The next round tests about the same share of its rows as the earlier rounds did.
	testedShare := float32(s.rejectedCount) / float32(max(s.statistics.ScannedCodes-s.earlierCodeCount, 1))
	for index := range s.plans {
		p := &s.plans[index]
		if s.lacksHits() && p.isMostlyTesting() && float32(p.probedCount) >= p.getSpeculativeCount() {
			probeCost = infinity
		}
		listShare := float32(p.targetCount) / float32(p.codebook.ListCount())
		for _, probed := range p.sources {
			exactCost += probed.exactCost + probed.appendCost
			if probed.method != scanSlices {
				_, cost := s.selectMethod(p, &probed, float32(p.targetCount))
				probeCost += cost
				continue
			}
			probeCost += listShare * (float32(probed.listCount)*sliceCost +
				probed.rowCount*(p.getCodeCost()+testedShare*filterTestCost))
		}
	}
	if exactCost > probeCost {
		return false
	}
	for index := range s.plans {
		s.moveToExact(&s.plans[index])
	}
	return true
}
