package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// tileBytes is the size of one 4-byte word of each of a tile's 128 rows.
const tileBytes = 512

func (t target) emitScoreTile() {
	declareFunction(
		"scoreTile"+t.suffix,
		"func(words *int8, sums *int32, scales, biases *float32, query *int8, wordCount int, multiplier float32, scores *float32) float32",
	)
	minimum := t.broadcastConstant(0x7f800000)
	// VPDPBUSD needs an unsigned query, so AVX-512 adds 128 to it and subtracts 128 * sums.
	// AVX2 moves the query's signs to the rows, so that VPMADDUBSW cannot saturate.
	constant := t.broadcastConstant(map[target]uint32{avx512: 0x80808080, avx2: 0x00010001}[t])
	var dots [8]reg.VecVirtual
	for start := 0; start < tileBytes; start += len(dots) * t.width {
		for index := range dots {
			dots[index] = t.newZero()
		}
		words, query, remaining := loadPointer("words"), loadPointer("query"), loadInteger("wordCount")
		loop := fmt.Sprint("word", start)
		Label(loop)
		word, unsigned := t.newVector(), t.newVector()
		VPBROADCASTD(query, word)
		if t == avx512 {
			VPXORD(constant, word, unsigned)
		} else {
			VPABSB(word, unsigned)
		}
		for index, dot := range dots {
			rows := words.Offset(start + index*t.width)
			if t == avx512 {
				VPDPBUSD(rows, unsigned, dot)
				continue
			}
			products := YMM()
			VMOVDQU(rows, products)
			VPSIGNB(word, products, products)
			VPMADDUBSW(products, unsigned, products)
			VPMADDWD(constant, products, products)
			VPADDD(products, dot, dot)
		}
		ADDQ(U32(tileBytes), words.Base)
		ADDQ(U8(4), query.Base)
		DECQ(remaining)
		JNZ(LabelRef(loop))

		sums, scales, biases, scores := loadPointer(
			"sums",
		), loadPointer(
			"scales",
		), loadPointer(
			"biases",
		), loadPointer(
			"scores",
		)
		multiplier := t.broadcastFloat("multiplier")
		for index, dot := range dots {
			offset := start + index*t.width
			if t == avx512 {
				correction := ZMM()
				VPSLLD(U8(7), sums.Offset(offset), correction)
				VPSUBD(correction, dot, dot)
			}
			VCVTDQ2PS(dot, dot)
			VMULPS(scales.Offset(offset), dot, dot)
			VFMADD213PS(biases.Offset(offset), multiplier, dot)
			VMOVUPS(dot, scores.Offset(offset))
			VMINPS(minimum, dot, minimum)
		}
	}
	storeFloat(t.reduceLanes(minimum, VMINPS), 0)
	emitReturn()
}
