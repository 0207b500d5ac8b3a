//go:build !linux

package rawsocket

import (
	"errors"
	"syscall"

	"golang.org/x/sys/unix"
)

// hangupEvent is the poll event of a received FIN.
const hangupEvent = unix.POLLHUP

func readSocket(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Read(int(descriptor), buffer)
}

func writeSocket(descriptor uintptr, buffer []byte) (int, error) {
	return syscall.Write(int(descriptor), buffer)
}

// setWakeupBytes fails, because SO_RCVLOWAT also withholds data from a read on BSD systems.
func setWakeupBytes(uintptr, int32) error { return errors.ErrUnsupported }
