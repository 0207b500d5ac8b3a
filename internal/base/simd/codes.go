package simd

import (
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"
)

// Codes are stored in groups of 4 rows, as columns of one 4-byte word per row: a column for each 32
// dimensions, then one of factors. So one row lies in few cache lines, and a column in one register.
const (
	// GroupRows is the number of rows in a group.
	GroupRows = 4
	// BlockRows is the number of consecutive rows that a kernel scans at once.
	BlockRows = 16
	// prefetchBytes is how far the prefetch of Scan runs ahead.
	prefetchBytes = 8192
	// A factor word, read as a float32, is the bias. Its low scaleBits are the exponent and the highest
	// mantissa bits of the scale.
	scaleBits  = 13
	scaleShift = 31 - scaleBits
)

// RoundScale returns the nearest value that PackFactors can store. scale is not negative.
func RoundScale(scale float32) float32 {
	return math.Float32frombits((math.Float32bits(scale) + 1<<(scaleShift-1)) >> scaleShift % (1 << scaleBits) << scaleShift)
}

// PackFactors returns the factor word of a result of RoundScale. It rounds bias down by up to 0.1%.
func PackFactors(bias, scale float32) uint32 {
	const step = 1 << scaleBits
	word := math.Float32bits(bias)&^(step-1) | math.Float32bits(scale)>>scaleShift
	switch rounded := math.Float32frombits(word); {
	case rounded > bias && bias < 0:
		return word + step
	case rounded > bias && word >= step:
		return word - step
	default:
		return word
	}
}

// GetRowOffset returns the index of a row's first word. Its other words follow at a stride of GroupRows.
func GetRowOffset(row uint32, rowWords int) int {
	return int(row-row%GroupRows)*rowWords + int(row%GroupRows)
}

// CodeBlock selects rows for Scan. The kernels depend on the offsets of its fields.
type CodeBlock struct {
	data         *byte
	Base, Margin float32
	// Rows has a bit for each selected row from Position on. Scan reads only their groups.
	Rows     uint16
	Position uint32
	// These identify the block to the caller of Scan.
	Source, List uint32
}

// SetRows selects at least one row of codes. position is a multiple of GroupRows, and rowSize is the
// bytes per row of the table that scans the block.
func (b *CodeBlock) SetRows(codes []byte, rowSize int, position uint32, rows uint16) {
	rowCount := (bits.Len16(rows) + GroupRows - 1) &^ (GroupRows - 1)
	b.data, b.Position, b.Rows = &codes[int(position)*rowSize:][:rowCount*rowSize][0], position, rows
}

// CodeTable is a quantized query, as one 16-entry lookup table for each 4 dimensions.
type CodeTable struct {
	// entries holds 128 bytes per code word: the tables of the 4 low nibbles, then those of the 4
	// high nibbles. An entry is at most 127, so that two can be added in a byte.
	entries []byte
	// For a code with signs s, <s, query> is about 2 * step * (sum of entries) - total.
	step, total float32
}

// Build quantizes query, whose length is a positive multiple of 32.
func (t *CodeTable) Build(query []float32) {
	if cap(t.entries) < 4*len(query) {
		t.entries = make([]byte, 4*len(query))
	}
	t.entries = t.entries[:4*len(query)]
	var maximum float32
	for start := 0; start < len(query); start += 4 {
		group := query[start : start+4]
		if sum := Abs(group[0]) + Abs(group[1]) + Abs(group[2]) + Abs(group[3]); sum > maximum {
			maximum = sum
		}
	}
	// Rounding adds at most 2 to a group's sum.
	t.step = max(maximum/125, 1e-37)
	inverse, total := 1/t.step, uint64(0)
	const ones = 0x0101010101010101
	for group := range len(query) / 4 {
		// Byte i of a selector is 1 if entry i includes the dimension: its bit agrees with the sign.
		var low, high uint64
		for bit, value := range query[4*group : 4*group+4] {
			magnitude := uint64(int32(Abs(value)*inverse+0.5)) & 127
			inversion := uint64(math.Float32bits(value)>>31) * ones
			low += magnitude * (entrySelectors[bit][0] ^ inversion)
			high += magnitude * (entrySelectors[bit][1] ^ inversion)
			total += magnitude
		}
		table := t.entries[group/8*128+group%2*64+group%8/2*16:]
		binary.LittleEndian.PutUint64(table, low)
		binary.LittleEndian.PutUint64(table[8:], high)
	}
	t.total = float32(total) * t.step
}

var entrySelectors = [4][2]uint64{
	{0x0100010001000100, 0x0100010001000100},
	{0x0101000001010000, 0x0101000001010000},
	{0x0101010100000000, 0x0101010100000000},
	{0, 0x0101010101010101},
}

// Abs returns the absolute value without a branch.
func Abs(value float32) float32 { return math.Float32frombits(math.Float32bits(value) &^ (1 << 31)) }

// GetErrorVariance returns the variance that quantization adds to <s, query>.
func (t *CodeTable) GetErrorVariance() float32 {
	return t.step * t.step * float32(len(t.entries)/4) / 12
}

// Scan sets bounds[BlockRows*i + row] to Base + bias - scale * (<s, query> + Margin) for each
// selected row of blocks[i], and returns the lowest bound. A bound is clamped to the finite range,
// and NaN becomes its lower end. The other rows get +Inf. blocks is not empty.
func (t *CodeTable) Scan(blocks []CodeBlock, bounds []float32) (minimum float32) {
	return activeLevel.scanCodes(t, blocks, bounds[:BlockRows*len(blocks)])
}

func scanCodesPortable(table *CodeTable, blocks []CodeBlock, bounds []float32) float32 {
	wordCount, minimum := len(table.entries)/128, float32(math.Inf(1))
	for index := range bounds {
		bounds[index] = minimum
	}
	for index, block := range blocks {
		for rows := block.Rows; rows != 0; rows &= rows - 1 {
			const stride = 4 * GroupRows
			row, sum := bits.TrailingZeros16(rows), int32(0)
			offset := 4 * GetRowOffset(uint32(row), wordCount+1)
			data := unsafe.Slice(block.data, offset+wordCount*stride+4)[offset:]
			for word := range wordCount {
				entries, code := (*[128]byte)(table.entries[word*128:]), binary.LittleEndian.Uint32(data[word*stride:])
				sum += int32(entries[code&15]+entries[64+code>>4&15]) + int32(entries[16+code>>8&15]+entries[80+code>>12&15]) +
					int32(entries[32+code>>16&15]+entries[96+code>>20&15]) + int32(entries[48+code>>24&15]+entries[112+code>>28])
			}
			factors := binary.LittleEndian.Uint32(data[wordCount*stride:])
			bias, scale := math.Float32frombits(factors), math.Float32frombits(factors%(1<<scaleBits)<<scaleShift)
			bound := block.Base + bias + scale*(-2*table.step*float32(sum)+(table.total-block.Margin))
			if !(bound > -math.MaxFloat32) {
				bound = -math.MaxFloat32
			}
			bounds[BlockRows*index+row] = min(bound, math.MaxFloat32)
			minimum = min(minimum, bound, math.MaxFloat32)
		}
	}
	return minimum
}
