// Package indexv2 is version 2 of the index file: the codes of version 1, then a 4-bit rerank row
// per position. A search reads float32 vectors only for its final results.
package indexv2

import (
	"encoding/binary"
	"math"

	"github.com/segue-db/segue/internal/column"
	"github.com/segue-db/segue/internal/format"
	"github.com/segue-db/segue/internal/format/index"
	"github.com/segue-db/segue/internal/ivf"
	"github.com/segue-db/segue/internal/simd"
)

// A rerank row is a float32 bias, a float32 scale and one nibble per rotated dimension: the first half in
// the low nibbles. The residual is about scale * codes, where a code is the int8 16 * nibble + 8, and
// bias = Residual.Constant + 2 * scale * <centroid, codes>.
const rowHeaderSize = 8

func getRowSize(codebook *ivf.Codebook) int {
	return rowHeaderSize + ivf.GetCodeDimension(codebook.Dimension())/2
}

// Codec implements index.Codec.
type Codec struct{}

// Kind returns format.KindIndex.
func (Codec) Kind() format.Kind { return format.KindIndex }

// Version returns 2.
func (Codec) Version() format.Version { return 2 }

// Encode implements index.Codec.
func (c Codec) Encode(input ivf.BuildInput) ([]byte, error) {
	rowSize := getRowSize(input.Codebook)
	object, layout, tail, err := index.NewObject(input, rowSize)
	if err != nil {
		return nil, err
	}
	rows, codes := rerankRows{tail, rowSize}, make([]int8, 2*(rowSize-rowHeaderSize))
	layout.EncodeCodes(input, func(position int, residual *ivf.Residual) {
		row := rows.getRow(uint32(position))
		scale := ivf.QuantizeVector(residual.Values, codes)
		for index := range codes {
			codes[index] = codes[index]&^15 | 8
		}
		for index := range len(codes) / 2 {
			row[rowHeaderSize+index] = byte(codes[index])>>4 | byte(codes[len(codes)/2+index])&0xf0
		}
		binary.LittleEndian.PutUint32(row, math.Float32bits(residual.Constant+2*scale*simd.DotInt8(residual.Centroid, codes)))
		binary.LittleEndian.PutUint32(row[4:], math.Float32bits(scale))
	})
	return format.Seal(c.Kind(), c.Version(), object), nil
}

// Open implements index.Codec.
func (c Codec) Open(data []byte, codebook *ivf.Codebook) (*ivf.Index, error) {
	rowSize := getRowSize(codebook)
	return index.OpenObject(data, c.Version(), codebook, rowSize, func(tail []byte) ivf.Refiner { return &rerankRows{tail, rowSize} })
}

// rerankRows implements ivf.Refiner.
type rerankRows struct {
	data    []byte
	rowSize int
}

func (r *rerankRows) getRow(position uint32) []byte {
	return r.data[int(position)*r.rowSize:][:r.rowSize]
}

func (r *rerankRows) Prefetch(position uint32) {
	simd.Prefetch(r.getRow(position)[:min(r.rowSize, 1024)])
}

func (r *rerankRows) EstimateDistance(query []float32, position uint32) (term, deviation float32) {
	// Rounding is uniform within one step, and the distance holds twice the inner product.
	const deviationPerScale = 16 * 0.5773503 // 16 * 2 / sqrt(12)
	row := r.getRow(position)
	bias, scale := math.Float32frombits(binary.LittleEndian.Uint32(row)), math.Float32frombits(binary.LittleEndian.Uint32(row[4:]))
	const highNibbles, midpoints = 0xf0f0f0f0f0f0f0f0, 0x0808080808080808
	var low, high [8]uint64
	var dot float32
	for words, first := column.Cast[uint64](row[rowHeaderSize:]), 0; len(words) > 0; words, first = words[min(len(words), 8):], first+64 {
		count := min(len(words), 8)
		for index, word := range words[:count] {
			low[index], high[index] = word<<4&highNibbles|midpoints, word&highNibbles|midpoints
		}
		dot += simd.DotInt8(query[first:][:8*count], column.Cast[int8](low[:])) + simd.DotInt8(query[len(query)/2+first:][:8*count], column.Cast[int8](high[:]))
	}
	return bias - 2*scale*dot, deviationPerScale * scale
}
