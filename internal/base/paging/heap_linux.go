package paging

import (
	"context"
	"fmt"
	"os"
	"strings"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/segue-db/segue/internal/base/preempt"
)

// A block becomes a huge page if at most 1/maxAbsentRatio of it is absent, which bounds the memory that this adds.
const maxAbsentRatio = 8

// CollapseHeap moves the blocks of the heap and the stacks that are in use into huge pages. A search reads hundreds of
// small objects, each with a TLB miss otherwise. It yields after each maxAdviceBytes.
func CollapseHeap(ctx context.Context) {
	maps, _ := os.ReadFile("/proc/self/maps")
	for line := range strings.Lines(string(maps)) {
		var start, end, inode uintptr
		var offset, device string
		if _, err := fmt.Sscanf(
			line,
			"%x-%x rw-p %s %s %d",
			&start,
			&end,
			&offset,
			&device,
			&inode,
		); err == nil &&
			inode == 0 {
			collapseResidentBlocks(ctx, start, end)
		}
	}
}

// collapseResidentBlocks makes one system call for consecutive blocks.
func collapseResidentBlocks(ctx context.Context, start, end uintptr) {
	states := make([]byte, HugePageBytes/os.Getpagesize())
	start, end = (start+HugePageBytes-1)&^(HugePageBytes-1), end&^(HugePageBytes-1)
	for start < end && preempt.Yield(ctx) == nil {
		runEnd := start
		for runEnd < min(start+maxAdviceBytes, end) && isMostlyResident(runEnd, states) {
			runEnd += HugePageBytes
		}
		if runEnd > start {
			_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, runEnd-start, unix.MADV_COLLAPSE)
		}
		start = max(runEnd, start+HugePageBytes)
	}
}

// isMostlyResident overwrites states, which has an element for each page of block.
func isMostlyResident(block uintptr, states []byte) bool {
	_, _, errno := unix.Syscall(unix.SYS_MINCORE, block, HugePageBytes, uintptr(unsafe.Pointer(&states[0])))
	absentCount := 0
	for _, state := range states {
		absentCount += int(^state & 1)
	}
	return errno == 0 && absentCount <= len(states)/maxAbsentRatio
}
