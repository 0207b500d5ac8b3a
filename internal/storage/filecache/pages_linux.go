package filecache

import (
	"os"
	"unsafe"

	"golang.org/x/sys/unix"

	"github.com/segue-db/segue/internal/base/paging"
)

// mapPages maps size bytes of file, or anonymous writable memory if file is nil. The address is a
// multiple of the huge page size, which the kernel does not ensure on every file system.
func mapPages(file *os.File, size int) ([]byte, error) {
	length := (size + os.Getpagesize() - 1) &^ (os.Getpagesize() - 1)
	reserved, err := unix.MmapPtr(
		-1,
		0,
		nil,
		uintptr(length+paging.HugePageBytes),
		unix.PROT_NONE,
		unix.MAP_ANON|unix.MAP_PRIVATE,
	)
	if err != nil {
		return nil, err
	}
	region := unsafe.Slice((*byte)(reserved), length+paging.HugePageBytes)
	start := int(-uintptr(reserved) % paging.HugePageBytes)
	descriptor, protection, flags := getMappingArguments(file)
	if _, err := unix.MmapPtr(
		descriptor,
		0,
		unsafe.Pointer(&region[start]),
		uintptr(length),
		protection,
		flags|unix.MAP_FIXED,
	); err != nil {
		unmapPages(region)
		return nil, err
	}
	unmapPages(region[:start])
	unmapPages(region[start+length:])
	return region[start : start+size : start+size], nil
}

const canMovePages = true

// movePages replaces the mapping at destination with that at source, atomically for the other threads.
func movePages(source, destination []byte) error {
	_, err := unix.MremapPtr(unsafe.Pointer(&source[0]), uintptr(len(source)),
		unsafe.Pointer(&destination[0]), uintptr(len(destination)), unix.MREMAP_MAYMOVE|unix.MREMAP_FIXED)
	return err
}

// adviseHugePages takes a whole anonymous mapping. Advice for a part would split it, and movePages moves only one.
func adviseHugePages(pages []byte) { _ = unix.Madvise(pages, unix.MADV_HUGEPAGE) }

// populatePages allocates a part of an anonymous mapping. A system call releases its processor to other goroutines while
// the kernel compacts memory, which a page fault would not.
func populatePages(part []byte) {
	_ = unix.Madvise(part, unix.MADV_POPULATE_WRITE) // Before Linux 5.14, the first writes allocate the pages.
}
