package recall

import (
	"math"
	"math/rand/v2"
	"sync"
	"sync/atomic"
	"time"
)

// windowBits is the number of fractional bits of sampler.position.
const windowBits = 32

// sampler divides the query vectors of a class into consecutive windows, and selects a random one of each window. So
// the probability of a vector depends neither on the size of its request nor on the preceding requests.
type sampler struct {
	// position is the number of windows that the vectors have covered, in fixed point.
	position atomic.Uint64
}

// selectQueries returns the ascending indexes of the selected vectors of a request. A window has windowLength vectors.
func (s *sampler) selectQueries(queryCount int, windowLength float64, seed uint64) (queryIndexes []int) {
	step := uint64(math.Ceil((1 << windowBits) / windowLength))
	end := s.position.Add(step * uint64(queryCount))
	start := end - step*uint64(queryCount)
	for window := start >> windowBits; window <= end>>windowBits; window++ {
		var random rand.PCG
		random.Seed(seed, window)
		if selected := window<<windowBits | random.Uint64()>>(64-windowBits); start <= selected && selected < end {
			queryIndexes = append(queryIndexes, int((selected-start)/step))
		}
	}
	return queryIndexes
}

// costDecay is the factor by which each audit lowers the weight of the earlier audits and searches in a costRatio.
const costDecay = 1 - 1.0/fullAuditInterval

// costRatio estimates the time of an audit as a multiple of that of one query vector. It averages many audits, because
// a window whose length followed the previous audit's time would favor the successors of cheap queries.
type costRatio struct {
	// recentTime and recentCount are the time.Duration and the vectors of the searches since the last audit.
	recentTime, recentCount atomic.Int64
	// ratioBits is a float64. It is 0 until an audit has ended, and then at least minAuditSearches.
	ratioBits atomic.Uint64

	mutex sync.Mutex
	// These are decayed sums.
	auditTime, auditCount, searchTime, searchCount float64
}

func (c *costRatio) addSearch(queryCount int, nodeTime time.Duration) {
	c.recentTime.Add(int64(nodeTime))
	c.recentCount.Add(int64(queryCount))
}

func (c *costRatio) addAudits(auditCount int, nodeTime time.Duration) {
	c.mutex.Lock()
	defer c.mutex.Unlock()
	decay := math.Pow(costDecay, float64(auditCount))
	c.auditTime, c.auditCount = decay*c.auditTime+float64(nodeTime), decay*c.auditCount+float64(auditCount)
	c.searchTime = decay*c.searchTime + float64(c.recentTime.Swap(0))
	c.searchCount = decay*c.searchCount + float64(c.recentCount.Swap(0))
	// The nodes report whole microseconds.
	vectorTime := max(c.searchTime/max(c.searchCount, 1), float64(time.Microsecond))
	c.ratioBits.Store(math.Float64bits(max(c.auditTime/c.auditCount/vectorTime, minAuditSearches)))
}

// getRatio returns minAuditSearches until an audit has ended.
func (c *costRatio) getRatio() (ratio float64, isMeasured bool) {
	ratio = math.Float64frombits(c.ratioBits.Load())
	return max(ratio, minAuditSearches), ratio > 0
}
