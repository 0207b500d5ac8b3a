// Package simd holds the numeric kernels of the index. Each has a portable form; on amd64, AVX-512
// or AVX2 forms are selected at start. GODEBUG=cpu.avx512f=off or cpu.avx2=off disables a level.
// Floating-point results may differ between levels by rounding.
package simd

import "unsafe"

//go:generate go -C ../../../tools/simdgen run . -out ../../internal/base/simd/kernels_amd64.s -stubs ../../internal/base/simd/kernels_amd64.go -pkg simd

// level is an instruction set.
type level uint8

const (
	levelPortable level = iota
	levelAVX2
	levelAVX512
)

// activeLevel is constant after initialization.
var activeLevel = detectLevel()

func (l level) String() string { return [...]string{"portable", "avx2", "avx512"}[l] }

// GetLevelName returns "avx512", "avx2" or "portable".
func GetLevelName() string { return activeLevel.String() }

// Dot returns the inner product of left and right[:len(left)].
func Dot(left, right []float32) float32 { return activeLevel.dot(left, right) }

// SquaredL2 returns the squared distance of left and right[:len(left)].
func SquaredL2(left, right []float32) float32 { return activeLevel.squaredL2(left, right) }

// DotAndNorm returns Dot(left, right) and Dot(right, right).
func DotAndNorm(left, right []float32) (dot, squaredNorm float32) {
	return activeLevel.dotAndNorm(left, right)
}

// DotInt8 returns the inner product of left and right[:len(left)].
func DotInt8(left []float32, right []int8) float32 { return activeLevel.dotInt8(left, right) }

// TransformHadamard multiplies values by factors, then applies the unnormalized Walsh-Hadamard
// transform in place. len(values) is a power of two, at least 16.
func TransformHadamard(values, factors []float32) { activeLevel.transformHadamard(values, factors) }

// Subtract sets output[i] to left[i] - right[i] for each element of left.
func Subtract(output, left, right []float32) { activeLevel.subtract(output, left, right) }

// AddScaledInt8 sets output[i] to left[i] + scale * right[i] for each element of right.
func AddScaledInt8(output, left []float32, right []int8, scale float32) {
	activeLevel.addScaledInt8(output, left, right, scale)
}

// MaskAtMost sets bit i%64 of masks[i/64] if values[i] is not greater than threshold, which holds
// for NaN, and returns the number of set bits. len(values) is 64 * len(masks) and positive.
func MaskAtMost(values []float32, masks []uint64, threshold float32) int {
	return activeLevel.maskAtMost(values, masks, threshold)
}

// MaskRange sets bit i%64 of masks[i/64] if low <= values[i] <= high, and returns the number of set
// bits. low is at most high. len(values) is 64 * len(masks) and positive.
func MaskRange(values []byte, masks []uint64, low, high byte) int {
	return activeLevel.maskRange(values, masks, low, high-low)
}

// CountAtMost returns the number of values that are at most limit.
func CountAtMost(values []byte, limit byte) int { return activeLevel.countAtMost(values, limit) }

// QuantizeRoots sets levels[i] to the integer part of sqrt((values[i] - offset) * scale), or to 255
// if that is greater or NaN. len(values) is a positive multiple of 8.
func QuantizeRoots(values []float32, levels []byte, offset, scale float32) {
	activeLevel.quantizeRoots(values, levels[:len(values)], offset, scale)
}

// MaxRankedKeys bounds the keys of RankKeys.
const MaxRankedKeys = 64

// RankKeys sets ranks[i] to the number of keys[:count] that are below keys[i], for each i below count. That sorts few
// distinct keys without a mispredicted branch.
func RankKeys(keys, ranks *[MaxRankedKeys]int32, count int) { activeLevel.rankKeys(keys, ranks, count) }

// PrefetchValue starts loading *value into the processor's cache.
func PrefetchValue[Value any](value *Value) {
	Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(value)), unsafe.Sizeof(*value)))
}

// PrefetchValues starts loading values into the processor's cache.
func PrefetchValues[Value any](values []Value) {
	Prefetch(unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), len(values)*int(unsafe.Sizeof(values[0]))))
}

// PrefetchElements starts loading the first byte of values[index] for each of indexes. It never faults.
func PrefetchElements[Value any](values []Value, indexes []uint32) {
	if len(indexes) > 0 {
		prefetchElements(
			(*byte)(unsafe.Pointer(unsafe.SliceData(values))),
			int(unsafe.Sizeof(values[0])),
			&indexes[0],
			len(indexes),
		)
	}
}
