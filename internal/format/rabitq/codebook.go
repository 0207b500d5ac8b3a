// Package rabitq defines the stored encoding of the vector index: the transform into the estimate space, and the
// 1-bit RaBitQ codes of the residuals. Released files depend on every result of this package; docs/formats/codebook.md
// and docs/formats/index.md specify them.
package rabitq

import (
	"github.com/segue-db/segue/api/seguepb"
	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/model/column"
)

// Codebook is a rotation and the centroids of the lists. A result of NewCodebook is immutable and safe for
// concurrent use.
//
// All metrics share one estimate space. With q and x transformed, the estimate-space distance is
// |q - x|^2 - normTerm(x), where normTerm is 0 for L2 and otherwise the squared norm of x before
// centering. That is an increasing linear function of the metric's distance.
type Codebook struct {
	Parameters Parameters
	// CodeDimension is GetCodeDimension(Parameters.Dimension).
	CodeDimension int
	// CosineNormTerm is normTerm under the cosine: 1 in every stored code. An index that is never stored can use 0,
	// which keeps the precision of small distances.
	CosineNormTerm float32
	fingerprint    uint32
	rotation       rotation
}

// NewCodebook validates parameters and retains their slices.
func NewCodebook(parameters Parameters) (*Codebook, error) {
	if err := parameters.validate(); err != nil {
		return nil, err
	}
	c := NewTransform(parameters)
	for _, part := range [][]byte{
		column.Cast[byte]([]uint64{uint64(parameters.Dimension), uint64(parameters.Metric), parameters.RotationSeed}),
		column.Cast[byte](parameters.Mean), column.Cast[byte](parameters.CentroidScales),
		column.Cast[byte](parameters.CentroidCodes), column.Cast[byte](parameters.GroupSizes),
	} {
		c.fingerprint = format.UpdateChecksum(c.fingerprint, part)
	}
	return c, nil
}

// NewTransform returns a codebook without a fingerprint, whose centroids a trainer sets.
func NewTransform(parameters Parameters) *Codebook {
	codeDimension := GetCodeDimension(parameters.Dimension)
	rotation := newRotation(codeDimension, parameters.RotationSeed)
	return &Codebook{Parameters: parameters, CodeDimension: codeDimension, CosineNormTerm: 1, rotation: rotation}
}

// Dimension returns the length of a row or a query.
func (c *Codebook) Dimension() int { return c.Parameters.Dimension }

// Metric returns the metric that the codebook was trained for.
func (c *Codebook) Metric() seguepb.Metric { return c.Parameters.Metric }

// ListCount returns the number of centroids.
func (c *Codebook) ListCount() int { return len(c.Parameters.CentroidScales) }

// Fingerprint is a checksum of everything that stored codes and encoded probes depend on.
func (c *Codebook) Fingerprint() uint32 { return c.fingerprint }

// GetCentroidCodes returns the centroid of list, divided by its scale.
func (c *Codebook) GetCentroidCodes(list uint32) []int8 {
	return c.Parameters.CentroidCodes[int(list)*c.CodeDimension:][:c.CodeDimension]
}

// DecodeCentroid sets centroid to that of list.
func (c *Codebook) DecodeCentroid(list uint32, centroid []float32) {
	scale := c.Parameters.CentroidScales[list]
	for index, code := range c.GetCentroidCodes(list) {
		centroid[index] = scale * float32(code)
	}
}

// TransformVector sets output to the rotation of scale * vector - mean.
func (c *Codebook) TransformVector(vector []float32, scale float64, output []float32) {
	mean := c.Parameters.Mean
	vector = vector[:len(mean)]
	clear(output[len(mean):])
	if scale == 1 {
		simd.Subtract(output, vector, mean)
	} else {
		for index, value := range vector {
			output[index] = float32(scale*float64(value)) - mean[index]
		}
	}
	c.rotation.rotateVector(output)
}

// TransformRow maps a stored vector into the estimate space.
func (c *Codebook) TransformRow(row, output []float32) (normTerm float32) {
	scale := 1.0
	switch c.Metric() {
	case seguepb.Metric_METRIC_INNER_PRODUCT:
		normTerm = simd.Dot(row, row)
	case seguepb.Metric_METRIC_COSINE:
		if scale = simd.ComputeInverseNorm(row); scale != 0 {
			normTerm = c.CosineNormTerm
		}
	}
	c.TransformVector(row, scale, output)
	return normTerm
}
