package scheduler

import (
	"syscall"
	"unsafe"
)

// readProcFile returns the start of a file in buffer, or nil after an error. Like transferByte, it does not announce its call.
func readProcFile(descriptor uintptr, buffer []byte) []byte {
	byteCount, _, errno := syscall.RawSyscall6(
		syscall.SYS_PREAD64, descriptor, uintptr(unsafe.Pointer(&buffer[0])), uintptr(len(buffer)), 0, 0, 0)
	if errno != 0 {
		return nil
	}
	return buffer[:byteCount]
}
