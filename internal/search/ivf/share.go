package ivf

import "math"

// MaxExhaustionProbability bounds the share of the requests whose merge uses up the ComputeShareCount hits of a node.
const MaxExhaustionProbability = 0.007

// GetShareCount returns how many of the k global results a share of a hash-sharded collection can
// practically hold: the binomial mean plus 2.5 standard deviations. That loses under 0.1% recall.
func GetShareCount(k int, hashFraction float32) int {
	if !(hashFraction > 0 && hashFraction < 1) {
		return k
	}
	mean := float64(k) * float64(hashFraction)
	return min(k, int(math.Ceil(mean+2.5*math.Sqrt(mean*float64(1-hashFraction))+0.5)))
}

// ComputeShareCount raises GetShareCount for a request with feature.BinomialShares and vectorCount query vectors. A
// share is used up if it has that many of the first k - 1 results. Each call gets its hashFraction of
// MaxExhaustionProbability, so the bound holds for any number of calls. See journal/search/share-counts.md.
func ComputeShareCount(k int, hashFraction float32, vectorCount int) int {
	count := GetShareCount(k, hashFraction)
	if count >= k {
		return k
	}
	fraction, trialCount := float64(hashFraction), k-1
	maxTail, odds := MaxExhaustionProbability*fraction/float64(vectorCount), fraction/(1-fraction)
	getNext := func(probability float64, count int) float64 {
		return probability * odds * float64(trialCount-count) / float64(count+1)
	}
	probability := math.Exp(computeLogFactorial(trialCount) - computeLogFactorial(count) -
		computeLogFactorial(
			trialCount-count,
		) + float64(count)*math.Log(odds) + float64(trialCount)*math.Log1p(-fraction))
	var tail float64
	for term, index := probability, count; term > maxTail*1e-10; index++ {
		tail, term = tail+term, getNext(term, index)
	}
	for ; tail > maxTail && count < k; count++ {
		tail, probability = tail-probability, getNext(probability, count)
	}
	return count
}

func computeLogFactorial(value int) float64 {
	result, _ := math.Lgamma(float64(value + 1))
	return result
}

// getShareCount returns the rank of the hit at whose distance a search that probes lists prunes.
func (q *Query) getShareCount() int {
	if q.ShareCount > 0 {
		return q.ShareCount
	}
	return GetShareCount(q.K, q.HashFraction)
}
