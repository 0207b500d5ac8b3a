package ivf

import (
	"math"

	"github.com/segue-db/segue/internal/format/rabitq"
)

const (
	minDifficulty = 0.4
	maxDifficulty = 32
	// curveTailExponent extends the curve past its last point.
	curveTailExponent = 0.7
	// Scanning minProbedRows costs less than the request does. In a small collection, it covers the queries
	// that are unlike the rows, which a few lists cannot reveal.
	minProbedRows = 8192
)

func computePower(base, exponent float32) float32 {
	return float32(math.Pow(float64(base), float64(exponent)))
}

// computeExponent returns the slope from left to right on logarithmic axes.
func computeExponent(left, right rabitq.CurvePoint) float32 {
	return float32(
		math.Log(
			float64(right.ProbeCount)/float64(left.ProbeCount),
		) / math.Log(
			float64(right.NeighborCount)/float64(left.NeighborCount),
		),
	)
}

func getDifficulty(c *rabitq.Calibration, shape queryShape) float32 {
	if c.ContrastExponent == 0 {
		return 1
	}
	difficulty := computePower(c.MedianContrast/shape.contrast, c.ContrastExponent)
	if excess := shape.distance / c.TypicalDistance; excess > 1 {
		difficulty *= excess * excess * excess
	}
	if !(difficulty < maxDifficulty) {
		return maxDifficulty
	}
	return max(difficulty, minDifficulty)
}

// getProbeCount returns the lists that a query of difficulty 1 needs for neighborCount neighbors.
// The result may exceed the list count.
func (c *Codebook) getProbeCount(neighborCount float32) float32 {
	calibration := &c.Parameters.Calibration
	curve := calibration.Curve
	for len(curve) > 1 && curve[1].NeighborCount <= neighborCount {
		curve = curve[1:]
	}
	count := curve[0].ProbeCount
	if neighborCount > curve[0].NeighborCount {
		exponent := float32(curveTailExponent)
		if len(curve) > 1 {
			exponent = computeExponent(curve[0], curve[1])
		}
		count *= computePower(neighborCount/curve[0].NeighborCount, exponent)
	}
	// The lists must hold several times the neighbors even for the easiest query.
	return max(count, 4*neighborCount*float32(c.ListCount())/float32(calibration.RowCount))
}

// computeGroupingFactor exceeds 1 if the lists grow faster than the square root of the neighbor count. The rows then
// form groups, which hold the near neighbors of a row but not those of a query outside them.
func (c *Codebook) computeGroupingFactor() float32 {
	const depthRatio = 64
	countRatio := c.getProbeCount(depthRatio*referenceNeighborCount) / c.getProbeCount(referenceNeighborCount)
	return countRatio * countRatio / depthRatio
}

// getMinProbeCount returns the lists that held minProbedRows at training time.
func (c *Codebook) getMinProbeCount() float32 {
	return minProbedRows * float32(c.ListCount()) / float32(c.Parameters.Calibration.RowCount)
}

// getDefaultProbeCount is getProbeCount, raised to getMinProbeCount.
func (c *Codebook) getDefaultProbeCount(neighborCount float32) float32 {
	return max(c.getProbeCount(neighborCount), c.getMinProbeCount())
}

// getScoredGroupCount returns how many of the best groups are scored to find the count best lists.
func (c *Codebook) getScoredGroupCount(count int) int {
	share := min(c.Parameters.Calibration.GroupFactor*computeSqrt(float32(count)/float32(c.ListCount())), 1)
	return max(int(math.Ceil(float64(share)*float64(c.getGroupCount()))), 1)
}
