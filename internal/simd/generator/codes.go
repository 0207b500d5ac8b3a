package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// The layout of simd.CodeBlock.
const (
	blockBaseOffset, blockMarginOffset = 8, 12
	blockStrideOffset, blockRowsOffset = 16, 18
	blockSize                          = 32
)

// blockCursor walks the columns of one block, and prefetches those of a later block.
type blockCursor struct {
	data, upcoming         Mem
	stride, upcomingStride reg.Register
}

func (c blockCursor) advanceColumn() {
	PREFETCHT0(c.upcoming)
	ADDQ(c.stride, c.data.Base)
	ADDQ(c.upcomingStride, c.upcoming.Base)
}

func loadBlock(block reg.Register) (data Mem, stride reg.Register) {
	data, stride = Mem{Base: GP64()}, GP64()
	MOVQ(Mem{Base: block}, data.Base)
	MOVWQZX(Mem{Base: block, Disp: blockStrideOffset}, stride)
	return data, stride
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
	block, bounds, last, upcomingBlock := loadPointer("blocks"), loadPointer("bounds"), loadInteger("blockCount"), loadInteger("lookahead")
	for _, count := range []reg.Register{last, upcomingBlock} {
		IMUL3Q(U8(blockSize), count, count)
		ADDQ(block.Base, count)
	}
	SUBQ(U8(blockSize), last)
	minimum := t.broadcastMemory(infinity)
	Label("block")
	CMPQ(upcomingBlock, last)
	CMOVQHI(last, upcomingBlock)
	var cursor blockCursor
	cursor.data, cursor.stride = loadBlock(block.Base)
	cursor.upcoming, cursor.upcomingStride = loadBlock(upcomingBlock)
	sums := sumWords(cursor, loadPointer("table"), loadInteger("wordCount"))
	PREFETCHT0(cursor.upcoming)
	PREFETCHT0(cursor.upcoming.Idx(cursor.upcomingStride, 1))
	PREFETCHT0(cursor.upcoming.Idx(cursor.upcomingStride, 2).Offset(-1))
	for index, sum := range sums {
		offset, addend, bound := index*t.width, t.broadcastFloat("total"), t.broadcastMemory(block.Offset(blockBaseOffset))
		VSUBPS(t.broadcastMemory(block.Offset(blockMarginOffset)), addend, addend)
		VCVTDQ2PS(sum, sum)
		VFMADD132PS(t.broadcastFloat("multiplier"), addend, sum)
		VADDPS(cursor.data.Offset(offset), bound, bound)
		VFMADD231PS(cursor.data.Idx(cursor.stride, 1).Offset(offset), sum, bound)
		Comment("NaN becomes the lowest value.")
		VMAXPS(t.broadcastMemory(lowest), bound, bound)
		VMINPS(t.broadcastMemory(highest), bound, bound)
		t.blendRows(block.Offset(blockRowsOffset), index, t.broadcastMemory(infinity), bound)
		VMOVUPS(bound, bounds.Offset(offset))
		VMINPS(bound, minimum, minimum)
	}
	ADDQ(U8(64), bounds.Base)
	ADDQ(U8(blockSize), upcomingBlock)
	ADDQ(U8(blockSize), block.Base)
	CMPQ(block.Base, last)
	JLS(LabelRef("block"))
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
		sum, low, high := avx512.newZero(), ZMM(), ZMM()
		Label("word")
		VMOVDQU32(cursor.data, low)
		VPSRLD(U8(4), low, high)
		VPTERNLOGD(andThenOr, positions, nibbleMask, low)
		VPTERNLOGD(andThenOr, positions, nibbleMask, high)
		VPERMB(table, low, low)
		VPERMB(table.Offset(64), high, high)
		VPADDB(low, high, low)
		VPDPBUSD(ones, low, sum)
		cursor.advanceColumn()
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
		halves, entries := []reg.VecVirtual{YMM(), YMM()}, []reg.VecVirtual{YMM(), YMM()}
		for index, half := range halves {
			VMOVDQU(cursor.data.Offset(index*32), half)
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
		cursor.advanceColumn()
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
