package simd

import "math"

// IsFinite reports whether value is neither infinite nor NaN.
func IsFinite(value float32) bool { return value-value == 0 }

// IsWellScaled reports whether a float32 sum of squares neither overflowed nor lost precision.
func IsWellScaled(squaredNorm float32) bool { return squaredNorm > 1e-30 && squaredNorm < 1e30 }

// DotFloat64 is Dot in float64, which neither overflows nor underflows for finite elements.
// Like the assembly kernels, it is not instrumented by the race detector.
//
//go:norace
func DotFloat64(left, right []float32) (dot float64) {
	for index, value := range left {
		dot += float64(value) * float64(right[index])
	}
	return dot
}

// ComputeInverseNorm returns 1 / |vector|, or 0 for the zero vector.
func ComputeInverseNorm(vector []float32) float64 {
	if squaredNorm := Dot(vector, vector); IsWellScaled(squaredNorm) {
		return 1 / math.Sqrt(float64(squaredNorm))
	}
	if squaredNorm := DotFloat64(vector, vector); squaredNorm > 0 {
		return 1 / math.Sqrt(squaredNorm)
	}
	return 0
}
