package paging

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// maxAdviceBytes bounds one system call. Each MADV_COLLAPSE interrupts the other processors to drain their page lists,
// even if the range is already in huge pages (journal/search/restart-cost.md).
const maxAdviceBytes = 16 * HugePageBytes

// adviseRange applies advice to each block of blockBytes that overlaps data, in steps that hold the
// address space lock briefly. The blocks may extend past data, so the advice must preserve contents.
func adviseRange(data []byte, blockBytes uintptr, advice int) {
	if len(data) == 0 {
		return
	}
	start := uintptr(unsafe.Pointer(unsafe.SliceData(data)))
	end := (start + uintptr(len(data)) + blockBytes - 1) &^ (blockBytes - 1)
	for start &^= blockBytes - 1; start < end; start += maxAdviceBytes {
		_, _, _ = unix.Syscall(unix.SYS_MADVISE, start, min(end-start, maxAdviceBytes), uintptr(advice))
	}
}

// RequestHugePages moves data, and its neighbors in the same huge pages, into huge pages. data is on
// the heap or in a mapped file. It copies only what is not in a huge page yet.
func RequestHugePages(data []byte) { adviseRange(data, HugePageBytes, unix.MADV_COLLAPSE) }

// MarkCold makes a part of a mapped file the first to be evicted.
func MarkCold(data []byte) { adviseRange(data, uintptr(os.Getpagesize()), unix.MADV_COLD) }

// DisableReadahead makes each page fault in whole pages of a mapped file read one page.
func DisableReadahead(mapping []byte) { _ = unix.Madvise(mapping, unix.MADV_RANDOM) }
