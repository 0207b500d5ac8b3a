package filecache

import (
	"errors"
	"io"
	"io/fs"
	"os"
	"unsafe"

	"golang.org/x/sys/unix"
)

// evictPages removes data, which maps all of file, from the page cache. A failure costs only speed.
func evictPages(file *os.File, data []byte) {
	// The kernel keeps pages that are dirty or mapped.
	_ = unix.Fdatasync(int(file.Fd()))
	_ = unix.Madvise(data, unix.MADV_DONTNEED)
	_ = unix.Fadvise(int(file.Fd()), 0, 0, unix.FADV_DONTNEED)
}

// acquireLease makes whoever writes or truncates file wait until it is closed and unmapped, for at most
// fs.lease-break-time, and makes the kernel send SIGIO. It fails if the file is already open for writing,
// and returns false if the file system has no leases.
func acquireLease(file *os.File) (bool, error) {
	// The default owner is the calling thread, and the signal is lost if that has ended.
	_, _ = unix.FcntlInt(file.Fd(), unix.F_SETOWN, os.Getpid())
	_, err := unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_RDLCK)
	if errors.Is(err, unix.EAGAIN) {
		return false, &fs.PathError{Op: "lease", Path: file.Name(), Err: errOpenForWriting}
	}
	return err == nil, nil
}

// releaseLease must precede the closing of a file that stays mapped, which would keep its lease.
func releaseLease(file *os.File) { _, _ = unix.FcntlInt(file.Fd(), unix.F_SETLEASE, unix.F_UNLCK) }

func isLeaseBroken(file *os.File) bool {
	lease, err := unix.FcntlInt(file.Fd(), unix.F_GETLEASE, 0)
	return err == nil && lease == unix.F_UNLCK
}

// readPart returns what an access to m.data[offset:end] would, and adds nothing to the page cache: it takes
// the resident pages from the mapping, and the others from the disk. offset and buffer are page-aligned.
func (m *mapping) readPart(buffer []byte, offset, end int) ([]byte, error) {
	part, pageBytes := m.data[offset:end], os.Getpagesize()
	states := make([]byte, (len(part)+pageBytes-1)/pageBytes)
	_, _, errno := unix.Syscall(unix.SYS_MINCORE,
		uintptr(unsafe.Pointer(&part[0])), uintptr(len(part)), uintptr(unsafe.Pointer(&states[0])))
	residentCount := 0
	for _, state := range states {
		residentCount += int(state & 1)
	}
	if m.file == nil || errno != 0 || residentCount == len(states) {
		return part, nil
	}
	m.getDirectDescriptor()
	// The request ends on a page boundary, so the last one exceeds the file.
	if byteCount, err := m.file.ReadAt(buffer[:len(states)*pageBytes], int64(offset)); byteCount < len(part) {
		return nil, errors.Join(io.ErrUnexpectedEOF, err)
	}
	for page, state := range states {
		if state&1 != 0 {
			copy(buffer[page*pageBytes:][:pageBytes], part[page*pageBytes:])
		}
	}
	return buffer[:len(part)], nil
}
