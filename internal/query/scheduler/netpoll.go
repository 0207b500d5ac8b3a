package scheduler

import (
	"errors"
	"os"
	"runtime"
	"sync"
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
	var buffer [1]byte
	var writeError error
	isWritten := false
	// Read waits for the poller each time that the function returns false.
	err = descriptor.Read(func(uintptr) (isDone bool) {
		if isWritten {
			return true
		}
		_, writeError = pollPipe.writer.Write(buffer[:])
		isWritten = true
		return writeError != nil
	})
	if err := errors.Join(err, writeError); err != nil {
		return err
	}
	_, err = pollPipe.reader.Read(buffer[:])
	return err
}
