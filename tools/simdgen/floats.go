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
// hadamardRegisterCount vectors pass the first stages of a Hadamard transform in registers.
const hadamardRegisterCount = 8

// emitHadamardBlock applies the stages within len(vectors) consecutive vectors. Each sum has the operands and so the
// rounding of the portable code. signs has, for each stage within a vector, -1 in its upper lanes and 1 in the others.
func (t target) emitHadamardBlock(vectors, signs []reg.VecVirtual) {
	for stage, sign := range signs {
		for _, vector := range vectors {
			swapped := t.newVector()
			switch {
			case stage < 2:
				VPERMILPS([]U8{0xb1, 0x4e}[stage], vector, swapped)
			case t == avx512:
				VSHUFF32X4([]U8{0xb1, 0x4e}[stage-2], vector, vector, swapped)
			default:
				VPERM2F128(U8(1), vector, vector, swapped)
			}
			VFMADD213PS(swapped, sign, vector)
		}
	}
	for stride := 1; stride < len(vectors); stride *= 2 {
		for index, lower := range vectors {
			if index&stride == 0 {
				vectors[index] = t.newVector()
				VADDPS(vectors[index+stride], lower, vectors[index])
				VSUBPS(vectors[index+stride], lower, vectors[index+stride])
			}
		}
	}
}

func (t target) loadHadamardSigns() (signs []reg.VecVirtual) {
	table, laneCount := GLOBL("hadamardSigns"+t.suffix, RODATA|NOPTR), t.width/4
	for stride := 1; stride < laneCount; stride *= 2 {
		for lane := range laneCount {
			DATA(len(signs)*t.width+4*lane, F32(1-2*min(lane&stride, 1)))
		}
		sign := t.newVector()
		VMOVUPS(table.Offset(len(signs)*t.width), sign)
		signs = append(signs, sign)
	}
	return signs
}

// emitHadamard emits a transform of a power of two of at least hadamardRegisterCount vectors.
func (t target) emitHadamard() {
	declareFunction("transformHadamard"+t.suffix, "func(values, factors *float32, count int)")
	values, factors, size := loadPointer("values"), loadPointer("factors"), loadInteger("count")
	SHLQ(U8(2), size)
	signs, offset := t.loadHadamardSigns(), GP64()
	XORQ(offset, offset)
	Label("block")
	vectors := make([]reg.VecVirtual, hadamardRegisterCount)
	for index := range vectors {
		vectors[index] = t.newVector()
		VMOVUPS(values.Idx(offset, 1).Offset(index*t.width), vectors[index])
		VMULPS(factors.Idx(offset, 1).Offset(index*t.width), vectors[index], vectors[index])
	}
	t.emitHadamardBlock(vectors, signs)
	for index, vector := range vectors {
		VMOVUPS(vector, values.Idx(offset, 1).Offset(index*t.width))
	}
	ADDQ(U32(hadamardRegisterCount*t.width), offset)
	CMPQ(offset, size)
	JB(LabelRef("block"))

	vector, swapped, sum := t.newVector(), t.newVector(), t.newVector()
	stride, upper, skip := GP64(), Mem{Base: GP64()}, GP64()
	MOVQ(U32(hadamardRegisterCount*t.width), stride)
	Label("stage")
	CMPQ(stride, size)
	JAE(LabelRef("done"))
	LEAQ(values.Idx(stride, 1), upper.Base)
	XORQ(offset, offset)
	Label("pair")
	VMOVUPS(values.Idx(offset, 1), vector)
	VMOVUPS(upper.Idx(offset, 1), swapped)
	VADDPS(swapped, vector, sum)
	VSUBPS(swapped, vector, vector)
	VMOVUPS(sum, values.Idx(offset, 1))
	VMOVUPS(vector, upper.Idx(offset, 1))
	ADDQ(U8(t.width), offset)
	Comment("Skip the offsets that have the stride bit set.")
	MOVQ(offset, skip)
	ANDQ(stride, skip)
	ADDQ(skip, offset)
	CMPQ(offset, size)
	JB(LabelRef("pair"))
	ADDQ(stride, stride)
	JMP(LabelRef("stage"))
	Label("done")
	emitReturn()
}

// emitElementwise emits an operation on count elements, where count is a positive multiple of 8.
func emitElementwise(name, signature string, rightBytes int, prepare func() func(left, right Mem) reg.VecVirtual) {
	declareFunction(name, signature)
	output, left, right, count := loadPointer("output"), loadPointer("left"), loadPointer("right"), loadInteger("count")
	compute, index := prepare(), GP64()
	XORQ(index, index)
	Label("loop")
	VMOVUPS(compute(left.Idx(index, 4), right.Idx(index, uint8(rightBytes))), output.Idx(index, 4))
	ADDQ(U8(8), index)
	CMPQ(index, count)
	JB(LabelRef("loop"))
	emitReturn()
}

func emitElementwiseKernels() {
	emitElementwise("subtractAVX2", "func(output, left, right *float32, count int)", 4,
		func() func(left, right Mem) reg.VecVirtual {
			return func(left, right Mem) reg.VecVirtual {
				result := YMM()
				VMOVUPS(left, result)
				VSUBPS(right, result, result)
				return result
			}
		})
	emitElementwise("addScaledInt8AVX2", "func(output, left *float32, right *int8, count int, scale float32)", 1,
		func() func(left, right Mem) reg.VecVirtual {
			scale := avx2.broadcastFloat("scale")
			return func(left, right Mem) reg.VecVirtual {
				result := YMM()
				VPMOVSXBD(right, result)
				VCVTDQ2PS(result, result)
				VMULPS(scale, result, result)
				VADDPS(left, result, result)
				return result
			}
		})
}
