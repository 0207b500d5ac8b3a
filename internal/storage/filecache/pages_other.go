//go:build !linux

package filecache

import (
	"errors"
	"os"

	"golang.org/x/sys/unix"
)

// mapPages maps size bytes of file, or anonymous writable memory if file is nil.
func mapPages(file *os.File, size int) ([]byte, error) {
	descriptor, protection, flags := getMappingArguments(file)
	return unix.Mmap(descriptor, 0, size, protection, flags)
}

const canMovePages = false

func movePages(_, _ []byte) error { return errors.ErrUnsupported }

func adviseHugePages([]byte) {}

func populatePages([]byte) {}

func unmapPages(data []byte) { _ = unix.Munmap(data) }
