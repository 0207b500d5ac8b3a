package simd

import (
	"encoding/binary"
	"math/bits"
)

// ExpandFields sets values[i] to 255 unless mask has bit i. The others become base plus the consecutive fields of width
// bits that data has from the bit at position on. No sum exceeds 255, width is at most 8, and at least 8 bytes of data
// follow the last field.
func ExpandFields(values *[64]byte, mask uint64, data []byte, position, width uint, base byte) {
	activeLevel.expandFields(values, mask, data, position, width, base)
}

func expandFieldsPortable(values *[64]byte, mask uint64, data []byte, position, width uint, base byte) {
	for index := 0; index < len(values); index += 8 {
		binary.LittleEndian.PutUint64(values[index:], 1<<64-1)
	}
	for fieldMask := byte(1<<width - 1); mask != 0; mask, position = mask&(mask-1), position+width {
		field := byte(binary.LittleEndian.Uint16(data[position/8:]) >> (position % 8))
		values[bits.TrailingZeros64(mask)%64] = base + field&fieldMask
	}
}
