//go:build !amd64

package simd

func (level) widenFloat16(destination []float32, source []uint16) {
	widenFloat16Portable(destination, source)
}

func (level) widenBFloat16(destination []float32, source []uint16) {
	widenBFloat16Portable(destination, source)
}
