package filecache

import (
	"os"
	"runtime"
	"slices"
	"unsafe"

	"golang.org/x/sys/unix"
)

// controlBlock is the kernel's struct iocb on a little-endian machine. Its zero operation code is a read.
type controlBlock struct {
	data                    uint64
	_                       [3]uint32
	descriptor              uint32
	address, length, offset uint64
	_                       [2]uint64
}

// completionEvent is the kernel's struct io_event.
type completionEvent struct {
	data, _   uint64
	result, _ int64
}

// diskReader uses the kernel's native asynchronous I/O. Container runtimes forbid io_uring by default.
type diskReader struct {
	// contextID is 0 if the kernel has refused a context. Every read then uses the page cache.
	contextID uintptr
	buffer    []byte
	blocks    [MaxColdValues]controlBlock
	pointers  [MaxColdValues]*controlBlock
	events    [MaxColdValues]completionEvent
}

// idleReaders keeps readers for the life of the process, because io_destroy takes milliseconds.
var idleReaders = make(chan *diskReader, 256)

func acquireDiskReader() *diskReader {
	select {
	case reader := <-idleReaders:
		return reader
	default:
		reader := &diskReader{}
		_, _, _ = unix.Syscall(unix.SYS_IO_SETUP, MaxColdValues, uintptr(unsafe.Pointer(&reader.contextID)), 0)
		return reader
	}
}

func (r *diskReader) release() {
	select {
	case idleReaders <- r:
	default:
		go r.destroyContext()
	}
}

// destroyContext returns when the submitted reads have ended.
func (r *diskReader) destroyContext() {
	_, _, _ = unix.Syscall(unix.SYS_IO_DESTROY, r.contextID, 0, 0)
	r.contextID = 0
}

// executeReads sets the buffer of each successful direct read, and loads the other values into the page cache. It
// leaves a disk's error to the page fault that follows.
func (r *diskReader) executeReads(reads []coldRead) {
	for index := range reads {
		if read := &reads[index]; !read.isDirect {
			_ = unix.Madvise(getEnclosingPages(read.mapped.data[read.offset:read.end]), unix.MADV_WILLNEED)
		}
	}
	for _, event := range r.completeReads(r.prepareReads(reads)) {
		block := &r.blocks[event.data>>32]
		read := &reads[uint32(event.data)]
		if event.result >= int64(min(int(block.length), len(read.mapped.data)-int(block.offset))) {
			read.buffer = r.buffer[uintptr(block.address)-getAddress(r.buffer):][:event.result]
		}
	}
	for index := range reads {
		if read := &reads[index]; read.buffer == nil {
			_ = unix.Madvise(getEnclosingPages(read.mapped.data[read.offset:read.end]), unix.MADV_POPULATE_READ)
		}
	}
}

// prepareReads fills a control block for each direct read, and returns their number.
func (r *diskReader) prepareReads(reads []coldRead) (count int) {
	totalBytes := 0
	for index := range reads {
		if read := &reads[index]; read.isDirect {
			offset, end := read.getAlignedRange()
			r.blocks[count] = controlBlock{
				data: uint64(count)<<32 | uint64(index), descriptor: uint32(read.mapped.source.getDirectDescriptor()),
				address: uint64(totalBytes), length: uint64(end - offset), offset: uint64(offset),
			}
			totalBytes, count = totalBytes+end-offset, count+1
		}
	}
	if totalBytes > len(r.buffer) {
		// The runtime aligns an array above 32 KiB to 8 KiB, and never moves it.
		r.buffer = make([]byte, max(totalBytes+totalBytes/2, 128<<10))
	}
	for index := range count {
		r.blocks[index].address += uint64(getAddress(r.buffer))
		r.pointers[index] = &r.blocks[index]
	}
	return count
}

