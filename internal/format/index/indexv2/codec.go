// Package indexv2 is version 2 of the index file: the codes of version 1, then an 8-bit rerank row
// per position. A search reads float32 vectors only for its final results.
package indexv2

import (
	"encoding/binary"
	"math"

	"github.com/segue-db/segue/internal/base/simd"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/index"
	"github.com/segue-db/segue/internal/format/rabitq"
	"github.com/segue-db/segue/internal/model/column"
)

// A rerank row is a float32 bias, a float32 scale and one int8 per rotated dimension. The residual
// is about scale * codes, and bias = Residual.Constant + 2 * scale * <centroid, codes>.
const rowHeaderSize = 8

func getRowSize(codebook *rabitq.Codebook) int {
	return rowHeaderSize + rabitq.GetCodeDimension(codebook.Dimension())
}

// Codec implements index.Codec.
type Codec struct{}

// Kind returns format.KindIndex.
func (Codec) Kind() format.Kind { return format.KindIndex }

// Version returns 2.
func (Codec) Version() format.Version { return 2 }

// Encode implements index.Codec.
func (c Codec) Encode(input rabitq.BuildInput) ([]byte, error) {
	rowSize := getRowSize(input.Codebook)
	object, layout, tail, err := index.NewObject(input, rowSize)
	if err != nil {
		return nil, err
	}
	rows := rerankRows{tail, rowSize}
	layout.EncodeCodes(input, func(position int, residual *rabitq.Residual) {
		row := rows.getRow(uint32(position))
		codes := column.Cast[int8](row[rowHeaderSize:])
		scale := rabitq.QuantizeVector(residual.Values, codes)
		binary.LittleEndian.PutUint32(
			row,
			math.Float32bits(residual.Constant+2*scale*simd.DotInt8(residual.Centroid, codes)),
		)
		binary.LittleEndian.PutUint32(row[4:], math.Float32bits(scale))
	})
	return format.Seal(c.Kind(), c.Version(), object), nil
}

// Open implements index.Codec.
func (c Codec) Open(data []byte, codebook *rabitq.Codebook) (*rabitq.Index, error) {
	rowSize := getRowSize(codebook)
	return index.OpenObject(
		data,
		c.Version(),
		codebook,
		rowSize,
		func(tail []byte) rabitq.Refiner { return &rerankRows{tail, rowSize} },
	)
}

// rerankRows implements rabitq.Refiner.
type rerankRows struct {
	data    []byte
	rowSize int
}

func (r *rerankRows) getRow(position uint32) []byte {
	return r.data[int(position)*r.rowSize:][:r.rowSize]
}

func (r *rerankRows) GetBytes(position uint32) []byte { return r.getRow(position) }

func (r *rerankRows) Prefetch(position uint32) {
	simd.Prefetch(r.getRow(position)[:min(r.rowSize, 1024)])
}

func (r *rerankRows) EstimateDistance(query []float32, position uint32) (term, deviation float32) {
	// Rounding is uniform within one step, and the distance holds twice the inner product.
	const deviationPerScale = 0.5773503 // 2 / sqrt(12)
	row := r.getRow(position)
	bias, scale := math.Float32frombits(
		binary.LittleEndian.Uint32(row),
	), math.Float32frombits(
		binary.LittleEndian.Uint32(row[4:]),
	)
	return bias - 2*scale*simd.DotInt8(query, column.Cast[int8](row[rowHeaderSize:])), deviationPerScale * scale
}
