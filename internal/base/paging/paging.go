// Package paging tells the kernel how a search reads memory. A failure costs only speed, so nothing
// returns an error. journal/search/search-memory.md has the measurements.
package paging

import (
	"context"
	"time"
	"unsafe"

	"github.com/segue-db/segue/internal/base/syncutil"
)

// HugePageBytes is the size of a huge page.
const HugePageBytes = 2 << 20

// Allocate returns count zeros on the heap, in huge pages if they fill at least one. That also
// saves the faults of the small pages.
func Allocate[Element uint8 | uint32 | int64 | uint64](count int) []Element {
	values := make([]Element, count)
	PopulateHugePages(
		unsafe.Slice((*byte)(unsafe.Pointer(unsafe.SliceData(values))), count*int(unsafe.Sizeof(values[0]))),
	)
	return values
}

// PopulateHugePages does for a part of a new slice what Allocate does. The kernel fills one page of a process at a time,
// so goroutines that each populate their own part overlap that with the work of the others.
func PopulateHugePages(zeros []byte) {
	if len(zeros) < HugePageBytes {
		return
	}
	// The kernel skips a range that has no page yet.
	for offset := 0; offset < len(zeros); offset += HugePageBytes {
		zeros[offset] = 0
	}
	zeros[len(zeros)-1] = 0
	RequestHugePages(zeros)
}

// MaintainHugeHeap repeats CollapseHeap until ctx ends, because the heap grows and the runtime splits its pages.
func MaintainHugeHeap(ctx context.Context) {
	const period = 10 * time.Second
	for syncutil.SleepOrError(ctx, period) == nil {
		CollapseHeap(ctx)
	}
}
