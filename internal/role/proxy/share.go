package proxy

import (
	"math"
	"slices"

	"github.com/segue-db/segue/internal/model/feature"
	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/ivf"
)

// maxSkewProbability bounds the share of the requests that isSkewed repeats although their hits are spread at random.
const maxSkewProbability = 0.002

// reopenShortShards discards the answers that Search.returns_share may have cost some of the best hits, so that their
// shards are asked for the whole limit. Every shard must have its answer.
func (r *read) reopenShortShards() {
	if r.search == nil {
		return
	}
	shares, hasShare := make([]nodeShare, 0, 32), false
	for _, c := range r.calls {
		if c.state == callAccepted {
			shares = append(shares, nodeShare{call: c, hashFraction: float64(c.hashFraction)})
			hasShare = hasShare || c.hashFraction < 1
		}
	}
	if !hasShare {
		return
	}
	repeatsAll := r.checkShares(shares)
	if !repeatsAll && !slices.ContainsFunc(shares, func(s nodeShare) bool { return s.isExhausted }) {
		return
	}
	if r.search.ReturnsShare {
		r.reader.metrics.repeatedSearches.Inc()
	}
	r.search.ReturnsShare, r.calls = false, r.calls[:0]
	for _, share := range shares {
		if !repeatsAll && !share.isExhausted {
			r.calls = append(r.calls, share.call)
			continue
		}
		for _, index := range share.call.shardIndexes {
			r.shards[index].answer = nil
		}
	}
}

// checkShares sets each isExhausted, unless it reports that all calls must be repeated.
func (r *read) checkShares(shares []nodeShare) (repeatsAll bool) {
	isBinomial, previousLimit := r.requiredFeatures.Contains(feature.BinomialShares), 0
	for queryIndex := range r.queryCount {
		for index := range shares {
			shares[index].selectNextVector(queryIndex)
		}
		limit := r.options.Offset + r.options.Limit
		if r.compound != nil {
			if limit = r.compound.getShareLimit(queryIndex); limit == 0 {
				continue
			}
		}
		if limit != previousLimit {
			previousLimit = limit
			r.setShareCounts(shares, limit)
		}
		isExhausted := mergeShares(shares, limit)
		if !isBinomial && (isExhausted || exceedsChiSquaredLimit(shares)) {
			return true
		}
		// A repeated call has lost its hash fraction, and the first answers have passed this test.
		if isBinomial && r.search.ReturnsShare && isSkewed(shares, r.queryCount) {
			return true
		}
	}
	return false
}

func (r *read) setShareCounts(shares []nodeShare, limit int) {
	for index := range shares {
		switch share, fraction := &shares[index], shares[index].call.hashFraction; {
		case index > 0 && fraction == shares[index-1].call.hashFraction:
			share.shareCount = shares[index-1].shareCount
		case r.requiredFeatures.Contains(feature.BinomialShares):
			share.shareCount = ivf.ComputeShareCount(limit, fraction, r.queryCount)
		default:
			share.shareCount = ivf.GetShareCount(limit, fraction)
		}
	}
}

// nodeShare is the hits of one accepted call for one query vector.
type nodeShare struct {
	call         *call
	hashFraction float64
	shareCount   int
	distances    []float32
	// nextOffset is the offset of the next query vector's hits in the response.
	nextOffset int
	// The first mergedCount hits are in the merged result.
	mergedCount int
	// isExhausted is set once the result of a query vector may need a hit that the node has withheld.
	isExhausted bool
}

func (s *nodeShare) selectNextVector(queryIndex int) {
	s.distances = s.call.getResponse().GetDistances()[s.nextOffset:][:s.call.getHitCount(queryIndex)]
	s.nextOffset += len(s.distances)
	s.mergedCount = 0
}

// precedesShare orders the next hits of two nodes. A tie goes to the node with fewer merged hits for its hash fraction,
// so that equal distances are no sign of skew.
func (s *nodeShare) precedesShare(other *nodeShare) bool {
	distance, otherDistance := s.distances[s.mergedCount], other.distances[other.mergedCount]
	if distance != otherDistance {
		return distance < otherDistance
	}
	return float64(s.mergedCount)*other.hashFraction < float64(other.mergedCount)*s.hashFraction
}

// mergeShares sets each mergedCount for a result of limit hits. It marks each node that may have withheld hits and has
// none left when the result needs another, and reports whether there is one.
func mergeShares(shares []nodeShare, limit int) (isExhausted bool) {
	for range limit {
		var best *nodeShare
		for index := range shares {
			switch share := &shares[index]; {
			case share.mergedCount < len(share.distances):
				if best == nil || share.precedesShare(best) {
					best = share
				}
			case share.mergedCount == share.shareCount:
				share.isExhausted, isExhausted = true, true
			}
		}
		if best == nil {
			break
		}
		best.mergedCount++
	}
	return isExhausted
}

// hasPrunedShare reports whether a node has pruned. One that scans exactly returns more or fewer hits than its share.
func hasPrunedShare(shares []nodeShare) bool {
	return slices.ContainsFunc(shares, func(s nodeShare) bool { return len(s.distances) == s.shareCount })
}

// isSkewed tests the merged hits against the hash fractions. A node that holds several times its part of the results
// has pruned them with too small a margin. The statistic is the likelihood ratio of a Pólya urn, in which a hit makes
// its node more likely, and the multinomial distribution. Its mean is 1 for any limit and any number of nodes, so
// Markov's inequality bounds the false alarms.
func isSkewed(shares []nodeShare, vectorCount int) bool {
	var logRatio float64
	mergedCount := 0
	for _, share := range shares {
		for earlierCount := 1; earlierCount < share.mergedCount; earlierCount++ {
			logRatio += math.Log1p(float64(earlierCount) / share.hashFraction)
		}
		mergedCount += share.mergedCount
	}
	logFactorial, _ := math.Lgamma(float64(mergedCount + 1))
	return logRatio-logFactorial > math.Log(float64(vectorCount)/maxSkewProbability) && hasPrunedShare(shares)
}

// exceedsChiSquaredLimit replaces isSkewed without feature.BinomialShares, so that all proxies repeat the same searches.
func exceedsChiSquaredLimit(shares []nodeShare) bool {
	const maxDeviations = 3
	var mergedCount, statistic float64
	for _, share := range shares {
		mergedCount += float64(share.mergedCount)
	}
	for _, share := range shares {
		expectedCount := mergedCount * share.hashFraction
		excess := float64(share.mergedCount) - expectedCount
		statistic += excess * excess / expectedCount
	}
	degreesOfFreedom := float64(len(shares) - 1)
	return hasPrunedShare(shares) && statistic > degreesOfFreedom+maxDeviations*math.Sqrt(2*degreesOfFreedom)
}

func (c *call) getHitCount(queryIndex int) int {
	return int(c.getResponse().GetHitCounts()[queryIndex])
}

// getHashFraction returns Search.hash_fraction, or 0 for another read.
func (c *call) getHashFraction() float32 {
	r := c.read
	if r.search == nil {
		return 0
	} else if !r.search.GetReturnsShare() {
		// Only reopenShortShards checks that the results are spread evenly over the hash space.
		return 1
	}
	var hashCount uint64
	for _, index := range c.shardIndexes {
		hashRange := r.route.shards[index].GetRange()
		hashCount += hashRange.GetEnd() - hashRange.GetStart()
	}
	return float32(hashCount) / schema.HashSpace
}
