package scheduler

import (
	"errors"
	"os"
	"runtime"
	"sync"
	"syscall"
	"unsafe"
)

// pollPipe is created by the first pollNetwork, and is never closed.
var pollPipe struct {
	sync.Mutex
	reader, writer *os.File
}

// pollNetwork runs the goroutines whose sockets are ready. The runtime polls the network only when a processor has no
// runnable goroutine, and otherwise every 10 ms, so on a saturated node a request would wait that long to be queued.
// Waiting for a pipe that is already readable makes the caller's processor poll at once.
func pollNetwork() {
	if pollPipe.TryLock() {
		// After an error, such as the limit of open files, the runtime's own poll remains.
		_ = waitForPipeLocked()
		pollPipe.Unlock()
	}
	runtime.Gosched()
}

func waitForPipeLocked() (err error) {
	if pollPipe.reader == nil {
		pollPipe.reader, pollPipe.writer, err = os.Pipe()
		if err != nil {
			return err
		}
	}
	descriptor, err := pollPipe.reader.SyscallConn()
	if err != nil {
		return err
	}
	writer, err := pollPipe.writer.SyscallConn()
	if err != nil {
		return err
	}
	var controlError error
	var errno syscall.Errno
	isWritten := false
	// Read waits for the poller each time that the function returns false.
	err = descriptor.Read(func(readEnd uintptr) (isDone bool) {
		if isWritten {
			errno = transferByte(syscall.SYS_READ, readEnd)
			return true
		}
		controlError = writer.Control(func(writeEnd uintptr) { errno = transferByte(syscall.SYS_WRITE, writeEnd) })
		isWritten = true
		return controlError != nil || errno != 0
	})
	if errno != 0 {
		return errno
	}
	return errors.Join(err, controlError)
}

// transferByte does not announce its call, which cannot block. That would wake the runtime's monitor thread, which then
// polls every 20 µs (journal/search/many-nodes.md).
func transferByte(callNumber, descriptor uintptr) syscall.Errno {
	var buffer [1]byte
	_, _, errno := syscall.RawSyscall(callNumber, descriptor, uintptr(unsafe.Pointer(&buffer)), 1)
	return errno
}
