package main

import (
	"fmt"

	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

func (t target) emitReductions() {
	t.emitReduction("dot", "float32", []string{"dot"}, func(left reg.VecVirtual, right Mem, sums []reg.VecVirtual) {
		VFMADD231PS(right, left, sums[0])
	})
	t.emitReduction(
		"squaredL2",
		"float32",
		[]string{"distance"},
		func(left reg.VecVirtual, right Mem, sums []reg.VecVirtual) {
			VSUBPS(right, left, left)
			VFMADD231PS(left, left, sums[0])
		},
	)
	t.emitReduction(
		"dotAndNorm",
		"float32",
		[]string{"dot", "squaredNorm"},
		func(left reg.VecVirtual, right Mem, sums []reg.VecVirtual) {
			values := t.newVector()
			VMOVUPS(right, values)
			VFMADD231PS(values, left, sums[0])
			VFMADD231PS(values, values, sums[1])
		},
	)
	t.emitReduction("dotInt8", "int8", []string{"dot"}, func(left reg.VecVirtual, right Mem, sums []reg.VecVirtual) {
		values := t.newVector()
		VPMOVSXBD(right, values)
		VCVTDQ2PS(values, values)
		VFMADD231PS(values, left, sums[0])
	})
}

// emitReduction emits a sum over count elements, where count is a multiple of 16.
func (t target) emitReduction(
	name, rightType string,
	results []string,
	accumulate func(reg.VecVirtual, Mem, []reg.VecVirtual),
) {
	resultList := ""
	for _, result := range results {
		resultList += result + " float32,"
	}
	declareFunction(name+t.suffix, fmt.Sprintf("func(left *float32, right *%s, count int) (%s)", rightType, resultList))
	left, right, count := loadPointer("left"), loadPointer("right"), loadInteger("count")
	lanes, rightWidth := t.width/4, t.width
	if rightType == "int8" {
		rightWidth = lanes
	}
	var sums [4][]reg.VecVirtual
	for index := range sums {
		for range results {
			sums[index] = append(sums[index], t.newZero())
		}
	}
	for _, unroll := range []int{len(sums), 1} {
		loop, done := fmt.Sprint("loop", unroll), fmt.Sprint("done", unroll)
		Label(loop)
		CMPQ(count, U8(unroll*lanes))
		JL(LabelRef(done))
		for index := range unroll {
			values := t.newVector()
			VMOVUPS(left.Offset(index*t.width), values)
			accumulate(values, right.Offset(index*rightWidth), sums[index])
		}
		ADDQ(U32(unroll*t.width), left.Base)
		ADDQ(U32(unroll*rightWidth), right.Base)
		SUBQ(U8(unroll*lanes), count)
		JMP(LabelRef(loop))
		Label(done)
	}
	for result := range results {
		VADDPS(sums[1][result], sums[0][result], sums[0][result])
		VADDPS(sums[3][result], sums[2][result], sums[2][result])
		VADDPS(sums[2][result], sums[0][result], sums[0][result])
		storeFloat(t.reduceLanes(sums[0][result], VADDPS), result)
	}
	emitReturn()
}

func (t target) emitMaskAtMost() {
	declareFunction("maskAtMost"+t.suffix, "func(values *float32, masks *uint64, maskCount int, threshold float32) int")
	values, masks, remaining := loadPointer("values"), loadPointer("masks"), loadInteger("maskCount")
	threshold, total := t.broadcastFloat("threshold"), GP64()
	XORQ(total, total)
	Label("loop")
	mask := GP64()
	XORQ(mask, mask)
	for offset := 0; offset < 256; offset += t.width {
		vector := t.newVector()
		VMOVUPS(values.Offset(offset), vector)
		bits := t.compareAtMost(vector, threshold)
		SHLQ(U8(offset/4), bits)
		ORQ(bits, mask)
	}
	MOVQ(mask, masks)
	POPCNTQ(mask, mask)
	ADDQ(mask, total)
	ADDQ(U32(256), values.Base)
	ADDQ(U8(8), masks.Base)
	DECQ(remaining)
	JNZ(LabelRef("loop"))
	Store(total, ReturnIndex(0))
	emitReturn()
}

// compareAtMost returns one bit per lane that is not greater than threshold.
func (t target) compareAtMost(values, threshold reg.VecVirtual) reg.GPVirtual {
	bits := GP64()
	if t == avx512 {
		mask := K()
		VCMPPS(notGreater, threshold, values, mask)
		KMOVW(mask, bits.As32())
		return bits
	}
	mask := YMM()
	VCMPPS(notGreater, threshold, values, mask)
	VMOVMSKPS(mask, bits.As32())
	return bits
}

// emitHadamard emits the transform for AVX2 only; it takes under 1% of a search.
func emitHadamard() {
	declareFunction("transformHadamardAVX2", "func(values, factors *float32, count int)")
	values, factors, size := loadPointer("values"), loadPointer("factors"), loadInteger("count")
	SHLQ(U8(2), size)
	offset := GP64()
	XORQ(offset, offset)
	Label("lanes")
	vector, swapped, sum := YMM(), YMM(), YMM()
	VMOVUPS(values.Idx(offset, 1), vector)
	VMULPS(factors.Idx(offset, 1), vector, vector)
	for stage, upperLanes := range []U8{0xaa, 0xcc, 0xf0} {
		if stage < 2 {
			VPERMILPS([]U8{0xb1, 0x4e}[stage], vector, swapped)
		} else {
			VPERM2F128(U8(1), vector, vector, swapped)
		}
		VADDPS(vector, swapped, sum)
		VSUBPS(vector, swapped, vector)
		VBLENDPS(upperLanes, vector, sum, vector)
	}
	VMOVUPS(vector, values.Idx(offset, 1))
	ADDQ(U8(32), offset)
	CMPQ(offset, size)
	JB(LabelRef("lanes"))

	stride, upper, skip := GP64(), Mem{Base: GP64()}, GP64()
	MOVQ(U32(32), stride)
	Label("stage")
	LEAQ(values.Idx(stride, 1), upper.Base)
	XORQ(offset, offset)
	Label("pair")
	VMOVUPS(values.Idx(offset, 1), vector)
	VMOVUPS(upper.Idx(offset, 1), swapped)
	VADDPS(swapped, vector, sum)
	VSUBPS(swapped, vector, vector)
	VMOVUPS(sum, values.Idx(offset, 1))
	VMOVUPS(vector, upper.Idx(offset, 1))
	ADDQ(U8(32), offset)
	Comment("Skip the offsets that have the stride bit set.")
	MOVQ(offset, skip)
	ANDQ(stride, skip)
	ADDQ(skip, offset)
	CMPQ(offset, size)
	JB(LabelRef("pair"))
	ADDQ(stride, stride)
	CMPQ(stride, size)
	JB(LabelRef("stage"))
	emitReturn()
}
