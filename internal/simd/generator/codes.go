package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// emitScanCodes emits the loop over blocks. sumWords adds the table entries of one block, advances
// data past the block's code words, and returns the int32 sums of its 16 rows.
func (t target) emitScanCodes(prepare func(), sumWords func(data, table Mem, wordCount, stride reg.Register) []reg.VecVirtual) {
	declareFunction("scanCodes"+t.suffix,
		"func(data, table *byte, wordCount, rowCount, lastStride int, multiplier, addend, base, threshold float32, bounds *float32) uint64")
	prepare()
	data, bounds, remaining := loadPointer("data"), loadPointer("bounds"), loadInteger("rowCount")
	lastStride, result, row := loadInteger("lastStride"), GP64(), GP64()
	SHLQ(U8(2), lastStride)
	XORQ(result, result)
	XORQ(row, row)
	Label("block")
	stride := GP64()
	MOVQ(U32(64), stride)
	CMPQ(remaining, U8(16))
	CMOVQLT(lastStride, stride)
	for index, sum := range sumWords(data, loadPointer("table"), loadInteger("wordCount"), stride) {
		offset, bound := index*t.width, t.newVector()
		VCVTDQ2PS(sum, sum)
		VFMADD132PS(t.broadcastFloat("multiplier"), t.broadcastFloat("addend"), sum)
		VADDPS(data.Offset(offset), t.broadcastFloat("base"), bound)
		VFMADD231PS(data.Idx(stride, 1).Offset(offset), sum, bound)
		VMOVUPS(bound, bounds.Idx(row, 4))
		bits := t.compareAtMost(bound, t.broadcastFloat("threshold"))
		SHLXQ(row, bits, bits)
		ORQ(bits, result)
		ADDQ(U8(t.width/4), row)
	}
	LEAQ(data.Idx(stride, 2), data.Base)
	SUBQ(U8(16), remaining)
	JG(LabelRef("block"))
	Store(result, ReturnIndex(0))
	emitReturn()
}

// emitScanCodesAVX512 looks up the 8 nibbles of each row's word with two VPERMB. Bits 4 and 5 of an
// index select the table of the byte's position in the word.
func emitScanCodesAVX512() {
	var nibbleMask, positions, ones reg.VecVirtual
	avx512.emitScanCodes(func() {
		nibbleMask, positions, ones = avx512.broadcastConstant(0x0f0f0f0f), avx512.broadcastConstant(0x30201000), avx512.broadcastConstant(0x01010101)
	}, func(data, table Mem, wordCount, stride reg.Register) []reg.VecVirtual {
		const andThenOr = U8(0xea)
		sum, low, high := avx512.newZero(), ZMM(), ZMM()
		Label("word")
		VMOVDQU32(data, low)
		VPSRLD(U8(4), low, high)
		VPTERNLOGD(andThenOr, positions, nibbleMask, low)
		VPTERNLOGD(andThenOr, positions, nibbleMask, high)
		VPERMB(table, low, low)
		VPERMB(table.Offset(64), high, high)
		VPADDB(low, high, low)
		VPDPBUSD(ones, low, sum)
		ADDQ(stride, data.Base)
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
	}, func(data, table Mem, wordCount, stride reg.Register) []reg.VecVirtual {
		sums := []reg.VecVirtual{avx2.newZero(), avx2.newZero()}
		Label("group")
		partialSums := []reg.VecVirtual{avx2.newZero(), avx2.newZero()}
		Label("word")
		halves, entries := []reg.VecVirtual{YMM(), YMM()}, []reg.VecVirtual{YMM(), YMM()}
		for index, half := range halves {
			VMOVDQU(data.Offset(index*32), half)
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
		ADDQ(stride, data.Base)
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
