//go:build !linux

package filecache

import (
	"errors"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// mapPages maps size bytes of file, or anonymous writable memory if file is nil.
func mapPages(file *os.File, size int) ([]byte, error) {
	descriptor, protection, flags := getMappingArguments(file)
	start, err := unix.MmapPtr(descriptor, 0, nil, uintptr(size), protection, flags)
	if err != nil {
		return nil, err
	}
	return unsafe.Slice((*byte)(start), size), nil
}

const canMovePages = false

func movePages(_, _ []byte) error { return errors.ErrUnsupported }

func adviseHugePages([]byte) {}

func populatePages([]byte) {}
