package simd

import "math/bits"

func (l level) expandFields(values *[64]byte, mask uint64, data []byte, position, width uint, base byte) {
	// PDEP is microcoded on some processors without AVX-512. Eight fields of 8 bits can span 9 bytes.
	if l != levelAVX512 || width >= 8 {
		expandFieldsPortable(values, mask, data, position, width, base)
		return
	}
	_ = data[(position+width*uint(bits.OnesCount64(mask)))/8+7]
	expandFieldsBMI2(&values[0], mask, &data[0], uint64(position), uint64(width), uint64(base))
}
