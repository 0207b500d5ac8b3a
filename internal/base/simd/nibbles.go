package simd

import (
	"encoding/binary"
	"math"
)

const (
	// NibbleBlockRows is the number of rows that a NibbleMatrix interleaves.
	NibbleBlockRows = 16
	// An element is its row's scale times (nibble - nibbleCenter).
	nibbleCenter = 7.5
	// NibbleStep is the scale with the lowest squared error for normal elements of variance 1.
	NibbleStep = 0.335
	// The hardware prefetcher loads the bytes after maxNibblePrefetch.
	maxNibblePrefetch = 6144
)

// NibbleMatrix holds rows of 4-bit elements in blocks of NibbleBlockRows. For each 8 elements, a block
// has one 4-byte word per row: the first 4 in its low nibbles, and the others in its high nibbles. The
// rows' float32 scales follow.
type NibbleMatrix struct {
	data                 []byte
	dimension, blockSize int
}

// NibbleQuery is the operand of NibbleMatrix.Score.
type NibbleQuery struct {
	// Codes are in [-127, 127], and Sum is their sum.
	Codes           []int8
	Sum, Multiplier float32
}

// NewNibbleMatrix returns rowCount zero rows. dimension is a positive multiple of 32.
func NewNibbleMatrix(rowCount, dimension int) NibbleMatrix {
	blockSize := NibbleBlockRows * (dimension/2 + 4)
	return NibbleMatrix{make([]byte, (rowCount+NibbleBlockRows-1)/NibbleBlockRows*blockSize), dimension, blockSize}
}

// SetRow stores values, which should be about normally distributed, and replaces each with its stored value.
func (m *NibbleMatrix) SetRow(row int, values []float32) {
	block := m.data[row/NibbleBlockRows*m.blockSize:][4*(row%NibbleBlockRows) : m.blockSize]
	values = values[:m.dimension]
	scale := NibbleStep * float32(math.Sqrt(float64(Dot(values, values))/float64(len(values))))
	if !(scale > 1e-30 && scale <= math.MaxFloat32) {
		scale = 0
		clear(values)
	}
	inverse := 1 / max(scale, 1e-30)
	for start := 0; start < len(values); start += 8 {
		var word uint32
		for index, value := range values[start : start+8] {
			nibble := min(max(int32(value*inverse+8), 0), 15)
			values[start+index] = scale * (float32(nibble) - nibbleCenter)
			word |= uint32(nibble) << (index%4*8 + index/4*4)
		}
		binary.LittleEndian.PutUint32(block[8*start:], word)
	}
	binary.LittleEndian.PutUint32(block[8*len(values):], math.Float32bits(scale))
}

func (m *NibbleMatrix) getBlocks(firstRow, rowCount int) []byte {
	return m.data[firstRow/NibbleBlockRows*m.blockSize:][:rowCount/NibbleBlockRows*m.blockSize]
}

// PrefetchRows starts loading the rows that Score reads for the same firstRow and row count.
func (m *NibbleMatrix) PrefetchRows(firstRow, rowCount int) {
	blocks := m.getBlocks(firstRow, rowCount)
	Prefetch(blocks[:min(len(blocks), maxNibblePrefetch)])
}

// Score sets scores[i] to base + biases[i] + query.Multiplier * <query.Codes, row firstRow+i>, and returns
// the lowest score that is not NaN. firstRow and len(scores) > 0 are multiples of NibbleBlockRows.
func (m *NibbleMatrix) Score(firstRow int, query *NibbleQuery, base float32, biases, scores []float32) float32 {
	return activeLevel.scoreNibbles(
		m.getBlocks(firstRow, len(scores)),
		query.Codes[:m.dimension],
		nibbleCenter*query.Sum,
		query.Multiplier,
		base,
		biases[:len(scores)],
		scores,
	)
}

func scoreNibblesPortable(
	blocks []byte,
	query []int8,
	offset, multiplier, base float32,
	biases, scores []float32,
) float32 {
	minimum := float32(math.Inf(1))
	for first := 0; first < len(scores); first += NibbleBlockRows {
		var dots [NibbleBlockRows]int32
		for start := 0; start < len(query); start, blocks = start+8, blocks[4*NibbleBlockRows:] {
			codes := (*[8]int8)(query[start:])
			for index, pair := range blocks[:4*NibbleBlockRows] {
				dots[index/4] += int32(pair&15)*int32(codes[index%4]) + int32(pair>>4)*int32(codes[4+index%4])
			}
		}
		for row, dot := range dots {
			scale := math.Float32frombits(binary.LittleEndian.Uint32(blocks[4*row:]))
			score := biases[first+row] + multiplier*(scale*(float32(dot)-offset)) + base
			if scores[first+row] = score; score < minimum {
				minimum = score
			}
		}
		blocks = blocks[4*NibbleBlockRows:]
	}
	return minimum
}
