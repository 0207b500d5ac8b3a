package simd

import (
	"math"

	"github.com/x448/float16"
)

// WidenFloat16 sets destination[:len(source)] to the exact values of IEEE 754 half-precision numbers.
func WidenFloat16(destination []float32, source []uint16) {
	activeLevel.widenFloat16(destination[:len(source)], source)
}

// WidenBFloat16 sets destination[:len(source)] to the exact values of bfloat16 numbers.
func WidenBFloat16(destination []float32, source []uint16) {
	activeLevel.widenBFloat16(destination[:len(source)], source)
}

func widenFloat16Portable(destination []float32, source []uint16) {
	for index, bits := range source {
		destination[index] = float16.Frombits(bits).Float32()
	}
}

func widenBFloat16Portable(destination []float32, source []uint16) {
	for index, bits := range source {
		destination[index] = math.Float32frombits(uint32(bits) << 16)
	}
}
