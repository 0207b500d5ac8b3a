package rawsocket

import (
	"syscall"
	"unsafe"

	"golang.org/x/sys/unix"
)

// hangupEvent is the poll event of a received FIN.
const hangupEvent = unix.POLLRDHUP

func readSocket(descriptor uintptr, buffer []byte) (int, error) {
	return callSocket(syscall.SYS_RECVFROM, descriptor, buffer, 0)
}

func writeSocket(descriptor uintptr, buffer []byte) (int, error) {
	return callSocket(syscall.SYS_SENDTO, descriptor, buffer, syscall.MSG_NOSIGNAL)
}

func callSocket(number, descriptor uintptr, buffer []byte, flags uintptr) (int, error) {
	byteCount, _, errno := syscall.RawSyscall6(
		number,
		descriptor,
		uintptr(unsafe.Pointer(&buffer[0])),
		uintptr(len(buffer)),
		flags,
		0,
		0,
	)
	if errno != 0 {
		return 0, errno
	}
	return int(byteCount), nil
}

// setWakeupBytes sets the unread input at which the socket becomes readable for epoll.
func setWakeupBytes(descriptor uintptr, byteCount int32) error {
	_, _, errno := syscall.RawSyscall6(syscall.SYS_SETSOCKOPT, descriptor, syscall.SOL_SOCKET, syscall.SO_RCVLOWAT,
		uintptr(unsafe.Pointer(&byteCount)), unsafe.Sizeof(byteCount), 0)
	if errno != 0 {
		return errno
	}
	return nil
}
