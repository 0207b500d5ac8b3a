// Command generator writes the amd64 kernels of package simd. It is a separate module, so that the
// servers do not depend on avo. Package simd documents each kernel and checks its arguments.
package main

import (
	. "github.com/mmcloughlin/avo/build"
	. "github.com/mmcloughlin/avo/operand"
	"github.com/mmcloughlin/avo/reg"
)

// target is an instruction set.
type target struct {
	suffix string
	// width is the bytes per vector register.
	width int
}

var (
	avx2   = target{"AVX2", 32}
	avx512 = target{"AVX512", 64}
)

// notGreater is a VCMPPS predicate that is true for NaN.
const notGreater = U8(0x1a)

func main() {
	for _, t := range []target{avx2, avx512} {
		t.emitWidenings()
		t.emitReductions()
		t.emitScoreTile()
		t.emitScoreNibbles()
		t.emitMaskAtMost()
		t.emitHadamard()
	}
	emitListGroups()
	emitScanCodesAVX2()
	emitScanCodesAVX512()
	emitElementwiseKernels()
	emitPrefetch()
	emitPrefetchElements()
	emitCountAtMost()
	emitMaskRange()
	emitExpandFields()
	emitRankKeys()
	emitQuantizeRoots()
	emitScoreNibbleRows()
	emitQuantizeNibbles()
	Generate()
}

func declareFunction(name, signature string) {
	TEXT(name, NOSPLIT, signature)
	Pragma("noescape")
}

func loadPointer(name string) Mem { return Mem{Base: Load(Param(name), GP64())} }

func loadInteger(name string) reg.Register { return Load(Param(name), GP64()) }

func emitReturn() {
	VZEROUPPER()
	RET()
}

func (t target) newVector() reg.VecVirtual {
	if t == avx512 {
		return ZMM()
	}
	return YMM()
}

func (t target) newZero() reg.VecVirtual {
	vector := t.newVector()
	VXORPS(vector, vector, vector)
	return vector
}

func getParameter(name string) Mem {
	parameter, err := Param(name).Resolve()
	if err != nil {
		panic(err)
	}
	return parameter.Addr
}

func (t target) broadcastFloat(name string) reg.VecVirtual {
	return t.broadcastMemory(getParameter(name))
}

func (t target) broadcastConstant(value uint32) reg.VecVirtual {
	scalar, vector := GP32(), t.newVector()
	MOVL(U32(value), scalar)
	VMOVD(scalar, vector.AsX())
	VPBROADCASTD(vector.AsX(), vector)
	return vector
}

// reduceLanes combines all float32 lanes of vector, and returns a register with the result in lane 0.
func (t target) reduceLanes(vector reg.VecVirtual, combine func(...Op)) reg.Register {
	other := t.newVector()
	if t == avx512 {
		VEXTRACTF64X4(U8(1), vector, other.AsY())
		combine(other.AsY(), vector.AsY(), vector.AsY())
	}
	VEXTRACTF128(U8(1), vector.AsY(), other.AsX())
	combine(other.AsX(), vector.AsX(), vector.AsX())
	VPERMILPS(U8(0x4e), vector.AsX(), other.AsX())
	combine(other.AsX(), vector.AsX(), vector.AsX())
	VMOVSHDUP(vector.AsX(), other.AsX())
	combine(other.AsX(), vector.AsX(), vector.AsX())
	return vector.AsX()
}

// storeFloat writes a result with a VEX instruction, which avoids an SSE transition penalty.
func storeFloat(value reg.Register, resultIndex int) {
	result, err := ReturnIndex(resultIndex).Resolve()
	if err != nil {
		panic(err)
	}
	VMOVSS(value, result.Addr)
}

func emitPrefetch() {
	declareFunction("prefetchLines", "func(data *byte, length int)")
	data, end := loadPointer("data"), loadInteger("length")
	ADDQ(data.Base, end)
	ANDQ(I8(-64), data.Base)
	Label("line")
	PREFETCHT0(data)
	ADDQ(U8(64), data.Base)
	CMPQ(data.Base, end)
	JB(LabelRef("line"))
	RET()
}

func emitPrefetchElements() {
	declareFunction("prefetchElements", "func(data *byte, size int, indexes *uint32, count int)")
	data, size, indexes, remaining := loadPointer(
		"data",
	), loadInteger(
		"size",
	), loadPointer(
		"indexes",
	), loadInteger(
		"count",
	)
	Label("element")
	offset := GP64()
	MOVL(indexes, offset.As32())
	IMULQ(size, offset)
	PREFETCHT0(data.Idx(offset, 1))
	ADDQ(U8(4), indexes.Base)
	DECQ(remaining)
	JNZ(LabelRef("element"))
	RET()
}
