package filecache

import "testing"

func BenchmarkBlockChecksums(b *testing.B) {
	data := make([]byte, 256<<20)
	for index := range data {
		data[index] = byte(index * 7)
	}
	prefixes := make([]uint32, 1, len(data)/BlockBytes+1)
	b.SetBytes(int64(len(data)))
	for b.Loop() {
		blocks := blockChecksums{prefixes: prefixes, shift: smallBlockShift}
		blocks.addPart(data)
	}
}
