package rabitq

import (
	"fmt"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
)

// Limits of a codebook.
const (
	MaxDimension = 32768
	MaxListCount = 1 << 18
	// maxGroupCount lets encoded levels name a group in 16 bits.
	maxGroupCount  = 1 << 16
	maxCurvePoints = 64
)

// GetCodeDimension returns the dimension of rotated vectors: a multiple of 32.
func GetCodeDimension(dimension int) int { return (dimension + 31) &^ 31 }

// Parameters is the stored state of a Codebook.
type Parameters struct {
	Dimension    int
	Metric       seguepb.Metric
	RotationSeed uint64
	// QueryNorm is the length to which inner-product queries are scaled: the rows' RMS norm.
	QueryNorm float32
	// Mean is subtracted before the rotation.
	Mean []float32
	// The centroid of a list is exactly its scale times its GetCodeDimension(Dimension) codes.
	CentroidCodes  []int8
	CentroidScales []float32
	// GroupSizes divides the lists into groups of consecutive ones.
	GroupSizes []uint32
	// RankBiases is added to each list's score when lists are ranked for a query.
	RankBiases  []float32
	Calibration Calibration
}

// Calibration predicts how many lists a search must probe.
type Calibration struct {
	// RowCount is the collection's row count at training time.
	RowCount uint64
	// A query's difficulty is (MedianContrast / its contrast) ^ ContrastExponent, times the cube
	// of the factor by which its centroid distance exceeds TypicalDistance.
	MedianContrast, ContrastExponent, TypicalDistance float32
	// Of L lists, the n best are sought in the groups that hold about GroupFactor * sqrt(n * L).
	GroupFactor float32
	// Curve is not empty, and ascends in NeighborCount.
	Curve []CurvePoint
}

// CurvePoint states that ProbeCount lists, times the query's difficulty, hold the target share of a
// query's NeighborCount nearest rows.
type CurvePoint struct{ NeighborCount, ProbeCount float32 }

// ValidateSpace refuses a dimension or a metric that a codebook cannot have.
func ValidateSpace(dimension int, metric seguepb.Metric) error {
	if dimension < 1 || dimension > MaxDimension {
		return fmt.Errorf("dimension %d is outside [1, %d]", dimension, MaxDimension)
	}
	if metric != seguepb.Metric_METRIC_L2 && metric != seguepb.Metric_METRIC_INNER_PRODUCT &&
		metric != seguepb.Metric_METRIC_COSINE {
		return fmt.Errorf("metric %d is not L2, inner product or cosine", metric)
	}
	return nil
}

func (p *Parameters) validate() error {
	if err := ValidateSpace(p.Dimension, p.Metric); err != nil {
		return err
	}
	listCount := len(p.CentroidScales)
	if listCount < 1 || listCount > MaxListCount {
		return fmt.Errorf("list count %d is outside [1, %d]", listCount, MaxListCount)
	}
	if len(p.Mean) != p.Dimension || len(p.RankBiases) != listCount ||
		len(p.CentroidCodes) != listCount*GetCodeDimension(p.Dimension) {
		return fmt.Errorf(
			"%d mean elements and %d centroid codes do not fit %d lists of dimension %d",
			len(p.Mean),
			len(p.CentroidCodes),
			listCount,
			p.Dimension,
		)
	}
	isInvalid := func(value float32) bool { return !simd.IsFinite(value) }
	if isInvalid(p.QueryNorm) || p.QueryNorm <= 0 ||
		slices.ContainsFunc(slices.Concat(p.Mean, p.CentroidScales, p.RankBiases), isInvalid) ||
		slices.Contains(p.CentroidCodes, -128) {
		return fmt.Errorf("the query norm %g, the mean or a centroid is out of range", p.QueryNorm)
	}
	if err := validateGroupSizes(p.GroupSizes, listCount); err != nil {
		return err
	}
	return p.Calibration.validate()
}

func validateGroupSizes(groupSizes []uint32, listCount int) error {
	total := 0
	for _, size := range groupSizes {
		total += int(size)
	}
	if len(groupSizes) > maxGroupCount || slices.Contains(groupSizes, 0) {
		return fmt.Errorf("%d groups exceed %d, or one is empty", len(groupSizes), maxGroupCount)
	}
	if total != listCount {
		return fmt.Errorf("the groups have %d lists, expected %d", total, listCount)
	}
	return nil
}

func (c *Calibration) validate() error {
	if c.RowCount == 0 || len(c.Curve) == 0 || len(c.Curve) > maxCurvePoints ||
		!simd.IsFinite(c.MedianContrast+c.ContrastExponent+c.TypicalDistance) {
		return fmt.Errorf(
			"calibration with %d rows, %d points, contrast %g and exponent %g is out of range",
			c.RowCount,
			len(c.Curve),
			c.MedianContrast,
			c.ContrastExponent,
		)
	}
	if !(c.GroupFactor > 0) || !simd.IsFinite(c.GroupFactor) {
		return fmt.Errorf("calibration has the group factor %g, expected a positive one", c.GroupFactor)
	}
	previous := CurvePoint{NeighborCount: 1, ProbeCount: 1}
	for _, point := range c.Curve {
		if !(point.NeighborCount > previous.NeighborCount && point.ProbeCount >= previous.ProbeCount) ||
			!simd.IsFinite(point.NeighborCount+point.ProbeCount) {
			return fmt.Errorf("calibration point %v does not ascend from %v", point, previous)
		}
		previous = point
	}
	return nil
}
