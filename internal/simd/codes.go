package simd

import (
	"encoding/binary"
	"math"
	"math/bits"
	"unsafe"
)

// A block holds the 1-bit codes of up to 16 rows as columns of `stride` 4-byte words: one column
// for each 32 dimensions, then the float32 biases, then the float32 scales. A full block has
// stride 16; the last block of a sequence may have any stride that is at least its row count.
const (
	// BlockRows is the number of rows in a full block.
	BlockRows = 16
	// ScanPadding is the number of readable bytes that must follow the last block.
	ScanPadding = 64
	// prefetchBytes is how far the prefetch of Scan runs ahead.
	prefetchBytes = 8192
)

// CodeBlock selects rows of one block for Scan. The kernels depend on the offsets of its fields.
type CodeBlock struct {
	data         *byte
	Base, Margin float32
	columnBytes  uint16
	// Rows has a bit for each selected row.
	Rows uint16
	// These identify the block to the caller of Scan.
	Source, List, Position uint32
}

// SetData points the block to the start of data, whose capacity includes ScanPadding. rowSize is
// the bytes per row of the table that scans the block.
func (b *CodeBlock) SetData(data []byte, stride, rowSize int) {
	b.data, b.columnBytes = &data[:stride*rowSize+ScanPadding][0], uint16(4*stride)
}

func (b *CodeBlock) getData(wordCount int) []byte {
	return unsafe.Slice(b.data, int(b.columnBytes)*(wordCount+2))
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
		for rows, stride := block.Rows, int(block.columnBytes); rows != 0; rows &= rows - 1 {
			row := bits.TrailingZeros16(rows)
			data, sum := block.getData(wordCount)[4*row:], int32(0)
			for word := range wordCount {
				entries, code := (*[128]byte)(table.entries[word*128:]), binary.LittleEndian.Uint32(data[word*stride:])
				sum += int32(entries[code&15]+entries[64+code>>4&15]) + int32(entries[16+code>>8&15]+entries[80+code>>12&15]) +
					int32(entries[32+code>>16&15]+entries[96+code>>20&15]) + int32(entries[48+code>>24&15]+entries[112+code>>28])
			}
			bias := math.Float32frombits(binary.LittleEndian.Uint32(data[wordCount*stride:]))
			scale := math.Float32frombits(binary.LittleEndian.Uint32(data[(wordCount+1)*stride:]))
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
