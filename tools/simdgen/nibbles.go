package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// nibbleWordsSize is the size of one 4-byte word of each of a block's 16 rows.
const nibbleWordsSize = 64

func (t target) emitScoreNibbles() {
	declareFunction(
		"scoreNibbles"+t.suffix,
		"func(blocks *byte, query *int8, dimension, blockCount int, offset, multiplier, base float32, biases, scores *float32) float32",
	)
	blocks, biases, scores, blockCount := loadPointer(
		"blocks",
	), loadPointer(
		"biases",
	), loadPointer(
		"scores",
	), loadInteger(
		"blockCount",
	)
	minimum, lowMask := t.broadcastConstant(0x7f800000), t.broadcastConstant(0x0f0f0f0f)
	Label("block")
	var dots []reg.VecVirtual
	if t == avx512 {
		dots = emitNibbleDotsAVX512(blocks, lowMask)
	} else {
		dots = emitNibbleDotsAVX2(blocks, lowMask)
	}
	for index, dot := range dots {
		VCVTDQ2PS(dot, dot)
		VSUBPS(t.broadcastFloat("offset"), dot, dot)
		VMULPS(blocks.Offset(index*t.width), dot, dot)
		VFMADD213PS(biases.Offset(index*t.width), t.broadcastFloat("multiplier"), dot)
		VADDPS(t.broadcastFloat("base"), dot, dot)
		VMOVUPS(dot, scores.Offset(index*t.width))
		VMINPS(minimum, dot, minimum)
	}
	for _, pointer := range []Mem{blocks, biases, scores} {
		ADDQ(U8(nibbleWordsSize), pointer.Base)
	}
	DECQ(blockCount)
	JNZ(LabelRef("block"))
	storeFloat(t.reduceLanes(minimum, VMINPS), 0)
	emitReturn()
}

// emitElementLoop calls emitStep for each 32 elements of one block, and advances blocks to its scales.
func emitElementLoop(blocks Mem, emitStep func(query Mem)) {
	query, remaining := loadPointer("query"), loadInteger("dimension")
	Label("elements")
	emitStep(query)
	ADDQ(U32(4*nibbleWordsSize), blocks.Base)
	ADDQ(U8(32), query.Base)
	SUBQ(U8(32), remaining)
	JG(LabelRef("elements"))
}

func emitNibbleDotsAVX512(blocks Mem, lowMask reg.VecVirtual) []reg.VecVirtual {
	var lowSums, highSums [4]reg.VecVirtual
	for index := range lowSums {
		lowSums[index], highSums[index] = avx512.newZero(), avx512.newZero()
	}
	emitElementLoop(blocks, func(query Mem) {
		for index := range lowSums {
			low, high := ZMM(), ZMM()
			VMOVDQU64(blocks.Offset(index*nibbleWordsSize), high)
			VPANDD(high, lowMask, low)
			VPANDND(high, lowMask, high)
			VPDPBUSD_BCST(query.Offset(8*index), low, lowSums[index])
			VPDPBUSD_BCST(query.Offset(8*index+4), high, highSums[index])
		}
	})
	for index := 1; index < len(lowSums); index++ {
		VPADDD(lowSums[index], lowSums[0], lowSums[0])
		VPADDD(highSums[index], highSums[0], highSums[0])
	}
	Comment("The high nibbles were not shifted.")
	VPSRAD(U8(4), highSums[0], highSums[0])
	VPADDD(highSums[0], lowSums[0], lowSums[0])
	return lowSums[:1]
}

// emitNibbleDotsAVX2 adds 16 products in each int16, which is at most 16 * 15 * 127.
func emitNibbleDotsAVX2(blocks Mem, lowMask reg.VecVirtual) []reg.VecVirtual {
	dots, ones := []reg.VecVirtual{avx2.newZero(), avx2.newZero()}, avx2.broadcastConstant(0x00010001)
	emitElementLoop(blocks, func(query Mem) {
		sums := []reg.VecVirtual{avx2.newZero(), avx2.newZero()}
		for index := range 4 {
			lowCodes, highCodes := YMM(), YMM()
			VPBROADCASTD(query.Offset(8*index), lowCodes)
			VPBROADCASTD(query.Offset(8*index+4), highCodes)
			for half, sum := range sums {
				low, high := YMM(), YMM()
				VMOVDQU(blocks.Offset(index*nibbleWordsSize+half*avx2.width), low)
				VPSRLW(U8(4), low, high)
				VPAND(lowMask, low, low)
				VPAND(lowMask, high, high)
				VPMADDUBSW(lowCodes, low, low)
				VPMADDUBSW(highCodes, high, high)
				VPADDW(low, sum, sum)
				VPADDW(high, sum, sum)
			}
		}
		for half, sum := range sums {
			VPMADDWD(ones, sum, sum)
			VPADDD(sum, dots[half], dots[half])
		}
	})
	return dots
}
