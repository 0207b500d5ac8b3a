package ivf

import (
	"math"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
)

var infinity = float32(math.Inf(1))

func isFinite(value float32) bool { return value-value == 0 }

func computeSqrt(value float32) float32 { return float32(math.Sqrt(float64(value))) }

// isWellScaled reports whether a float32 sum of squares neither overflowed nor lost precision.
func isWellScaled(squaredNorm float32) bool { return squaredNorm > 1e-30 && squaredNorm < 1e30 }

func computeDotFloat64(left, right []float32) (dot float64) {
	for index, value := range left {
		dot += float64(value) * float64(right[index])
	}
	return dot
}

// computeInverseNorm returns 1 / |vector|, or 0 for the zero vector.
func computeInverseNorm(vector []float32) float64 {
	if squaredNorm := simd.Dot(vector, vector); isWellScaled(squaredNorm) {
		return 1 / math.Sqrt(float64(squaredNorm))
	}
	if squaredNorm := computeDotFloat64(vector, vector); squaredNorm > 0 {
		return 1 / math.Sqrt(squaredNorm)
	}
	return 0
}

// exactScorer computes the distances from one query to stored vectors.
type exactScorer struct {
	query       []float32
	metric      seguepb.Metric
	inverseNorm float64
}

func newExactScorer(query []float32, metric seguepb.Metric) exactScorer {
	scorer := exactScorer{query: query, metric: metric}
	if metric == seguepb.Metric_METRIC_COSINE {
		scorer.inverseNorm = computeInverseNorm(query)
	}
	return scorer
}

// computeDistance never returns NaN for finite vectors. The cosine with a zero vector is 0.
func (e *exactScorer) computeDistance(row []float32) float32 {
	switch e.metric {
	case seguepb.Metric_METRIC_INNER_PRODUCT:
		if dot := simd.Dot(e.query, row); isFinite(dot) {
			return -dot
		}
		return -float32(computeDotFloat64(e.query, row))
	case seguepb.Metric_METRIC_COSINE:
		if dot, squaredNorm := simd.DotAndNorm(e.query, row); isWellScaled(squaredNorm) && e.inverseNorm > 1e-15 && e.inverseNorm < 1e15 {
			return -float32(float64(dot) * e.inverseNorm / math.Sqrt(float64(squaredNorm)))
		}
		return -float32(computeDotFloat64(e.query, row) * e.inverseNorm * computeInverseNorm(row))
	default:
		return simd.SquaredL2(e.query, row)
	}
}

// QuantizeVector sets codes in [-127, 127] so that values is about scale * codes.
func QuantizeVector(values []float32, codes []int8) (scale float32) {
	var maximumBits uint32
	for _, value := range values {
		maximumBits = max(maximumBits, math.Float32bits(value)&^(1<<31))
	}
	maximum := math.Float32frombits(maximumBits)
	if !(maximum > 1e-30) || !isFinite(maximum) {
		clear(codes)
		return 0
	}
	inverse := 127 / maximum
	codes = codes[:len(values)]
	for index, value := range values {
		codes[index] = int8(int32(value*inverse+128.5) - 128)
	}
	return maximum / 127
}

// resize returns a slice of the given length with unspecified contents.
func resize[Element any](values []Element, length int) []Element {
	if cap(values) < length {
		return make([]Element, length, length+length/4)
	}
	return values[:length]
}
