package simd

import (
	"encoding/binary"
	"math"
)

// A block holds the 1-bit codes of up to 16 rows as columns of `stride` 4-byte words: one column
// for each 32 dimensions, then the float32 biases, then the float32 scales. A full block has
// stride 16; the last block of a sequence may have any stride that is at least its row count.
const (
	// BlockRows is the number of rows in a full block.
	BlockRows = 16
	// ScanRows is the most rows that one Scan reads.
	ScanRows = 64
	// ScanPadding is the number of readable bytes that must follow the last block.
	ScanPadding = 64
)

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

// CodeScan holds the parameters of Scan that are constant within a list.
type CodeScan struct {
	Base, Margin, Threshold float32
}

// Scan sets bounds[row] to Base + bias - scale * (<s, query> + Margin) for 1 to ScanRows rows of
// data, and returns one bit for each row whose bound is not greater than Threshold. lastStride is
// the stride of a final block of fewer than 16 rows. cap(data) includes ScanPadding.
func (t *CodeTable) Scan(data []byte, rowCount, lastStride int, scan *CodeScan, bounds *[ScanRows]float32) uint64 {
	return activeLevel.scanCodes(t, data, rowCount, lastStride, scan, bounds)
}

// GetScale returns the scale of a row of the data of a Scan.
func (t *CodeTable) GetScale(data []byte, row, rowCount, lastStride int) float32 {
	wordCount, blockStart, stride := len(t.entries)/128, row&^(BlockRows-1), BlockRows
	if rowCount-blockStart < BlockRows {
		stride = lastStride
	}
	return math.Float32frombits(binary.LittleEndian.Uint32(data[4*(blockStart*(wordCount+2)+(wordCount+1)*stride+row-blockStart):]))
}

func scanCodesPortable(table *CodeTable, data []byte, rowCount, lastStride int, scan *CodeScan, bounds *[ScanRows]float32) (mask uint64) {
	wordCount := len(table.entries) / 128
	for first := 0; first < rowCount; first += BlockRows {
		stride, blockRows := 4*BlockRows, min(rowCount-first, BlockRows)
		if blockRows < BlockRows {
			stride = 4 * lastStride
		}
		var sums [BlockRows]int32
		for word := range wordCount {
			entries := (*[128]byte)(table.entries[word*128:])
			for row := range blockRows {
				code := binary.LittleEndian.Uint32(data[4*row:])
				sums[row] += int32(entries[code&15]+entries[64+code>>4&15]) + int32(entries[16+code>>8&15]+entries[80+code>>12&15]) +
					int32(entries[32+code>>16&15]+entries[96+code>>20&15]) + int32(entries[48+code>>24&15]+entries[112+code>>28])
			}
			data = data[stride:]
		}
		for row := range blockRows {
			bias := math.Float32frombits(binary.LittleEndian.Uint32(data[4*row:]))
			scale := math.Float32frombits(binary.LittleEndian.Uint32(data[stride+4*row:]))
			bounds[first+row] = scan.Base + bias + scale*(-2*table.step*float32(sums[row])+(table.total-scan.Margin))
			if !(bounds[first+row] > scan.Threshold) {
				mask |= 1 << (first + row)
			}
		}
		data = data[2*stride:]
	}
	return mask
}
