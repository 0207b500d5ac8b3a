package ivf

import (
	"fmt"
	"slices"

	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/model/column"
)

// Limits of a codebook.
const (
	MaxDimension = 32768
	MaxListCount = 1 << 18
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

// Codebook is a rotation, the centroids of the lists and the calibrated probe counts. It is
// immutable and safe for concurrent use.
//
// All metrics share one estimate space. With q and x transformed, the estimate-space distance is
// |q - x|^2 - normTerm(x), where normTerm is 0 for L2 and otherwise the squared norm of x before
// centering. That is an increasing linear function of the metric's distance.
type Codebook struct {
	parameters    Parameters
	codeDimension int
	fingerprint   uint32
	rotation      rotation
	squaredNorms  []float32
	groupTable
	// ranking scores by the metric and RankBiases.
	ranking scoreBiases
	// A list's score is its squared centroid distance, plus its rank offset, less the squared query norm.
	rankOffsets []float32
}

func validateSpace(dimension int, metric seguepb.Metric) error {
	if dimension < 1 || dimension > MaxDimension {
		return fmt.Errorf("dimension %d is outside [1, %d]", dimension, MaxDimension)
	}
	if metric != seguepb.Metric_METRIC_L2 && metric != seguepb.Metric_METRIC_INNER_PRODUCT && metric != seguepb.Metric_METRIC_COSINE {
		return fmt.Errorf("metric %d is not L2, inner product or cosine", metric)
	}
	return nil
}

func (p *Parameters) validate() error {
	if err := validateSpace(p.Dimension, p.Metric); err != nil {
		return err
	}
	listCount := len(p.CentroidScales)
	if listCount < 1 || listCount > MaxListCount {
		return fmt.Errorf("list count %d is outside [1, %d]", listCount, MaxListCount)
	}
	if len(p.Mean) != p.Dimension || len(p.RankBiases) != listCount || len(p.CentroidCodes) != listCount*GetCodeDimension(p.Dimension) {
		return fmt.Errorf("%d mean elements and %d centroid codes do not fit %d lists of dimension %d", len(p.Mean), len(p.CentroidCodes), listCount, p.Dimension)
	}
	isInvalid := func(value float32) bool { return !isFinite(value) }
	if isInvalid(p.QueryNorm) || p.QueryNorm <= 0 || slices.ContainsFunc(slices.Concat(p.Mean, p.CentroidScales, p.RankBiases), isInvalid) || slices.Contains(p.CentroidCodes, -128) {
		return fmt.Errorf("the query norm %g, the mean or a centroid is out of range", p.QueryNorm)
	}
	if err := validateGroupSizes(p.GroupSizes, listCount); err != nil {
		return err
	}
	return p.Calibration.validate()
}

// NewCodebook validates parameters and retains their slices.
func NewCodebook(parameters Parameters) (*Codebook, error) {
	if err := parameters.validate(); err != nil {
		return nil, err
	}
	c := newTransform(parameters)
	c.resetGroups()
	for group := range parameters.GroupSizes {
		c.buildGroup(group)
	}
	c.setRankBiases(parameters.RankBiases)
	c.fingerprint = format.Checksum(column.Cast[byte]([]uint64{uint64(parameters.Dimension), uint64(parameters.Metric), parameters.RotationSeed}))
	for _, part := range [][]byte{column.Cast[byte](parameters.Mean), column.Cast[byte](parameters.CentroidScales), column.Cast[byte](parameters.CentroidCodes), column.Cast[byte](parameters.GroupSizes)} {
		c.fingerprint = format.UpdateChecksum(c.fingerprint, part)
	}
	return c, nil
}

// newTransform returns a codebook without centroids, which can only transform vectors.
func newTransform(parameters Parameters) *Codebook {
	codeDimension := GetCodeDimension(parameters.Dimension)
	return &Codebook{parameters: parameters, codeDimension: codeDimension, rotation: newRotation(codeDimension, parameters.RotationSeed)}
}

// getNegatedMean returns the transform of the zero vector.
func (c *Codebook) getNegatedMean() []float32 {
	negatedMean := make([]float32, c.codeDimension)
	c.transformVector(make([]float32, c.Dimension()), 1, negatedMean)
	return negatedMean
}

func (c *Codebook) setRankBiases(biases []float32) {
	c.parameters.RankBiases, c.rankOffsets = biases, slices.Clone(biases)
	if c.Metric() == seguepb.Metric_METRIC_INNER_PRODUCT {
		negatedMean := c.getNegatedMean()
		for list, scale := range c.parameters.CentroidScales {
			c.rankOffsets[list] += 2*scale*simd.DotInt8(negatedMean, c.getCentroidCodes(uint32(list))) - c.squaredNorms[list]
		}
	}
	c.ranking = c.shiftBiases(c.rankOffsets)
}

// Parameters returns the stored state. The caller must not modify its slices.
func (c *Codebook) Parameters() Parameters { return c.parameters }

// Dimension returns the length of a row or a query.
func (c *Codebook) Dimension() int { return c.parameters.Dimension }

// Metric returns the metric that the codebook was trained for.
func (c *Codebook) Metric() seguepb.Metric { return c.parameters.Metric }

// ListCount returns the number of centroids.
func (c *Codebook) ListCount() int { return len(c.parameters.CentroidScales) }

// Fingerprint is a checksum of everything that stored codes and encoded probes depend on.
func (c *Codebook) Fingerprint() uint32 { return c.fingerprint }

func (c *Codebook) getCentroidCodes(list uint32) []int8 {
	return c.parameters.CentroidCodes[int(list)*c.codeDimension:][:c.codeDimension]
}

func (c *Codebook) prefetchCentroid(list uint32) {
	simd.Prefetch(column.Cast[byte](c.getCentroidCodes(list)))
	simd.PrefetchValue(&c.squaredNorms[list])
	simd.PrefetchValue(&c.parameters.CentroidScales[list])
}

func (c *Codebook) decodeCentroid(list uint32, centroid []float32) {
	scale := c.parameters.CentroidScales[list]
	for index, code := range c.getCentroidCodes(list) {
		centroid[index] = scale * float32(code)
	}
}

// transformVector sets output to the rotation of scale * vector - mean.
func (c *Codebook) transformVector(vector []float32, scale float64, output []float32) {
	mean := c.parameters.Mean
	vector = vector[:len(mean)]
	clear(output[len(mean):])
	if scale == 1 {
		for index, value := range vector {
			output[index] = value - mean[index]
		}
	} else {
		for index, value := range vector {
			output[index] = float32(scale*float64(value)) - mean[index]
		}
	}
	c.rotation.rotateVector(output)
}

// transformRow maps a stored vector into the estimate space.
func (c *Codebook) transformRow(row, output []float32) (normTerm float32) {
	scale := 1.0
	switch c.Metric() {
	case seguepb.Metric_METRIC_INNER_PRODUCT:
		normTerm = simd.Dot(row, row)
	case seguepb.Metric_METRIC_COSINE:
		if scale = computeInverseNorm(row); scale != 0 {
			normTerm = 1
		}
	}
	c.transformVector(row, scale, output)
	return normTerm
}
