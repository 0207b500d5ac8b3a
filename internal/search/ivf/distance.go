package ivf

import (
	"math"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
)

var infinity = float32(math.Inf(1))

func computeSqrt(value float32) float32 { return float32(math.Sqrt(float64(value))) }

// exactScorer computes the distances from one query to stored vectors.
type exactScorer struct {
	query       []float32
	metric      seguepb.Metric
	inverseNorm float64
	squaredNorm float64
	// lowestDistance is that of the query from itself. It is NaN under the inner product, which has no lowest one.
	lowestDistance float32
}

func newExactScorer(query []float32, metric seguepb.Metric) exactScorer {
	scorer := exactScorer{query: query, metric: metric, lowestDistance: float32(math.NaN())}
	scorer.squaredNorm = simd.DotFloat64(query, query)
	if metric == seguepb.Metric_METRIC_COSINE {
		scorer.inverseNorm = simd.ComputeInverseNorm(query)
	}
	if metric != seguepb.Metric_METRIC_INNER_PRODUCT {
		scorer.lowestDistance = scorer.computeDistance(query)
	}
	return scorer
}

// computeDistance never returns NaN for finite vectors. The cosine with a zero vector is 0.
func (e *exactScorer) computeDistance(row []float32) float32 {
	switch e.metric {
	case seguepb.Metric_METRIC_INNER_PRODUCT:
		if dot := simd.Dot(e.query, row); simd.IsFinite(dot) {
			return -dot
		}
		return -float32(simd.DotFloat64(e.query, row))
	case seguepb.Metric_METRIC_COSINE:
		if dot, squaredNorm := simd.DotAndNorm(
			e.query,
			row,
		); simd.IsWellScaled(squaredNorm) && e.inverseNorm > 1e-15 &&
			e.inverseNorm < 1e15 {
			return -clampCosine(float64(dot) * e.inverseNorm / math.Sqrt(float64(squaredNorm)))
		}
		return -clampCosine(simd.DotFloat64(e.query, row) * e.inverseNorm * simd.ComputeInverseNorm(row))
	default:
		return simd.SquaredL2(e.query, row)
	}
}

// clampCosine removes the rounding error that takes a cosine out of [-1, 1].
func clampCosine(cosine float64) float32 { return float32(min(max(cosine, -1), 1)) }

// resize returns a slice of the given length with unspecified contents.
func resize[Element any](values []Element, length int) []Element {
	if cap(values) < length {
		return make([]Element, length, length+length/4)
	}
	return values[:length]
}
