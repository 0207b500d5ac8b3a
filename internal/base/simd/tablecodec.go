package simd

import (
	"encoding/binary"
	"math"
)

// An encoded CodeTable has its level, step and total, and then its entries.
const tableHeaderSize = 12

// GetEncodedTableSize returns the bytes of AppendTable for a query of dimension elements.
func GetEncodedTableSize(dimension int) int { return tableHeaderSize + 256*((dimension+63)/64) }

// AppendTable appends the encoding of t.
func (t *CodeTable) AppendTable(encoded []byte) []byte {
	for _, word := range []uint32{uint32(t.level), math.Float32bits(t.step), math.Float32bits(t.total)} {
		encoded = binary.LittleEndian.AppendUint32(encoded, word)
	}
	return append(encoded, t.entries...)
}

// DecodeTable reports whether it has adopted encoded, which needs the active level.
func (t *CodeTable) DecodeTable(encoded []byte, dimension int) bool {
	if len(encoded) != GetEncodedTableSize(dimension) || binary.LittleEndian.Uint32(encoded) != uint32(activeLevel) {
		return false
	}
	t.level, t.wordCount, t.entries = activeLevel, dimension/32, append(t.entries[:0], encoded[tableHeaderSize:]...)
	t.step = math.Float32frombits(binary.LittleEndian.Uint32(encoded[4:]))
	t.total = math.Float32frombits(binary.LittleEndian.Uint32(encoded[8:]))
	return true
}
