package simd

import (
	"encoding/binary"
	"math"
	"math/bits"
	"slices"
	"unsafe"
)

// Codes are stored in groups of 4 rows, as columns of one 4-byte word per row: a column for each 32
// dimensions, then one of factors. So one row lies in few cache lines, and a column in one register.
const (
	// GroupRows is the number of rows in a group.
	GroupRows = 4
	// rowOffsetBits hold a row's offset from the first group of its slice, and the next bits the index of the slice.
	rowOffsetBits = 16
	// MaxSliceRows bounds the rows of a CodeSlice, and MaxSliceCount the slices of a Scan.
	MaxSliceRows, MaxSliceCount = 4096, 4096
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

// CountDifferentSigns returns the number of dimensions in which two residuals have different signs.
func (c RowCode) CountDifferentSigns(other RowCode) (count int) {
	other = other[:len(c)]
	for offset := 0; offset < len(c)-4; offset += 4 * GroupRows {
		count += bits.OnesCount32(binary.LittleEndian.Uint32(c[offset:]) ^ binary.LittleEndian.Uint32(other[offset:]))
	}
	return count
}

func unpackScale(factors uint32) float32 {
	return math.Float32frombits(factors % (1 << scaleBits) << scaleShift)
}

// ListTerms is what the slices of one list share.
type ListTerms struct {
	Base, Margin float32
	// These identify the list to the caller of Scan.
	List, Rank uint32
}

// CodeSlice is consecutive rows for Scan. The kernels depend on the offsets of its fields.
type CodeSlice struct {
	// first is the first byte of the rows' groups.
	first *byte
	ListTerms
	start, end uint32
	// Source identifies the codes to the caller of Scan.
	Source uint32
}

// SetRows selects the positions [start, end) of codes, 1 to MaxSliceRows. rowSize is the bytes per row of the
// table that scans the slice.
func (s *CodeSlice) SetRows(codes []byte, rowSize int, start, end uint32) {
	_ = codes[(int((end-1)|(GroupRows-1))+1)*rowSize-1]
	s.first, s.start, s.end = &codes[int(start&^(GroupRows-1))*rowSize], start, end
}

// GetRange returns the positions that SetRows has selected.
func (s *CodeSlice) GetRange() (start, end uint32) { return s.start, s.end }

// GetCode returns the row at one of the slice's positions.
func (s *CodeSlice) GetCode(rowSize int, position uint32) RowCode {
	first := s.start &^ (GroupRows - 1)
	return GetRowCode(unsafe.Slice(s.first, int((s.end-1)|(GroupRows-1)+1-first)*rowSize), rowSize, position-first)
}

// ScanOutput holds the rows that have passed calls of Scan. The zero value is empty.
type ScanOutput struct {
	Bounds []float32
	// rows has the capacity of Bounds. See rowOffsetBits for its entries.
	rows  []uint32
	masks []uint64
	// queue is the scratch memory of the kernels.
	queue *groupQueue
}

// reserveRows leaves padding, which lets a kernel store whole vectors, and MaskAtMost read whole masks.
func (o *ScanOutput) reserveRows(count int) {
	if capacity := len(o.Bounds) + count + 64; capacity > cap(o.Bounds) {
		o.Bounds = append(make([]float32, 0, 2*capacity), o.Bounds...)
		o.rows = append(o.rows, make([]uint32, 2*capacity-len(o.rows))...)
		o.masks = make([]uint64, 2*capacity/64)
	}
}

// LocateRow returns the index of the slice and the position of the row of Bounds[index]. slices is the argument of Scan.
func (o *ScanOutput) LocateRow(slices []CodeSlice, index int) (slice, position uint32) {
	row := o.rows[index]
	return row >> rowOffsetBits, slices[row>>rowOffsetBits].start&^(GroupRows-1) + row%(1<<rowOffsetBits)
}

// MaskAtMost returns a bit for each row whose bound is at most cutoff, and their count. The output is not empty. The
// masks are valid until the next call of any method but LocateRow.
func (o *ScanOutput) MaskAtMost(cutoff float32) (masks []uint64, count int) {
	masks = o.masks[:(len(o.Bounds)+63)/64]
	count = MaskAtMost(o.Bounds[:64*len(masks)], masks, cutoff)
	last := &masks[len(masks)-1]
	excess := *last &^ (math.MaxUint64 >> (uint(-len(o.Bounds)) % 64))
	*last ^= excess
	return masks, count - bits.OnesCount64(excess)
}

// RetainAtMost removes the rows whose bound exceeds cutoff.
func (o *ScanOutput) RetainAtMost(cutoff float32) {
	if len(o.Bounds) == 0 {
		return
	}
	masks, _ := o.MaskAtMost(cutoff)
	bounds, rows, count := o.Bounds, o.rows, 0
	for word, mask := range masks {
		for ; mask != 0; mask &= mask - 1 {
			index := 64*word + bits.TrailingZeros64(mask)
			bounds[count], rows[count] = bounds[index], rows[index]
			count++
		}
	}
	o.Bounds = bounds[:count]
}

// CodeTable is a quantized query, as one 16-entry lookup table for each 4 dimensions.
type CodeTable struct {
	// entries holds 128 bytes per code word, in the order of locateTable. An entry is at most 127, so that two can be
	// added in a byte.
	entries   []byte
	level     level
	wordCount int
	// For a code with signs s, <s, query> is about 2 * step * (sum of entries) - total.
	step, total float32
}

// Build quantizes query, whose length is a positive multiple of 32.
func (t *CodeTable) Build(query []float32) { t.buildAtLevel(activeLevel, query) }

// locateTable returns the offset of the table of one nibble of a code, in the order in which the kernel of l loads them.
func (l level) locateTable(nibble uint) uint {
	if l == levelAVX2 {
		return nibble/16*256 + nibble%8*32 + nibble/8%2*16
	}
	return nibble/8*128 + nibble%2*64 + nibble%8/2*16
}

func (t *CodeTable) buildAtLevel(l level, query []float32) {
	t.level, t.wordCount = l, len(query)/32
	// The AVX2 kernel reads the tables of an even number of words.
	size := 128 * (t.wordCount + t.wordCount%2)
	t.entries = slices.Grow(t.entries[:0], size)[:size]
	if t.wordCount%2 != 0 {
		clear(t.entries[size-256:])
	}
	var maximum float32
	for start := 0; start < len(query); start += 4 {
		group := (*[4]float32)(query[start:])
		if sum := Abs(group[0]) + Abs(group[1]) + Abs(group[2]) + Abs(group[3]); sum > maximum {
			maximum = sum
		}
	}
	// Rounding adds at most 2 to a group's sum.
	t.step = max(maximum/125, 1e-37)
	inverse, total := 1/t.step, int64(0)
	for nibble := range uint(len(query) / 4) {
		group := (*[4]float32)(query[4*nibble:])
		first, firstMagnitude := quantizeElement(group[0], inverse)
		second, secondMagnitude := quantizeElement(group[1], inverse)
		third, thirdMagnitude := quantizeElement(group[2], inverse)
		fourth, fourthMagnitude := quantizeElement(group[3], inverse)
		// Entry 0 sums the negative elements' magnitudes, and each bit of an index adds its element. A byte of a
		// multiplier is 1 if its index has the bit.
		const ones = 0x0101010101010101
		magnitude := firstMagnitude + secondMagnitude + thirdMagnitude + fourthMagnitude
		low := (magnitude-first-second-third-fourth)>>1*ones +
			first*0x0100010001000100 + second*0x0101000001010000 + third*0x0101010100000000
		table := (*[16]byte)(t.entries[l.locateTable(nibble):])
		binary.LittleEndian.PutUint64(table[:], uint64(low))
		binary.LittleEndian.PutUint64(table[8:], uint64(low+fourth*ones))
		total += magnitude
	}
	t.total = float32(total) * t.step
}

func quantizeElement(value, inverseStep float32) (steps, magnitude int64) {
	magnitude = int64(int32(Abs(value)*inverseStep+0.5)) & 127
	sign := int64(int32(math.Float32bits(value)) >> 31)
	return magnitude ^ sign - sign, magnitude
}

// Abs returns the absolute value without a branch.
func Abs(value float32) float32 { return math.Float32frombits(math.Float32bits(value) &^ (1 << 31)) }

// GetErrorVariance returns the variance that quantization adds to <s, query>.
func (t *CodeTable) GetErrorVariance() float32 {
	return t.step * t.step * float32(32*t.wordCount) / 12
}

// Scan computes Base + bias - scale * (<s, query> + Margin) for each row of slices[first:], and appends the rows whose
// bound is at most cutoff to output, in any order. A bound is clamped to the finite range, and NaN becomes its lower end.
// first is an index of slices, which has at most MaxSliceCount elements.
func (t *CodeTable) Scan(slices []CodeSlice, first int, cutoff float32, output *ScanOutput) {
	t.level.scanCodes(t, slices[first:], uint32(first)<<rowOffsetBits, cutoff, output)
}

func scanCodesPortable(table *CodeTable, slices []CodeSlice, firstTag uint32, cutoff float32, output *ScanOutput) {
	const stride = 4 * GroupRows
	for index := range slices {
		slice := &slices[index]
		output.reserveRows(int(slice.end - slice.start))
		for position := slice.start; position < slice.end; position++ {
			data, sum := slice.GetCode(4*(table.wordCount+1), position), int32(0)
			for word := range table.wordCount {
				entries, code := (*[128]byte)(table.entries[word*128:]), binary.LittleEndian.Uint32(data[word*stride:])
				sum += int32(entries[code&15] + entries[64+code>>4&15])
				sum += int32(entries[16+code>>8&15] + entries[80+code>>12&15])
				sum += int32(entries[32+code>>16&15] + entries[96+code>>20&15])
				sum += int32(entries[48+code>>24&15] + entries[112+code>>28])
			}
			factors := binary.LittleEndian.Uint32(data[table.wordCount*stride:])
			bias, scale := math.Float32frombits(factors), unpackScale(factors)
			bound := slice.Base + bias + scale*(-2*table.step*float32(sum)+(table.total-slice.Margin))
			if !(bound > -math.MaxFloat32) {
				bound = -math.MaxFloat32
			}
			if bound = min(bound, math.MaxFloat32); !(bound > cutoff) {
				output.rows[len(output.Bounds)] = firstTag + uint32(
					index,
				)<<rowOffsetBits + position - slice.start&^(GroupRows-1)
				output.Bounds = append(output.Bounds, bound)
			}
		}
	}
}
