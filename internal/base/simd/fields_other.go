//go:build !amd64

package simd

func (level) expandFields(values *[64]byte, mask uint64, data []byte, position, width uint, base byte) {
	expandFieldsPortable(values, mask, data, position, width, base)
}
