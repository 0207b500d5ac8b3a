package rabitq

import (
	"encoding/binary"
	"math"

	"github.com/segue-db/segue/internal/base/simd"
)

// GetCodeRowSize returns the bytes of one row's code and factors.
func GetCodeRowSize(dimension int) int { return GetCodeDimension(dimension)/8 + 4 }

// Residual is a row in the estimate space. With q the transformed query, the row's estimate-space
// distance is |q - Centroid|^2 + Constant - 2 * <q - Centroid, Values>.
type Residual struct {
	Values, Centroid []float32
	Constant         float32
}

// RowEncoder writes 1-bit RaBitQ codes.
type RowEncoder struct {
	codebook *Codebook
	// list is the list whose centroid residual holds.
	list     uint32
	residual Residual
	signs    []int8
}

// NewRowEncoder returns an encoder, which is not safe for concurrent use.
func NewRowEncoder(c *Codebook) *RowEncoder {
	return &RowEncoder{
		codebook: c, list: math.MaxUint32, signs: make([]int8, c.CodeDimension),
		residual: Residual{Values: make([]float32, c.CodeDimension), Centroid: make([]float32, c.CodeDimension)},
	}
}

// EncodeRow writes vector at a position of codes.
func (e *RowEncoder) EncodeRow(vector []float32, list uint32, codes []byte, position uint32) {
	values, centroid := e.residual.Values, e.residual.Centroid
	if list != e.list {
		e.list = list
		e.codebook.DecodeCentroid(list, centroid)
	}
	normTerm := e.codebook.TransformRow(vector, values)
	data := codes[4*simd.GetRowOffset(position, GetCodeRowSize(len(values))/4):]
	for start := 0; start < len(values); start += 32 {
		wordValues, wordCentroid, signs := (*[32]float32)(
			values[start:],
		), (*[32]float32)(
			centroid[start:],
		), (*[32]int8)(
			e.signs[start:],
		)
		var negatives uint32
		for bit := range wordValues {
			value := wordValues[bit] - wordCentroid[bit]
			signBit := math.Float32bits(value) & (1 << 31)
			wordValues[bit], signs[bit], negatives = value, int8(int32(signBit)>>31|1), negatives>>1|signBit
		}
		binary.LittleEndian.PutUint32(data, ^negatives)
		data = data[4*simd.GroupRows:]
	}
	// RaBitQ's unbiased estimate of 2 * <y, residual> is scale * <y, signs>.
	squaredNorm, scale := simd.Dot(values, values), float32(0)
	if absoluteSum := simd.DotInt8(values, e.signs); absoluteSum != 0 {
		scale = simd.RoundScale(2 * squaredNorm / absoluteSum)
	}
	e.residual.Constant = squaredNorm - normTerm
	binary.LittleEndian.PutUint32(
		data,
		simd.PackFactors(e.residual.Constant+scale*simd.DotInt8(centroid, e.signs), scale),
	)
}

// QuantizeVector sets codes in [-127, 127] so that values is about scale * codes.
func QuantizeVector(values []float32, codes []int8) (scale float32) {
	var maximumBits uint32
	for _, value := range values {
		maximumBits = max(maximumBits, math.Float32bits(value)&^(1<<31))
	}
	maximum := math.Float32frombits(maximumBits)
	if !(maximum > 1e-30) || !simd.IsFinite(maximum) {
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
