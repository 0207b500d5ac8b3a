package proxy

import (
	"slices"

	"github.com/segue-db/segue/internal/model/schema"
	"github.com/segue-db/segue/internal/search/ivf"
)

// isShortOfHits reports whether Search.returns_share may have left a query vector with fewer hits than the limit,
// although more rows match. Every shard must have its answer.
func (r *read) isShortOfHits() bool {
	if !r.search.GetReturnsShare() {
		return false
	}
	limit := r.options.Offset + r.options.Limit
	for queryIndex := range r.queryCount {
		hitCount := 0
		for _, c := range r.calls {
			if c.state == callAccepted {
				hitCount += c.getHitCount(queryIndex)
			}
		}
		if hitCount < limit && slices.ContainsFunc(r.calls, func(c *call) bool {
			return c.state == callAccepted && c.getHitCount(queryIndex) >= ivf.GetShareCount(limit, c.getHashFraction())
		}) {
			return true
		}
	}
	return false
}

func (c *call) getHitCount(queryIndex int) int {
	return int(c.getResponse().GetHitCounts()[queryIndex])
}

// getHashFraction returns Search.hash_fraction, or 0 for another read.
func (c *call) getHashFraction() float32 {
	r := c.read
	if r.search == nil {
		return 0
	} else if r.hasKeys {
		// A list of keys need not be spread evenly over the hash space.
		return 1
	}
	var hashCount uint64
	for _, index := range c.shardIndexes {
		hashRange := r.route.shards[index].GetRange()
		hashCount += hashRange.GetEnd() - hashRange.GetStart()
	}
	return float32(hashCount) / schema.HashSpace
}
