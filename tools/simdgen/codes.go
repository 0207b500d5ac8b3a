package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// The layout of simd.CodeBlock and of its codes.
const (
	blockBaseOffset, blockMarginOffset, blockRowsOffset = 8, 12, 16
	blockSize                                           = 32
	columnBytes                                         = 16
	scaleBits                                           = 13
)

// blockCursor addresses one column of each of a block's four groups.
type blockCursor struct {
	groups [4]Mem
	offset reg.Register
}

// newBlockCursor starts at the first column. The first group stands in for one without a selected row.
func newBlockCursor(block Mem, groupBytes reg.Register) blockCursor {
	first, next, rows, cursor := GP64(), GP64(), GP32(), blockCursor{offset: GP64()}
	MOVQ(block, first)
	MOVQ(first, next)
	MOVWLZX(block.Offset(blockRowsOffset), rows)
	cursor.groups[0] = Mem{Base: first}.Idx(cursor.offset, 1)
	for index := 1; index < len(cursor.groups); index++ {
		group := GP64()
		ADDQ(groupBytes, next)
		MOVQ(first, group)
		TESTL(U32(15<<(4*index)), rows)
		CMOVQNE(next, group)
		cursor.groups[index] = Mem{Base: group}.Idx(cursor.offset, 1)
	}
	XORQ(cursor.offset, cursor.offset)
	return cursor
}

// loadColumn returns vector number index of the current column.
func (t target) loadColumn(cursor blockCursor, index int) reg.VecVirtual {
	vector, groups := t.newVector(), cursor.groups[index*t.width/columnBytes:]
	VMOVDQU(groups[0], vector.AsX())
	VINSERTI128(U8(1), groups[1], vector.AsY(), vector.AsY())
	if t == avx512 {
		VINSERTI32X4(U8(2), groups[2], vector, vector)
		VINSERTI32X4(U8(3), groups[3], vector, vector)
	}
	return vector
}

// prefetchBlock touches each cache line of the selected groups, which are aligned to a column.
func prefetchBlock(label string, block Mem, groupBytes reg.Register) {
	cursor := newBlockCursor(block, groupBytes)
	prefetchColumn := func() {
		for _, group := range cursor.groups {
			PREFETCHT0(group.Offset(-columnBytes))
		}
	}
	ADDQ(U8(columnBytes), cursor.offset)
	Label(label)
	prefetchColumn()
	ADDQ(U8(64), cursor.offset)
	CMPQ(cursor.offset, groupBytes)
	JB(LabelRef(label))
	MOVQ(groupBytes, cursor.offset)
	prefetchColumn()
}

func (t target) broadcastMemory(address Mem) reg.VecVirtual {
	vector := t.newVector()
	VBROADCASTSS(address, vector)
	return vector
}

// emitScanCodes emits the loop over blocks. sumWords adds the table entries of one block, advances
// the cursor past the block's code words, and returns the int32 sums of its 16 rows.
func (t target) emitScanCodes(prepare func(), sumWords func(cursor blockCursor, table Mem, wordCount reg.Register) []reg.VecVirtual) {
	declareFunction("scanCodes"+t.suffix,
		"func(blocks, table *byte, blockCount, lookahead, wordCount int, multiplier, total float32, bounds *float32) float32")
	limits := GLOBL("boundLimits"+t.suffix, RODATA|NOPTR)
	for index, value := range []U32{0xff7fffff, 0x7f7fffff, 0x7f800000} {
		DATA(4*index, value)
	}
	lowest, highest, infinity := limits, limits.Offset(4), limits.Offset(8)
	prepare()
	block, bounds, end, groupBytes := loadPointer("blocks"), loadPointer("bounds"), loadInteger("blockCount"), loadInteger("wordCount")
	INCQ(groupBytes)
	IMUL3Q(U8(columnBytes), groupBytes, groupBytes)
	upcoming, firstEnd := loadPointer("blocks"), loadInteger("lookahead")
	for _, count := range []reg.Register{end, firstEnd} {
		IMUL3Q(U8(blockSize), count, count)
		ADDQ(block.Base, count)
	}
	Label("first")
	prefetchBlock("firstLine", upcoming, groupBytes)
	ADDQ(U8(blockSize), upcoming.Base)
	CMPQ(upcoming.Base, firstEnd)
	JB(LabelRef("first"))
	minimum := t.broadcastMemory(infinity)
	Label("block")
	CMPQ(upcoming.Base, end)
	JAE(LabelRef("scan"))
	prefetchBlock("line", upcoming, groupBytes)
	ADDQ(U8(blockSize), upcoming.Base)
	Label("scan")
	cursor := newBlockCursor(block, groupBytes)
	for index, sum := range sumWords(cursor, loadPointer("table"), loadInteger("wordCount")) {
		offset, addend, bound := index*t.width, t.broadcastFloat("total"), t.broadcastMemory(block.Offset(blockBaseOffset))
		VSUBPS(t.broadcastMemory(block.Offset(blockMarginOffset)), addend, addend)
		VCVTDQ2PS(sum, sum)
		VFMADD132PS(t.broadcastFloat("multiplier"), addend, sum)
		factors := t.loadColumn(cursor, index)
		VADDPS(factors, bound, bound)
		VPSLLD(U8(32-scaleBits), factors, factors)
		VPSRLD(U8(1), factors, factors)
		VFMADD231PS(factors, sum, bound)
		Comment("NaN becomes the lowest value.")
		VMAXPS(t.broadcastMemory(lowest), bound, bound)
		VMINPS(t.broadcastMemory(highest), bound, bound)
		t.blendRows(block.Offset(blockRowsOffset), index, t.broadcastMemory(infinity), bound)
		VMOVUPS(bound, bounds.Offset(offset))
		VMINPS(bound, minimum, minimum)
	}
	ADDQ(U8(64), bounds.Base)
	ADDQ(U8(blockSize), block.Base)
	CMPQ(block.Base, end)
	JB(LabelRef("block"))
	storeFloat(t.reduceLanes(minimum, VMINPS), 0)
	emitReturn()
}

