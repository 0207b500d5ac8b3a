package simd

import "math"

func dotPortable[Element float32 | int8](left []float32, right []Element) float32 {
	right = right[:len(left)]
	var first, second, third, fourth float32
	for ; len(left) >= 4 && len(right) >= 4; left, right = left[4:], right[4:] {
		first += left[0] * float32(right[0])
		second += left[1] * float32(right[1])
		third += left[2] * float32(right[2])
		fourth += left[3] * float32(right[3])
	}
	for index, value := range left {
		first += value * float32(right[index])
	}
	return (first + second) + (third + fourth)
}

func squaredL2Portable(left, right []float32) float32 {
	right = right[:len(left)]
	var first, second float32
	for ; len(left) >= 2 && len(right) >= 2; left, right = left[2:], right[2:] {
		first += (left[0] - right[0]) * (left[0] - right[0])
		second += (left[1] - right[1]) * (left[1] - right[1])
	}
	if len(left) > 0 {
		first += (left[0] - right[0]) * (left[0] - right[0])
	}
	return first + second
}

func dotAndNormPortable(left, right []float32) (dot, squaredNorm float32) {
	for index, value := range right[:len(left)] {
		dot += left[index] * value
		squaredNorm += value * value
	}
	return dot, squaredNorm
}

func transformHadamardPortable(values, factors []float32) {
	for index := range values {
		values[index] *= factors[index]
	}
	for stride := 1; stride < len(values); stride *= 2 {
		for start := 0; start < len(values); start += 2 * stride {
			lower, upper := values[start:start+stride], values[start+stride:start+2*stride]
			for index, value := range lower {
				lower[index], upper[index] = value+upper[index], value-upper[index]
			}
		}
	}
}

func subtractPortable(output, left, right []float32) {
	for index, value := range left {
		output[index] = value - right[index]
	}
}

func addScaledInt8Portable(output, left []float32, right []int8, scale float32) {
	for index, code := range right {
		output[index] = left[index] + scale*float32(code)
	}
}

func maskAtMostPortable(values []float32, masks []uint64, threshold float32) (count int) {
	for word := range masks {
		var mask uint64
		for bit, value := range values[64*word : 64*word+64] {
			if !(value > threshold) {
				mask |= 1 << bit
				count++
			}
		}
		masks[word] = mask
	}
	return count
}

func maskRangePortable(values []byte, masks []uint64, low, width byte) (count int) {
	for word := range masks {
		var mask uint64
		for bit, value := range values[64*word : 64*word+64] {
			if value-low <= width {
				mask |= 1 << bit
				count++
			}
		}
		masks[word] = mask
	}
	return count
}

func quantizeRootsPortable(values []float32, levels []byte, offset, scale float32) {
	for index, value := range values {
		levels[index] = math.MaxUint8
		if root := float32(math.Sqrt(float64((value - offset) * scale))); root < math.MaxUint8 {
			levels[index] = byte(root)
		}
	}
}

func rankKeysPortable(keys []int32, ranks *[MaxRankedKeys]int32) {
	for index, key := range keys {
		var rank int32
		for _, other := range keys {
			if other < key {
				rank++
			}
		}
		ranks[index] = rank
	}
}

func countAtMostPortable(values []byte, limit byte) (count int) {
	for _, value := range values {
		if value <= limit {
			count++
		}
	}
	return count
}
