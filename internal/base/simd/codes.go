package simd

import (
	"encoding/binary"
	"fmt"
	"math"
	"math/bits"
	"unsafe"
)

// Codes are stored in groups of 4 rows, as columns of one 4-byte word per row: a column for each 32
// dimensions, then one of factors. So one row lies in few cache lines, and a column in one register.
const (
	// GroupRows is the number of rows in a group.
	GroupRows = 4
	// blockRows is the number of consecutive rows that a kernel scans at once.
	blockRows = 16
	// MaxScanRows bounds the rows of one Scan, which keeps its output in the first-level cache.
	MaxScanRows = 4096
	// rowOffsetBits hold a row's offset in its slice.
	rowOffsetBits = 16
	// prefetchBytes is how far the prefetch of Scan runs ahead.
	prefetchBytes = 8192
	// A factor word, read as a float32, is the bias. Its low scaleBits are the exponent and the highest
	// mantissa bits of the scale.
	scaleBits  = 13
	scaleShift = 31 - scaleBits
)

// RoundScale returns the nearest value that PackFactors can store. scale is not negative.
func RoundScale(scale float32) float32 {
	return math.Float32frombits(
		(math.Float32bits(scale) + 1<<(scaleShift-1)) >> scaleShift % (1 << scaleBits) << scaleShift,
	)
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

// RowCode is the bytes from the first word of a row to its factor word.
type RowCode []byte

// GetRowCode returns the row at a position of codes, which has rowSize bytes per row.
func GetRowCode(codes []byte, rowSize int, position uint32) RowCode {
	return codes[4*GetRowOffset(position, rowSize/4):][:(rowSize-4)*GroupRows+4]
}

// GetScale returns the scale that PackFactors has stored.
func (c RowCode) GetScale() float32 { return unpackScale(binary.LittleEndian.Uint32(c[len(c)-4:])) }

// EstimateAngle returns the angle of two residuals in radians, from the share of their signs that differ.
func (c RowCode) EstimateAngle(other RowCode) float64 {
	var differentCount, signCount int
	for offset := 0; offset < len(c)-4; offset += 4 * GroupRows {
		signs, otherSigns := binary.LittleEndian.Uint32(c[offset:]), binary.LittleEndian.Uint32(other[offset:])
		differentCount += bits.OnesCount32(signs ^ otherSigns)
		signCount += 32
	}
	return math.Pi * float64(differentCount) / float64(signCount)
}

func unpackScale(factors uint32) float32 {
	return math.Float32frombits(factors % (1 << scaleBits) << scaleShift)
}

// CodeSlice is consecutive rows for Scan. The kernels depend on the offsets of its fields.
type CodeSlice struct {
	// first and last are the first and the last byte of the rows' groups.
	first, last  *byte
	Base, Margin float32
	start, end   uint32
	// These identify the slice to the caller of Scan.
	Source, List uint32
}

// SetRows selects the positions [start, end) of codes, at least one. rowSize is the bytes per row of the table
// that scans the slice.
func (s *CodeSlice) SetRows(codes []byte, rowSize int, start, end uint32) {
	s.first, s.last = &codes[int(start&^(GroupRows-1))*rowSize], &codes[(int((end-1)|(GroupRows-1))+1)*rowSize-1]
	s.start, s.end = start, end
}

// GetRange returns the positions that SetRows has selected.
func (s *CodeSlice) GetRange() (start, end uint32) { return s.start, s.end }

// ScanOutput holds the rows that have passed a Scan. The kernels depend on the offsets of its fields.
type ScanOutput struct {
	// The padding lets a kernel store whole vectors, and MaskAtMost read whole masks.
	Bounds [MaxScanRows + 64]float32
	// An entry is the index of the slice << rowOffsetBits | the offset of the row in it.
	rows [MaxScanRows + 64]uint32
}

// LocateRow returns the slice and the position of the row of Bounds[index]. slices is the argument of Scan.
func (o *ScanOutput) LocateRow(slices []CodeSlice, index int) (slice *CodeSlice, position uint32) {
	row := o.rows[index]
	slice = &slices[row>>rowOffsetBits]
	return slice, slice.start + row%(1<<rowOffsetBits)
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

// Scan computes Base + bias - scale * (<s, query> + Margin) for each row of slices, stores the rows whose bound is
// at most cutoff in output, in order, and returns their count. A bound is clamped to the finite range, and NaN
// becomes its lower end. slices holds 1 to MaxScanRows rows.
func (t *CodeTable) Scan(slices []CodeSlice, cutoff float32, output *ScanOutput) (count int) {
	rowCount := 0
	for index := range slices {
		rowCount += int(slices[index].end - slices[index].start)
	}
	if rowCount > MaxScanRows {
		panic(fmt.Sprintf("the slices have %d rows, expected at most %d", rowCount, MaxScanRows))
	}
	return activeLevel.scanCodes(t, slices, cutoff, output)
}

func scanCodesPortable(table *CodeTable, slices []CodeSlice, cutoff float32, output *ScanOutput) (count int) {
	wordCount := len(table.entries) / 128
	for index, slice := range slices {
		for row := range slice.end - slice.start {
			const stride = 4 * GroupRows
			offset, sum := 4*GetRowOffset(slice.start%GroupRows+row, wordCount+1), int32(0)
			data := unsafe.Slice(slice.first, offset+wordCount*stride+4)[offset:]
			for word := range wordCount {
				entries, code := (*[128]byte)(table.entries[word*128:]), binary.LittleEndian.Uint32(data[word*stride:])
				sum += int32(
					entries[code&15]+entries[64+code>>4&15],
				) + int32(
					entries[16+code>>8&15]+entries[80+code>>12&15],
				) +
					int32(
						entries[32+code>>16&15]+entries[96+code>>20&15],
					) + int32(
					entries[48+code>>24&15]+entries[112+code>>28],
				)
			}
			factors := binary.LittleEndian.Uint32(data[wordCount*stride:])
			bias, scale := math.Float32frombits(factors), unpackScale(factors)
			bound := slice.Base + bias + scale*(-2*table.step*float32(sum)+(table.total-slice.Margin))
			if !(bound > -math.MaxFloat32) {
				bound = -math.MaxFloat32
			}
			if bound = min(bound, math.MaxFloat32); !(bound > cutoff) {
				output.Bounds[count], output.rows[count] = bound, uint32(index)<<rowOffsetBits|row
				count++
			}
		}
	}
	return count
}
