package main

import (
	"math"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// These are the constants of package simd.
const nibbleRowLookahead, nibbleRowScoreSize = 16, 12

func emitScoreNibbleRows() {
	declareFunction(
		"scoreNibbleRowsAVX2", "func(rows **byte, count int, query *int8, byteCount int, offset int32, scores *byte)")
	rows, remaining, query := loadPointer("rows"), loadInteger("count"), loadPointer("query")
	byteCount, scores := loadInteger("byteCount"), loadPointer("scores")
	offset := Load(Param("offset"), GP32())
	lowMask, ones := avx2.broadcastConstant(0x0f0f0f0f), avx2.broadcastConstant(0x00010001)
	Label("row")
	row, next, position, sums := Mem{Base: GP64()}, Mem{Base: GP64()}, GP64(), avx2.newZero()
	MOVQ(rows, row.Base)
	MOVQ(rows.Offset(8*nibbleRowLookahead), next.Base)
	XORQ(position, position)
	Label("block")
	low, high := YMM(), YMM()
	PREFETCHT0(next.Idx(position, 1))
	VMOVDQU(row.Idx(position, 1), low)
	VPSRLW(U8(4), low, high)
	VPAND(lowMask, low, low)
	VPAND(lowMask, high, high)
	VPMADDUBSW(query.Idx(position, 2), low, low)
	VPMADDUBSW(query.Idx(position, 2).Offset(32), high, high)
	VPADDW(low, high, high)
	VPMADDWD(ones, high, high)
	VPADDD(high, sums, sums)
	ADDQ(U8(32), position)
	CMPQ(position, byteCount)
	JB(LabelRef("block"))
	PREFETCHT0(next.Idx(position, 1).Offset(7))
	header, dot := GP64(), GP32()
	MOVQ(row.Idx(position, 1), header)
	MOVQ(header, scores)
	VMOVD(avx2.reduceLanes(sums, VPADDD), dot)
	ADDL(dot, dot)
	SUBL(offset, dot)
	MOVL(dot, scores.Offset(8))
	ADDQ(U8(nibbleRowScoreSize), scores.Base)
	ADDQ(U8(8), rows.Base)
	DECQ(remaining)
	JNZ(LabelRef("row"))
	emitReturn()
}

func emitQuantizeNibbles() {
	declareFunction("quantizeNibblesAVX2",
		"func(values *float32, count int, inverseStep float32, row *byte) (dot, squaredNorm float32)")
	values, remaining, row := loadPointer("values"), loadInteger("count"), loadPointer("row")
	broadcastValue := func(value float32) reg.VecVirtual { return avx2.broadcastConstant(math.Float32bits(value)) }
	inverseStep, eight, highest, center := avx2.broadcastFloat("inverseStep"),
		broadcastValue(8), broadcastValue(15), broadcastValue(7.5)
	zero, dot, squaredNorm := avx2.newZero(), avx2.newZero(), avx2.newZero()
	quantizeElements := func(first int) reg.VecVirtual {
		original, element, nibbles := YMM(), YMM(), YMM()
		VMOVUPS(values.Offset(4*first), original)
		VMULPS(inverseStep, original, element)
		VADDPS(eight, element, element)
		VMAXPS(zero, element, element)
		VMINPS(highest, element, element)
		VCVTTPS2DQ(element, nibbles)
		VCVTDQ2PS(nibbles, element)
		VSUBPS(center, element, element)
		VFMADD231PS(element, original, dot)
		VFMADD231PS(element, element, squaredNorm)
		return nibbles
	}
	Label("block")
	for first := 0; first < 32; first += 8 {
		low, high := quantizeElements(first), quantizeElements(32+first)
		VPSLLD(U8(4), high, high)
		VPOR(high, low, low)
		VEXTRACTI128(U8(1), low, high.AsX())
		VPACKUSDW(high.AsX(), low.AsX(), low.AsX())
		VPACKUSWB(low.AsX(), low.AsX(), low.AsX())
		VMOVQ(low.AsX(), row.Offset(first))
	}
	ADDQ(U32(4*64), values.Base)
	ADDQ(U8(32), row.Base)
	SUBQ(U8(64), remaining)
	JG(LabelRef("block"))
	storeFloat(avx2.reduceLanes(dot, VADDPS), 0)
	storeFloat(avx2.reduceLanes(squaredNorm, VADDPS), 1)
	emitReturn()
}
