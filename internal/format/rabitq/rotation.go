package rabitq

import (
	"math"
	"math/bits"

	"github.com/segue-db/segue/internal/base/simd"
)

// rotationSteps is the number of sign flips and Hadamard transforms in a rotation.
const rotationSteps = 4

// rotation is a seeded orthogonal transform that costs O(n log n). Stored codes depend on its exact
// definition, which docs/formats/codebook.md states.
type rotation [rotationSteps][]float32

func newRotation(dimension int, seed uint64) (r rotation) {
	size := 1 << (bits.Len(uint(dimension)) - 1)
	magnitude := float32(1 / math.Sqrt(float64(size)))
	for step := range r {
		r[step] = make([]float32, size)
		for index := range r[step] {
			// SplitMix64; its last xorshift does not change the top bit.
			seed += 0x9e3779b97f4a7c15
			mixed := (seed ^ seed>>30) * 0xbf58476d1ce4e5b9
			mixed = (mixed ^ mixed>>27) * 0x94d049bb133111eb
			r[step][index] = magnitude * (1 - 2*float32(mixed>>63))
		}
	}
	return r
}

func (r *rotation) rotateVector(values []float32) {
	for step, factors := range r {
		start := step % 2 * (len(values) - len(factors))
		simd.TransformHadamard(values[start:start+len(factors)], factors)
		if step == 1 && len(values) != len(factors) {
			// The two windows may overlap by only 32 elements, so mix the halves directly.
			lower, upper := values[:len(values)/2], values[len(values)/2:]
			for index, value := range lower {
				lower[index], upper[index] = (value+upper[index])*(1/math.Sqrt2), (value-upper[index])*(1/math.Sqrt2)
			}
		}
	}
}
