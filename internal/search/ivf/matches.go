package ivf

const (
	// The nearest lists are counted until they are expected to hold this many candidates of a filter.
	nearSampleRows = 64
	// Two counts differ if their ratio and their difference in standard deviations both exceed these.
	minCountRatio, minCountDeviations = 2, 3.5
	// Matches are clustered if their counts per list have this multiple of the variance under a random filter.
	minDispersion = 4
	// Lists share this many buckets, which does not change the expected variance.
	matchBucketCount = 128
)

// matchCounter compares the rows that pass a filter with those that a random filter of the same size would pass.
type matchCounter struct {
	// nearCount and expectedNearCount count rows near the query.
	nearCount, expectedNearCount float32
	// An entry of excessCounts has the passed rows of its lists, less their part of expectedCount.
	excessCounts  [matchBucketCount]float32
	expectedCount float32
}

func (c *matchCounter) addNearMatches(matchCount int, expectedCount float32) {
	c.nearCount += float32(matchCount)
	c.expectedNearCount += expectedCount
}

func (c *matchCounter) addListMatches(list uint32, matchCount int, expectedCount float32) {
	c.excessCounts[list%matchBucketCount] += float32(matchCount) - expectedCount
	c.expectedCount += expectedCount
}

// exceedsCount reports whether count is significantly higher than otherCount.
func exceedsCount(count, otherCount float32) bool {
	return count > minCountRatio*otherCount && count-otherCount > minCountDeviations*computeSqrt(count)
}

// isDepleted reports whether the filter avoids the rows near the query.
func (c *matchCounter) isDepleted() bool { return exceedsCount(c.expectedNearCount, c.nearCount) }

// isClustered reports whether the filter prefers some lists, and those are not the nearest ones.
func (c *matchCounter) isClustered() bool {
	var squareSum float32
	for _, excess := range c.excessCounts {
		squareSum += excess * excess
	}
	isDispersed := squareSum > minDispersion*max(c.expectedCount, nearSampleRows)
	return isDispersed && !exceedsCount(c.nearCount, c.expectedNearCount)
}

// isUneven reports whether the filter is clearly not a random one.
func (c *matchCounter) isUneven() bool { return c.isDepleted() || c.isClustered() }

// testedRow is a candidate that a filter has tested. A random filter would match it with the probability matchShare.
type testedRow struct {
	bound, matchShare float32
	list              uint32
	isMatch           bool
}

// countTestedRows counts the candidates that threshold does not prune. Whether the others were tested depends on the
// index version.
func (p *plan) countTestedRows(threshold float32) (counter matchCounter) {
	for _, row := range p.testedRows {
		if row.bound > threshold && row.bound > p.evidenceLimit {
			continue
		}
		matchCount := 0
		if row.isMatch {
			matchCount = 1
		}
		counter.addNearMatches(matchCount, row.matchShare)
		counter.addListMatches(row.list, matchCount, row.matchShare)
	}
	return counter
}

// countMaskedRows counts rows of list, of which the masks of a scanMasked source have passed passedCount.
func (p *plan) countMaskedRows(list uint32, passedCount int, expectedCount float32) {
	if p.indexMatches.expectedNearCount < nearSampleRows {
		p.indexMatches.addNearMatches(passedCount, expectedCount)
	}
	p.indexMatches.addListMatches(list, passedCount, expectedCount)
}

// countListedRows counts all candidates of a scanListed source that has index. lists has the list of each.
func (p *plan) countListedRows(index *Index, lists []uint32) {
	var expectedNearCount float32
	candidateShare, nearListCount := float32(len(lists))/float32(index.RowCount()), 0
	for ; nearListCount < p.sortedCount && expectedNearCount < nearSampleRows; nearListCount++ {
		start, end := index.layout.GetListRange(p.probes[nearListCount].list)
		expectedNearCount += candidateShare * float32(end-start)
	}
	nearCount := 0
	for _, list := range lists {
		p.indexMatches.addListMatches(list, 1, 0)
		// The rank 0 wraps around.
		if p.hasListDistance(list) && p.listMeasures[list].rank-1 < uint32(nearListCount) {
			nearCount++
		}
	}
	p.indexMatches.addNearMatches(nearCount, expectedNearCount)
	for bucket, rowCount := range &index.bucketRowCounts {
		p.indexMatches.addListMatches(uint32(bucket), 0, candidateShare*float32(rowCount))
	}
}
