package paging

import (
	"runtime"
	"testing"
)

// BenchmarkCollapseHeap has the heap of a query node of the scenario headline, which is already in huge pages.
func BenchmarkCollapseHeap(b *testing.B) {
	heap := Allocate[byte](400 << 20)
	for b.Loop() {
		CollapseHeap(b.Context())
	}
	runtime.KeepAlive(heap)
}
