package simd

// Every processor with AVX2 has F16C. A kernel converts the last 16 values again if their count is no multiple of 16.

func (l level) widenFloat16(destination []float32, source []uint16) {
	switch count := len(source); {
	case l == levelPortable || count < 16:
		widenFloat16Portable(destination, source)
	case count%16 != 0:
		l.widenFloat16(destination, source[:count&^15])
		l.widenFloat16(destination[count-16:], source[count-16:])
	case l == levelAVX512:
		widenFloat16AVX512(&destination[:count][0], &source[0], count)
	default:
		widenFloat16AVX2(&destination[:count][0], &source[0], count)
	}
}

func (l level) widenBFloat16(destination []float32, source []uint16) {
	switch count := len(source); {
	case l == levelPortable || count < 16:
		widenBFloat16Portable(destination, source)
	case count%16 != 0:
		l.widenBFloat16(destination, source[:count&^15])
		l.widenBFloat16(destination[count-16:], source[count-16:])
	case l == levelAVX512:
		widenBFloat16AVX512(&destination[:count][0], &source[0], count)
	default:
		widenBFloat16AVX2(&destination[:count][0], &source[0], count)
	}
}