// blendRows sets the lanes of values to those of fallback where their bit in the 16-bit mask at rows
// is clear. values is vector number index of a block.
func (t target) blendRows(rows Mem, index int, fallback, values reg.VecVirtual) {
	if t == avx512 {
		mask := K()
		KMOVW(rows, mask)
		VBLENDMPS(values, fallback, mask, values)
		return
	}
	shifts := GLOBL(fmt.Sprint("rowShifts", index), RODATA|NOPTR)
	for lane := range 8 {
		DATA(4*lane, U32(31-8*index-lane))
	}
	signs := YMM()
	VPBROADCASTW(rows, signs)
	VPSLLVD(shifts, signs, signs)
	VBLENDVPS(signs, values, fallback, values)
}

// emitScanCodesAVX512 looks up the 8 nibbles of each row's word with two VPERMB. Bits 4 and 5 of an
// index select the table of the byte's position in the word.
func emitScanCodesAVX512() {
	var nibbleMask, positions, ones reg.VecVirtual
	avx512.emitScanCodes(func() {
		nibbleMask, positions, ones = avx512.broadcastConstant(0x0f0f0f0f), avx512.broadcastConstant(0x30201000), avx512.broadcastConstant(0x01010101)
	}, func(cursor blockCursor, table Mem, wordCount reg.Register) []reg.VecVirtual {
		const andThenOr = U8(0xea)
		sum, high := avx512.newZero(), ZMM()
		Label("word")
		low := avx512.loadColumn(cursor, 0)
		VPSRLD(U8(4), low, high)
		VPTERNLOGD(andThenOr, positions, nibbleMask, low)
		VPTERNLOGD(andThenOr, positions, nibbleMask, high)
		VPERMB(table, low, low)
		VPERMB(table.Offset(64), high, high)
		VPADDB(low, high, low)
		VPDPBUSD(ones, low, sum)
		ADDQ(U8(columnBytes), cursor.offset)
		SUBQ(I8(-128), table.Base)
		DECQ(wordCount)
		JNZ(LabelRef("word"))
		return []reg.VecVirtual{sum}
	})
}

// emitScanCodesAVX2 transposes the words, so that each 128-bit lane holds one byte position of all
// 16 rows and VPSHUFB can use that position's table.
func emitScanCodesAVX2() {
	transpose := GLOBL("transposeIndexes", RODATA|NOPTR)
	for index, value := range []U64{0x0d0905010c080400, 0x0f0b07030e0a0602, 0x0703050106020400} {
		DATA(index*8, value)
	}
	var byteOrder, wordOrder, nibbleMask, ones reg.VecVirtual
	avx2.emitScanCodes(func() {
		byteOrder, wordOrder = YMM(), YMM()
		VBROADCASTI128(transpose, byteOrder)
		VPMOVZXBD(transpose.Offset(16), wordOrder)
		nibbleMask, ones = avx2.broadcastConstant(0x0f0f0f0f), avx2.broadcastConstant(0x01010101)
	}, func(cursor blockCursor, table Mem, wordCount reg.Register) []reg.VecVirtual {
		sums := []reg.VecVirtual{avx2.newZero(), avx2.newZero()}
		Label("group")
		partialSums := []reg.VecVirtual{avx2.newZero(), avx2.newZero()}
		Label("word")
		halves, entries := []reg.VecVirtual{avx2.loadColumn(cursor, 0), avx2.loadColumn(cursor, 1)}, []reg.VecVirtual{YMM(), YMM()}
		for _, half := range halves {
			VPSHUFB(byteOrder, half, half)
			VPERMD(half, wordOrder, half)
		}
		Comment("The lanes become bytes 0 and 1 of the word, and bytes 2 and 3.")
		VPUNPCKLQDQ(halves[1], halves[0], entries[0])
		VPUNPCKHQDQ(halves[1], halves[0], entries[1])
		for index, low := range entries {
			high, lookup := YMM(), YMM()
			VPSRLW(U8(4), low, high)
			for nibble, indexes := range []reg.VecVirtual{low, high} {
				VPAND(nibbleMask, indexes, indexes)
				VMOVDQU(table.Offset(nibble*64+index*32), lookup)
				VPSHUFB(indexes, lookup, indexes)
			}
			VPADDB(high, low, low)
		}
		VPUNPCKLBW(entries[1], entries[0], halves[0])
		VPUNPCKHBW(entries[1], entries[0], halves[1])
		for index, half := range halves {
			VPMADDUBSW(ones, half, half)
			VPADDW(half, partialSums[index], partialSums[index])
		}
		ADDQ(U8(columnBytes), cursor.offset)
		SUBQ(I8(-128), table.Base)
		DECQ(wordCount)
		Comment("The 16-bit sums hold at most 64 words.")
		TESTQ(U32(63), wordCount)
		JNZ(LabelRef("word"))
		for index, partialSum := range partialSums {
			upper := YMM()
			VEXTRACTI128(U8(1), partialSum, upper.AsX())
			VPADDW(partialSum.AsX(), upper.AsX(), upper.AsX())
			VPMOVZXWD(upper.AsX(), upper)
			VPADDD(upper, sums[index], sums[index])
		}
		TESTQ(wordCount, wordCount)
		JNZ(LabelRef("group"))
		return sums
	})
}