// completeReads submits the first count control blocks, and returns when the kernel has ended each that it accepted.
func (r *diskReader) completeReads(count int) []completionEvent {
	if count == 0 {
		return nil
	}
	defer runtime.KeepAlive(r)
	submittedCount, _, errno := unix.Syscall(
		unix.SYS_IO_SUBMIT, r.contextID, uintptr(count), uintptr(unsafe.Pointer(&r.pointers)))
	if errno != 0 {
		return nil
	}
	for endedCount := uintptr(0); endedCount < submittedCount; {
		remainingCount := submittedCount - endedCount
		eventCount, _, errno := unix.Syscall6(unix.SYS_IO_GETEVENTS,
			r.contextID, remainingCount, remainingCount, uintptr(unsafe.Pointer(&r.events[endedCount])), 0, 0)
		if errno == 0 {
			endedCount += eventCount
		} else if errno != unix.EINTR {
			r.destroyContext()
			return nil
		}
	}
	return r.events[:submittedCount]
}

// getDirectDescriptor returns a descriptor whose reads bypass the page cache, if the file system allows that.
func (m *mapping) getDirectDescriptor() uintptr {
	m.directOnce.Do(func() {
		m.directDescriptor = m.file.Fd()
		_, _ = unix.FcntlInt(m.directDescriptor, unix.F_SETFL, unix.O_DIRECT)
	})
	return m.directDescriptor
}

// getEnclosingPages extends data, which is in a mapping, to the start of its first page.
func getEnclosingPages(data []byte) []byte {
	skippedBytes := int(getAddress(data) % uintptr(os.Getpagesize()))
	return unsafe.Slice((*byte)(unsafe.Add(unsafe.Pointer(&data[0]), -skippedBytes)), skippedBytes+len(data))
}

// isInPageCache reports whether a read of data needs no disk. It tests the first maxDirectBytes.
func isInPageCache(data []byte) bool {
	var states [maxDirectBytes/directAlignment + 1]byte
	pages := getEnclosingPages(data[:min(len(data), maxDirectBytes)])
	_, _, errno := unix.RawSyscall(unix.SYS_MINCORE,
		uintptr(unsafe.Pointer(&pages[0])), uintptr(len(pages)), uintptr(unsafe.Pointer(&states)))
	for _, state := range states[:(len(pages)-1)/os.Getpagesize()+1] {
		if errno == 0 && state&1 == 0 {
			return false
		}
	}
	return true
}

// dropPages removes the whole pages of span from the page cache, and returns the bytes that it had. MADV_DONTNEED would
// erase a resident extent.
func (m *mapping) dropPages(span byteSpan) (droppedBytes int64) {
	pageBytes := os.Getpagesize()
	first, end := (span.offset+pageBytes-1)/pageBytes*pageBytes, span.end/pageBytes*pageBytes
	if first >= end {
		return 0
	}
	_ = unix.Fdatasync(int(m.file.Fd()))
	states := make([]byte, chunkBytes/pageBytes)
	for chunk := first / chunkBytes; chunk*chunkBytes < end; chunk++ {
		if m.extents[chunk].Load() == nil {
			part := m.data[max(chunk*chunkBytes, first):min((chunk+1)*chunkBytes, end)]
			droppedBytes += int64(countCachedPages(part, states) * pageBytes)
			_ = unix.Madvise(part, unix.MADV_PAGEOUT)
		}
	}
	_ = unix.Fadvise(int(m.file.Fd()), int64(first), int64(end-first), unix.FADV_DONTNEED)
	return droppedBytes
}

// countCachedPages needs an entry of states for each page of pages.
func countCachedPages(pages, states []byte) (count int) {
	clear(states)
	_, _, _ = unix.Syscall(unix.SYS_MINCORE,
		uintptr(unsafe.Pointer(&pages[0])), uintptr(len(pages)), uintptr(unsafe.Pointer(&states[0])))
	for _, state := range states {
		count += int(state & 1)
	}
	return count
}

// preloadPages returns when span is in the page cache.
func (m *mapping) preloadPages(span byteSpan) {
	// The kernel limits one advice to its readahead size, whose default this is.
	const maxAdviceBytes = 128 << 10
	pages := getEnclosingPages(m.data[span.offset:span.end])
	for part := range slices.Chunk(pages, maxAdviceBytes) {
		_ = unix.Madvise(part, unix.MADV_WILLNEED)
	}
	_ = unix.Madvise(pages, unix.MADV_POPULATE_READ)
}
