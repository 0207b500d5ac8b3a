package rabitq

import (
	"encoding/binary"
	"math"

	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/model/column"
)

const refinedHeaderSize = 8

// RefinedRow is a float32 bias, a float32 scale and one int8 per rotated dimension. The residual is about
// scale * codes, and bias = Residual.Constant + 2 * scale * <centroid, codes>. Its estimates are accurate enough to
// leave only the final results to float32.
type RefinedRow []byte

// GetRefinedRowSize returns the length of a RefinedRow.
func GetRefinedRowSize(dimension int) int { return refinedHeaderSize + GetCodeDimension(dimension) }

// Refiner has a RefinedRow for each position of an index. The zero value has none.
type Refiner struct {
	Data    []byte
	RowSize int
}

// HasRows reports whether GetRow can be called.
func (r *Refiner) HasRows() bool { return r.RowSize > 0 }

// GetRow aliases Data.
func (r *Refiner) GetRow(position uint32) RefinedRow {
	return r.Data[int(position)*r.RowSize:][:r.RowSize]
}

// EncodeResidual fills r.
func (r RefinedRow) EncodeResidual(residual *Residual) {
	codes := column.Cast[int8]([]byte(r[refinedHeaderSize:]))
	scale := QuantizeVector(residual.Values, codes)
	binary.LittleEndian.PutUint32(r, math.Float32bits(residual.Constant+2*scale*simd.DotInt8(residual.Centroid, codes)))
	binary.LittleEndian.PutUint32(r[4:], math.Float32bits(scale))
}

// deviationPerScale holds because rounding is uniform within one step, and a distance has twice the inner product.
const deviationPerScale = 0.5773503 // 2 / sqrt(12)

func (r RefinedRow) getFactors() (bias, scale float32) {
	return math.Float32frombits(binary.LittleEndian.Uint32(r)), math.Float32frombits(binary.LittleEndian.Uint32(r[4:]))
}

// DecodeRow sets values to centroid plus the residual. deviation is that of EstimateDistance.
func (r RefinedRow) DecodeRow(centroid, values []float32) (bias, deviation float32) {
	bias, scale := r.getFactors()
	codes := column.Cast[int8]([]byte(r[refinedHeaderSize:]))
	simd.AddScaledInt8(values, centroid, codes, scale)
	return bias, deviationPerScale * scale
}

// EstimateDistance returns the estimate-space distance minus |query - centroid|^2, and its standard deviation divided
// by |query - centroid|.
func (r RefinedRow) EstimateDistance(query []float32) (term, deviation float32) {
	dot := simd.DotInt8(query, column.Cast[int8]([]byte(r[refinedHeaderSize:])))
	bias, scale := r.getFactors()
	return bias - 2*scale*dot, deviationPerScale * scale
}
